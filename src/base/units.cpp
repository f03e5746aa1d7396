#include "taketurns/units.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <span>

#include "base/text.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

struct Unit {
  std::string_view name;
  double value;
};

constexpr Unit kTimeUnits[] = {{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}};
constexpr Unit kSizeUnits[] = {{"B", 1},        {"KB", 1e3},     {"MB", 1e6},    {"GB", 1e9},
                               {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}};
constexpr Unit kRateUnits[] = {{"Kbit", 1e3}, {"Mbit", 1e6}, {"Gbit", 1e9}, {"Tbit", 1e12}};
constexpr size_t kPrintedUnits = 4;    // Only the first units of each kind are printed, but all are parsed.
constexpr double kMaxQuantity = 1e18;  // A few such quantities can be added without overflowing 64 bits.

double parse_quantity(std::string_view text, std::string_view kind, std::span<const Unit> units) {
  const auto refuse = [&](std::string_view cause) {
    return Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a {}: {}", text, kind, cause));
  };
  const std::string_view body = trimmed(text);
  double number = 0;
  const auto [rest, problem] = std::from_chars(body.begin(), body.end(), number);
  if (problem != std::errc() || !std::isfinite(number)) throw refuse("it must start with a number");
  if (number < 0) throw refuse("it is negative");
  std::string names;
  for (const Unit& unit : units) {
    if (equal_ignoring_case(trimmed({rest, body.end()}), unit.name)) {
      if (number * unit.value > kMaxQuantity) throw refuse("it is too large");
      return number * unit.value;
    }
    names += fmt::format(" {}", unit.name);
  }
  throw refuse("the unit must be one of" + names);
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
  return Duration(std::llround(parse_quantity(text, "time", kTimeUnits)));
}
Bytes parse_bytes(std::string_view text) { return Bytes(std::llround(parse_quantity(text, "size", kSizeUnits))); }
Rate parse_rate(std::string_view text) { return Rate::bits_per_second(parse_quantity(text, "rate", kRateUnits)); }

std::string to_string(Duration time) { return format_quantity(static_cast<double>(time.count()), kTimeUnits); }
std::string to_string(Bytes size) { return format_quantity(static_cast<double>(size.count()), kSizeUnits); }
std::string to_string(Rate rate) { return format_quantity(rate.bits_per_second(), kRateUnits); }

}  // namespace taketurns
