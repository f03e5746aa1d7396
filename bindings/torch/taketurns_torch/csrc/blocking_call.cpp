#include "blocking_call.h"

#include <c10/util/ScopeExit.h>

namespace taketurns::pytorch {
namespace {

struct Wait {
  Task* task;
  bool is_delivered_early = false;
};

/// From the outermost to the innermost. There are several if a handler makes blocking calls.
thread_local std::vector<Wait> waits;

// Nothing tells whether the handler's values or the results are meant to stay.
void check_unchanged(const Task& task) {
  if (!task.buffers().have_outputs_been_changed()) return;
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
  if (waits.back().is_delivered_early) check_unchanged(task);
}

void follow_interrupted_calls(const SharedGroup& group, const Buffers& buffers) {
  for (size_t index = 0; index < waits.size(); ++index) {  // Another handler may add to them meanwhile.
    Task& task = *waits[index].task;
    const bool is_pending = task.is_collective() && &task.group() == &group && !task.is_delivered();
    if (!is_pending || !buffers.must_follow(task.buffers(), true)) continue;
    task.await_settled();
    check_unchanged(task);
    task.deliver();
    waits[index].is_delivered_early = true;
  }
}

}  // namespace taketurns::pytorch
