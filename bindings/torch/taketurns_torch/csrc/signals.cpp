#include "signals.h"

#include <pybind11/functional.h>
#include <pybind11/stl.h>
#include <taketurns_python/ctrl_c.h>

#include "hold.h"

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

double shortest_timeout() {
  Duration shortest = kForever;
  for (const auto& group : SharedGroup::all()) {
    if (!group->has_failed()) shortest = std::min(shortest, group->timeout());
  }
  return to_seconds(shortest);
}

void await_collectives(SharedGroup& group) {
  follow_interrupts();
  for (const auto& task : group.backlog().unsettled_before(UINT64_MAX)) task->await_settled();
}

}  // namespace

void bind_signals(pybind11::module_& module) {
  module.def("aborts_for_unfinished", aborts_for_unfinished, WithoutGil());
  module.def("announce_interrupts_to", announce_interrupts_to);
  module.def("interrupt_may_be_pending", interrupt_may_be_pending);
  module.def("may_be_deaf", may_be_deaf);
  module.def("is_ctrl_c_repeated", is_ctrl_c_repeated);
  module.attr("MIN_CTRL_C_GAP") = to_seconds(python::kMinCtrlCGap);
  module.def("keep_last_calls", SharedGroup::keep_last_calls, WithoutGil());
  pybind11::class_<Hold>(module, "Hold", pybind11::module_local())
      .def(pybind11::init<bool, double>())
      .def(
          "is_ready_within", [](Hold& hold, double seconds) { return hold.is_ready_within(from_seconds(seconds)); },
          WithoutGil())
      .def("obstacle", &Hold::obstacle)
      .def("used_part_of_timeout", &Hold::used_part_of_timeout, WithoutGil())
      .def("take_up", &Hold::take_up)
      .def("put_off", &Hold::put_off, WithoutGil())
      .def("end", &Hold::end, WithoutGil());
  // Python's own log may be in the middle of a write that the signal has interrupted.
  module.def(
      "warn", [](const std::string& text) { LOG(WARNING) << "taketurns: " << text; }, WithoutGil());
  module.def("last_call", Task::last_number);
  module.def("await_collectives", await_collectives, WithoutGil());
  module.def("shortest_timeout", shortest_timeout, WithoutGil());
  module.def("backlog_lookups", Backlog::lookups);
  module.def("call_before_calls", call_before_calls);
}

}  // namespace taketurns::pytorch
