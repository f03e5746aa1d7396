#pragma once

#include "membership/succession.h"

namespace taketurns::collective {

/// A newcomer's request to become a member. It greets the members that it knows of until it is sent the charter of a
/// generation that includes it, or its timeout passes. They refer it to others, so it outlives those that it was given.
class Application {
 public:
  /// The options list this endpoint's address as rank 0, and then the members to ask. `on_end` is called once.
  Application(Environment& environment, const GroupOptions& options,
              std::function<void(const Succession::Outcome&)> on_end);
  Application(const Application&) = delete;
  ~Application() { environment_.lobby.registry().give_up_welcome(ticket_); }

  /// Ends it with this outcome, unless it has ended.
  void end(const Succession::Outcome& outcome);

 private:
  struct Contact {
    std::optional<Address> address;
    PeerId id = 0;
    Time answered = Time::min();  // When it last did so as a member.
    Time referred = Time::min();
  };

  void greet();
  void on_answer(const JoinAnswer& answer, PeerId sender, const Address& asked);
  void follow(Profile referral, const Address& teller);
  void on_welcome(Charter charter, int rank, PeerId sender);
  int listed_contacts() const { return static_cast<int>(options_.members.size()) - 1; }
  Error timed_out();

  Environment& environment_;
  const GroupOptions options_;
  std::function<void(const Succession::Outcome&)> on_end_;
  const uint64_t ticket_;
  const Time deadline_;
  Directory directory_;
  std::vector<Contact> contacts_;  // The listed ones, and then those that it was referred to, in that order.
  Subscription subscription_;      // It gives the monitor their routes.
  Time last_answer_ = kNever;      // It is kept from a member's first answer on.
  std::optional<Error> refusal_;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
