// Carries out the large steps of one size class, for one collective at a time.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "membership/channels.h"
#include "membership/environment.h"
#include "plan/bulk_plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

/// Each step runs as soon as those that it needs are done, so every plan is a pipeline. Chunks arrive straight in their
/// destination if they have one. Reductions and local copies run as tasks on any lane.
///
/// A destination may be posted while its old contents are still to be sent, as in an all-reduce in place. That is safe
/// because a stream writes nothing into a buffer before an authentic packet of that message has arrived, and the plan
/// makes that message depend on the old contents having been received.
class BulkRunner {
 public:
  /// Beyond the earliest round that is unfinished, steps take scratch buffers for at most this many bytes.
  static constexpr size_t kMaxScratchAhead = 64 << 20;

  /// `on_change` is called after any event that may let the steps go on. It should call advance().
  BulkRunner(Environment& environment, const Roster& roster, std::string kind, Dealer* dealer,
             std::function<void()> on_change);

  /// The plan must last until it is done, or until stop().
  void start(const BulkPlan& plan, ReduceKernel kernel, const Topology& topology);
  /// Until this is called, the runner sends but takes no data, since that could belong to another call.
  void allow_receiving();
  /// Does all that is possible now. Throws Error(incompatible).
  void advance();
  /// Whether this rank's result is whole. Some of what it has to send may still be on its way.
  bool has_result() const { return unfinished_ == unfinished_sends_; }
  /// Whether no buffer is in use any more, too.
  bool is_done() const { return unfinished_ == 0; }

  bool has_tasks() const { return !tasks_.empty(); }
  /// Whether some of what peers send, but not all, has reached the caller's memory.
  bool has_part_of_result() const { return has_written_ && !has_result(); }
  /// As Channels::relocate_buffers().
  bool relocate_buffers(const Relocation& relocation);

  /// Stops for good. No buffer is touched after this.
  void stop();

  /// Call review_links() after closing any of them.
  Channels& channels() { return channels_; }
  /// Makes the next advance() look at every peer.
  void review_links();

 private:
  struct Progress {
    int waits = 0;    // For steps that it needs, for scratch memory and for the budget.
    int readers = 0;  // Unfinished steps that need this one.
    int first_dependent = kNoStep;
    bool is_done = false;
    ChunkPool::Buffer buffer;
  };

  /// An entry in a step's list of those that need it.
  struct Dependent {
    int step;
    int next;
  };

  /// The steps of one stream, in order. Those from `done` up to `begun` have been queued or posted.
  struct Queue {
    std::vector<int> steps;
    size_t done = 0;
    size_t begun = 0;
  };

  struct Link {
    Queue sends;
    Queue receives;
    size_t staged = 0;  // So many of the posted buffers are scratch buffers.
    FlowSplit split;
    bool is_metered = false;
    bool is_pending = false;
  };

  void divide_bid(const BulkPlan& plan, const Topology& topology);
  void mark(int peer);
  void release(int step);
  void finish(int step);
  void grant_scratch();
  void grant_budget();
  size_t width() const { return dealer_ != nullptr ? dealer_->width() : 1; }
  void send_chunks(int peer, Link& link);
  void post_buffers(int peer, Link& link);
  void receive_chunks(int peer, Link& link);
  void start_tasks(std::deque<int>& ready, size_t limit);
  std::byte* destination_of(int receive) const;
  std::byte* address_of(const Piece& piece) const;
  void work(int number) const;

  Environment& environment_;
  Dealer* const dealer_;  // Null if all stays on this shard.
  std::function<void()> on_change_;

  std::span<const BulkStep> steps_;
  ReduceKernel kernel_ = nullptr;
  bool is_on_one_host_ = false;
  bool may_receive_ = false;
  bool has_written_ = false;
  std::vector<Progress> progress_;  // By step.
  std::vector<Dependent> dependents_;
  size_t unfinished_ = 0;
  size_t unfinished_sends_ = 0;
  std::map<int, Link> links_;
  std::deque<int> pending_peers_;

  size_t first_unfinished_ = 0;
  size_t scratch_horizon_ = 0;  // Steps before this may take scratch buffers.
  size_t scratch_ahead_ = 0;    // What those from the first unfinished one on take.
  std::deque<int> unbudgeted_;
  size_t budget_ = 0;
  size_t in_flight_ = 0;

  std::deque<int> ready_tasks_;
  std::deque<int> own_copies_;  // Nothing waits for these.
  bool bypasses_cache_ = false;
  std::map<int, TaskHandle> tasks_;
  Channels channels_;  // Last, so that its streams are destroyed before the buffers that are posted to them.
};

}  // namespace taketurns::collective
