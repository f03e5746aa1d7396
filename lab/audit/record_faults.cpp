#include "audit/record_faults.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <set>

#include "audit/fair_share.h"
#include "audit/figures.h"

namespace taketurns {
namespace {

using Faults = std::vector<std::string>;

/// A burst that was already on its way may still end this long into an outage.
constexpr Duration kOutageOnset = std::chrono::milliseconds(500);
/// A barrier's messages go to its hub and back, and each must be acknowledged and committed.
constexpr int kDelaysPerBarrier = 8;

Duration longest_iteration(const Scenario& scenario, const Job& job) {
  Duration longest{};
  for (const Step& step : job.steps) {
    longest = std::max(longest, step.compute + from_seconds(kShareBound * to_seconds(step.equal_share)));
  }
  longest += 6 * (job.jitter + job.skew);
  return longest + drift_over(scenario, longest);
}

/// No worker can have finished computing before this.
Duration earliest_start(const Scenario& scenario, const Burst& burst) {
  const Job& job = scenario.jobs[burst.job];
  const Duration compute = std::max(job.steps[burst.step].compute - 6 * job.jitter, Duration());
  return burst.compute_start + compute - drift_over(scenario, compute);
}

/// How much longer than usual a burst may take, if the rates and the routes that it met make its share time `share`.
Duration extra_time(const Scenario& scenario, const Step& step, Duration share) {
  const Duration queues = 2 * scenario.buffer;  // The burst's, and the barrier's before it.
  return queues + from_seconds(kShareBound * to_seconds(std::max(share - step.equal_share, Duration())));
}

/// The same for the iteration that began at `from`, and that the job's stop cut short. Only the events that it can have
/// lasted into count, so that a later one hides no early stop.
Duration extra_time_of_last(const Scenario& scenario, const Job& job, Duration from) {
  const Step& step = *std::ranges::max_element(job.steps, {}, &Step::equal_share);
  const Duration usual_end = from + longest_iteration(scenario, job);
  const auto extra_under_events = [&](Duration begin, Duration end) {
    return extra_time(scenario, step, share_time_between(scenario, job, step, begin, end)) +
           kDelaysPerBarrier * route_delay_between(scenario, job, begin, end);
  };
  Duration extra{};
  while (usual_end + extra < job.stop) {
    const Duration more = extra_under_events(from, usual_end + extra);
    if (more <= extra) break;
    extra = more;
  }
  // After an event's end, the iteration could as well begin again under those that are left.
  for (const Event& event : scenario.events) {
    if (!event.until || *event.until <= from || *event.until >= usual_end + extra) continue;
    extra = std::min(extra, *event.until - from + kRecoveryTime + extra_under_events(*event.until, usual_end + extra));
  }
  return extra;
}

void check_timeline(const Evidence& evidence, JobId id, std::span<const Duration> equal_share, Faults& faults) {
  const Scenario& scenario = evidence.scenario;
  const Job& job = scenario.jobs[id];
  const std::vector<Outage>& outages = evidence.outages[id];
  const Duration longest = longest_iteration(scenario, job);
  // Outages that follow each other closely, each with its time to recover, may account for one long stretch.
  const auto is_accounted_for = [&](Duration from, Duration to, Duration extra = {}) {
    for (const Outage& outage : outages) {
      if (outage.event->at <= from + longest + extra) from = std::max(from, outage.until + kRecoveryTime);
    }
    return to <= from + extra;
  };
  const auto check_hole = [&](Duration from, Duration to, Duration extra = {}) {
    if (is_accounted_for(from, to, extra)) return;
    faults.push_back(fmt::format("{}: nothing from {:.3f} s to {:.3f} s", job.name, to_seconds(from), to_seconds(to)));
  };
  const auto share_of = [&](const Burst& burst) { return equal_share[&burst - evidence.record.data()]; };
  const auto extra_of = [&](const Burst& burst) {
    return extra_time(scenario, job.steps[burst.step], with_route_costs(evidence, burst, share_of(burst)));
  };
  const auto check_excused = [&](const Burst& burst) {
    const auto first = std::ranges::find_if(outages, [&](const Outage& outage) { return outage.overlaps(burst); });
    const Duration began = std::max(burst.compute_start, first->event->at);
    const auto is_in_time_from = [&](Duration from) {
      return is_accounted_for(from, burst.end - longest, extra_of(burst));
    };
    // A burst that could not keep its bound may have been under way for any time when its first outage began.
    if (is_in_time_from(is_out_of_reach(evidence, burst, share_of(burst), began) ? began : burst.compute_start)) return;
    faults.push_back(
        is_in_time_from(began)
            ? fmt::format("{}: already late when an outage began, at {:.3f} s", job.name, to_seconds(began))
            : fmt::format("{}: slow to recover, at {:.3f} s", job.name, to_seconds(burst.end)));
  };

  const Burst* previous = nullptr;
  for (const Burst& burst : bursts_of(evidence.record, id)) {
    check_hole(previous ? previous->end + kRounding : job.start + longest, burst.compute_start);
    if (previous && burst.compute_start < previous->end - kRounding) faults.push_back(job.name + ": rows overlap");
    if (evidence.of(burst).is_excused) check_excused(burst);
    const auto lies_within = [&](const Outage& outage) {
      return outage.is_total && outage.event->at + kOutageOnset < burst.start && burst.end < outage.until;
    };
    if (burst.ok && std::ranges::any_of(outages, lies_within)) {
      faults.push_back(fmt::format("{}: a burst during its outage, at {:.3f} s", job.name, to_seconds(burst.start)));
    }
    previous = &burst;
  }
  const Duration last = previous ? previous->end : job.start;
  check_hole(last + longest, job.stop - drift_over(scenario, job.stop), extra_time_of_last(scenario, job, last));
}

void check_compute(const Evidence& evidence, JobId id, Faults& faults) {
  const Job& job = evidence.scenario.jobs[id];
  double excess = 0;
  double count = 0;
  for (const Burst& burst : bursts_of(evidence.record, id)) {
    if (evidence.of(burst).is_cut_off) continue;
    const Duration compute = job.steps[burst.step].compute;
    excess += to_seconds(evidence.of(burst).first_start - burst.compute_start - compute +
                         drift_over(evidence.scenario, compute));
    ++count;
  }
  // Five standard errors of the mean jitter.
  if (count > 0 && excess / count < -5 * to_seconds(job.jitter) / std::sqrt(count) - to_seconds(kRounding)) {
    faults.push_back(job.name + ": computes for less time than the scenario says");
  }
}

/// Whether the burst has one hand-over for each flow, none too early, and their latest start and end are its own.
bool matches_its_flows(const Evidence& evidence, const Burst& burst) {
  const Scenario& scenario = evidence.scenario;
  const std::vector<HandOver>& hand_overs = evidence.of(burst).hand_overs;
  if (hand_overs.size() != scenario.jobs[burst.job].flows.size()) return false;
  const Duration earliest = std::min(burst.start, earliest_start(scenario, burst)) - scenario.buffer;
  for (size_t flow = 0; flow < hand_overs.size(); ++flow) {
    const HandOver& one = hand_overs[flow];
    if (one.flow != flow || one.start < earliest || one.end < one.start) return false;
  }
  return std::chrono::abs(std::ranges::max(hand_overs, {}, &HandOver::start).start - burst.start) <= kRounding &&
         std::chrono::abs(std::ranges::max(hand_overs, {}, &HandOver::end).end - burst.end) <= kRounding;
}

void check_flows(const Evidence& evidence, JobId id, Faults& faults) {
  for (const Burst& burst : bursts_of(evidence.record, id)) {
    if (!burst.ok || evidence.of(burst).is_cut_off || matches_its_flows(evidence, burst)) continue;
    faults.push_back(fmt::format("{}: its flows disagree with the burst at {:.3f} s", evidence.scenario.jobs[id].name,
                                 to_seconds(burst.start)));
  }
}

struct Demand {
  Duration release;
  Duration deadline;
  Duration service;
};

/// If any order of service meets every deadline, then earliest deadline first does.
bool is_feasible(std::vector<Demand> demands) {
  std::sort(demands.begin(), demands.end(), [](const Demand& a, const Demand& b) { return a.release < b.release; });
  demands.push_back({kForever, kForever, {}});
  const auto is_later = [](const Demand& a, const Demand& b) { return a.deadline > b.deadline; };
  std::priority_queue<Demand, std::vector<Demand>, decltype(is_later)> waiting(is_later);
  Duration now{};
  for (const Demand& next : demands) {
    while (!waiting.empty() && now < next.release) {
      Demand first = waiting.top();
      waiting.pop();
      const Duration slice = std::min(first.service, next.release - now);
      now += slice;
      first.service -= slice;
      if (now > first.deadline) return false;
      if (first.service > Duration(0)) waiting.push(first);
    }
    now = next.release;
    waiting.push(next);
  }
  return true;
}

/// A link, or a group of them, that all of a flow must cross.
struct Bottleneck {
  Rate rate;
  std::map<JobId, double> seconds_per_byte;  ///< For each job's burst.
};

/// The links, and then for each switch its trunks out and its trunks in, each taken together. Under ECMP the record
/// does not say which of those a flow crossed.
std::vector<Bottleneck> find_bottlenecks(const Scenario& scenario) {
  const auto out_of = [&](SwitchId id) { return scenario.links.size() + size_t{2} * id; };
  const auto into = [&](SwitchId id) { return out_of(id) + 1; };
  std::vector<Bottleneck> all(out_of(scenario.switches.size()));
  for (LinkId id = 0; id < scenario.links.size(); ++id) {
    const Link& link = scenario.links[id];
    all[id].rate = link.rate;
    if (id >= scenario.trunk_count()) continue;
    for (const size_t group : {out_of(link.from.id), into(link.to.id)}) all[group].rate = all[group].rate + link.rate;
  }
  IdealRouting routing(scenario);
  for (JobId job = 0; job < scenario.jobs.size(); ++job) {
    for (const Flow& flow : scenario.jobs[job].flows) {
      const auto cross = [&](size_t id) {
        all[id].seconds_per_byte[job] += flow.part / all[id].rate.bytes_per_second();
      };
      for (const auto [link, part] : routing.possible(flow)) {
        if (part == 1) cross(link);
      }
      const SwitchId first = scenario.links[flow.route.front()].to.id;
      const SwitchId last = scenario.links[flow.route.back()].from.id;
      if (first == last || !flow.rails.empty()) continue;
      cross(out_of(first));
      cross(into(last));
    }
  }
  return all;
}

std::string bottleneck_name(const Scenario& scenario, size_t id) {
  if (id < scenario.links.size()) return scenario.link_name(id);
  const size_t group = id - scenario.links.size();
  return fmt::format("the way {} {}", group % 2 == 0 ? "out of" : "into", scenario.switches[group / 2]);
}

/// The earliest that any of the burst can have been sent. Its recorded start is its last worker's, and after an outage
/// or a slow barrier the others may have begun long before.
Duration release_time(const Evidence& evidence, const Burst& burst) {
  const Scenario& scenario = evidence.scenario;
  if (evidence.of(burst).is_excused) return earliest_start(scenario, burst);
  const Job& job = scenario.jobs[burst.job];
  const Duration first_start = std::min(burst.start - 6 * job.skew, evidence.of(burst).first_start);
  return first_start - 2 * (scenario.buffer + drift_over(scenario, job.steps[burst.step].compute));
}

void check_links(const Evidence& evidence, Faults& faults) {
  const Scenario& scenario = evidence.scenario;
  const std::vector<Bottleneck> bottlenecks = find_bottlenecks(scenario);
  std::set<std::map<JobId, double>> checked;
  for (size_t id = 0; id < bottlenecks.size(); ++id) {
    if (!checked.insert(bottlenecks[id].seconds_per_byte).second) continue;
    std::vector<Demand> demands;
    for (const auto& [job, seconds_per_byte] : bottlenecks[id].seconds_per_byte) {
      for (const Burst& burst : bursts_of(evidence.record, job)) {
        if (!burst.ok || evidence.of(burst).is_cut_off) continue;
        const auto bytes = static_cast<double>(scenario.jobs[job].steps[burst.step].burst.count());
        demands.push_back({release_time(evidence, burst), burst.end, from_seconds(bytes * seconds_per_byte)});
      }
    }
    if (!is_feasible(std::move(demands))) faults.push_back(bottleneck_name(scenario, id) + " carries more than it can");
  }
}

}  // namespace

Faults find_record_faults(const Evidence& evidence, std::span<const Duration> equal_share) {
  Faults faults;
  check_links(evidence, faults);
  for (JobId id = 0; id < evidence.scenario.jobs.size(); ++id) {
    check_timeline(evidence, id, equal_share, faults);
    check_compute(evidence, id, faults);
    check_flows(evidence, id, faults);
  }
  return faults;
}

}  // namespace taketurns
