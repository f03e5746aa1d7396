// Before 3.14, an ending Python stops each thread that wants the GIL by unwinding its stack. In C++ that would free
// Python objects without the GIL, or abort at a destructor. So such a thread sleeps instead, as it does from 3.14 on.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

namespace taketurns::python {

/// `call` must throw nothing, and own nothing: it should be one call of Python's C interface.
template <typename Call>
void sleep_if_stopped_in(const Call& call) {
  struct Guard {
    bool has_returned = false;
    ~Guard() {
      if (has_returned) return;
      while (true) pause();
    }
  } guard;
  call();
  guard.has_returned = true;
}

/// Any Python code may give up the GIL, so call it through one of these two.
inline pybind11::object apply(pybind11::handle function, const pybind11::tuple& arguments,
                              pybind11::handle keywords = {}) {
  PyObject* result = nullptr;
  sleep_if_stopped_in([&] { result = PyObject_Call(function.ptr(), arguments.ptr(), keywords.ptr()); });
  if (result == nullptr) throw pybind11::error_already_set();
  return pybind11::reinterpret_steal<pybind11::object>(result);
}

template <typename... Arguments>
pybind11::object call(pybind11::handle function, const Arguments&... arguments) {
  return python::apply(function, pybind11::make_tuple(arguments...));
}

}  // namespace taketurns::python
