#include "launch/demo.h"

#include <fmt/core.h>

#include "audit/audit.h"
#include "launch/demo_link.h"
#include "launch/timeline.h"

namespace taketurns {
namespace {

constexpr Duration kTimeDrawn = std::chrono::milliseconds(2000);

struct Result {
  std::optional<SteadyState> rhythm;
  bool is_delivered = false;
  bool kept_time = false;
};

Result play(const DemoLink& link, const Scenario& scenario, const std::filesystem::path& folder,
            const TimelineStyle& style) {
  std::fflush(stdout);
  const bool kept_time = link.play(scenario, folder);
  const Run run = load_run(folder);
  const Figures figures = compute_figures(run);
  write_record(folder, run);
  write_figures(folder, run, figures);

  const Duration drawn = std::min(kTimeDrawn, scenario.duration);
  fmt::print("{}{}", draw_timeline(scenario, run.bursts, {}, drawn, style),
             draw_timeline(scenario, run.bursts, scenario.duration - drawn, scenario.duration, style));
  if (const auto& rhythm = figures.rhythm) {
    const Duration solo = scenario.jobs.front().solo_iteration();
    fmt::print("  An iteration takes {} in the end: a slowdown of {:.2f}.\n",
               to_string(from_seconds(rhythm->slowdown * to_seconds(solo))), rhythm->slowdown);
  }
  if (!kept_time) fmt::print("  The machine ran processes late, so these figures are not the transport's own.\n");
  const Audit verdicts = audit(run, figures);
  if (!verdicts.delivery_kept()) fmt::print("{}", summarize(run, figures, verdicts));
  return {figures.rhythm, verdicts.delivery_kept(), kept_time};
}

}  // namespace

std::string demo_conclusion(double fair_slowdown, double slowdown, bool are_trusted) {
  if (!are_trusted) {
    return "The machine ran processes late, so these runs do not measure the gain. Try again when it is idle, or see\n"
           "the gain in a simulation: taketurns compare scenarios/four-jobs.toml --out out/compare";
  }
  const double saved = 1 - slowdown / fair_slowdown;
  return fmt::format("Taking turns made an iteration {:.0f}% {}, with no scheduler and no message between jobs.",
                     100 * std::abs(saved), saved >= 0 ? "shorter" : "longer");
}

int play_demo(const DemoOptions& options) {
  const TimelineStyle style = TimelineStyle::of_terminal();
  const DemoLink link = choose_demo_link(options.out / "fair");
  const Scenario scenario = link.scenario(LabPolicy::fair, options.duration);
  const Step& step = scenario.jobs.front().steps.front();
  fmt::print(
      "Four jobs share one {}/s link with {} of buffer, as 8 processes on real UDP sockets with default settings.\n"
      "Each computes for {} and then sends {}, so alone an iteration takes {}. All start at once.\n{}\n",
      to_string(scenario.nic), to_string(scenario.buffer), to_string(step.compute), to_string(step.burst),
      to_string(step.compute + step.solo), style.legend());

  fmt::print("\nSharing fairly, as the baseline, for {}:\n", to_string(options.duration));
  const Result fair = play(link, scenario, options.out / "fair", style);
  fmt::print("\nTaking turns, for {}:\n", to_string(options.duration));
  const Result turns =
      play(link, link.scenario(LabPolicy::taketurns, options.duration), options.out / "taketurns", style);

  if (fair.rhythm && turns.rhythm) {
    fmt::print("\n{}\n",
               demo_conclusion(fair.rhythm->slowdown, turns.rhythm->slowdown, fair.kept_time && turns.kept_time));
  }
  fmt::print("For the whole story: {} report {} {}\n", options.program, (options.out / "taketurns").string(),
             (options.out / "fair").string());
  return fair.is_delivered && turns.is_delivered ? 0 : 1;
}

}  // namespace taketurns
