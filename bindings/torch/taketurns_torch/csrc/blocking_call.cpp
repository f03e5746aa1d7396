#include "blocking_call.h"

#include <c10/util/ScopeExit.h>

namespace taketurns::pytorch {
namespace {

struct Wait {
  Task* task;
  std::optional<uint64_t> early_results;  // Their digest, if a handler has needed them.
};

/// From the outermost to the innermost. There are several if a handler makes blocking calls.
thread_local std::vector<Wait> waits;

/// Whether the tensors hold what they did before any handler ran, if that is known.
std::optional<bool> has_old_values(const Task& task) {
  const std::optional<uint64_t> before = task.digest_before_handlers();
  return before ? std::optional(*before == task.buffers().digest_of_outputs()) : std::nullopt;
}

// Nothing tells whether the handler's values or the results are meant to stay.
[[noreturn]] void refuse_change(const Task& task) {
  const std::string cause =
      "a signal handler has both changed the tensor of the call that it interrupted, and passed it to a collective. "
      "Give the collective a copy";
  task.group().abort(cause);
  C10_THROW_ERROR(DistBackendError, "taketurns: " + cause);
}

}  // namespace

void await_blocking_call(Task& task, c10d::Work& work) {
  if (!task.buffers().is_open_to_handlers()) {
    work.wait();
    return;
  }
  waits.push_back({&task});
  const auto guard = c10::make_scope_exit([] { waits.pop_back(); });
  work.wait();
  const std::optional<uint64_t> results = waits.back().early_results;
  if (!results) return;
  const bool is_undone = results != task.digest_before_handlers() && has_old_values(task) == true;
  if (is_undone || task.buffers().have_outputs_been_changed()) refuse_change(task);
}

void follow_interrupted_calls(const SharedGroup& group, const Buffers& buffers) {
  for (size_t index = 0; index < waits.size(); ++index) {  // Another handler may add to them meanwhile.
    Task& task = *waits[index].task;
    const bool is_pending = task.is_collective() && &task.group() == &group && !task.is_delivered();
    if (!is_pending || !buffers.must_follow(task.buffers(), true)) continue;
    task.await_settled();
    if (has_old_values(task) == false || task.buffers().have_outputs_been_changed()) refuse_change(task);
    task.deliver();
    waits[index].early_results = task.buffers().digest_of_outputs();
  }
}

}  // namespace taketurns::pytorch
