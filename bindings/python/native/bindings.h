// The parts of the module taketurns._native, whose types are in _native.pyi.
#pragma once

#include "receiver.h"
#include "values.h"
#include "waiting.h"

namespace taketurns::python {

/// A Sender that counts its seeks. Each drops the queue, so a call that began before one must not go on after it.
struct SharedSender : Sender {
  explicit SharedSender(Sender&& sender) : Sender(std::move(sender)) {}

  uint64_t seeks = 0;  ///< The GIL guards it.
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
