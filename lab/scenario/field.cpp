#include "scenario/field.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "scenario/limits.h"
#include "scenario/names.h"
#include "taketurns/error.h"
#include "util/csv.h"

namespace taketurns {

void refuse_at(const toml::source_region& place, std::string_view cause) {
  throw Error(ErrorCode::invalid_argument,
              fmt::format("{}:{}: {}", place.path ? *place.path : "", std::max(place.begin.line, 1U), cause));
}

void Field::refuse(std::string_view cause) const {
  refuse_at(node_->source(), key_.empty() ? cause : fmt::format("{}: {}", key_, cause));
}

const std::string& Field::text() const {
  if (!node_->is_string()) refuse("it must be text in quotes");
  return node_->as_string()->get();
}

const std::string& Field::name() const {
  const std::string& name = text();
  if (name.empty() || name.size() > scenario_limits::kNameBytes) {
    refuse(fmt::format("a name must be 1 to {} bytes long", scenario_limits::kNameBytes));
  }
  if (std::any_of(name.begin(), name.end(), [](unsigned char letter) { return std::iscntrl(letter); })) {
    refuse("a name cannot hold control characters");
  }
  // Programs match the record's rows to the scenario by name, so the record cannot escape one.
  if (is_spreadsheet_formula(name)) {
    refuse("a name cannot begin with =, +, - or @, since a spreadsheet would run it as a formula");
  }
  return name;
}

bool Field::flag() const {
  if (!node_->is_boolean()) refuse("it must be true or false, without quotes");
  return node_->as_boolean()->get();
}

int64_t Field::integer(int64_t min, int64_t max) const {
  const std::optional<int64_t> value = node_->is_number() ? node_->value<int64_t>() : std::nullopt;
  if (!value || *value < min || *value > max) {
    refuse(fmt::format("it must be a whole number from {} to {}, without quotes", min, max));
  }
  return *value;
}

double Field::number(double min, double max) const {
  const double value = node_->is_number() ? node_->value_or<double>(NAN) : NAN;
  if (!(value >= min && value <= max)) {
    refuse(fmt::format("it must be a number from {} to {}, without quotes", min, max));
  }
  return value;
}

template <class Parse>
auto Field::parsed(std::string_view example, Parse parse) const {
  if (!node_->is_string()) refuse(fmt::format("it must be text in quotes, such as \"{}\"", example));
  try {
    return parse(node_->as_string()->get());
  } catch (const Error& error) {
    refuse(error.what());
  }
}

Duration Field::time() const {
  const Duration time = parsed("200ms", parse_duration);
  if (time > scenario_limits::kTime) refuse("a time can be at most " + to_string(scenario_limits::kTime));
  return time;
}

Duration Field::positive_time() const {
  if (time() == Duration::zero()) refuse("it cannot be zero");
  return time();
}

Bytes Field::size(double scale) const {
  const double scaled = std::round(static_cast<double>(parsed("1.5GB", parse_bytes).count()) / scale);
  if (scaled < 1 || scaled > static_cast<double>(scenario_limits::kBurst.count())) {
    refuse(
        fmt::format("divided by the scale of {}, it must be from 1B to {}", scale, to_string(scenario_limits::kBurst)));
  }
  return Bytes(static_cast<int64_t>(scaled));
}

Rate Field::rate(double scale) const {
  const Rate scaled = parsed("200Gbit", parse_rate) / scale;
  if (scaled < scenario_limits::kMinRate || scaled > scenario_limits::kMaxRate) {
    refuse(fmt::format("divided by the scale of {}, it must be from {} to {}", scale,
                       to_string(scenario_limits::kMinRate), to_string(scenario_limits::kMaxRate)));
  }
  return scaled;
}

size_t Field::index_among(std::span<const std::string_view> names) const {
  return parsed(names.front(), [&](std::string_view word) { return choose_name(word, names); });
}

std::vector<Field> Field::items() const {
  if (!node_->is_array()) return {*this};
  std::vector<Field> items;
  for (const toml::node& item : *node_->as_array()) items.emplace_back(item, key_);
  return items;
}

Table::Table(const Field& field, std::initializer_list<std::string_view> expected_keys) : field_(field) {
  const toml::table* table = field.node_->as_table();
  if (table == nullptr) refuse(fmt::format("it must be a table, with keys among {}", fmt::join(expected_keys, ", ")));
  for (const auto& [key, node] : *table) {
    const std::string_view written = key.str();
    const auto* known = std::find_if(expected_keys.begin(), expected_keys.end(),
                                     [&](std::string_view name) { return equal_ignoring_case(name, written); });
    if (known == expected_keys.end()) {
      refuse_at(key.source(),
                fmt::format("unknown key \"{}\"; the keys here are {}", written, fmt::join(expected_keys, ", ")));
    }
    if (find(*known)) refuse_at(key.source(), fmt::format("the key \"{}\" is given in two spellings", *known));
    entries_.emplace_back(node, *known);
  }
}

std::optional<Field> Table::find(std::string_view key) const {
  for (const Field& entry : entries_) {
    if (entry.key_ == key) return entry;
  }
  return std::nullopt;
}

Field Table::get(std::string_view key) const {
  const std::optional<Field> field = find(key);
  if (!field) refuse(fmt::format("the key \"{}\" is missing", key));
  return *field;
}

std::vector<Field> Table::items(std::string_view key) const {
  const std::optional<Field> field = find(key);
  return field ? field->items() : std::vector<Field>();
}

Duration Table::time_or(std::string_view key, Duration fallback) const {
  const std::optional<Field> field = find(key);
  return field ? field->time() : fallback;
}

}  // namespace taketurns
