// A Task as PyTorch sees it.
#pragma once

#include <ATen/record_function.h>
#include <torch/csrc/distributed/c10d/Work.hpp>

#include <atomic>

#include "task.h"

namespace taketurns::pytorch {

/// A timeout of centuries would overflow a plain conversion.
inline Duration duration_of(std::chrono::milliseconds time) {
  return from_seconds(static_cast<double>(time.count()) / 1e3);
}

/// Marks a stretch of this thread's time for the profiler. No span lasts until a work ends, since the profiler may
/// have stopped by then, and ending the span would write to its freed records.
class Span {
 public:
  Span(const char* title, const Tensors& tensors);

 private:
  at::RecordFunction record_{at::RecordScope::USER_SCOPE};
};

/// The task goes on, whether or not anybody keeps this.
class Work final : public c10d::Work {
 public:
  Work(std::shared_ptr<Task> task, int rank, c10d::OpType type, uint64_t sequence)
      : c10d::Work(rank, type), task_(std::move(task)), sequence_(sequence) {}
  ~Work() override;

  bool wait(std::chrono::milliseconds timeout = kNoTimeout) override;
  bool isCompleted() override;
  bool isSuccess() const override { return !exception(); }
  std::exception_ptr exception() const override { return task_->is_finished() ? task_->failure() : nullptr; }
  int sourceRank() const override { return task_->is_collective() ? -1 : task_->operation().source(); }
  Tensors result() override;
  c10::intrusive_ptr<c10::ivalue::Future> getFuture() override;
  uint64_t getSequencenumber() const override { return sequence_; }

  Task& task() const { return *task_; }

  /// As wait(), with one timeout for them all.
  static void wait_for_all(std::span<Work* const> works, std::chrono::milliseconds timeout);

  /// For each message that this thread's last wait has received, whether a callback has sent it.
  static inline thread_local std::vector<bool> labels_received;

  /// Lists the works whose futures this thread asks for while it lives. Python's bindings for a work are PyTorch's, so
  /// this is how the backend's own Python code learns whose future it has.
  class FutureRequests {
   public:
    FutureRequests();
    FutureRequests(const FutureRequests&) = delete;
    FutureRequests& operator=(const FutureRequests&) = delete;
    ~FutureRequests();

    std::vector<Source> sources() const { return sources_; }

   private:
    std::vector<Source> sources_;
    std::vector<Source>* const outer_;
  };

 private:
  std::shared_ptr<Task> task_;
  uint64_t sequence_;
  const std::shared_ptr<Attachments::Counts> attachments_ = std::make_shared<Attachments::Counts>();
  std::atomic<bool> is_overdue_ = false;  // A wait has timed out, and the program has not seen the outcome since.
};

}  // namespace taketurns::pytorch
