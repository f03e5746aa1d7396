// The third and fourth promises, which rest on the record's figures.
#include <fmt/core.h>

#include <cmath>
#include <numbers>
#include <set>

#include "audit/checks.h"
#include "audit/neighbours.h"
#include "scenario/ideal_routing.h"
#include "scenario/load.h"

namespace taketurns {
namespace {

/// Less than this is not a measurable difference.
constexpr double kMargin = 0.01;
/// Fair sharing that stays within this factor of the minimum slowdown loses little but headers, and leaves nothing to
/// gain.
constexpr double kUncontended = 1.05;
constexpr double kWithHeaders = 1.05;

bool is_slower(double slowdown, double other) { return slowdown > other * (1 + kMargin); }

/// The mean of the largest of so many absolute values of standard Gaussian draws.
double mean_of_largest(double draws) {
  constexpr int kSteps = 800;
  constexpr double kStep = 0.01;
  double mean = 0;
  for (int step = 0; step < kSteps; ++step)
    mean += kStep * (1 - std::pow(std::erf((step + 0.5) * kStep / std::numbers::sqrt2), draws));
  return mean;
}

/// A burst cannot end before its latest sender has sent its own part, even with the fabric to itself.
double slowdown_by_skew(const Scenario& scenario, const Job& job) {
  std::set<uint32_t> senders;
  Rate fastest;
  for (const Flow& flow : job.flows) {
    senders.insert(flow.source);
    const Worker& worker = scenario.workers[job.first_worker + flow.source];
    for (uint32_t nic = 0; nic < worker.nics; ++nic)
      fastest = std::max(fastest, scenario.links[worker.uplink_of(nic)].rate * worker.nics);
  }
  const auto count = static_cast<double>(senders.size());
  const double lateness = mean_of_largest(count) * to_seconds(job.skew);
  double lost = 0;
  for (const Step& step : job.steps) {
    const double own_part = std::max(to_seconds(step.solo) / count, to_seconds(step.burst / fastest));
    lost += std::max(lateness + own_part - to_seconds(step.solo), 0.0);
  }
  return 1 + lost / static_cast<double>(job.steps.size()) / to_seconds(job.solo_iteration());
}

/// More than 1 where workers are skewed, or links are offered more than they can carry, so that no schedule could help.
double min_slowdown(const Scenario& scenario) {
  const std::vector<Rate> offered = offered_load(scenario).links;
  IdealRouting routing(scenario);
  double sum = 0;
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    double least = slowdown_by_skew(scenario, scenario.jobs[id]);
    for (const Flow& flow : scenario.jobs[id].flows) {
      for (const auto [link, part] : routing.possible(flow)) {
        least = std::max(least, offered[link] * kWithHeaders / scenario.links[link].rate);
      }
    }
    sum += least * scenario.jobs[id].worker_count;
  }
  return sum / static_cast<double>(scenario.workers.size());
}

bool do_jobs_share_a_link(const Scenario& scenario) {
  return !std::ranges::all_of(neighbours_of_jobs(scenario), &std::set<JobId>::empty);
}

std::string why_none_is_judged(const Bounds& bounds) {
  if (bounds.with_own_policy > 0) return "only jobs with a policy of their own had bursts that were not excused";
  return bounds.excused > 0 ? "outages excused every burst" : "no job began a burst";
}

std::string describe_absence(const Scenario& scenario, const Absence& absence) {
  if (absence.length == Duration()) return {};
  return fmt::format(", and {} was kept off its core for {}", scenario.workers[absence.worker].name,
                     to_string(absence.length));
}

}  // namespace

