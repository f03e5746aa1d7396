#include <fmt/core.h>

#include "audit/audit.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/key_file.h"
#include "cli/scenario_options.h"
#include "launch/children.h"
#include "launch/demo.h"
#include "launch/launcher.h"

namespace taketurns {
namespace {

constexpr double kMaxSlow = 10'000;

int run(const Scenario& scenario, const RunOptions& options) {
  const RunOutcome outcome = launch(scenario, options);
  bool is_kept = true;
  if (outcome.interruption) {
    if (outcome.is_whole) write_record(options.out, load_run(options.out));
    print_diagnostic("Interrupted. What was played so far is in {}.\n", options.out.string());
    return outcome.interruption->exit_code();
  }
  if (outcome.is_whole) {
    is_kept = conclude_run(options.out, load_run(options.out));
  } else {
    fmt::print("This host's part is in {}. Give all the hosts' folders to `taketurns report`.\n", options.out.string());
  }
  fmt::print("{}\n", describe(outcome.health));
  std::fflush(stdout);
  if (outcome.overload) print_diagnostic("{}\n", outcome.overload->warning);
  return is_kept ? 0 : 1;
}

void exit_with(const std::function<int()>& command) {
  int code = 0;
  try {
    code = command();
  } catch (const Interrupted& interruption) {
    code = interruption.exit_code();
  }
  if (code != 0) throw CLI::RuntimeError(code);
}

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  CLI::App& group = *command.add_option_group("Many machines", "Start one copy on each, with the same options");
  CLI::Option* hosts =
      group.add_option("--hosts", options.hosts_file, "The machines: one HOST or HOST:PORT a line")->type_name("FILE");
  CLI::Option* index = group.add_option("--host-index", options.index, "Which of them this is, from 0")
                           ->transform(decimal())
                           ->type_name("I");
  hosts->needs(index);
  index->needs(hosts);
  group.add_option("--ports", options.ports, "The UDP ports that each host may take (default 7600-7999)")
      ->type_name("FIRST-LAST")
      ->needs(hosts);
  group.add_option("--listen", options.listen, "The local address to bind; by default, that of this machine's line")
      ->type_name("ADDRESS")
      ->needs(hosts);
  group
      .add_option_function<std::string>(
          "--wait", [&options](const std::string& time) { options.wait_limit = parse_duration(time); },
          "How long to wait for the other hosts; 60s by default")
      ->type_name("TIME")
      ->needs(hosts);
}

void add_run(CLI::App& program) {
  struct Arguments {
    ScenarioOptions scenario;
    RunOptions run;
  };
  const auto arguments = std::make_shared<Arguments>();
  RunOptions& options = arguments->run;
  CLI::App& command = *program.add_subcommand("run", "Play a scenario on real processes");
  arguments->scenario.add_to(command);
  command.add_option("--out", options.out, "The folder for the record")->required()->type_name("DIR");
  command.add_option("--slow", options.slow, "Stretch time this many times, for a scenario too heavy for the machine")
      ->type_name("N");
  command.add_option("--fabric", options.fabric, "What carries the packets")
      ->transform(CLI::IsMember({"software", "kernel"}, CLI::ignore_case))
      ->capture_default_str();
  command.add_option("--links", options.links, "What times the kernel fabric's links; polled from 4Gbit, by default")
      ->transform(CLI::IsMember({"tbf", "polled"}, CLI::ignore_case));
  command.add_option("--state", options.state, "Where the workers keep their state; by default, under --out")
      ->type_name("DIR");
  command.add_flag("--ephemeral{false}", options.durable,
                   "Use streams that keep no state, to see what durability costs");
  add_cluster_options(command, options.cluster);
  command.callback([arguments] {
    if (const double slow = arguments->run.slow; !(slow >= 1 && slow <= kMaxSlow)) {
      throw CLI::ValidationError("--slow", fmt::format("must be from 1 to {}", kMaxSlow));
    }
    ClusterOptions& cluster = arguments->run.cluster;
    if (!cluster.hosts_file.empty()) cluster.secret = read_user_key({});
    exit_with([&] {
      const Scenario scenario = arguments->scenario.load();
      return run(scenario, arguments->run);
    });
  });
}

void add_demo(CLI::App& program) {
  const auto options = std::make_shared<DemoOptions>();
  options->program = program_invocation_name;
  CLI::App& command = *program.add_subcommand("demo", "Show four real jobs sharing fairly, and then taking turns");
  command.add_option("--out", options->out, "The folder for the two runs' folders")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option_function<std::string>(
          "--duration", [options](const std::string& time) { options->duration = parse_duration(time); },
          "Of each run; 20s by default")
      ->type_name("TIME");
  command.callback([options] { exit_with([&] { return play_demo(*options); }); });
}

}  // namespace

void add_run_commands(CLI::App& program) {
  add_run(program);
  add_demo(program);
}

}  // namespace taketurns
