// The ranks that one rank watches, and exchanges notices with.
#pragma once

#include <map>
#include <set>

#include "collective/channels.h"
#include "collective/environment.h"
#include "collective/lookout.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// At first these are the ranks whose numbers are a power of two away, so a notice reaches every rank in a few hops.
/// When ranks go, those on either side of the gap become neighbours, so it still does however few are left.
class Neighbours {
 public:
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
  /// Once the roster has its attempt.
  void on_joined();
  /// The rank has left or died. Its streams stay open, since they show a process that takes its place.
  void on_gone(int rank);
  void on_witness_change();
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
  /// Whether every neighbour that still answers has received every notice.
  bool settled() const { return channels_.settled(); }
  /// From now on the notices are only delivered. Nothing is received or judged.
  void linger();
  /// After linger(), gives up on the ranks that a later group with these options does not meet in its join.
  void make_way_for(const GroupOptions& later);
  bool have_received_all() const { return channels_.all_delivered(); }

  /// Those that are present, and have stalled or never answered.
  std::vector<int> unanswering();
  /// A rank that hears none of several neighbours is itself the likely cause, and may still be heard.
  bool are_all_silent() const;

  Channels& channels() { return channels_; }
  Lookout& lookout() { return lookout_; }

 private:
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
  void tell_beyond_neighbours();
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
  void close_gap(int direction);

  const Roster& roster_;
  Environment* proofs_;
  Witness* witness_;
  Callbacks callbacks_;
  Channels channels_;
  Lookout lookout_;
  DeadlineTimer timer_;
  DeadlineTimer gap_timer_;
  std::map<int, Neighbour> neighbours_;
  std::set<int> gone_;
  std::set<int> wanted_;       // They are adopted once this rank has joined.
  std::set<int> told_beyond_;  // They are no neighbours, and are sent the last notices.
  Time last_call_{};           // Until then.
  std::vector<Payload> lasting_notices_;
  bool is_lingering_ = false;
};

}  // namespace taketurns::collective
