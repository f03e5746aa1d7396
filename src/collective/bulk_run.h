// How far the large steps of one collective have come, in one size class.
#pragma once

#include <deque>
#include <map>

#include "collective/eager_exchange.h"
#include "collective/rate_book.h"

namespace taketurns::collective {

/// A BulkRunner drives it. All that it is given must outlive it. The last two may be null.
class BulkRun {
 public:
  BulkRun(const BulkPlan& plan, ReduceKernel kernel, const EagerExchange::Call& call, const Topology& topology,
          SendTimer* timer, Staging* staging);
  BulkRun(const BulkRun&) = delete;

  /// Whether this rank's result is whole. Some of what it has to send may still be on its way.
  bool has_result() const { return unfinished_ == unfinished_sends_; }
  /// Whether no buffer is in use any more, too.
  bool is_done() const { return unfinished_ == 0; }

 private:
  friend class BulkRunner;

  struct Progress {
    int waits = 0;    // For steps that it needs, for scratch memory, for the budget and for its staging.
    int readers = 0;  // Unfinished steps that need this one.
    int first_dependent = kNoStep;
    bool is_done = false;
    ChunkPool::Buffer buffer;
    Time queued;  // Of a send that is timed.
  };

  /// An entry in a step's list of those that need it.
  struct Dependent {
    int step;
    int next;
  };

  void divide_bid(const BulkPlan& plan);
  bool has_same_flows(const BulkRun& other) const;
  bool may_take(const BulkStep& receive) const;
  size_t scratch_of(size_t step) const { return steps_[step].takes_new_buffer() ? steps_[step].size : 0; }
  std::byte* destination_of(int receive) const;
  std::byte* address_of(const Piece& piece) const;
  void work(int number) const;

  const std::span<const BulkStep> steps_;
  const ReduceKernel kernel_;
  const EagerExchange::Call& call_;
  const Topology& topology_;
  SendTimer* const timer_;
  Staging* const staging_;
  std::vector<Progress> progress_;  // By step.
  std::vector<Dependent> dependents_;
  std::map<int, FlowSplit> flows_;  // By the peers on other hosts that it sends to.
  Bytes remote_bytes_;
  size_t unfinished_;
  size_t unfinished_sends_ = 0;
  size_t unfinished_remote_sends_ = 0;
  size_t first_unfinished_ = 0;
  size_t scratch_horizon_ = 0;  // Steps before this may take scratch buffers.
  const size_t budget_;
  size_t in_flight_ = 0;
  std::deque<int> unbudgeted_;
  size_t first_unloaded_ = 0;
  bool may_send_ = false;         // To other hosts.
  size_t unverified_ = SIZE_MAX;  // The call's peers, when its links were last reviewed.
  bool may_write_ = false;        // What peers send, to the caller's memory.
  bool is_patient_ = false;       // Nothing but the call's end needs the acknowledgements of its chunks.
  bool bypasses_cache_ = false;
};

}  // namespace taketurns::collective
