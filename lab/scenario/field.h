// TOML values with their source positions, so that every error names the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "taketurns/units.h"

namespace taketurns {

/// Throws Error(invalid_argument).
[[noreturn]] void refuse_at(const toml::source_region& place, std::string_view cause);

/// Each accessor refuses a value of another kind, or one past the scenario limits.
class Field {
 public:
  Field(const toml::node& node, std::string_view key) : node_(&node), key_(key) {}

  [[noreturn]] void refuse(std::string_view cause) const;

  bool is_number() const { return node_->is_number(); }
  bool is_list() const { return node_->is_array(); }
  const std::string& text() const;
  /// Text that is fit to name a job or a switch.
  const std::string& name() const;
  bool flag() const;
  int64_t integer(int64_t min, int64_t max) const;
  double number(double min, double max) const;
  Duration time() const;
  Duration positive_time() const;
  Bytes size(double scale) const;
  Rate rate(double scale) const;

  template <class Enumeration>
  Enumeration choice(std::span<const std::string_view> names) const {
    return static_cast<Enumeration>(index_among(names));
  }

  /// A list's items. Any other value counts as a list of one.
  std::vector<Field> items() const;

 private:
  friend class Table;

  size_t index_among(std::span<const std::string_view> names) const;
  template <class Parse>
  auto parsed(std::string_view example, Parse parse) const;

  const toml::node* node_;
  std::string_view key_;
};

/// A table whose keys, in any letter case, are all among those expected.
class Table {
 public:
  Table(const Field& field, std::initializer_list<std::string_view> expected_keys);

  [[noreturn]] void refuse(std::string_view cause) const { field_.refuse(cause); }

  std::optional<Field> find(std::string_view key) const;
  /// Refuses a table without it.
  Field get(std::string_view key) const;
  /// None if the key is missing.
  std::vector<Field> items(std::string_view key) const;
  Duration time_or(std::string_view key, Duration fallback) const;

 private:
  Field field_;
  std::vector<Field> entries_;
};

}  // namespace taketurns
