// One stream of a trial: how it is used, and what has really happened to it. The checkers judge by this alone.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "faults/search/source.h"

namespace taketurns::faults {

enum Role : uint8_t { kSender, kReceiver };
constexpr Role other(Role role) { return role == kSender ? kReceiver : kSender; }

/// What the applications say about their predecessors.
enum class Statement : uint8_t {
  none,          ///< Only `no_rivals`, which need not be true.
  all_are_dead,  ///< The same, with `accepts_new_peer`.
  attempts,      ///< With the receiver's name.
};

/// One opening of one end.
struct Incarnation {
  Role role = kSender;
  std::string label;
  Time opened;
  /// Before it first flowed, its clock jumped by this much. To every host that is the same as a freeze of an older one.
  Duration clock_jumps{};
  Duration time_away{};            ///< The sum of all its pauses and of all jumps of its clock.
  const Source* source = nullptr;  ///< A sender's.
  StreamState state = StreamState::opening;
  Time first_flowed = kNever;
  uint64_t first_flowed_at_byte = 0;  ///< The furthest commit that had been asked for by then.
  Time closed_at = kNever;
  bool seeks_absent_receiver = false;  ///< A sender that was opened toward a second receiver, which is not up.
  bool superseded = false;             ///< Another machine has taken this one's place.
  bool is_overtaken = false;           ///< A receiver that was opened later has been handed a message.
  Cursor start;
  Cursor handed_over;
  Cursor acknowledged;
  /// Once a successor has flowed: the furthest commit that had been asked for by then.
  std::optional<uint64_t> fenced_at_byte;
  /// Once a successor on another machine has delivered something: the furthest commit that had been asked for by then.
  std::optional<uint64_t> replaced_at_byte;

  bool is_closed() const { return closed_at != kNever; }
  bool is_over() const { return is_closed() || state == StreamState::finished || state == StreamState::failed; }
};

struct EndCase {
  size_t node = 0;
  bool seekable = false;
  bool saves_cursor = false;  ///< The application gives `resume_from`.
  Duration timeout{};
  bool outlasts_faults = false;  ///< Its timeout is longer than the fault phase.

  int states_lost = 0;           ///< How often its state folder was wiped, damaged, or replaced by a copy.
  bool lost_position = false;    ///< Whatever holds its cursor was lost too.
  bool had_two_at_once = false;  ///< Two incarnations were alive at once.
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
  Statement statement = Statement::none;
  bool varies_boundaries = false;  ///< Each sender chooses its own message boundaries.
  bool states_source_version = false;
  std::array<EndCase, 2> ends;
  /// The last is the present one. Each sender of an ephemeral stream has its own.
  std::deque<Source> sources;
  bool disturbed = false;  ///< Any fault at all has struck.

  bool repairable() const { return ends[kSender].seekable && ends[kReceiver].seekable; }
  /// A process that restarts on its own folder needs none, whatever else happens.
  bool lacks_a_statement() const {
    return durable && statement == Statement::none && (ends[kSender].lost_state() || ends[kReceiver].lost_state());
  }
  bool may_have_lost_history() const { return durable && ends[kReceiver].lost_position && !repairable(); }
  bool may_have_diverged() const { return durable && sources.size() > 1; }
};

}  // namespace taketurns::faults
