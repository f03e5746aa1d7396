#include "environment.h"

#include <pybind11/stl.h>
#include <taketurns/error.h>
#include <taketurns/key.h>

namespace taketurns::pytorch {
namespace {

namespace py = pybind11;

auto or_value_error(const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    throw std::invalid_argument(std::string("taketurns: ") + error.what());
  }
}

/// A path need not be UTF-8.
py::object printable(const std::string& text) { return py::bytes(text).attr("decode")("utf-8", "backslashreplace"); }

}  // namespace

JobSettings settings_from(const Texts& texts) {
  return or_value_error([&] { return read_job_settings(texts); });
}

void bind_environment(py::module_& module) {
  py::class_<UserKey>(module, "UserKey", py::module_local())
      .def_property_readonly("file", [](const UserKey& self) { return printable(self.file); })
      .def_property_readonly("warning", [](const UserKey& self) { return printable(self.warning); })
      .def("advice", [](const UserKey& self) { return printable(self.advice()); })
      .def("derive", [](const UserKey& self, const std::string& label) { return self.key.derive(label).to_text(); });
  module.def("find_user_key",
             [](const std::string& file) { return or_value_error([&] { return find_user_key(file); }); });
  module.def("stated_address", [](const Texts& texts) {
    const std::optional<Address> address = settings_from(texts).address;
    return address ? to_string(*address) : "";
  });
  module.def("launched_local_processes", [] { return or_value_error(launched_local_processes); });
  module.def("nccl_interface_list", [] { return or_value_error(nccl_interface_list); });
  module.def("nccl_interfaces", [] {
    py::dict is_ipv4;  // By name, in NCCL's order.
    for (const auto& [name, address] : or_value_error(nccl_interfaces)) is_ipv4[py::str(name)] = address.is_ipv4();
    return is_ipv4;
  });
}

}  // namespace taketurns::pytorch
