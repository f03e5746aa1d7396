#pragma once

#include "context/context.h"

namespace taketurns {

/// The task behind Transport::start_task().
class ApplicationTask final : public Task {
 public:
  ApplicationTask(Context& context, std::function<void()> work, std::function<void()> done)
      : context_(context),
        work_(std::move(work)),
        done_(std::move(done)),
        call_done_(context.clock, [this] { call_done(); }) {
    if (is_submitted_) {
      context.platform.lanes->submit(*this, kAnyLane);
    } else {
      run(kServingLane);
      on_finished();
    }
  }
  ~ApplicationTask() override {
    if (is_submitted_) context_.platform.lanes->withdraw(*this);
  }

 private:
  void run(LaneIndex /*lane*/) override {
    try {
      work_();
    } catch (...) {
      thrown_ = std::current_exception();
    }
  }

  void on_finished() override {
    is_submitted_ = false;
    call_done_.set_now();
  }

  // The callback may destroy the task, so it is moved out first.
  void call_done() {
    if (thrown_) done_ = [thrown = thrown_] { std::rethrow_exception(thrown); };
    context_.call_application(std::exchange(done_, nullptr));
  }

  Context& context_;
  std::function<void()> work_;
  std::function<void()> done_;
  std::exception_ptr thrown_;
  bool is_submitted_ = context_.platform.lanes != nullptr;
  Timer call_done_;
};

}  // namespace taketurns
