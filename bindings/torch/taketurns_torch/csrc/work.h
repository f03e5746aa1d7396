// An Operation as PyTorch sees it.
#pragma once

#include <ATen/core/ivalue.h>
#include <torch/csrc/distributed/c10d/Work.hpp>

#include <atomic>
#include <mutex>

#include "buffers.h"
#include "operations.h"

namespace taketurns::pytorch {

/// A timeout of centuries would overflow a plain conversion.
inline Duration duration_of(std::chrono::milliseconds time) {
  return from_seconds(static_cast<double>(time.count()) / 1e3);
}

class Backlog;

class Work final : public c10d::Work {
 public:
  struct Label {
    c10d::OpType type;
    const char* title;  // For the profiler.
  };

  /// Where a work comes from.
  struct Origin {
    int rank;
    uint64_t sequence;
    std::weak_ptr<Group> group;
    std::shared_ptr<Backlog> backlog;
  };

  /// The work completes by itself, whether or not anybody keeps it.
  static c10::intrusive_ptr<Work> follow(Operations operations, Buffers buffers, Label label, const Origin& origin);
  Work(Operations operations, Buffers buffers, Label label, Origin origin);

  bool wait(std::chrono::milliseconds timeout = kNoTimeout) override;
  int sourceRank() const override { return operations_.front().source(); }
  Tensors result() override { return buffers_.results(); }
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override { return future_; }
  uint64_t getSequencenumber() const override { return origin_.sequence; }

  const Operations& operations() const { return operations_; }
  const Buffers& buffers() const { return buffers_; }
  bool is_collective() const { return !c10d::isP2POp(opType_); }
  /// Once the operation is done: puts its results in the caller's tensors, or waits for the thread that is doing so.
  /// Unlike completing the future, this runs none of the caller's code.
  void settle();

 private:
  /// Keeps the work alive until it is complete. A thread that is waiting anyway completes it, which saves waking one.
  struct Keeper {
    std::mutex mutex;
    c10::intrusive_ptr<Work> work;
    int waiters = 0;
  };

  bool wait_for_operation(Duration limit);
  void complete();

  Operations operations_;
  Buffers buffers_;
  Origin origin_;
  std::once_flag settled_;
  c10::intrusive_ptr<c10::ivalue::Future> future_;
  std::shared_ptr<Keeper> keeper_ = std::make_shared<Keeper>();
  std::atomic<bool> completing_ = false;
};

}  // namespace taketurns::pytorch
