#pragma once

#include "membership/succession.h"

namespace taketurns::collective {

/// A newcomer's request to become a member. It greets the members that it knows of until it is sent the charter of a
/// generation that includes it, or its timeout passes.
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
  void greet();
  Error timed_out();

  Environment& environment_;
  const GroupOptions options_;
  std::function<void(const Succession::Outcome&)> on_end_;
  const uint64_t ticket_;
  const Time deadline_;
  Directory directory_;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
