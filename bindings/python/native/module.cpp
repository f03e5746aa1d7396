#include "bindings.h"

namespace py = pybind11;
using namespace py::literals;
using namespace taketurns;
using namespace taketurns::python;

namespace {

/// Gives errors where pybind11 would abort or use uninitialized memory.
void guard_classes(const py::module_& module) {
  for (const auto& [name, type] : py::dict(module.attr("__dict__"))) {
    if (PyType_Check(type.ptr()) == 0) continue;
    // pybind11 allocates in this way only when it meets an instance whose __init__() has not run.
    py::detail::get_type_info(reinterpret_cast<PyTypeObject*>(type.ptr()))->operator_new = [](size_t) -> void* {
      throw py::type_error("the object has not been initialized");
    };
    if (type.attr("__dict__").contains("__reduce__")) continue;
    const auto refuse = [text = "cannot pickle or copy a taketurns." + name.cast<std::string>()](py::handle) {
      throw py::type_error(text);
    };
    type.attr("__reduce__") = py::cpp_function(refuse, py::name("__reduce__"), py::is_method(type));
  }
  // Its buffer is reached by a path that cannot throw.
  reinterpret_cast<PyTypeObject*>(module.attr("Message").ptr())->tp_new = nullptr;
}

/// py::pickle alone serves only protocol 2 and later.
py::tuple reduce_key(const py::object& key) {
  const py::object text = py::cast(key.cast<const Key&>().to_text());
  return py::make_tuple(py::module_::import("copyreg").attr("__newobj__"), py::make_tuple(py::type::of(key)), text);
}

}  // namespace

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
      .def_static(
          "from_file",
          [](const std::filesystem::path& path) { return without_gil([&] { return Key::from_file(path); }); }, "path"_a)
      .def_static(
          "of_user", [] { return without_gil([] { return find_user_key().key; }); },
          "From TAKETURNS_KEY_FILE, from TAKETURNS_KEY, or from a private file that is made at first use.")
      .def(
          "derive", [](const Key& self, std::string_view label) { return self.derive(label); }, "label"_a,
          "The key for one purpose, such as one job.")
      .def("to_text", [](const Key& self) { return self.to_text(); })
      .def("__reduce__", &reduce_key)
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
  guard_classes(module);
}
