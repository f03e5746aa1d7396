#include "scenario/description.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/load.h"
#include "scenario/shares.h"

namespace taketurns {
namespace {

using Row = std::vector<std::string>;

std::string tabulate(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const Row& row : rows) {
    text += fmt::format("{:<{}}", row[0], widths[0]);
    for (size_t column = 1; column < row.size(); ++column) text += fmt::format("  {:>{}}", row[column], widths[column]);
    text += '\n';
  }
  return text;
}

std::string describe_jobs(const Scenario& scenario) {
  std::vector<Row> rows{{"job", "workers", "pattern", "policy", "compute", "burst", "solo", "equal share", "bound"}};
  for (const Job& job : scenario.jobs) {
    for (size_t index = 0; index < job.steps.size(); ++index) {
      const Step& step = job.steps[index];
      rows.push_back({job.steps.size() == 1 ? job.name : fmt::format("{} step {}", job.name, index),
                      std::to_string(job.worker_count), std::string(to_string(job.pattern)),
                      std::string(to_string(job.policy)), to_string(step.compute), to_string(step.burst),
                      to_string(step.solo), to_string(step.equal_share),
                      to_string(step.equal_share + step.equal_share / 2 + scenario.buffer)});
    }
  }
  return tabulate(rows);
}

std::string describe_busiest_links(const Scenario& scenario, const Load& load) {
  constexpr size_t kShown = 5;
  IdealRouting routing(scenario);
  const std::vector<double> crossings = count_crossings(scenario, routing, balancings(scenario).back());
  const auto demand = [&](LinkId link) { return load.links[link] / scenario.links[link].rate; };
  std::vector<LinkId> links(scenario.links.size());
  std::iota(links.begin(), links.end(), 0);
  std::erase_if(links, [&](LinkId link) { return crossings[link] == 0; });
  std::stable_sort(links.begin(), links.end(), [&](LinkId a, LinkId b) { return demand(a) > demand(b); });
  links.resize(std::min(links.size(), kShown));

  std::vector<Row> rows{{"busiest links", "rate", "flows", "demand"}};
  for (const LinkId link : links) {
    rows.push_back({scenario.link_name(link), to_string(scenario.links[link].rate),
                    fmt::format("{:g}", crossings[link]), fmt::format("{:.0f}%", 100 * demand(link))});
  }
  const bool is_overloaded = demand(links.front()) > 1;
  return tabulate(rows) + (is_overloaded ? "Demand is over 100%, so some jobs must wait under any policy.\n" : "");
}

/// These are not errors, since a file may be played for less than its whole length.
std::string describe_what_never_happens(const Scenario& scenario) {
  std::string text;
  const auto mention = [&](const auto& all, const auto& is_idle, const auto& describe_one) {
    const auto count = std::ranges::count_if(all, is_idle);
    if (count == 0) return;
    text += describe_one(*std::ranges::find_if(all, is_idle));
    text += count > 1 ? fmt::format(", like {} more.\n", count - 1) : ".\n";
  };
  mention(
      scenario.jobs, [](const Job& job) { return job.start + job.steps.front().compute > job.stop; },
      [](const Job& job) {
        return fmt::format("Job {} stops at {}, before its first burst", job.name, to_string(job.stop));
      });
  mention(
      scenario.events, [&](const Event& event) { return event.at > scenario.duration; },
      [](const Event& event) {
        return fmt::format("The {} at {} comes after the duration", to_string(event.action), to_string(event.at));
      });
  return text;
}

}  // namespace

std::string describe_coarse_scale(const Scenario& scenario) {
  // Verdicts were seen to reverse at 33 packets in a buffer, and at 50 in a burst: see journal/judging-a-run.md.
  constexpr double kMinPackets = 64;
  if (scenario.scale <= 1) return {};
  double min_packets = kMinPackets;
  std::string holder;
  const auto consider = [&](double bytes, const auto& name) {
    const double packets = bytes / static_cast<double>(scenario.mtu.count());
    if (packets < min_packets) std::tie(min_packets, holder) = std::pair(packets, name());
  };
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      for (const LinkId link : flow.route) {
        consider(scenario.links[link].rate.bytes_per_second() * to_seconds(scenario.buffer),
                 [&] { return "the buffer of " + scenario.link_name(link); });
      }
    }
  }
  // Small bursts beside large ones decide little.
  Bytes largest;
  for (const Job& job : scenario.jobs) {
    for (const Step& step : job.steps) largest = std::max(largest, step.burst);
  }
  consider(static_cast<double>(largest.count()), [] { return std::string("the largest burst"); });
  if (holder.empty()) return {};
  return fmt::format(
      "A scale of {} is so coarse that {} holds only {:.1f} packets, and which policy wins may differ from full "
      "size. Use --scale {:.0f} or less.",
      scenario.scale, holder, min_packets, std::max(1.0, std::floor(scenario.scale * min_packets / kMinPackets)));
}

std::string describe(const Scenario& scenario) {
  const Load load = offered_load(scenario);
  return fmt::format("{}: {} at scale {}; jobs {}, workers {}, switches {}, events {}; {:.1f} million data packets\n",
                     scenario.name, to_string(scenario.duration), scenario.scale, scenario.jobs.size(),
                     scenario.workers.size(), scenario.switches.size(), scenario.events.size(), load.packets / 1e6) +
         '\n' + describe_jobs(scenario) + '\n' + describe_busiest_links(scenario, load) +
         describe_what_never_happens(scenario);
}

}  // namespace taketurns
