#pragma once

#include "faults/search/findings.h"
#include "faults/search/stream_case.h"

namespace taketurns::faults {

/// The second promise: every failure is reported, none is invented, and no stream is silently cut short.
class FailureChecker {
 public:
  FailureChecker(const StreamCase& stream, Findings& findings) : stream_(stream), findings_(findings) {}

  /// `queued` applies only to a sender.
  void on_finished(const Incarnation& end, const Cursor& queued);
  void on_failed(const Incarnation& end, const Error& error);
  /// A call that waited for the acknowledgement of `place` threw `thrown`.
  void on_call_failed(const Incarnation& end, const std::optional<Error>& shown, const Error& thrown,
                      const Cursor& place);
  /// Nothing from the peer's node has reached `end` since then, while it ran.
  void on_silence(const Incarnation& end, Time since, Time now);
  /// Call this long after the faults have ended.
  void require_over();
  /// Call this long after both ends were then restarted.
  void require_finished();

 private:
  bool really_happened(const Incarnation& end, ErrorCode cause) const;
  bool is_clear_successor(const Incarnation& end) const;
  bool may_hear_nothing(const Incarnation& end) const;

  const StreamCase& stream_;
  Findings& findings_;
};

}  // namespace taketurns::faults
