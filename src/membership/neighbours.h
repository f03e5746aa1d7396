// The ranks that one rank watches, and exchanges notices with.
#pragma once

#include <map>
#include <set>

#include "membership/channels.h"
#include "membership/environment.h"
#include "membership/lookout.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// At first these are the ranks whose numbers are a power of two away, so a notice reaches every rank in a few hops.
/// When ranks go, those on either side of the gap become neighbours, so it still does however few are left.
///
/// A rank that leaves may be the only one to know of earlier departures. So it looks for an heir: a rank that reads its
/// goodbye, and thus all it knew before, while still a member. An heir says so by closing their streams. Ranks that are
/// both leaving keep theirs open, and so find out quickly if all have left.
class Neighbours {
 public:
  /// How many places a rank has searched on each side, for the next rank that answers.
  struct Gap {
    uint32_t above = 0;
    uint32_t below = 0;

    bool holds(int rank, int searcher, int size) const {
      const auto distance = static_cast<uint32_t>((rank - searcher + size) % size);
      return distance != 0 && (distance <= above || size - distance <= below);
    }
  };

  struct Callbacks {
    std::function<void(Input notice)> on_notice;  // It may throw an Error, which goes to on_failed.
    std::function<void(int peer, const Error&)> on_failed;
    std::function<void()> on_stall;
    std::function<void(int peer)> on_silence;  // It has lasted for the roster's `silence`.
    std::function<void(int peer)> on_death;
    std::function<void(int rank)> on_suspect;    // It is not expected to answer yet, but seems to have ended.
    std::function<void(int peer)> on_duplicate;  // Its place is claimed, although its process has not ended.
    std::function<void(int peer)> on_stranger;   // A process that is not listed answers for it.
    std::function<void()> on_change;
  };

  /// Without the proofs of an environment, a death is only a silence.
  Neighbours(const Roster& roster, Environment* proofs, Callbacks callbacks);

  /// Makes a rank a neighbour, if it is none yet. It must do the same.
  void adopt(int peer);
  /// The neighbour is known to listen, so its silence counts even if it has never answered.
  void expect(int peer);
  /// The same for all of them. One that had a witness in an earlier group need not make this one to be watched.
  void expect_all();
  bool is_expected(int peer) const;
  /// Every rank within it is a neighbour or has gone.
  const Gap& gap() const { return gap_; }
  /// Once the roster has its attempt.
  void on_joined();
  /// The rank has left or died. Its streams stay open, since they show a process that takes its place.
  void on_gone(int rank);
  /// The rank's departure has come as a notice, so it has no more to tell a member.
  void on_goodbye(int rank);
  void on_witness_change();
  /// Reports again the silences that have lasted.
  void check_soon() { timer_.fire_by(roster_.transport.awake()); }
  /// Adds the ids on all the cards that are known.
  void list_cards(std::set<uint64_t>& ids);
  /// Whether the witness has had its chance to connect with every rank that it should. It needs the join's cards.
  bool are_witnessed();
  /// Finds out whether a neighbour whose place another process claims is still there.
  void on_claimed(int peer);
  /// Whether nothing shows that a silent rank is still in the group. It may then have finished.
  bool may_have_ended(int rank);

  /// Sends a notice to every neighbour. One that lasts is also sent to those that are adopted later.
  void flood(const Payload& notice, bool lasts);
  /// A failure has been flooded. Where neighbours are gone or silent, the ranks beyond them are told.
  void spread_failure();
  /// Call it once this rank's goodbye has been flooded.
  void seek_heir();
  void on_heir();
  /// Call it again and again after leaving. Returns whether every rank that needs the last notices from this one, and
  /// still answers, has them. If no neighbour is left, it turns to other ranks.
  bool deliver_last_notices();
  /// From now on the notices are only delivered. Nothing is received or judged.
  /// A group that has not joined may keep its place: it then still meets one group of this name at each neighbour, so
  /// that no later one does in its stead.
  void linger(bool keeps_place);
  /// After linger(), gives up on the ranks that a later group with these options does not meet in its join.
  void make_way_for(const GroupOptions& later);
  bool have_received_all() const { return channels_.all_delivered(); }

