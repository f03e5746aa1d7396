// The table of figures, and its form for a terminal.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "report/report.h"

namespace taketurns {
namespace {

using Column = std::vector<std::pair<std::string_view, std::string>>;

constexpr const char* kNone = "-";

std::string how_played(const JudgedRun& judged) {
  if (judged.run.mode == "sim") return "simulator";
  const size_t hosts = judged.folders.size();
  return judged.run.mode + " fabric" + (hosts > 1 ? fmt::format(", {} hosts", hosts) : "");
}

std::string slowdown_text(std::optional<double> slowdown) {
  return slowdown ? fmt::format("{:.3f}", *slowdown) : kNone;
}

std::string settling_text(const SteadyState& steady_state) {
  if (!steady_state.took_turns()) return "not in turns";
  const std::optional<size_t> iterations = steady_state.settled_after();
  return iterations ? fmt::to_string(*iterations) : kNone;
}

std::string change_text(std::optional<double> slowdown, std::optional<double> before) {
  return slowdown && before ? fmt::format("{:+.1f}%", 100 * (*slowdown / *before - 1)) : kNone;
}

Column figures_of(const JudgedRun& judged, const Report& report) {
  const Figures none;
  const Figures& fair = judged.fair ? report[*judged.fair].figures : none;
  const WholeRun& whole_run = judged.figures.whole_run;
  const Scenario& scenario = judged.run.scenario;
  const std::optional<SteadyState>& steady_state = judged.figures.rhythm;
  const Bounds& bounds = judged.figures.bounds;
  const auto steady = [&](double SteadyState::*figure) {
    return steady_state ? fmt::format("{:.3f}", (*steady_state).*figure) : kNone;
  };
  const auto of_judged = [&](double ratio) { return bounds.judged > 0 ? fmt::format("{:.2f}", ratio) : kNone; };
  return {
      {"scenario", scenario.name},
      {"played on", how_played(judged)},
      {"seed", fmt::format("{}{}", scenario.seed, scenario.overrides.random_starts ? ", random starts" : "")},
      {"whole-run slowdown", slowdown_text(whole_run.all.slowdown())},
      {"whole-run slowdown against fair", change_text(whole_run.all.slowdown(), fair.whole_run.all.slowdown())},
      {"whole-run slowdown of the slowest job", slowdown_text(whole_run.worst_job_slowdown())},
      {"workers in the steady state",
       fmt::format("{:.0f}%", steady_state ? std::floor(100 * steady_state->part_of_workers) : 0)},
      {"slowdown", steady(&SteadyState::slowdown)},
      {"slowdown against fair",
       steady_state && fair.rhythm ? change_text(steady_state->slowdown, fair.rhythm->slowdown) : kNone},
      {"slowdown, 99th percentile", steady(&SteadyState::p99_slowdown)},
      {"slowdown of the slowest job", steady(&SteadyState::worst_job_slowdown)},
      {"slowdown from iteration 5", steady(&SteadyState::slowdown_from_iteration_5)},
      {"time lost to contention", slowdown_text(judged.time_lost)},
      {"settled after iteration", steady_state ? settling_text(*steady_state) : kNone},
      {"order swaps", steady_state ? fmt::format("{:.1f}%", 100 * steady_state->order_swaps) : kNone},
      {"bursts judged", fmt::to_string(bounds.judged)},
      {"bursts excused", fmt::to_string(bounds.excused)},
      {"bursts of jobs with their own policy", fmt::to_string(bounds.with_own_policy)},
      {"bursts failed without cause", fmt::to_string(bounds.failed_without_cause)},
      {"bursts over the equal-share bound", fmt::to_string(bounds.over_equal_share_bound)},
      {"bursts late, by the replay", fmt::to_string(bounds.over_replay_bound)},
      {"worst burst over equal share", of_judged(bounds.worst_over_equal_share)},
      {"worst burst over replay", of_judged(bounds.worst_over_replay)},
  };
}

/// Replaces control characters, since a scenario's or folder's name could hold terminal escapes.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; }, '?');
  return text;
}

/// The width in terminal columns. fmt reveals it only through its padding.
size_t display_width(const std::string& text) {
  return 2 * text.size() - fmt::formatted_size("{:{}}", text, text.size());
}

std::string aligned(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], display_width(row[column]));
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}", printable(row[column]), column + 1 < row.size() ? widths[column] + 3 : 0);
    }
    text += '\n';
  }
  return text;
}

/// For each run that has a fair twin, the total saving and the jobs that gain and lose most.
std::string savings_text(const Report& report) {
  constexpr size_t kShownAtEachEnd = 6;
  std::string text;
  for (const JudgedRun& judged : report) {
    if (!judged.savings) continue;
    text += printable(judged.label) + ": " + describe(*judged.savings, judged.run.scenario) + "\n\n";
    if (judged.savings->jobs.empty()) continue;
    Table table = savings_table(judged.run.scenario, judged.savings->jobs);
    if (judged.savings->jobs.size() > 2 * kShownAtEachEnd + 1) {
      const auto gap = table.erase(table.begin() + 1 + kShownAtEachEnd, table.end() - kShownAtEachEnd);
      table.insert(gap, {fmt::format("({} more)", judged.savings->jobs.size() - 2 * kShownAtEachEnd)});
    }
    text += aligned(table) + '\n';
  }
  return text;
}

}  // namespace

Table savings_table(const Scenario& scenario, std::span<const JobSaving> jobs) {
  Table table{{"job", "workers", "policy", "slowdown under fair", "slowdown", "its time"}};
  for (const JobSaving& saving : jobs) {
    const Job& job = scenario.jobs[saving.job];
    table.push_back({job.name, fmt::to_string(job.worker_count), std::string(to_string(job.policy)),
                     slowdown_text(saving.under_fair), slowdown_text(saving.slowdown),
                     change_text(saving.slowdown, saving.under_fair)});
  }
  return table;
}

Table figures_table(const Report& report) {
  Table table;
  for (const auto& [heading, cell] : figures_of(report.front(), report)) table.push_back({std::string(heading)});
  for (const JudgedRun& judged : report) {
    auto row = table.begin();
    for (auto& [heading, cell] : figures_of(judged, report)) (row++)->push_back(std::move(cell));
  }
  return table;
}

std::string comparison_text(const Report& report) {
  Table table = figures_table(report);
  auto& labels = *table.insert(table.begin(), {""});
  for (const JudgedRun& judged : report) labels.push_back(judged.label);
  table.emplace_back();
  for (size_t index = 0; index < report.front().audit.promises.size(); ++index) {
    auto& row = table.emplace_back(1, fmt::format("{}. {}", index + 1, report.front().audit.promises[index].promise));
    for (const JudgedRun& judged : report) row.emplace_back(to_string(judged.audit.promises[index].outcome));
  }

  std::string remarks;
  for (const JudgedRun& judged : report) {
    const auto remark = [&](const std::string& line) { remarks += printable(judged.label + ": " + line) + '\n'; };
    for (const Verdict& verdict : judged.audit.promises) {
      if (verdict.outcome != Verdict::Outcome::broken) continue;
      remark(verdict.promise + ": " + (verdict.breaches.empty() ? verdict.explanation() : verdict.breaches.front()));
    }
    if (!judged.audit.baseline_remark.empty()) remark(judged.audit.baseline_remark);
    std::ranges::for_each(judged.warnings, remark);
  }
  return savings_text(report) + aligned(table) + (remarks.empty() ? "" : "\n" + remarks);
}

}  // namespace taketurns
