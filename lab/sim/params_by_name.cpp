#include "sim/params_by_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <variant>
#include <vector>

#include "taketurns/error.h"

namespace taketurns::sim {
namespace {

constexpr double kMaxValue = 1e9;  // In seconds, it still fits a Duration.

struct NamedParam {
  std::string_view name;
  std::variant<double Params::*, Seconds Params::*, Duration Params::*> member;
};

// CMakeLists.txt lists the members of Params.
constexpr NamedParam kParams[] = {
#include "params_list.inc"
};

void assign(double& param, double value) { param = value; }
void assign(Seconds& param, double value) { param = Seconds(value); }
void assign(Duration& param, double value) { param = from_seconds(value); }
double value_of(double param) { return param; }
double value_of(Seconds param) { return param.count(); }

void apply(std::string_view change, Params& params) {
  const std::string_view name = change.substr(0, change.find('='));
  const NamedParam* const param = std::ranges::find(kParams, name, &NamedParam::name);
  if (param == std::end(kParams)) {
    throw Error(ErrorCode::invalid_argument, fmt::format("src/control/params.h has no constant \"{}\"", name));
  }
  const std::string_view number = change.substr(std::min(name.size() + 1, change.size()));
  double value = 0;
  const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
  if (error != std::errc() || end != number.end() || !(value >= 0 && value <= kMaxValue)) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} needs a number from 0 to a billion, not \"{}\"", name, number));
  }
  std::visit([&](auto member) { assign(params.*member, value); }, param->member);
}

}  // namespace

Params parse_params(std::string_view text) {
  Params params;
  while (!text.empty()) {
    const std::string_view change = text.substr(0, text.find(','));
    apply(change, params);
    text.remove_prefix(std::min(change.size() + 1, text.size()));
  }
  return params;
}

std::string to_string(const Params& params) {
  std::vector<std::string> all;
  for (const NamedParam& param : kParams) {
    const double value = std::visit([&](auto member) { return value_of(params.*member); }, param.member);
    all.push_back(fmt::format("{}={}", param.name, value));
  }
  return fmt::format("{}", fmt::join(all, ","));
}

}  // namespace taketurns::sim
