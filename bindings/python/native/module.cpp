#include "bindings.h"

namespace py = pybind11;
using namespace py::literals;
using namespace taketurns;
using namespace taketurns::python;

PYBIND11_MODULE(_native, module) {
  module.attr("__version__") = TAKETURNS_VERSION;

  py::register_local_exception_translator([](std::exception_ptr thrown) {
    try {
      std::rethrow_exception(std::move(thrown));
    } catch (const Error& error) {
      set_exception(to_python(error));
    }
  });

  py::class_<Key>(module, "Key", "The secret that all the workers of one job share.")
      .def_static("generate", &Key::generate)
      .def_static("from_text", &Key::from_text, "text"_a, "Reads what `taketurns keygen` prints.")
      .def_static("from_file", &Key::from_file, "path"_a)
      .def("to_text", [](const Key& self) { return self.to_text(); })
      .def(py::pickle([](const Key& key) { return key.to_text(); },
                      [](const std::string& text) { return Key::from_text(text); }));

  py::class_<Cancel>(module, "Cancel", "Once triggered, ends every call that waits with it, with CancelledError.")
      .def(py::init())
      .def("trigger", [](Cancel& self) { without_gil([&] { self.source.request_stop(); }); });

  bind_log_queue(module);
  bind_streams(module);
  bind_selector(module);
  bind_endpoints(module);
  bind_groups(module);
}
