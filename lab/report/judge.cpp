// Reads run folders, and has each run measured and audited.
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "audit/altered_record.h"
#include "audit/likeness.h"
#include "report/report.h"
#include "scenario/adoption.h"
#include "scenario/description.h"
#include "workload/files.h"

namespace taketurns {
namespace {

Report group_parts(std::span<const std::filesystem::path> folders) {
  Report report;
  std::map<std::string, size_t> shared;
  for (const std::filesystem::path& folder : folders) {
    const HostPart part = read_host_part(folder).value_or(HostPart());
    size_t index = report.size();
    if (part.hosts > 1 && !part.run.empty()) index = shared.try_emplace(part.run, index).first->second;
    if (index == report.size()) report.emplace_back();
    report[index].folders.push_back(folder);
    if (const std::string warning = describe_warning(part); !warning.empty()) report[index].warnings.push_back(warning);
  }
  return report;
}

void measure(JudgedRun& judged) {
  judged.run = load_whole_run(judged.folders);
  judged.figures = compute_figures(judged.run);
  for (const std::filesystem::path& folder : judged.folders) {
    const std::filesystem::path file = folder / kLinkSamplesFile;
    if (!std::filesystem::exists(file)) continue;
    const auto samples = parse_link_samples(read_file(file), file, judged.run.scenario);
    judged.link_samples.insert(judged.link_samples.end(), samples.begin(), samples.end());
  }
  std::ranges::stable_sort(judged.link_samples, {}, &LinkSample::time);

  constexpr size_t kMaxWarnings = 3;
  if (const size_t count = judged.warnings.size(); count > kMaxWarnings) {
    judged.warnings.resize(kMaxWarnings - 1);
    judged.warnings.push_back(fmt::format("{} more of its hosts give warnings", count - judged.warnings.size()));
  }
  for (const std::string& warning :
       {describe_altered_record(judged.folders.front(), judged.run),
        describe_left_out(judged.run.scenario, judged.figures), describe_coarse_scale(judged.run.scenario)}) {
    if (!warning.empty()) judged.warnings.push_back(warning);
  }
  for (const std::string& fault : judged.figures.record_faults) judged.warnings.push_back("record fault: " + fault);
}

bool is_fair_run_of(const Run& baseline, const Run& run) {
  return is_fair_twin(baseline.scenario, run.scenario) &&
         !std::ranges::equal(baseline.scenario.jobs, run.scenario.jobs, {}, &Job::policy, &Job::policy);
}

/// Of several fair runs that were played like this one, a sound one counts, and then one with its seed. The order in
/// which the folders were named does not.
std::optional<size_t> find_fair_twin(const Run& run, const Report& report) {
  const auto rank = [&](const JudgedRun& judged) {
    const uint64_t seed = judged.run.scenario.seed;
    return std::tuple(judged.figures.stopped_at || !judged.figures.doubts.empty(), seed != run.scenario.seed, seed,
                      std::ranges::min(judged.folders));
  };
  std::optional<size_t> found;
  for (size_t index = 0; index < report.size(); ++index) {
    const JudgedRun& candidate = report[index];
    if (!is_fair_run_of(candidate.run, run) || !unlike_option(candidate.run, run).empty()) continue;
    if (!found || rank(candidate) < rank(report[*found])) found = index;
  }
  return found;
}

size_t count_adopters(const Scenario& scenario) {
  return std::ranges::count(scenario.jobs, LabPolicy::taketurns, &Job::policy);
}

bool is_partly_adopted(const Scenario& scenario) {
  return count_adopters(scenario) > 0 && count_adopters(scenario) < scenario.jobs.size();
}

std::string why_not_compared(const JudgedRun& judged, const Report& report) {
  if (judged.run.scenario.overrides.policy == LabPolicy::fair && !is_partly_adopted(judged.run.scenario))
    return "this run is the baseline";
  for (const JudgedRun& other : report) {
    if (is_fair_run_of(other.run, judged.run))
      return "the report's fair run differs from this one in " + unlike_option(other.run, judged.run);
  }
  return "the report has no run of this scenario under --policy fair";
}

/// By policy, and by folder too if that is not enough.
void label(Report& report) {
  std::set<std::string> labels;
  for (JudgedRun& judged : report) {
    const Scenario& scenario = judged.run.scenario;
    judged.label = is_partly_adopted(scenario)
                       ? fmt::format("taketurns for {} of {} jobs", count_adopters(scenario), scenario.jobs.size())
                       : std::string(to_string(scenario.overrides.policy));
    labels.insert(judged.label);
  }
  if (labels.size() == report.size()) return;
  for (JudgedRun& judged : report) judged.label += fmt::format(" ({})", judged.folders.front().string());
}

}  // namespace

Report judge_runs(std::span<const std::filesystem::path> folders) {
  Report report = group_parts(folders);
  std::vector<std::future<void>> measurements;
  for (JudgedRun& judged : report) measurements.push_back(std::async(std::launch::async, measure, std::ref(judged)));
  for (auto& measurement : measurements) measurement.get();
  std::vector<const Run*> runs;
  for (const JudgedRun& judged : report) runs.push_back(&judged.run);
  for (JudgedRun& judged : report) {
    judged.fair = find_fair_twin(judged.run, report);
    judged.audit = audit(judged.run, judged.figures, judged.fair ? &report[*judged.fair].figures : nullptr);
    if (judged.fair) {
      judged.savings = compute_savings(judged.figures.whole_run, report[*judged.fair].figures.whole_run);
    } else {
      judged.audit.promises.back().why_untested = why_not_compared(judged, report);
    }
    judged.time_lost = time_lost(judged.run, runs);
  }
  label(report);
  return report;
}

Duration close_up(const Scenario& scenario, int iterations) {
  std::vector<Duration> periods;
  periods.reserve(scenario.jobs.size());
  for (const Job& job : scenario.jobs) periods.push_back(job.solo_iteration());
  std::ranges::sort(periods);
  return std::min(scenario.duration, from_seconds(iterations * to_seconds(periods.at(periods.size() / 2))));
}

}  // namespace taketurns
