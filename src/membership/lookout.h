// Witnesses of the ranks that are no neighbours.
#pragma once

#include <map>
#include <set>
#include <span>

#include "membership/deadline_timer.h"
#include "membership/roster.h"
#include "peers/witness.h"

namespace taketurns::collective {

/// A rank may end together with all its neighbours, and then none of them tells of it. Any death fails a collective,
/// but a send or receive must learn of its own peer's. So a rank also keeps a witness of each peer of its messages and,
/// in a small group, of every rank on another host.
class Lookout {
 public:
  /// `on_suspect` is called for a rank whose witness has ended, unless forget() comes soon. The witness may be null.
  Lookout(const Roster& roster, Witness* witness, std::function<void(int rank)> on_suspect);

  /// Every rank's card, from this rank's on and round by number. The join fills it.
  std::span<Witness::Card> cards() { return cards_; }
  const Witness::Card& card_of(int rank) const { return cards_[(rank + cards_.size() - roster_.rank) % cards_.size()]; }

  /// Call it once the cards are there. Returns whether the witness has had its chance to connect.
  bool is_ready();
  void watch(int rank);
  /// The rank has gone, or is a neighbour.
  void forget(int rank);
  void on_witness_change() { timer_.fire_by(roster_.transport.awake()); }

 private:
  void dial(int rank);
  /// Whether other ranks have ended too, and none of that rank's neighbours is known to live.
  bool seems_unwatched(int rank) const;
  void check();

  const Roster& roster_;
  Witness* witness_;
  std::function<void(int rank)> on_suspect_;
  std::vector<Witness::Card> cards_;
  std::map<int, std::optional<Time>> watched_;  // With the time at which each was seen to have ended.
  std::set<int> forgotten_;
  bool has_begun_ = false;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