  /// Those that are present, and have stalled or never answered.
  std::vector<int> unanswering();
  std::optional<Time> silent_since(int neighbour) const { return neighbours_.at(neighbour).silent_since; }
  /// A rank that hears none of several neighbours is itself the likely cause, and may still be heard.
  bool are_all_silent() const;

  Channels& channels() { return channels_; }
  Lookout& lookout() { return lookout_; }

 private:
  enum class Heir : uint8_t { not_needed, sought, found };

  /// The first message on each stream.
  struct Greeting {
    Witness::Card card;
    decltype(Address::host) host;  // This and the port are the sender's entry in its own list of members.
    uint64_t port;
  };

  struct Claim {
    uint64_t probe;  // The stream's count after a message that only the neighbour's own process can acknowledge.
    Time deadline;
  };

  struct Neighbour {
    Time adopted;
    bool is_expected = false;
    bool lists_itself_elsewhere = false;
    std::optional<Time> silent_since;
    bool has_greeted = false;
    Witness::Card card;
    std::optional<Time> ended_since;  // When the witness was seen to have lost it.
    std::optional<Claim> claim;
  };

  void greet(int peer);
  void introduce(int peer);
  /// If no neighbour is left, adopts other ranks step by step. Returns whether it may have more steps to take.
  bool look_beyond();
  bool has_answering_neighbour();
  bool has_ended(int rank) const;
  /// The nearest ranks on each side that are no neighbours, and may still be in the group.
  std::set<int> next_beyond_neighbours() const;
  void tell(const std::set<int>& ranks);
  bool is_worth_waiting_for(int peer, const Neighbour& neighbour);
  void listen_across_gap(int missing);
  void on_change(int peer);
  void read(int peer, Neighbour& neighbour);
  void watch(int peer, Neighbour& neighbour);
  bool is_opening(int peer) { return channels_.status(peer).state == StreamState::opening; }
  /// Whether the process that answers for the peer was found only by its invitation, and has another list of members.
  bool is_stranger(int peer, const Neighbour& neighbour);
  void dial_witness(int peer, const Neighbour& neighbour);
  Witness::Sight sight_of(const Witness::Card& card) const;
  /// Whether packets still come from the peer.
  bool is_heard(int peer) { return channels_.hears(peer) || channels_.is_deaf(peer); }
  void check_all();
  void check_claim(int peer, Neighbour& neighbour);
  void check_witness(int peer, Neighbour& neighbour);
  void check_port(int peer, const Neighbour& neighbour);
  int rank_at(int offset) const;
  void close_gaps();
  bool opens_gap(int rank) const;
  void close_gap(int direction);
  void invite_across_silence();
  /// If the next rank on that side may have ended unseen, how far away the nearest neighbour is that answers.
  std::optional<int> width_of_silence(int direction) const;

  const Roster& roster_;
  Environment* proofs_;
  Witness* witness_;
  Callbacks callbacks_;
  Channels channels_;
  Lookout lookout_;
  DeadlineTimer timer_;
  DeadlineTimer gap_timer_;
  DeadlineTimer invitation_timer_;
  int64_t invitation_rounds_ = 0;
  std::map<int, Neighbour> neighbours_;
  std::set<int> gone_;
  Gap gap_;
  std::set<int> wanted_;       // They are adopted once this rank has joined.
  std::set<int> told_beyond_;  // They were adopted only to be sent the last notices.
  Time last_call_{};           // Until then.
  Time last_told_{};
  Time last_gone_{};
  Heir heir_ = Heir::not_needed;
  std::vector<Payload> lasting_notices_;
  bool spreads_failure_ = false;
  bool is_lingering_ = false;
  bool keeps_place_ = false;
};

}  // namespace taketurns::collective
