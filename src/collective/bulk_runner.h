// Carries out the large steps of one size class, for one collective at a time.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "membership/channels.h"
#include "membership/environment.h"
#include "plan/plan.h"
#include "plan/ring.h"

namespace taketurns::collective {

/// Steps flow into each other chunk by chunk, so a ring is a pipeline. Chunks arrive straight in their destination,
/// except those to be reduced, which arrive in staging buffers. Reductions and local copies run as tasks on any lane.
///
/// A destination may be posted while its old contents are still to be sent, as in an all-reduce in place. That is safe
/// because a stream writes nothing into a buffer before an authentic packet of that message has arrived, and the plan
/// makes that message depend on the old contents having been received.
class BulkRunner {
 public:
  /// `on_change` is called after any event that may let the steps go on. It should call advance().
  BulkRunner(Environment& environment, const Roster& roster, std::string kind, std::function<void()> on_change);

  /// The steps must last until they are done, or until stop().
  void start(const Steps& steps, ReduceKernel kernel);
  /// Until this is called, the runner sends but takes no data, since that could belong to another call.
  void allow_receiving() { may_receive_ = true; }
  /// Does all that is possible now. Throws Error(incompatible).
  void advance();
  /// Whether all that was due has arrived, and has been reduced. Sends may still be under way.
  bool has_result() const;
  /// Whether all that was due has arrived, and no buffer is in use.
  bool is_done() const;

  /// Stops for good. No buffer is touched after this.
  void stop();

  Channels& channels() { return channels_; }

 private:
  /// The part of a step that travels as one message, or is copied by one task.
  struct Chunk {
    int step;
    size_t offset;
    size_t size;
    ChunkPool::Buffer staging;
  };

  /// The chunks of one stream or of the local copies, in order.
  struct Queue {
    bool is_drained() const { return next == chunks.size(); }

    std::vector<Chunk> chunks;
    size_t next = 0;
    size_t posted = 0;  // An inbound queue has posted buffers for the chunks from `next` up to here.
    size_t staged = 0;  // So many of those are staging buffers.
  };

  struct Task {
    Chunk chunk;
    TaskHandle handle;
    bool is_finished = false;
  };

  void send_chunks(int peer, Queue& queue);
  void post_buffers(int peer, Queue& queue);
  void receive_chunks(int peer, Queue& queue);
  void copy_chunks();
  void start_task(Chunk chunk, Input source);
  void retire_tasks();

  Environment& environment_;
  std::function<void()> on_change_;
  bool is_on_one_host_;

  std::span<const Step> steps_;
  ReduceKernel kernel_ = nullptr;
  bool may_receive_ = false;
  std::vector<size_t> produced_;  // By step: the bytes that are in its destination, with none missing before them.
  std::map<int, Queue> outbound_;
  std::map<int, Queue> inbound_;
  Queue copies_;
  std::deque<Task> tasks_;  // Lanes finish them in any order, and they are retired in this one.
  std::deque<ChunkPool::Buffer> partial_results_;
  Channels channels_;  // Last, so that its streams are destroyed before the buffers that are posted to them.
};

}  // namespace taketurns::collective
