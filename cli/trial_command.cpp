#include <fmt/format.h>

#include <atomic>
#include <csignal>

#include "base/diagnostics.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/key_file.h"
#include "cli/parsed_option.h"
#include "status/cluster.h"
#include "trial/host_list.h"
#include "trial/report.h"
#include "trial/trial.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr uint16_t kTrialPort = 7411;

constinit std::atomic<int> signal_to_end_trial = 0;

/// The first signal lets the trial tell the other hosts. A second ends the process at once.
void catch_signals_for_trial() {
  struct sigaction action {};
  action.sa_handler = [](int number) { signal_to_end_trial = number; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM}) sigaction(number, &action, nullptr);
}

void run_trial(trial::Options& options, bool as_json) {
  const bool speaks = !options.launch.has_launcher || options.launch.rank == 0;
  options.on_progress = [speaks](const std::string& line) {
    if (speaks) print_diagnostic("{}\n", line);
  };
  options.is_interrupted = [] { return signal_to_end_trial != 0; };
  options.on_progress(
      fmt::format("warning: this fills the network between the hosts for about {:.0f} s, and slows "
                  "other traffic there. Ctrl-C stops it.",
                  to_seconds(options.terms.duration)));
  catch_signals_for_trial();
  try {
    const trial::Record record = trial::play(options);
    if (speaks)
      fmt::print("{}", as_json ? trial::to_json(record) : trial::to_text(record, TimelineStyle::of_terminal()));
  } catch (const Error& error) {
    print_diagnostic("taketurns: {}\n", status::printable(error.what()));
    if (signal_to_end_trial != 0) std::raise(signal_to_end_trial);
    throw CLI::RuntimeError(1);
  }
}

/// Returns a parser that also checks the range.
template <typename Value>
auto parse_within(Value (*parse)(std::string_view), std::type_identity_t<Value> least,
                  std::type_identity_t<Value> most) {
  return [=](std::string_view text) {
    const Value value = parse(text);
    if (value >= least && value <= most) return value;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("it must be from {} to {}", to_string(least), to_string(most)));
  };
}

CLI::Option* add_count(CLI::App& command, const std::string& name, auto& value, int least, int most,
                       const std::string& description) {
  return command.add_option(name, value, description)
      ->transform(decimal())
      ->check(CLI::Range(least, most).description(""))
      ->type_name("N");
}

std::vector<std::string> parse_congestion_controls(std::string_view text) {
  constexpr size_t kMaxTcps = 4;
  const std::vector<std::string_view> names = list_items(text);
  if (names.empty() || names.size() > kMaxTcps)
    throw Error(ErrorCode::invalid_argument, fmt::format("it takes from 1 to {} names", kMaxTcps));
  return {names.begin(), names.end()};
}

void add_trial_hosts(CLI::App& command, trial::Options& options) {
  trial::Launch& launch = options.launch;
  command.option_defaults()->group("The hosts, unless srun or torchrun gives them");
  CLI::Option* const all = add_parsed(command, "--hosts", launch.hosts, trial::parse_host_list, "LIST",
                                      "All of them, such as gpu01,gpu02 or gpu[01-04]");
  add_parsed(command, "--first", launch.hosts, trial::parse_host_list, "HOST", "Or only the one at which they meet")
      ->excludes(all);
  add_count(command, "--count", launch.count, 2, trial::kMaxHosts, "With --first, how many (default: mpirun's number)");
  add_count(command, "--rank", launch.rank, 0, trial::kMaxHosts - 1,
            "This host's place, if its addresses do not show it");
}

void add_trial_terms(CLI::App& command, trial::Terms& terms) {
  command.option_defaults()->group("The jobs and the contenders, which must be the same on all hosts");
  add_count(command, "--jobs", terms.jobs, 1, trial::kMaxJobs, "How many share the path (default 3)");
  add_parsed(command, "--size", terms.size, parse_within(parse_bytes, trial::kLeastSize, Bytes(4'000'000'000)), "SIZE",
             "Of each job's sum, such as 25MB (default: to fit the path)");
  add_parsed(command, "--compute", terms.compute, parse_within(parse_duration, 1ms, 600s), "TIME",
             "Between a job's sums, such as 300ms (default: as long as all jobs' sums take)");
  add_parsed(command, "--duration", terms.duration, parse_within(parse_duration, 1s, 24h), "TIME",
             "Of all the rounds, after the path is measured (default 150s)");
  add_count(command, "--rounds", terms.rounds, 1, 100,
            "How often each contender plays (default 4, or fewer on a long path)");
  command.add_flag("--fair", terms.plays_fair, "Also play the policy fair");
  add_parsed(command, "--tcp", terms.tcps, parse_congestion_controls, "LIST",
             "TCP's congestion controls, such as cubic,bbr (default: the hosts')");
  add_count(command, "--connections", terms.connections, 1, trial::kMaxConnections,
            "Of each job over TCP (default: as many as make it faster)");
}

}  // namespace

void add_trial_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("trial", "Measure whether Taketurns beats TCP between some hosts");
  command.footer(
      "Start the same command once on each host. It fills the network between them for about three minutes.\n"
      "It takes the jobs' settings from their variables, such as TAKETURNS_INTERFACE.\n"
      "It exits with 0 whoever wins, and with 1 if it could not measure.");
  const auto options = std::make_shared<trial::Options>();
  const auto ports = std::make_shared<std::optional<PortRange>>();
  const CLI::Option* const key = add_parsed(command, "--key", options->key, read_key_file, "KEYFILE",
                                            "The key that all hosts share (default: the user's)");
  add_count(command, "--port", options->port, 1, UINT16_MAX,
            fmt::format("The first host's UDP port (default {}, or the first of --ports)", kTrialPort));
  add_parsed(command, "--ports", *ports, parse_port_range, "FIRST-LAST",
             "The range of all other UDP and TCP ports (default: the system's)");
  add_parsed(command, "--timeout", options->timeout, parse_within(parse_duration, 1s, 3600s), "TIME",
             "How far apart the hosts may start (default 60s)");
  const CLI::Option* const json = command.add_flag("--json")->description("Print the report and every burst as JSON");
  add_trial_hosts(command, *options);
  add_trial_terms(command, options->terms);
  command.callback([options, ports, key, json] {
    options->job = read_job_settings();
    options->launch.public_address = options->job.address;
    try {
      options->launch = trial::complete(options->launch);
    } catch (const Error& error) {
      throw CLI::ValidationError(status::printable(error.what()));
    }
    PortRange& range = options->job.settings.ports;
    range = ports->value_or(range);
    if (options->port == 0) options->port = range.first != 0 ? range.first : kTrialPort;
    options->silence = std::clamp<Duration>(options->timeout, 2s, options->silence);
    if (key->count() == 0) {
      const UserKey found = read_user_key({});
      options->key = found.key;
      options->key_advice = found.advice();
    }
    run_trial(*options, json->count() > 0);
  });
}

}  // namespace taketurns
