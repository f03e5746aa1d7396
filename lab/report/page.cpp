// The data behind report.html. The scripts in page/ draw it.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "report/report.h"
#include "scenario/ideal_routing.h"
#include "workload/json_file.h"

namespace taketurns {
namespace {

constexpr std::string_view kPage =
#include "page_template.inc"
    ;

/// The numbers are those in timeline.js.
enum class BurstState : uint8_t { kept, over_bound, failed, excused, late };

// Fewer digits make the page smaller, and quicker to open.
double rounded(double value, double steps_in_one) { return std::round(value * steps_in_one) / steps_in_one; }
double seconds(Duration time) { return rounded(to_seconds(time), 1e7); }

Json or_null(std::optional<double> figure) { return figure ? Json(*figure) : Json(); }

BurstState state_of(const Job& job, const Burst& burst, const BurstFigures& figures) {
  if (figures.excused) return BurstState::excused;
  if (!burst.ok) return BurstState::failed;
  if (job.is_guest()) return BurstState::kept;
  if (figures.breaks_bound()) return BurstState::over_bound;
  return figures.is_late() ? BurstState::late : BurstState::kept;
}

/// Each has a column for each property of its bursts.
Json jobs_json(const JudgedRun& judged) {
  const Scenario& scenario = judged.run.scenario;
  const std::optional<SteadyState>& steady_state = judged.figures.rhythm;
  Json jobs = Json::array();
  for (const Job& job : scenario.jobs) {
    Json json = {{"name", job.name},
                 {"workers", job.worker_count},
                 {"slowdown", nullptr},
                 {"whole_run_slowdown", or_null(judged.figures.whole_run.jobs[jobs.size()].slowdown())}};
    if (steady_state && steady_state->job_slowdowns[jobs.size()])
      json["slowdown"] = *steady_state->job_slowdowns[jobs.size()];
    for (const Step& step : job.steps) {
      json["compute"].push_back(seconds(step.compute));
      json["solo"].push_back(seconds(step.solo));
    }
    for (const char* column :
         {"iteration", "step", "compute_start", "start", "end", "state", "over_equal_share", "over_replay"}) {
      json[column] = Json::array();
    }
    jobs.push_back(std::move(json));
  }
  for (size_t row = 0; row < judged.run.bursts.size(); ++row) {
    const Burst& burst = judged.run.bursts[row];
    const BurstFigures& figures = judged.figures.bursts[row];
    Json& json = jobs[burst.job];
    json["iteration"].push_back(burst.iteration);
    json["step"].push_back(burst.step);
    json["compute_start"].push_back(seconds(burst.compute_start));
    json["start"].push_back(seconds(burst.start));
    json["end"].push_back(seconds(burst.end));
    json["state"].push_back(state_of(scenario.jobs[burst.job], burst, figures));
    json["over_equal_share"].push_back(rounded(figures.over_equal_share(), 1e3));
    json["over_replay"].push_back(rounded(figures.over_replay(), 1e3));
  }
  return jobs;
}

using JobsByLink = std::vector<std::set<JobId>>;

JobsByLink jobs_by_link(const Scenario& scenario) {
  IdealRouting routing(scenario);
  JobsByLink crossing(scenario.links.size());
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    for (const Flow& flow : scenario.jobs[id].flows) {
      for (const auto [link, part] : routing.possible(flow)) crossing[link].insert(id);
    }
  }
  return crossing;
}

Json fault_json(const Scenario& scenario, const Event& event, const JobsByLink& crossing, Duration end) {
  std::set<JobId> jobs;
  std::vector<std::string> targets;
  for (const WorkerId worker : event.workers) {
    jobs.insert(scenario.workers[worker].job);
    targets.push_back(scenario.workers[worker].name);
  }
  for (const SwitchId id : event.switches) {
    targets.push_back(scenario.switches[id]);
    for (LinkId link = 0; link < crossing.size(); ++link) {
      if (scenario.links[link].to == Node{false, id}) jobs.insert(crossing[link].begin(), crossing[link].end());
    }
  }
  for (const LinkId link : event.links) {
    targets.push_back(scenario.link_name(link));
    // Acknowledgements take a cable's other direction.
    for (const LinkId direction : {link, link ^ 1U})
      jobs.insert(crossing[direction].begin(), crossing[direction].end());
  }
  if (const size_t count = targets.size(); count > 4) {
    targets.resize(3);
    targets.push_back(fmt::format("and {} more", count - targets.size()));
  }
  const std::string length = event.until ? "for " + to_string(*event.until - event.at) : "for good";
  return {{"action", to_string(event.action)},
          {"at", seconds(event.at)},
          {"until", seconds(event.until.value_or(end))},
          {"jobs", jobs},
          {"text", fmt::format("{} at {} {}: {}", to_string(event.action), to_string(event.at), length,
                               fmt::join(targets, ", "))}};
}

/// The links between switches that carry a job, the busiest first.
Json links_json(const JudgedRun& judged, const JobsByLink& crossing) {
  const Scenario& scenario = judged.run.scenario;
  std::vector<std::vector<LinkSample>> samples(scenario.links.size());
  std::vector<double> use(scenario.links.size());
  for (const LinkSample& sample : judged.link_samples) {
    samples[sample.link].push_back(sample);
    use[sample.link] += sample.utilization;
  }
  std::vector<LinkId> shown;
  for (LinkId id = 0; id < scenario.links.size(); ++id) {
    const Link& link = scenario.links[id];
    if (!link.from.is_worker && !link.to.is_worker && !crossing[id].empty()) shown.push_back(id);
  }
  std::ranges::stable_sort(shown, std::greater(), [&](LinkId id) { return use[id]; });

  Json links = Json::array();
  for (const LinkId id : shown) {
    Json json = {{"name", scenario.link_name(id)}, {"jobs", crossing[id]}};
    for (const char* column : {"time", "use", "queue", "drops"}) json[column] = Json::array();
    for (const LinkSample& sample : samples[id]) {
      json["time"].push_back(seconds(sample.time));
      json["use"].push_back(rounded(sample.utilization, 1e3));
      json["queue"].push_back(seconds(sample.queue));
      json["drops"].push_back(sample.drops);
    }
    links.push_back(std::move(json));
  }
  return links;
}

Json savings_json(const Savings& savings, const Scenario& scenario) {
  Json json = {{"summary", describe(savings, scenario)},
               {"table", savings_table(scenario, savings.jobs)},
               {"jobs", Json::array()}};
  for (const JobSaving& job : savings.jobs) {
    json["jobs"].push_back({{"change", job.change()}, {"gains", job.gains()}, {"loses", job.loses()}});
  }
  return json;
}

Json run_json(const JudgedRun& judged, Duration end) {
  const Scenario& scenario = judged.run.scenario;
  const JobsByLink crossing = jobs_by_link(scenario);
  std::vector<Event> events = scenario.events;
  std::ranges::stable_sort(events, {}, &Event::at);
  Json json = {{"label", judged.label},
               {"slowdown", judged.figures.rhythm ? Json(judged.figures.rhythm->slowdown) : Json()},
               {"part_of_workers", judged.figures.rhythm ? judged.figures.rhythm->part_of_workers : 0},
               {"whole_run_slowdown", or_null(judged.figures.whole_run.all.slowdown())},
               {"baseline_remark", judged.audit.baseline_remark},
               {"jobs", jobs_json(judged)},
               {"links", links_json(judged, crossing)},
               {"faults", Json::array()}};
  if (judged.savings) json["savings"] = savings_json(*judged.savings, scenario);
  for (const Event& event : events) json["faults"].push_back(fault_json(scenario, event, crossing, end));
  for (const Verdict& verdict : judged.audit.promises) {
    std::vector<std::string> details = {verdict.explanation()};
    details.insert(details.end(), verdict.breaches.begin(), verdict.breaches.end());
    details.insert(details.end(), verdict.notes.begin(), verdict.notes.end());
    json["verdicts"].push_back({{"outcome", to_string(verdict.outcome)}, {"details", details}});
  }
  return json;
}

Json report_json(const Report& report) {
  const Scenario& first = report.front().run.scenario;
  std::set<std::string> names;
  std::vector<std::string> warnings;
  Duration duration{};
  Duration end{};
  for (const JudgedRun& judged : report) {
    names.insert(judged.run.scenario.name);
    for (const std::string& warning : judged.warnings) warnings.push_back(judged.label + ": " + warning);
    duration = std::max(duration, judged.run.scenario.duration);
    end = std::max(end, duration);
    for (const Burst& burst : judged.run.bursts) end = std::max(end, burst.end);
  }
  const std::string size =
      fmt::format("Jobs: {}. Workers: {}. Duration: {}.", first.jobs.size(), first.workers.size(), to_string(duration));
  Json json = {{"title", fmt::to_string(fmt::join(names, ", "))},
               {"subtitle", names.size() == 1 ? size : ""},
               {"warnings", warnings},
               {"figures", figures_table(report)},
               {"bound", kShareBound},
               {"duration", seconds(duration)},
               {"end", seconds(end)},
               {"close_up", seconds(close_up(first, 16))}};
  for (const Verdict& verdict : report.front().audit.promises) json["promises"].push_back(verdict.promise);
  for (const JudgedRun& judged : report) json["runs"].push_back(run_json(judged, end));
  return json;
}

}  // namespace

std::string page_html(const Report& report) {
  constexpr std::string_view kMark = "REPORT_DATA";
  const size_t place = kPage.find(kMark);
  std::string page(kPage.substr(0, place));
  // Only a '<' could end the script element that holds the data.
  for (const char letter : report_json(report).dump(-1, ' ', false, Json::error_handler_t::replace)) {
    if (letter == '<') {
      page += "\\u003c";
    } else {
      page += letter;
    }
  }
  return page.append(kPage.substr(place + kMark.size()));
}

}  // namespace taketurns
