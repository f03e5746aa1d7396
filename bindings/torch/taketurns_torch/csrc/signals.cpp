#include "signals.h"

#include <pybind11/functional.h>
#include <pybind11/stl.h>
#include <taketurns_python/ctrl_c.h>

#include <set>
#include <thread>

#include "receives.h"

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

/// The calls of the main thread and of callbacks that may change tensors: unfinished collectives, and receives that are
/// too far along for a detour.
struct Lent {
  uint64_t last_call = 0;
  int64_t max_traffic = 0;  // A generous limit to the bytes that this rank sends and receives for them.
};

Lent lent_after(uint64_t call) {
  Lent lent;
  for (const auto& group : SharedGroup::all()) {
    int64_t bytes = 0;
    for (const auto& task : group->unfinished()) {
      if (task->number() <= call || !task->is_collective() || !task->holds_handlers()) continue;
      if (task->buffers().is_empty() || task->is_finished()) continue;
      lent.last_call = std::max(lent.last_call, task->number());
      bytes += task->buffers().bytes();
    }
    if (bytes > 0) lent.max_traffic += 4 * bytes * std::ssize(group->options().members);
  }
  for (const auto& receive : begin_detours()) {
    if (receive->number() <= call) continue;
    lent.last_call = std::max(lent.last_call, receive->number());
    lent.max_traffic += 2 * receive->buffers().bytes();
  }
  return lent;
}

/// Sends the other receives on detours, and returns those that are left after this time.
/// It polls, since the program is in no wait that Ctrl-C should abort.
std::optional<Lent> await_lent_tensors(uint64_t after_call, double seconds) {
  const Time end = std::chrono::steady_clock::now() + from_seconds(seconds);
  while (true) {
    const Lent lent = lent_after(after_call);
    if (lent.last_call == 0) return std::nullopt;
    if (std::chrono::steady_clock::now() >= end) return lent;
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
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
  pybind11::class_<Lent>(module, "Lent", pybind11::module_local())
      .def_readonly("last_call", &Lent::last_call)
      .def_readonly("max_traffic", &Lent::max_traffic);
  module.def("await_lent_tensors", await_lent_tensors, WithoutGil());
  module.def("detours_so_far", detours_so_far);
  module.def("end_detours_after", end_detours_after, WithoutGil());
  module.def("length_of_recent_wait", [] { return to_seconds(length_of_recent_wait()); });
  module.def("bytes_moved", bytes_moved, WithoutGil());
  module.def("call_before_collectives", call_before_collectives);
  module.def("before_a_collective", before_a_collective, WithoutGil());
}

}  // namespace taketurns::pytorch
