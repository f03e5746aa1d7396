// Conversions to and from the plain Python types of values.py and errors.py.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <optional>

#include "taketurns/fields.h"

namespace taketurns::python {

pybind11::object to_python(const Cursor& place);
pybind11::object to_python(const Error& error);
/// The dataclass of the record's type.
pybind11::object to_python(const Record& record);
pybind11::list to_python(const std::vector<LogEvent>& events);

template <typename T>
pybind11::object to_python(const std::optional<T>& value) {
  return value ? to_python(*value) : pybind11::none();
}

/// Makes `exception` the current Python exception.
void set_exception(const pybind11::object& exception);
[[noreturn]] void throw_seek_requested();

}  // namespace taketurns::python

/// Any sequence will do for a cursor, such as the list that it becomes in JSON. It may lack the issuer.
template <>
struct pybind11::detail::type_caster<taketurns::Cursor> {
  PYBIND11_TYPE_CASTER(taketurns::Cursor, const_name("Cursor"));

  bool load(handle source, bool convert) {
    uint64_t issuer = 0;
    const auto load_into = [&]<class... Fields>(Fields&... fields) {
      make_caster<std::tuple<Fields...>> caster;
      if (!caster.load(source, convert)) return false;
      std::tie(fields...) = cast_op<std::tuple<Fields...>>(std::move(caster));
      return true;
    };
    const bool is_loaded = load_into(value.messages, value.bytes, value.digest, value.ended, issuer) ||
                           load_into(value.messages, value.bytes, value.digest, value.ended);
    value.issuer = issuer & taketurns::Cursor::kMaxIssuer;
    return is_loaded;
  }

  static handle cast(const taketurns::Cursor& place, return_value_policy /*policy*/, handle /*parent*/) {
    return taketurns::python::to_python(place).release();
  }
};