Verdict check_share_bound(const Run& run, const Figures& figures) {
  const Bounds& bounds = figures.bounds;
  Verdict verdict{.promise = "Within 1.5x of fair share", .outcome = Verdict::Outcome::kept};
  if (bounds.judged == 0) leave_untested(verdict, why_none_is_judged(bounds));
  verdict.evidence = fmt::format("{} bursts, {} excused; worst {:.2f}x equal share ({} over), {:.2f}x replay ({} late)",
                                 bounds.judged, bounds.excused, bounds.worst_over_equal_share,
                                 bounds.over_equal_share_bound, bounds.worst_over_replay, bounds.over_replay_bound);
  if (bounds.over_bound_within_absence > 0) {
    verdict.evidence +=
        fmt::format("; {} over by less than a worker was kept off its core", bounds.over_bound_within_absence);
  }
  if (bounds.with_own_policy > 0) {
    verdict.evidence += fmt::format("; {} more of jobs with their own policy are not judged, worst {:.2f}x equal share",
                                    bounds.with_own_policy, bounds.own_policy_worst_over_equal_share);
  }
  for (const std::string& fault : figures.record_faults) add_breach(verdict, "record fault: " + fault);
  for (size_t row = 0; row < run.bursts.size(); ++row) {
    const Burst& burst = run.bursts[row];
    const BurstFigures& judged = figures.bursts[row];
    const Job& job = run.scenario.jobs[burst.job];
    const auto describe = [&](const std::string& what) {
      return fmt::format("{} at {:.3f} s: burst {} {}{}", job.name, to_seconds(burst.start), burst.iteration, what,
                         describe_absence(run.scenario, judged.absence));
    };
    if (judged.is_excused_by_loss && !job.is_guest() && judged.breaks_bound()) {
      add_unjudged_miss(verdict, "bursts were over their bounds on a link that spoiled 5% of its packets or more",
                        describe(fmt::format("took {:.2f}x its equal-share time", judged.over_equal_share())));
    }
    if (judged.excused) continue;
    const bool outlasts_run = !burst.ok && burst.end >= run.scenario.duration + kGracePeriod;
    if (outlasts_run && (!judged.breaks_bound() || judged.has_unreachable_bound)) {
      verdict.has_unjudged_miss |= judged.breaks_bound();
      add_doubt(verdict, "the run ended before a burst or its bound did",
                describe("was still under way when the run ended"));
    } else if (!burst.ok) {
      add_breach(verdict, describe("failed without cause"));
    } else if (!job.is_guest() && judged.has_unreachable_bound) {
      add_unjudged_miss(verdict, "no transport could be sure to keep some bursts' bounds",
                        describe("had a bound that delay, duplicates or noise put out of reach"));
    } else if (!job.is_guest() && judged.breaks_bound()) {
      add_breach(verdict, describe(fmt::format("took {:.2f}x its equal-share time", judged.over_equal_share())));
    } else if (!job.is_guest() && judged.is_late()) {
      add_note(verdict, describe(fmt::format("was late, at {:.2f}x its replay time", judged.over_replay())));
    }
  }
  return verdict;
}

Verdict check_gain(const Scenario& scenario, const Figures& figures, const Figures* fair) {
  Verdict verdict{.promise = "Faster than fair sharing"};
  if (fair == nullptr) {
    leave_untested(verdict, "needs a fair run to compare with: taketurns audit DIR --against FAIR_DIR");
    return verdict;
  }
  const std::optional<double> whole = figures.whole_run.all.slowdown();
  const std::optional<double> fair_whole = fair->whole_run.all.slowdown();
  const std::string whole_run =
      whole && fair_whole ? fmt::format("; whole run {:.3f} against {:.3f}", *whole, *fair_whole) : "";
  if (!figures.rhythm || !fair->rhythm) {
    leave_untested(verdict, "no job has ten iterations after the last change" + whole_run);
    return verdict;
  }
  const double slowdown = figures.rhythm->slowdown;
  const double fair_slowdown = fair->rhythm->slowdown;
  verdict.evidence =
      fmt::format("slowdown {:.3f}, against {:.3f} under fair sharing{}", slowdown, fair_slowdown, whole_run);

  // The jobs that the steady state leaves out may be the ones that pay for the others' gain.
  if (const double part = std::min(figures.rhythm->part_of_workers, fair->rhythm->part_of_workers); part < 1) {
    leave_untested(verdict, fmt::format("the steady state covers only {:.0f}% of the workers", std::floor(100 * part)));
    if (whole && fair_whole && is_slower(*whole, *fair_whole) && is_slower(slowdown, fair_slowdown)) {
      add_breach(verdict, "slower than fair sharing");
    }
  } else if (slowdown < fair_slowdown * (1 - kMargin)) {
    verdict.outcome = Verdict::Outcome::kept;
  } else if (is_slower(slowdown, fair_slowdown)) {
    add_breach(verdict, "slower than fair sharing");
  } else if (!do_jobs_share_a_link(scenario)) {
    leave_untested(verdict, "there is nothing to gain, since no two jobs share a link");
  } else if (fair_slowdown < kUncontended * min_slowdown(scenario)) {
    leave_untested(verdict,
                   "there is nothing to gain, since fair sharing is within 5% of the best that load and skew allow");
  } else {
    add_breach(verdict, "no measurable gain over fair sharing");
  }
  return verdict;
}

}  // namespace taketurns
