// Statistics and events as a tree of named values. The C, Python, PyTorch and Prometheus forms are all derived from
// this one.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "taketurns/events.h"
#include "taketurns/statistics.h"

namespace taketurns {

struct Field;
struct Value;

struct Record {
  std::string_view type;  ///< The name of its class in Python.
  std::vector<Field> fields;

  /// Throws std::out_of_range if it has no field of this name.
  const Value& operator[](std::string_view name) const;
};

using List = std::vector<Value>;

/// Times are in seconds, sizes in bytes and rates in bits per second. Addresses and enumerations are text.
struct Value {
  std::variant<std::monostate, bool, int64_t, double, std::string, Error, List, Record> content;
};

struct Field {
  std::string_view name;
  Value value;
  std::string_view metric;  ///< Its name in Prometheus, without the prefix. Empty if it has no samples of its own.
  std::string_view help;
  double metric_scale = 1;                ///< From the value's unit to the metric's.
  std::vector<std::string_view> choices;  ///< If any are given, each has a sample, which is 1 for the current value.
};

Record to_record(const Statistics& statistics);
Record to_record(const StreamStatus& status);
Record to_record(const LogEvent& event);

}  // namespace taketurns
