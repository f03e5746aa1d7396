#include <fmt/format.h>

#include "base/text.h"
#include "scenario/draft.h"
#include "scenario/limits.h"
#include "scenario/names.h"
#include "scenario/pattern.h"
#include "scenario/routes.h"
#include "taketurns/event_loop.h"

namespace taketurns {
namespace {

/// One [[job]] table, before it is copied.
struct JobEntry {
  Job job;
  std::optional<size_t> count;
  std::vector<SwitchId> switches;  // By rank.
  Rate nic;
  Field name;
  Field workers;
};

std::vector<Step> read_steps(const Table& table, double scale) {
  const std::vector<Field> computes = table.get("compute").items();
  const std::vector<Field> bursts = table.get("burst").items();
  if (computes.empty()) table.get("compute").refuse("the list is empty");
  if (computes.size() != bursts.size()) {
    table.get("burst").refuse(fmt::format("it needs as many values as compute, which has {}", computes.size()));
  }
  std::vector<Step> steps;
  for (size_t index = 0; index < computes.size(); ++index) {
    steps.push_back({computes[index].time(), bursts[index].size(scale)});
  }
  return steps;
}

void read_declarations(const Field& field, double scale, std::vector<Step>& steps) {
  const std::vector<Field> sizes = field.items();
  if (sizes.size() != 1 && sizes.size() != steps.size()) {
    field.refuse(fmt::format("it needs one value, or as many as burst, which has {}", steps.size()));
  }
  for (size_t index = 0; index < steps.size(); ++index) {
    const Field& size = sizes[index % sizes.size()];
    const bool is_none = !size.is_number() && equal_ignoring_case(trimmed(size.text()), "none");
    steps[index].declared = is_none ? 0 : size.size(scale) / steps[index].burst;
  }
}

ClockStep read_clock_step(const Field& field, const Job& job) {
  const Table table(field, {"worker", "at", "by", "clock"});
  ClockStep step{.rank = static_cast<uint32_t>(table.get("worker").integer(0, job.worker_count - 1)),
                 .at = table.get("at").time(),
                 .by = table.get("by").positive_time()};
  if (const auto clock = table.find("clock")) step.clock = clock->choice<ClockStep::Clock>(kClockNames);
  return step;
}

JobEntry read_entry(const Field& field, Draft& draft) {
  const Table table(field, {"name", "count", "workers", "pattern", "compute", "burst", "jitter", "skew", "start",
                            "stop", "nic", "policy", "declare", "clock_step", "lanes", "dscp", "own_class"});
  const Scenario& scenario = draft.scenario;
  JobEntry entry{.name = table.get("name"), .workers = table.get("workers")};
  Job& job = entry.job;
  job.name = entry.name.name();
  if (job.name.find('/') != std::string::npos || job.name == "." || job.name == "..") {
    entry.name.refuse(R"(a job's name cannot hold "/", or be "." or "..")");
  }
  if (const auto count = table.find("count")) entry.count = count->integer(1, scenario_limits::kWorkers / 2);
  if (entry.workers.is_number())
    entry.workers.refuse(R"(it must list each worker's switch, such as ["left", "right"])");
  for (const Field& worker : entry.workers.items()) {
    const std::optional<SwitchId> known = draft.switches.find(worker.name());
    entry.switches.push_back(known ? *known : draft.switch_named(worker.name(), worker));
  }
  job.worker_count = entry.switches.size();
  job.pattern = table.get("pattern").choice<Pattern>(kPatternNames);
  if (job.worker_count < 2) entry.workers.refuse("a job needs at least two workers");
  if (job.pattern == Pattern::pairs && job.worker_count % 2 != 0) {
    entry.workers.refuse("the pattern \"pairs\" needs an even number of workers");
  }
  job.steps = read_steps(table, scenario.scale);
  if (const auto declare = table.find("declare")) read_declarations(*declare, scenario.scale, job.steps);
  for (const Field& step : table.items("clock_step")) job.clock_steps.push_back(read_clock_step(step, job));
  const std::optional<Field> nic = table.find("nic");
  entry.nic = nic ? nic->rate(scenario.scale) : scenario.nic;
  job.jitter = table.time_or("jitter", {});
  job.skew = table.time_or("skew", {});
  job.start = table.time_or("start", {});
  job.stop = std::min(table.time_or("stop", scenario.duration), scenario.duration);
  if (const auto lanes = table.find("lanes")) job.lanes = static_cast<int>(lanes->integer(1, kMaxLanes));
  if (const auto dscp = table.find("dscp")) job.dscp = static_cast<int>(dscp->integer(0, kMaxDscp));
  if (const auto own_class = table.find("own_class")) {
    job.own_class = own_class->flag();
    if (job.own_class && job.dscp == 0) own_class->refuse("it needs the class's dscp");
  }
  const std::optional<Field> policy = table.find("policy");
  job.has_own_policy = policy.has_value();
  job.policy = policy ? policy->choice<LabPolicy>(kLabPolicyNames) : scenario.overrides.policy;
  return entry;
}

void check_reach(const JobEntry& entry, const Scenario& scenario) {
  const SwitchId first = entry.switches.front();
  for (size_t rank = 1; rank < entry.switches.size(); ++rank) {
    if (scenario.routes->connects(entry.switches[rank], first)) continue;
    entry.workers.items()[rank].refuse(
        fmt::format(R"(worker {} of {} is unreachable: no links lead from switch "{}" to switch "{}")", rank,
                    entry.job.name, scenario.switches[first], scenario.switches[entry.switches[rank]]));
  }
}

void add_job(const JobEntry& entry, const std::string& name, Quota& hops, Draft& draft) {
  Scenario& scenario = draft.scenario;
  const JobId id = scenario.jobs.size();
  if (!draft.jobs.add(name, id)) entry.name.refuse(fmt::format("two jobs are named \"{}\"", name));
  Job& job = scenario.jobs.emplace_back(entry.job);
  job.name = name;
  job.first_worker = scenario.workers.size();
  for (uint32_t rank = 0; rank < job.worker_count; ++rank) {
    const WorkerId worker = job.first_worker + rank;
    const LinkId uplink = draft.add_cable({true, worker}, {false, entry.switches[rank]}, entry.nic);
    scenario.workers.push_back({fmt::format("{}/{}", name, rank), id, rank, entry.switches[rank], uplink, uplink + 1});
    draft.workers.add(scenario.workers.back().name, worker);
  }
  for (uint32_t index = 0; index < count_flows(job.pattern, job.worker_count); ++index) {
    Flow& flow = job.flows.emplace_back(nth_flow(job.pattern, job.worker_count, index));
    flow.route = scenario.routes->for_flow(scenario.workers[job.first_worker + flow.source],
                                           scenario.workers[job.first_worker + flow.target]);
    hops.spend(flow.route.size(), entry.workers);
  }
}

}  // namespace

void read_jobs(const Field& jobs, Draft& draft) {
  Quota workers(scenario_limits::kWorkers, "workers");
  Quota flows(scenario_limits::kFlows, "flows");
  Quota steps(scenario_limits::kSteps, "steps");
  std::vector<JobEntry> entries;
  for (const Field& field : jobs.items()) {
    const JobEntry& entry = entries.emplace_back(read_entry(field, draft));
    const size_t copies = entry.count.value_or(1);
    workers.spend(copies * entry.job.worker_count, field);
    flows.spend(copies * count_flows(entry.job.pattern, entry.job.worker_count), field);
    steps.spend(copies * (entry.job.steps.size() + entry.job.clock_steps.size()), field);
  }
  if (entries.empty()) jobs.refuse("a scenario needs at least one job");

  draft.scenario.routes = std::make_shared<Routes>(draft.scenario);
  Quota hops(scenario_limits::kHops, "links over all the routes of its flows");
  for (const JobEntry& entry : entries) {
    check_reach(entry, draft.scenario);
    for (size_t copy = 0; copy < entry.count.value_or(1); ++copy) {
      add_job(entry, entry.count ? entry.job.name + std::to_string(copy) : entry.job.name, hops, draft);
    }
  }
}

}  // namespace taketurns
