#include "taketurns/units.h"

#include <fmt/format.h>

#include <cctype>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "base/text.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

struct Unit {
  std::string_view name;
  double value;
};

constexpr Unit kTimeUnits[] = {{"ns", 1},     {"us", 1e3},  {"ms", 1e6}, {"s", 1e9}, {"min", 60e9},
                               {"h", 3600e9}, {"sec", 1e9}, {"µs", 1e3}, {"μs", 1e3}};  // The micro sign, and mu.
constexpr Unit kSizeUnits[] = {{"B", 1}, {"KB", 1e3}, {"MB", 1e6}, {"GB", 1e9}};
constexpr Unit kRateUnits[] = {{"Kbit", 1e3}, {"Mbit", 1e6}, {"Gbit", 1e9}, {"Tbit", 1e12}};
constexpr size_t kPrintedUnits = 4;
constexpr Unit kPrefixes[] = {{"Ki", 0x1p10}, {"Mi", 0x1p20}, {"Gi", 0x1p30}, {"Ti", 0x1p40},
                              {"K", 1e3},     {"M", 1e6},     {"G", 1e9},     {"T", 1e12}};
constexpr double kMaxQuantity = 1e18;  // A few such quantities can be added without overflowing 64 bits.

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](std::string_view name) { return equal_ignoring_case(text, name); });
}

/// Removes a prefix such as "G" from the unit, and returns its value.
double take_prefix(std::string_view& unit) {
  for (const Unit& prefix : kPrefixes) {
    if (!equal_ignoring_case(unit.substr(0, prefix.name.size()), prefix.name)) continue;
    unit.remove_prefix(prefix.name.size());
    return prefix.value;
  }
  return 1;
}

std::optional<double> nanoseconds_in(std::string_view name) {
  for (const Unit& unit : kTimeUnits) {
    if (equal_ignoring_case(name, unit.name)) return unit.value;
  }
  return std::nullopt;
}

// Whoever types "gb" means bytes, but "Gb" is the symbol for gigabits.
std::optional<double> bytes_in(std::string_view unit) {
  const bool has_capital = !unit.empty() && std::isupper(static_cast<unsigned char>(unit.front())) != 0;
  const double prefix = take_prefix(unit);
  if (!is_one_of(unit, {"B", "byte", "bytes"}) || (has_capital && unit == "b")) return std::nullopt;
  return prefix;
}

// "200G" and "200GbE" are how links are named. "200GBPS" could mean bits or bytes.
std::optional<double> bits_per_second_in(std::string_view unit) {
  const double prefix = take_prefix(unit);
  const size_t end = std::min(unit.find_first_of("/pP"), unit.size());
  const std::string_view amount = trimmed(unit.substr(0, end));
  const std::string_view time = unit.substr(end);
  if (!is_one_of(time, {"", "ps", "/s", "/ s", "/sec", "/second", "per second"})) return std::nullopt;
  if (amount == "b" || is_one_of(amount, {"bit", "bits"}) || (prefix > 1 && is_one_of(unit, {"", "bE"}))) return prefix;
  if (is_one_of(amount, {"B", "byte", "bytes"}) && !time.empty() && !(amount == "B" && time.ends_with('S')))
    return 8 * prefix;
  return std::nullopt;
}

double parse_quantity(std::string_view text, std::string_view kind,
                      std::optional<double> (&value_of)(std::string_view unit), std::string_view advice) {
  const auto refuse = [&](std::string_view cause) {
    return Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a {}: {}", text, kind, cause));
  };
  const std::string_view body = trimmed(text);
  double number = 0;
  const auto [rest, problem] = std::from_chars(body.begin(), body.end(), number);
  if (problem != std::errc() || !std::isfinite(number)) throw refuse("it must start with a number");
  if (number < 0) throw refuse("it is negative");
  const std::optional<double> unit = value_of(trimmed({rest, body.end()}));
  if (!unit) throw refuse(fmt::format("the unit must be one of {}", advice));
  if (number * *unit > kMaxQuantity) throw refuse("it is too large");
  return number * *unit;
}

std::string format_quantity(double value, std::span<const Unit> units) {
  Unit best = units.front();
  for (const Unit& unit : units.first(kPrintedUnits)) {
    if (std::abs(value) >= 0.9995 * unit.value) best = unit;
  }
  const double number = value / best.value;
  return std::abs(number) < 999.5 ? fmt::format("{:.3g}{}", number, best.name)
                                  : fmt::format("{:.0f}{}", number, best.name);
}

}  // namespace

Duration parse_duration(std::string_view text) {
  return Duration(std::llround(parse_quantity(text, "time", nanoseconds_in, "ns us ms s min h")));
}

Bytes parse_bytes(std::string_view text) {
  constexpr std::string_view kAdvice = "B KB MB GB TB KiB MiB GiB TiB. Sizes are in bytes, and Gb would mean bits";
  return Bytes(std::llround(parse_quantity(text, "size", bytes_in, kAdvice)));
}

Rate parse_rate(std::string_view text) {
  constexpr std::string_view kAdvice = "Kbit Mbit Gbit Tbit, or be written as Gbps or Gb/s for bits, or GB/s for bytes";
  return Rate::bits_per_second(parse_quantity(text, "rate", bits_per_second_in, kAdvice));
}

std::string to_string(Duration time) { return format_quantity(static_cast<double>(time.count()), kTimeUnits); }
std::string to_string(Bytes size) { return format_quantity(static_cast<double>(size.count()), kSizeUnits); }
std::string to_string(Rate rate) { return format_quantity(rate.bits_per_second(), kRateUnits); }

}  // namespace taketurns
