#include "futures.h"

#include <ATen/ThreadLocalState.h>
#include <c10/util/ScopeExit.h>
#include <pybind11/stl.h>
#include <taketurns_python/ctrl_c.h>
#include <taketurns_python/daemons.h>

#include "backward.h"
#include "completer.h"
#include "hold.h"
#include "work.h"

namespace taketurns::pytorch {
namespace {

/// It goes past the backend's own wrapper, in which a signal handler could run.
bool is_done(const pybind11::object& future) {
  const pybind11::object done = future.attr("done");
  if (!pybind11::hasattr(done, "__wrapped__")) return python::call(done).cast<bool>();
  return python::call(done.attr("__wrapped__"), future).cast<bool>();
}

pybind11::tuple call_noting_sources(const pybind11::function& get_future, const pybind11::object& work) {
  Work::FutureRequests requests;
  const pybind11::object future = python::call(get_future, work);
  return pybind11::make_tuple(future, requests.sources());
}

pybind11::object run_callback(Callback& callback, const pybind11::object& function, const pybind11::object& future) {
  callback.begin();
  const auto guard = c10::make_scope_exit([&] { callback.end(); });
  return python::call(function, future);
}

/// A callback has ended only once its kernels have run. Its results are then in place for every stream, as a call's.
void await_kernels(const std::string& device, const std::vector<Source>& sources) {
  const std::shared_ptr<SharedGroup> group = sources.empty() ? nullptr : sources.back().group.lock();
  const Duration limit = group ? group->timeout() : kForever;
  const auto gives_up = [&](Duration waited) {
    if (waited > python::kSlice) raise_ctrl_c();
    return waited > limit || (waited > kPatienceWithStreams && group && group->has_failed());
  };
  if (await_stream(current_stream(c10::Device(device)), gives_up)) return;
  const std::string cause = c10::str(device, " has not run the kernels of a callback within the timeout");
  group->abort(cause);
  try {
    C10_THROW_ERROR(DistBackendError, "taketurns: " + cause);
  } catch (const c10::Error&) {
    for (const Source& source : sources) {
      if (const std::shared_ptr<Task> task = source.task.lock()) task->note_failure(std::current_exception());
    }
    throw;
  }
}

/// PyTorch gives a callback any stream of its pool, and restores the thread's own afterwards.
void leave_busy_stream(const std::string& device) {
  c10::Stream stream = current_stream(c10::Device(device));
  exchange_if_busy(stream, 0);
  c10::impl::getDeviceGuardImpl(stream.device_type())->exchangeStream(stream);
}

void await_together(const std::vector<Source>& sources) {
  const pybind11::gil_scoped_release without_gil;
  for (const Source& source : sources) {
    const std::shared_ptr<Task> task = source.task.lock();
    if (task && !task->group().is_inherited()) task->note_wait_at_its_end();
  }
}

void note_demand(const std::vector<Source>& sources) {
  for (const Source& source : sources) {
    if (const std::shared_ptr<Task> task = source.task.lock(); task && task->has_ended()) task->let_go();
  }
}

void await_source(const Source& source) {
  const pybind11::gil_scoped_release without_gil;
  const std::shared_ptr<Task> task = source.task.lock();
  if (!task || task->queue() == Completer::current_queue()) Completer::make_way();
  follow_interrupts();
  if (!task) Hold::on_wait();
  if (task && !task->group().is_inherited()) {
    task->await_settled();
    task->note_wait();
  }
}

/// A future may be done before the last of its task's callbacks, so this looks at both.
void await_callbacks(Task& task, const pybind11::object& future) {
  if (is_done(future)) return;
  const pybind11::gil_scoped_release without_gil;
  task.await_callbacks([&] {
    if (task.await_finished(std::chrono::milliseconds(1))) return true;
    const pybind11::gil_scoped_acquire with_gil;
    return is_done(future);
  });
}

/// PyTorch's own wait knows nothing of Ctrl-C, timeouts or letting other callbacks pass, so it comes last. This runs no
/// Python code, and so no signal handler.
pybind11::object wait_for_future(const pybind11::function& own_wait, const pybind11::object& future,
                                 std::vector<Source> sources) {
  note_end_of_computing();
  if (sources.size() > 1) await_together(sources);
  if (sources.empty()) sources.emplace_back();  // Any callback may be the one to complete a program's own future.
  for (const Source& source : sources) {
    if (!is_done(future)) await_source(source);
  }
  for (const Source& source : sources) {
    const std::shared_ptr<Task> task = Callback::current() != nullptr ? source.task.lock() : nullptr;
    if (task && !task->group().is_inherited()) await_callbacks(*task, future);
  }
  const std::shared_ptr<void> deaf_wait = begin_deaf_wait();
  pybind11::object value = own_wait(future);
  for (const Source& source : sources) {
    if (const std::shared_ptr<Task> task = source.task.lock()) task->group().free_replaced_data();
  }
  return value;
}

}  // namespace

void bind_futures(pybind11::module_& module) {
  pybind11::class_<Source>(module, "Source", pybind11::module_local())
      .def_readonly("is_collective", &Source::is_collective)
      .def_readonly("device", &Source::device);
  pybind11::class_<Callback>(module, "Callback", pybind11::module_local())
      .def(pybind11::init<std::string, const std::vector<Source>&>())
      .def("run", run_callback);
  pybind11::class_<at::ThreadLocalState>(module, "ThreadState", pybind11::module_local())
      .def(pybind11::init<>())
      .def("run", [](const at::ThreadLocalState& state, const pybind11::function& function) {
        const at::ThreadLocalStateGuard guard(state);
        return python::call(function);
      });
  module.def("call", [](pybind11::handle function, const pybind11::args& arguments) {
    return python::apply(function, arguments);
  });
  module.def("call_noting_sources", call_noting_sources);
  module.def("await_kernels", await_kernels, WithoutGil());
  module.def("leave_busy_stream", leave_busy_stream, WithoutGil());
  module.def("labels_received", [] { return std::exchange(Work::labels_received, {}); });
  module.def("is_in_nested_pass", is_in_nested_pass);
  module.def("note_demand", note_demand);
  module.def("wait_for_future", wait_for_future);
}

}  // namespace taketurns::pytorch
