#include "backward.h"

#include <torch/csrc/autograd/engine.h>
#include <torch/csrc/autograd/graph_task.h>

namespace taketurns::pytorch {
namespace {

thread_local int latest_pass = -1;  // Passes are numbered as they begin.
thread_local std::weak_ptr<GroupEndpoint> computing_endpoint;

void tell(const std::weak_ptr<GroupEndpoint>& endpoint, bool is_computing) noexcept {
  try {
    if (const auto open = endpoint.lock()) open->set_computing(is_computing);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it has stopped, and the next call reports that.
  }
}

/// As under reentrant checkpointing. PyTorch exports the address of a member of the present pass, but not the pass.
bool is_in_nested_pass() {
  using torch::autograd::GraphTask;
  const auto* member = reinterpret_cast<const char*>(torch::autograd::get_current_graph_task_exec_info());
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
  return reinterpret_cast<const GraphTask*>(member - offsetof(GraphTask, exec_info_))->reentrant_depth_ > 0;
#pragma GCC diagnostic pop
}

}  // namespace

// DDP waits in a final callback, which it queues after its last call, so this one runs before it. If the pass fails,
// the engine drops the callback. A nested pass cannot reach the end of the outer one, so it begins nothing, and nor
// does the outer pass after it.
void note_hand_over(const SharedGroup& group) {
  const int pass = torch::autograd::get_current_graph_task_id();
  if (pass < 0) return;
  if (std::exchange(latest_pass, std::max(latest_pass, pass)) < pass && !is_in_nested_pass()) {
    computing_endpoint = group.endpoint();
    const std::shared_ptr<void> at_the_latest(nullptr, [](void*) { note_end_of_computing(); });
    torch::autograd::Engine::get_default_engine().queue_callback([at_the_latest] { note_end_of_computing(); });
  }
  tell(computing_endpoint, true);
}

void note_end_of_computing() noexcept { tell(std::exchange(computing_endpoint, {}), false); }

}  // namespace taketurns::pytorch
