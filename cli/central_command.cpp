// `taketurns central`: what a central scheduler would reach on a scenario.
#include <fmt/core.h>

#include "central/central_order.h"
#include "cli/commands.h"
#include "cli/scenario_options.h"

namespace taketurns {
namespace {

struct CentralOptions : ScenarioOptions {
  bool json = false;
  bool equal_shares = false;
};

void show_central_order(const CentralOptions& options) {
  const Scenario scenario = options.load();
  const auto [whole_run, steady_state] =
      options.equal_shares ? central::figures_of(scenario, central::Order::none) : central::best_order(scenario);
  if (options.json) return fmt::print("{}", slowdowns_json(whole_run, steady_state));
  fmt::print("{} ({}, seed {}): {} jobs, {} workers\n", scenario.name,
             options.equal_shares ? "equal shares" : "central order", scenario.seed, scenario.jobs.size(),
             scenario.workers.size());
  fmt::print("{}\n{}\n", describe_slowdown(steady_state), describe(whole_run));
}

}  // namespace

void add_central_command(CLI::App& program) {
  const auto options = std::make_shared<CentralOptions>();
  CLI::App& command = *program.add_subcommand("central", "Show the slowdown that a central scheduler would reach");
  options->add_workload_to(command);
  command.add_flag("--json", options->json, "Print the figures under the names that figures.json gives them");
  command.add_flag("--equal-shares", options->equal_shares, "Give all flows exactly equal shares, and no order");
  command.callback([options] { show_central_order(*options); });
}

}  // namespace taketurns
