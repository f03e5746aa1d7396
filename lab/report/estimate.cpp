#include "report/estimate.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cassert>
#include <cmath>
#include <numeric>

namespace taketurns {
namespace {

using Case = double Slowdowns::*;

/// The 97.5th percentile of Student's t distribution.
double student_t(size_t freedom) {
  constexpr std::array kFirst{12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31};
  return freedom <= kFirst.size() ? kFirst.at(freedom - 1) : 1.96 + 2.7 / static_cast<double>(freedom);
}

Spread spread_of(const GainEstimate& estimate, const auto& figure) {
  std::vector<double> samples;
  std::ranges::transform(estimate.seeds, std::back_inserter(samples), figure);
  return Spread(samples);
}

/// As a part of the time under TCP, so that steps add up. Each seed is compared with itself.
Spread saving(const GainEstimate& estimate, Case from, Case to) {
  return spread_of(estimate, [=](const Slowdowns& seed) { return (seed.*from - seed.*to) / seed.tcp; });
}

std::string conclusion(const Spread& total, std::string_view policy) {
  if (std::isinf(total.margin)) return "One seed has no spread, so these differences may be chance.";
  if (total.includes_zero()) {
    return fmt::format("The difference between {} and TCP is within the spread over seeds, so it may be chance.",
                       policy);
  }
  return fmt::format("Against TCP, {} {} {:.1f}% of the workers' time.", policy, total.mean > 0 ? "saves" : "loses",
                     100 * std::abs(total.mean));
}

}  // namespace

Spread::Spread(std::span<const double> samples) {
  assert(!samples.empty());
  const auto count = static_cast<double>(samples.size());
  mean = std::accumulate(samples.begin(), samples.end(), 0.0) / count;
  least = std::ranges::min(samples);
  most = std::ranges::max(samples);
  double squares = 0;
  for (const double sample : samples) squares += (sample - mean) * (sample - mean);
  margin = count > 1 ? student_t(samples.size() - 1) * std::sqrt(squares / (count - 1) / count) : INFINITY;
}

bool Spread::includes_zero() const { return std::abs(mean) <= margin; }

std::string describe(const GainEstimate& estimate, const Scenario& scenario) {
  if (estimate.seeds.empty()) return "No job has enough iterations for an estimate.\n";
  const std::string policy(to_string(scenario.overrides.policy));
  const auto count = [](size_t number, std::string_view noun) {
    return fmt::format("{} {}{}", number, noun, number == 1 ? "" : "s");
  };
  std::string text =
      fmt::format("{:<48}{:>7}   range\n", "Whole-run slowdown over " + count(estimate.seeds.size(), "seed"), "mean");
  const auto add_case = [&](const std::string& name, Case which) {
    const Spread spread = spread_of(estimate, which);
    text += fmt::format("  {:<46}{:7.3f}   {:.3f} to {:.3f}\n", name, spread.mean, spread.least, spread.most);
  };
  add_case(fmt::format("today: TCP CUBIC, {} for each flow", count(estimate.connections, "connection")),
           &Slowdowns::tcp);
  add_case("fair", &Slowdowns::fair);
  add_case(policy, &Slowdowns::adopted);
  const bool has_central = std::ranges::count(estimate.seeds, 0.0, &Slowdowns::central) == 0;
  if (has_central) {
    add_case("a central scheduler", &Slowdowns::central);
  } else {
    text += "  A central scheduler has no figure, since there are too many or too few iterations.\n";
  }

  text += fmt::format("\n{:<48}{:>7}   95% margin\n", "Saving, as a part of the time under TCP", "mean");
  const auto add_step = [&](const std::string& name, Case from, Case to) {
    const Spread spread = saving(estimate, from, to);
    text += fmt::format("  {:<46}{:+6.1f}%", name, 100 * spread.mean);
    if (estimate.seeds.size() > 1)
      text += fmt::format("   {:.1f}%{}", 100 * spread.margin, spread.includes_zero() ? ", so within the spread" : "");
    text += '\n';
  };
  const bool uses_paths = scenario.routing == Routing::ecmp && scenario.overrides.paths != 1;
  add_step(uses_paths ? "paths and congestion control: TCP to fair" : "congestion control, on one path: TCP to fair",
           &Slowdowns::tcp, &Slowdowns::fair);
  add_step("turns: fair to " + policy, &Slowdowns::fair, &Slowdowns::adopted);
  add_step("in all: TCP to " + policy, &Slowdowns::tcp, &Slowdowns::adopted);
  if (has_central) add_step("what a central scheduler would add", &Slowdowns::adopted, &Slowdowns::central);
  return fmt::format("{}\n{}\n", text, conclusion(saving(estimate, &Slowdowns::tcp, &Slowdowns::adopted), policy));
}

std::string estimate_json(const GainEstimate& estimate) {
  nlohmann::ordered_json json{{"connections", estimate.connections}, {"seeds", nlohmann::json::array()}};
  for (const auto& [tcp, fair, adopted, central] : estimate.seeds) {
    json["seeds"].push_back({{"tcp", tcp}, {"fair", fair}, {"adopted", adopted}, {"central", nullptr}});
    if (central != 0) json["seeds"].back()["central"] = central;
  }
  return json.dump(2) + '\n';
}

bool is_estimate_json(std::string_view text) try {
  const auto json = nlohmann::json::parse(text);
  GainEstimate estimate;
  json.at("connections").get_to(estimate.connections);
  for (const nlohmann::json& seed : json.at("seeds")) {
    const double central = seed.at("central").is_null() ? 0 : seed.at("central").get<double>();
    estimate.seeds.push_back({seed.at("tcp"), seed.at("fair"), seed.at("adopted"), central});
  }
  return estimate_json(estimate) == text;
} catch (const nlohmann::json::exception&) {
  return false;
}

}  // namespace taketurns
