// The ranks that one rank watches, and exchanges notices with.
#pragma once

#include <map>
#include <set>

#include "collective/channels.h"
#include "collective/environment.h"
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
    std::function<void()> on_change;
  };

  /// Without the proofs of an environment, a death is only a silence.
  Neighbours(const Roster& roster, const Environment* proofs, Callbacks callbacks);

  /// Makes a rank a neighbour, if it is none yet. It must do the same.
  void adopt(int peer);
  /// The neighbour is known to listen, so its silence counts even if it has never answered.
  void expect(int peer);
  void expect_all();
  bool is_expected(int peer) const;
  /// Once the roster has its attempt.
  void on_joined();
  void on_departure(int rank);
  void on_death(int rank);
  void on_witness_change();
  /// Whether the witness has had its chance to connect with every neighbour.
  bool are_witnessed() const;

  /// Sends a notice to every neighbour. One that lasts is also sent to those that are adopted later.
  void flood(const Payload& notice, bool lasts);
  /// Whether every neighbour that still answers has received every notice.
  bool settled() const { return channels_.settled(); }
  /// From now on the notices are only delivered. Nothing is received or judged.
  void linger();
  bool have_received_all() const { return channels_.all_delivered(); }

  /// Those that are present, and have stalled or never answered.
  std::vector<int> unanswering();
  /// A rank that hears none of several neighbours is itself the likely cause, and may still be heard.
  bool are_all_silent() const;

  Channels& channels() { return channels_; }

 private:
  struct Neighbour {
    Time adopted;
    bool is_expected = false;
    std::optional<Time> silent_since;
    std::optional<Witness::Card> card;  // It is the first message on its stream.
    std::optional<Time> ended_since;    // When the witness was seen to have lost it.
  };

  void greet(int peer);
  void on_change(int peer);
  void read(int peer, Neighbour& neighbour);
  void watch(int peer, Neighbour& neighbour);
  bool is_opening(int peer) { return channels_.status(peer).state == StreamState::opening; }
  void check_all();
  void check_witness(int peer, Neighbour& neighbour);
  void check_port(int peer, const Neighbour& neighbour);
  void close_gaps();
  void close_gap(int direction);

  const Roster& roster_;
  Witness* witness_;
  std::function<bool(const Address&, Time)> has_left_this_host_;
  Callbacks callbacks_;
  Channels channels_;
  DeadlineTimer timer_;
  DeadlineTimer gap_timer_;
  std::map<int, Neighbour> neighbours_;
  std::set<int> gone_;
  std::set<int> wanted_;  // They are adopted once this rank has joined.
  std::vector<Payload> lasting_notices_;
  bool is_lingering_ = false;
};

}  // namespace taketurns::collective
