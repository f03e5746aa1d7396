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
  std::vector<std::vector<SwitchId>> switches;  // By rank, and then by NIC.
  std::vector<Rate> rates;                      // By NIC, or one for all.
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
  steps.reserve(computes.size());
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

void read_nics(const Table& table, Draft& draft, JobEntry& entry) {
  for (const Field& rate : table.items("nic")) entry.rates.push_back(rate.rate(draft.scenario.scale));
  if (const auto nic = table.find("nic"); nic && (entry.rates.empty() || entry.rates.size() > kMaxNics))
    nic->refuse(fmt::format("it needs from 1 to {} rates", kMaxNics));
  if (entry.rates.empty()) entry.rates.push_back(draft.scenario.nic);
  const std::optional<Field> stated = table.find("nics");
  const size_t count = stated ? stated->integer(1, kMaxNics) : entry.rates.size();
  for (const Field& worker : entry.workers.items()) {
    std::vector<SwitchId>& switches = entry.switches.emplace_back();
    for (const Field& name : worker.items()) {
      const std::optional<SwitchId> known = draft.switches.find(name.name());
      switches.push_back(known ? *known : draft.switch_named(name.name(), name));
    }
    if (switches.empty() || switches.size() > kMaxNics)
      worker.refuse(fmt::format("a worker needs from 1 to {} NICs", kMaxNics));
    if (!worker.is_list()) switches.resize(count, switches.front());
    if (entry.rates.size() > 1 && entry.rates.size() < switches.size())
      table.get("nic").refuse(fmt::format("it needs one rate, or one for each of a worker's {} NICs", switches.size()));
    entry.job.has_rails |= switches.size() > 1;
  }
}

JobEntry read_entry(const Field& field, Draft& draft) {
  const Table table(field, {"name", "count", "workers", "pattern", "compute", "burst", "jitter", "skew", "start",
                            "stop", "nic", "nics", "policy", "declare", "clock_step", "lanes", "dscp", "own_class"});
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
  read_nics(table, draft, entry);
  job.worker_count = entry.switches.size();
  job.pattern = table.get("pattern").choice<Pattern>(kPatternNames);
  if (job.worker_count < 2) entry.workers.refuse("a job needs at least two workers");
  if (job.pattern == Pattern::pairs && job.worker_count % 2 != 0) {
    entry.workers.refuse("the pattern \"pairs\" needs an even number of workers");
  }
  job.steps = read_steps(table, scenario.scale);
  if (const auto declare = table.find("declare")) read_declarations(*declare, scenario.scale, job.steps);
  for (const Field& step : table.items("clock_step")) job.clock_steps.push_back(read_clock_step(step, job));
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

// One network must join all the workers.
void check_reach(const JobEntry& entry, const Scenario& scenario) {
  std::vector<SwitchId> common = entry.switches.front();
  for (size_t rank = 1; rank < entry.switches.size(); ++rank) {
    const std::vector<SwitchId>& own = entry.switches[rank];
    const SwitchId first = common.front();
    std::erase_if(common, [&](SwitchId to) {
      return std::ranges::none_of(own, [&](SwitchId from) { return scenario.routes->connects(from, to); });
    });
    if (!common.empty()) continue;
    entry.workers.items()[rank].refuse(
        fmt::format(R"(worker {} of {} is unreachable: no links lead from switch "{}" to switch "{}")", rank,
                    entry.job.name, scenario.switches[first], scenario.switches[own.front()]));
  }
}

void add_rails(const JobEntry& entry, const Scenario& scenario, Quota& hops, Flow& flow) {
  const WorkerId first = scenario.jobs.back().first_worker;
  flow.rails = scenario.rails(first + flow.source, first + flow.target);
  flow.route = flow.rails.front();
  for (const Route& rail : flow.rails) {
    hops.spend(rail.size(), entry.workers);
    for (size_t hop = 1; scenario.routing == Routing::fixed && hop + 1 < rail.size(); ++hop) {
      if (scenario.next_hops(scenario.links[rail[hop]].from.id, scenario.links[rail.back()].from.id).size() > 1)
        entry.workers.refuse(R"(several NICs on a fabric with equal paths need routing = "ecmp")");
    }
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
    const std::vector<SwitchId>& switches = entry.switches[rank];
    const LinkId uplink = scenario.links.size();
    for (size_t nic = 0; nic < switches.size(); ++nic)
      draft.add_cable({true, worker}, {false, switches[nic]}, entry.rates[nic % entry.rates.size()]);
    scenario.nic_count += switches.size();
    scenario.workers.push_back({fmt::format("{}/{}", name, rank), id, rank, switches.front(), uplink, uplink + 1,
                                static_cast<uint32_t>(switches.size())});
    draft.workers.add(scenario.workers.back().name, worker);
  }
  for (uint32_t index = 0; index < count_flows(job.pattern, job.worker_count); ++index) {
    Flow& flow = job.flows.emplace_back(nth_flow(job.pattern, job.worker_count, index));
    if (job.has_rails) {
      add_rails(entry, scenario, hops, flow);
      continue;
    }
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
