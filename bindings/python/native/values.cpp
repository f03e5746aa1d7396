#include "values.h"

#include "taketurns_python/daemons.h"

namespace py = pybind11;

namespace taketurns::python {
namespace {

py::object value_type(std::string_view name) { return py::module_::import("taketurns.values").attr(py::str(name)); }
py::object from_errors(const char* name) { return py::module_::import("taketurns.errors").attr(name); }

// A peer's text need not be UTF-8, and may have been cut in the middle of a character.
py::str text(std::string_view bytes) { return py::bytes(bytes).attr("decode")("utf-8", "replace"); }

struct ToPython {
  py::object operator()(const Value& value) const { return std::visit(*this, value.content); }
  py::object operator()(const std::string& bytes) const { return text(bytes); }
  py::object operator()(const Error& error) const { return to_python(error); }
  py::object operator()(const Record& record) const { return to_python(record); }
  py::object operator()(const List& values) const {
    py::list list;
    for (const Value& value : values) list.append((*this)(value));
    return list;
  }
  py::object operator()(auto plain) const { return py::cast(plain); }
};

}  // namespace

py::object to_python(const Cursor& place) {
  // Every message needs one, so the type is looked up once. The GIL guards it; a static's own lock could deadlock.
  static PyObject* cursor_type = nullptr;
  if (cursor_type == nullptr) cursor_type = value_type("Cursor").release().ptr();
  return call(cursor_type, place.messages, place.bytes, place.digest, place.ended, uint64_t{place.issuer});
}

py::object to_python(const Error& error) {
  const py::object type = from_errors("BY_CODE").attr("get")(static_cast<int>(error.code()), from_errors("Error"));
  py::object exception = call(type, text(error.what()));
  py::list ranks;
  for (const int rank : error.failed_ranks()) ranks.append(rank);
  if (!ranks.empty()) exception.attr("failed_ranks") = py::tuple(ranks);
  return exception;
}

py::object to_python(const Record& record) {
  py::dict fields;
  for (const Field& field : record.fields) fields[py::str(field.name)] = ToPython()(field.value);
  return python::apply(value_type(record.type), py::tuple(), fields);
}

py::list to_python(const std::vector<LogEvent>& events) {
  py::list list;
  for (const LogEvent& event : events) list.append(to_python(to_record(event)));
  return list;
}

void set_exception(const py::object& exception) {
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
}

void throw_seek_requested() {
  set_exception(
      call(from_errors("SeekRequestedError"), "the receiver stands elsewhere: answer seek_request with seek()"));
  throw py::error_already_set();
}

}  // namespace taketurns::python
