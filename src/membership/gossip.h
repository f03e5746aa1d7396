#pragma once

#include "membership/agreement.h"
#include "membership/environment.h"
#include "membership/roster.h"

namespace taketurns::collective {

/// Connects an Agreement with the other ranks and with the failure detector.
///
/// A rank talks to those whose numbers are a power of two away, with which it has sessions already, and to the next
/// that answers on each side. A ballot, a proposal or a decision goes to all of those at once, and votes only toward
/// the leader. Whatever a contact still lacks follows at the next tick, so any route will do.
class Gossip {
 public:
  static constexpr Duration kTick = std::chrono::milliseconds(250);

  /// `on_change` is called when the agreement should advance, and spread() be called.
  Gossip(Environment& environment, const Roster& roster, const Charter& charter, bool trusts_closed_ports,
         Agreement& agreement, std::function<void()> on_change);

  void on_heard(int rank, Knowledge knowledge);
  /// Probes the rank from now on. Returns when probes last passed both ways.
  Time last_reached(int rank);
  /// Whether a rank has just come back from a silence. The cut may have been this rank's own, so more may follow.
  bool is_mending();
  /// Tells the agreement which dead ranks' connections have ended without a warning.
  void clear_the_dead();
  /// Puts a warning ahead of the end of this process's connections with the ranks that it has voted without.
  void warn_bypassed();
  void spread();
  /// Sends this rank's last knowledge, and leaves it with the endpoint for any rank that asks later.
  void finish();

 private:
  /// The part of a Knowledge that every rank needs at once. It only grows.
  using Headline = std::tuple<bool, Ballot, Ballot, size_t>;

  struct Contact {
    Time adopted;
    bool is_heard = false;
    std::optional<Headline> headline;  // It has this one, or will have.
    uint64_t version = 0;              // That of the last knowledge that it was sent,
    uint64_t message = 0;              // and the monitor's number for that.
    Time unreached{};                  // The last tick at which its endpoint did not answer.
  };

  static Headline headline_of(const Knowledge& knowledge);
  PeerId process_of(int rank) const { return charter_.members[rank].profile.card.id; }
  bool has_ended(int rank) const { return agreement_.knowledge().left[rank] || agreement_.knowledge().dead[rank]; }
  bool may_answer(int rank) const { return !has_ended(rank) && subscription_.state(rank) == PeerState::alive; }
  Contact& adopt(int rank);
  void bridge_gap(int direction);
  void tick();
  std::optional<int> next_hop() const;
  void tell(int rank, Contact& contact, bool is_last);

  Environment& environment_;
  const Roster& roster_;
  const Charter& charter_;
  Agreement& agreement_;
  Subscription subscription_;
  DeadlineTimer timer_;
  std::map<int, Contact> contacts_;
  RankSet warned_;
  RankSet returned_;
  Time mending_until_ = Time::min();
  Knowledge latest_;
  Blob encoded_;  // It is made when `latest_` is first sent.
  uint64_t version_ = 0;
  Time changed_{};
  Time next_tick_;
  size_t ticks_ = 0;
};

}  // namespace taketurns::collective
