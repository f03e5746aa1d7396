#include "audit/audit.h"

#include <fmt/core.h>

#include <algorithm>
#include <cassert>

#include "audit/checks.h"

namespace taketurns {
namespace {

constexpr size_t kMaxListed = 5;

void list(std::vector<std::string>& lines, std::string line) {
  if (lines.size() < kMaxListed) {
    lines.push_back(std::move(line));
  } else if (lines.size() == kMaxListed) {
    lines.emplace_back("and more");
  }
}

bool is_broken(const Verdict& verdict) { return verdict.outcome == Verdict::Outcome::broken; }

bool is_baseline(const Scenario& scenario) {
  return std::ranges::none_of(scenario.jobs, [](const Job& job) { return job.policy == LabPolicy::taketurns; });
}

std::string describe_settling(const SteadyState& steady_state) {
  if (!steady_state.took_turns()) {
    return fmt::format("not in turns, since collisions lengthen bursts by {:.0f}%", 100 * steady_state.collision_time);
  }
  const std::optional<size_t> iterations = steady_state.settled_after();
  return iterations ? fmt::format("settled after {} iterations", *iterations) : "never settled";
}

std::string describe(const std::optional<SteadyState>& steady_state) {
  if (!steady_state) return describe_slowdown(steady_state);
  return fmt::format("{}; {}; order swaps {:.1f}%", describe_slowdown(steady_state), describe_settling(*steady_state),
                     100 * steady_state->order_swaps);
}

/// Takes back a verdict whose evidence is in doubt. What would have been its breaches become notes.
void withhold(Verdict& verdict, const std::string& reason) {
  verdict.has_unjudged_miss |= is_broken(verdict);
  verdict.outcome = Verdict::Outcome::untested;
  verdict.why_untested = reason;
  for (std::string& breach : std::exchange(verdict.breaches, {})) list(verdict.notes, std::move(breach));
}

/// Why the run's slowdown cannot be compared with another's. Empty if it can.
std::string why_incomparable(const Figures& figures) {
  if (figures.stopped_at) return "it did not reach its end";
  return figures.doubts.empty() ? "" : figures.doubts.front();
}

}  // namespace

void add_breach(Verdict& verdict, std::string breach) {
  verdict.outcome = Verdict::Outcome::broken;
  list(verdict.breaches, std::move(breach));
}

void add_note(Verdict& verdict, std::string note) { list(verdict.notes, std::move(note)); }

void leave_untested(Verdict& verdict, std::string reason) {
  if (is_broken(verdict) || !verdict.why_untested.empty()) return;
  verdict.outcome = Verdict::Outcome::untested;
  verdict.why_untested = std::move(reason);
}

std::string Verdict::explanation() const {
  if (outcome != Outcome::untested) return evidence;
  assert(!why_untested.empty());
  return evidence.empty() ? why_untested : fmt::format("{}; {}", why_untested, evidence);
}

void add_doubt(Verdict& verdict, std::string reason, std::string note) {
  leave_untested(verdict, std::move(reason));
  add_note(verdict, std::move(note));
}

void add_unjudged_miss(Verdict& verdict, std::string reason, std::string note) {
  verdict.has_unjudged_miss = true;
  add_doubt(verdict, std::move(reason), std::move(note));
}

std::string_view to_string(Verdict::Outcome outcome) {
  constexpr std::array<std::string_view, 3> kNames = {"kept", "BROKEN", "untested"};
  return kNames.at(static_cast<size_t>(outcome));
}

bool Audit::delivery_kept() const { return !is_broken(promises[0]) && !is_broken(promises[1]); }
bool Audit::all_kept() const { return std::none_of(promises.begin(), promises.end(), is_broken); }
bool Audit::has_unjudged_miss() const { return std::ranges::any_of(promises, &Verdict::has_unjudged_miss); }

Audit audit(const Run& run, const Figures& figures, const Figures* fair) {
  Audit verdicts{{check_exactly_once(run), check_never_silent(run), check_share_bound(run, figures),
                  check_gain(run.scenario, figures, fair)}};
  // A bound that held in spite of the machines' faults has held.
  if (is_broken(verdicts.promises[2]) && !figures.doubts.empty())
    withhold(verdicts.promises[2], figures.doubts.front());
  if (fair != nullptr) {
    if (const std::string ours = why_incomparable(figures); !ours.empty()) {
      withhold(verdicts.promises[3], "this run cannot be compared, since " + ours);
    } else if (const std::string theirs = why_incomparable(*fair); !theirs.empty()) {
      withhold(verdicts.promises[3], "the fair run cannot be compared, since " + theirs);
    }
  }
  if (is_baseline(run.scenario) && (is_broken(verdicts.promises[2]) || is_broken(verdicts.promises[3]))) {
    verdicts.baseline_remark =
        "This run is a baseline to compare with. Only the taketurns policy makes promises 3 and 4.";
  }
  return verdicts;
}

std::string summarize(const Run& run, const Figures& figures, const Audit& audit) {
  const Scenario& scenario = run.scenario;
  std::string text = fmt::format("{} ({}, policy {}, seed {}): {} jobs, {} workers, {} bursts\n{}\n", scenario.name,
                                 run.mode, to_string(scenario.overrides.policy), scenario.seed, scenario.jobs.size(),
                                 scenario.workers.size(), run.bursts.size(), describe(figures.rhythm));
  text += describe(figures.whole_run) + '\n';
  if (figures.rhythm && figures.rhythm->part_of_workers < 1) text += describe_left_out(scenario, figures) + '\n';
  if (figures.stopped_at) {
    text += fmt::format("The run was stopped at {:.3f} s of {}, and is judged up to then.\n",
                        to_seconds(*figures.stopped_at), to_string(scenario.duration));
  }
  for (const std::string& doubt : figures.doubts) text += fmt::format("The times are in doubt: {}.\n", doubt);
  for (size_t index = 0; index < audit.promises.size(); ++index) {
    const Verdict& verdict = audit.promises[index];
    text += fmt::format("{}. {:<31} {:<8}  {}\n", index + 1, verdict.promise, to_string(verdict.outcome),
                        verdict.explanation());
    for (const std::string& breach : verdict.breaches) text += fmt::format("     {}\n", breach);
    for (const std::string& note : verdict.notes) text += fmt::format("     note: {}\n", note);
  }
  if (!audit.baseline_remark.empty()) text += audit.baseline_remark + '\n';
  return text;
}

bool conclude_run(const std::filesystem::path& folder, const Run& run) {
  write_record(folder, run);
  const Figures figures = compute_figures(run);
  write_figures(folder, run, figures);
  const Audit verdicts = audit(run, figures);
  fmt::print("{}", summarize(run, figures, verdicts));
  return verdicts.delivery_kept();
}

}  // namespace taketurns
