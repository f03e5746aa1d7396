#include "backward.h"

#include <torch/csrc/autograd/engine.h>
#include <torch/csrc/autograd/graph_task.h>

#include <deque>

namespace taketurns::pytorch {
namespace {

/// The hints of one pass. The host runs ahead of a device, so there each counts once the stream has come that far.
class PassHints final : public Copier::Job {
 public:
  explicit PassHints(std::weak_ptr<GroupEndpoint> endpoint) : endpoint_(std::move(endpoint)) {}

  void say(bool is_computing, const Mirror* mirror = nullptr) noexcept try {
    const std::lock_guard lock(mutex_);
    if (std::exchange(has_ended_, has_ended_ || !is_computing)) return;
    if (!device_ && mirror != nullptr) device_ = mirror->device();
    if (!device_) return tell(is_computing);
    due_.emplace_back(end_of(current_stream(*device_)), is_computing);
    Copier::of(*device_).wake(*this);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the endpoint or the device has stopped, and the
                                     // next call reports that.
  }

 private:
  void tell(bool is_computing) const {
    if (const auto open = endpoint_.lock()) open->set_computing(is_computing);
  }

  bool advance() override {
    const std::lock_guard lock(mutex_);
    const size_t before = due_.size();
    try {
      for (; !due_.empty() && due_.front().first.query(); due_.pop_front()) tell(due_.front().second);
    } catch (const std::exception&) {
      due_.clear();
    }
    return due_.size() != before;
  }

  bool is_busy() const override {
    const std::lock_guard lock(mutex_);
    return !due_.empty();
  }

  const std::weak_ptr<GroupEndpoint> endpoint_;
  mutable std::mutex mutex_;
  std::optional<c10::Device> device_;
  std::deque<std::pair<c10::Event, bool>> due_;
  bool has_ended_ = false;
};

thread_local int latest_pass = -1;  // Passes are numbered as they begin.
thread_local std::shared_ptr<PassHints> present_hints;

}  // namespace

// PyTorch exports the address of a member of the present pass, but not the pass.
bool is_in_nested_pass() {
  using torch::autograd::GraphTask;
  const auto* member = reinterpret_cast<const char*>(torch::autograd::get_current_graph_task_exec_info());
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
  return reinterpret_cast<const GraphTask*>(member - offsetof(GraphTask, exec_info_))->reentrant_depth_ > 0;
#pragma GCC diagnostic pop
}

// DDP waits in a final callback, which it queues after its last call, so this one runs before it. If the pass fails,
// the engine drops the callback. A nested pass cannot reach the end of the outer one, so it begins nothing, and nor
// does the outer pass after it.
void note_hand_over(const SharedGroup& group, const Mirror* mirror) {
  const int pass = torch::autograd::get_current_graph_task_id();
  if (pass < 0) return;
  if (std::exchange(latest_pass, std::max(latest_pass, pass)) < pass && !is_in_nested_pass()) {
    present_hints = std::make_shared<PassHints>(group.endpoint());
    // A pass with several devices may end on another of its threads.
    const auto end = [hints = present_hints](auto...) { hints->say(false); };
    torch::autograd::Engine::get_default_engine().queue_callback(
        [end, at_the_latest = std::shared_ptr<void>(nullptr, end)] { end(); });
  }
  if (present_hints) present_hints->say(true, mirror);
}

void note_end_of_computing() noexcept {
  if (present_hints) std::exchange(present_hints, nullptr)->say(false);
}

}  // namespace taketurns::pytorch
