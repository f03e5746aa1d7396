// One stream of a trial: how it is used, and what has really happened to it. The checkers judge by this alone.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "faults/search/source.h"

namespace taketurns::faults {

enum Role : uint8_t { kSender, kReceiver };
constexpr Role other(Role role) { return role == kSender ? kReceiver : kSender; }

/// A pause of a process, or a jump of its clock, which no host can tell from a pause that has just ended.
struct Freeze {
  Time began;
  Time ended = kNever;

  bool lasts(Duration time) const { return ended >= began + time; }
};

/// One opening of one end.
struct Incarnation {
  Role role = kSender;
  std::string label;
  Time opened;
  /// Before it first flowed, its clock jumped by this much. To every host that is the same as a freeze of an older one.
  Duration clock_jumps{};
  uint64_t lock = 0;
  uint64_t boot = 0;
  /// Those after which it has flowed for a while are left out, since its peer has vouched for them.
  std::vector<Freeze> freezes;
  Time paused_at = kNever;
  Time flowing_since = kNever;
  const Source* source = nullptr;  ///< A sender's.
  StreamState state = StreamState::opening;
  Time first_flowed = kNever;
  uint64_t first_flowed_at_byte = 0;  ///< The furthest commit that had been asked for by then.
  bool has_held_the_stream = false;   ///< A later commit was acknowledged to it.
  Time closed_at = kNever;
  bool seeks_absent_receiver = false;  ///< A sender that was opened toward a second receiver, which is not up.
  bool superseded = false;             ///< Another machine has taken this one's place.
  bool is_overtaken = false;           ///< A receiver that was opened later has been handed a message.
  Cursor start;
  Cursor handed_over;
  Cursor acknowledged;
  /// Once a successor has flowed: the furthest commit that had been asked for by then.
  std::optional<uint64_t> fenced_at_byte;
  /// A successor was opened and delivered something during this freeze, up to that byte.
  std::optional<Freeze> replaced_during;
  uint64_t replaced_at_byte = 0;

  bool is_closed() const { return closed_at != kNever; }
  bool is_over() const { return is_closed() || state == StreamState::finished || state == StreamState::failed; }
};

struct EndCase {
  size_t node = 0;
  bool seekable = false;
  bool accepts_new_peer = false;
  bool saves_cursor = false;  ///< The application gives `resume_from`.
  Duration timeout{};
  bool outlasts_faults = false;  ///< Its timeout is longer than the fault phase.

  int states_lost = 0;  ///< How often its state folder was wiped, damaged, or replaced by a copy.
  Time state_lost_at = Time::min();
  bool lost_position = false;    ///< Whatever holds its cursor was lost too.
  bool had_two_at_once = false;  ///< Two incarnations were alive at once.
  bool clock_jumped = false;
  bool disk_was_full = false;
  bool disk_hung = false;
  bool aborted = false;
  bool flushed_behind = false;  ///< It waited, with no deadline, at a place that the receiver had passed.
  Cursor acknowledged;          ///< The furthest that any incarnation was shown.
  const Source* acknowledged_source = nullptr;  ///< A sender's, at that time.
  bool knows_of_loss = false;  ///< A sender was told that data is lost, and no receiver has had the end since.
  std::deque<Incarnation> incarnations;

  bool lost_state() const { return states_lost > 0; }
  /// Whether it may have issued epochs from two histories. An epoch from the first can then look like a successor's in
  /// the second.
  bool has_two_histories() const { return had_two_at_once || states_lost > 1; }
};

struct StreamCase {
  std::string name;
  bool durable = false;
  bool varies_boundaries = false;  ///< Each sender chooses its own message boundaries.
  bool states_source_version = false;
  std::array<EndCase, 2> ends;
  /// The last is the present one. Each sender of an ephemeral stream has its own.
  std::deque<Source> sources;
  bool disturbed = false;         ///< Any fault at all has struck.
  bool ages_are_blurred = false;  ///< Packets have been delayed, or a clock has jumped.

  bool repairable() const { return ends[kSender].seekable && ends[kReceiver].seekable; }
  bool may_have_lost_history() const { return durable && ends[kReceiver].lost_position && !repairable(); }
  bool may_have_diverged() const { return durable && sources.size() > 1; }
};

}  // namespace taketurns::faults
