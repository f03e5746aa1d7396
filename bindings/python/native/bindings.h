// The parts of the module taketurns._native, whose types are in _native.pyi.
#pragma once

#include <mutex>

#include "values.h"
#include "waiting.h"

namespace taketurns::python {

/// A Receiver that one thread uses at a time, so that no thread takes a message that lies in another's buffer.
struct SharedReceiver : Receiver {
  explicit SharedReceiver(Receiver&& receiver) : Receiver(std::move(receiver)) {}
  SharedReceiver(const SharedReceiver&) = delete;
  SharedReceiver& operator=(const SharedReceiver&) = delete;
  /// The transport must let go of the posted buffer before the loan ends.
  ~SharedReceiver() { close(); }

  std::timed_mutex mutex;
  std::shared_ptr<Loan> posted;  ///< The buffer for the next message, if it has one. It is guarded by `mutex`.
};

/// Starts the thread that passes events on to Python's logging, if need be. It needs the GIL.
LogOptions log_to_python();

void bind_log_queue(pybind11::module_& module);
void bind_streams(pybind11::module_& module);
void bind_selector(pybind11::module_& module);
void bind_endpoints(pybind11::module_& module);
void bind_groups(pybind11::module_& module);

/// Gives a class close(), and lets `with` call it.
template <typename Class, typename Close>
void define_close(Class& type, Close close, const char* help) {
  using Self = typename Class::type;
  type.def(
          "close", [close](Self& self) { close(self); }, help)
      .def("__enter__", [](const pybind11::object& self) { return self; })
      .def("__exit__", [close](Self& self, const pybind11::args&) { close(self); });
}

}  // namespace taketurns::python
