#pragma once

#include <map>
#include <set>

#include "collective/completion.h"
#include "core/core.h"
#include "plan/plan.h"
#include "platform/meter.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// Tells the core's Meter of one group's operations. Without a meter it does nothing.
class CallMeter {
 public:
  CallMeter(Core& core, const GroupOptions& options);
  CallMeter(const CallMeter&) = delete;
  ~CallMeter();

  /// These return a completion that also records the operation's end. It must not be called once this is gone.
  Completion collective(const Plan& plan, Completion completion);
  Completion message(int peer, size_t size, Completion completion);
  /// The message's completion will never be called.
  void on_withdrawn(uint64_t id);
  /// These enclose any other call that waits for all ranks.
  void begin_call();
  void end_call();
  void on_death(int rank);
  /// The rank's connection has closed, or that has proved to be no sign of its death.
  void on_vanished(int rank, bool has_vanished);
  void on_departure(int rank);
  void on_abort() { group_.has_aborted |= !group_.is_over; }
  /// The group has failed, or has ended in a change.
  void on_stopped(const Error& error);

 private:
  struct Message {
    int peer;
    size_t size;
    std::function<Attention()> attention;
  };

  int job_rank(int rank) const { return rank < 0 || job_ranks_.empty() ? rank : job_ranks_[rank]; }
  bool is_listening(const Message& message) const;
  void note_missed(int peer);
  void note(const std::optional<Error>& error, Time began);
  GroupActivity describe() const;

  Core& core_;
  Meter* const meter_;
  std::vector<int> job_ranks_;
  GroupActivity group_;
  int unfinished_ = 0;
  Time oldest_since_;  // These two are by Core::awake().
  Time last_success_;
  std::vector<std::pair<int, size_t>> listeners_;  // See MessageWait::is_listening.
  std::set<int> departed_;
  std::multimap<uint64_t, Message> messages_;  // By their ids.
  Meter::Groups::iterator entry_;
};

}  // namespace taketurns::collective
