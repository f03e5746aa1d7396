#include "signals.h"

#include <pybind11/functional.h>
#include <pybind11/stl.h>
#include <taketurns_python/ctrl_c.h>

#include <set>
#include <thread>

#include "task.h"

namespace taketurns::pytorch {
namespace {

/// For each group that has a collective under way: a call that aborts the group unless that one has ended since.
std::vector<std::function<void()>> aborts_for_unfinished() {
  std::vector<std::function<void()>> aborts;
  for (const auto& group : SharedGroup::all()) {
    for (const auto& task : group->unfinished()) {
      if (!task->is_collective() || task->has_ended()) continue;
      aborts.emplace_back([group, oldest = task->operation()] {
        if (!has_ended(oldest)) group->abort("it was interrupted");
      });
      break;
    }
  }
  return aborts;
}

bool main_thread_has_lent_tensors() {
  for (const auto& group : SharedGroup::all()) {
    for (const auto& task : group->unfinished()) {
      const bool has_tensors = !task->buffers().is_empty();
      if (task->is_collective() && task->is_from_main_thread() && has_tensors && !task->is_finished()) return true;
    }
  }
  return false;
}

/// This polls, since the program is in no wait, and so Ctrl-C must abort no group.
bool main_threads_collectives_finish_within(double seconds) {
  const Time end = std::chrono::steady_clock::now() + from_seconds(seconds);
  while (main_thread_has_lent_tensors()) {
    if (std::chrono::steady_clock::now() >= end) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  return true;
}

/// It grows while any group of this process moves data.
int64_t bytes_moved() {
  std::set<std::shared_ptr<GroupEndpoint>> endpoints;
  for (const auto& group : SharedGroup::all()) endpoints.insert(group->endpoint());
  endpoints.erase(nullptr);
  Bytes moved;
  for (const auto& endpoint : endpoints) {
    const Statistics statistics = endpoint->statistics();
    moved += statistics.received;
    for (const FlowStatistics& flow : statistics.flows) moved += flow.sent - flow.retransmitted;
  }
  return moved.count();
}

}  // namespace

void bind_signals(pybind11::module_& module) {
  module.def("aborts_for_unfinished", aborts_for_unfinished, WithoutGil());
  module.def("announce_interrupts_to", announce_interrupts_to);
  module.def("interrupt_may_be_pending", interrupt_may_be_pending);
  module.def("is_ctrl_c_repeated", is_ctrl_c_repeated);
  module.attr("MIN_CTRL_C_GAP") = to_seconds(python::kMinCtrlCGap);
  module.def("keep_last_calls", SharedGroup::keep_last_calls, WithoutGil());
  module.def("is_in_backward", is_in_backward);
  module.def("main_threads_collectives_finish_within", main_threads_collectives_finish_within, WithoutGil());
  module.def("bytes_moved", bytes_moved, WithoutGil());
  module.def("call_before_collectives", call_before_collectives);
  module.def("before_a_collective", before_a_collective, WithoutGil());
}

}  // namespace taketurns::pytorch
