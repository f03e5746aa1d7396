#include <fmt/format.h>

#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/key_file.h"
#include "cli/parsed_option.h"
#include "core/core.h"
#include "doctor/doctor.h"
#include "doctor/json.h"
#include "os/descriptor.h"

namespace taketurns {
namespace {

constexpr int kSomethingToChange = 2;

void run_doctor(doctor::Options options, bool as_json, const std::string& key_advice) {
  options.on_warning = [](const std::string& warning) { print_diagnostic("warning: {}\n", warning); };
  doctor::Measurements measurements;
  try {
    measurements = doctor::measure(options);
  } catch (const doctor::KeyInDoubt& error) {
    throw std::runtime_error(fmt::format("{}: {}{}", to_string(error.code()), error.what(), key_advice));
  } catch (const Error& error) {
    throw std::runtime_error(fmt::format("{}: {}", to_string(error.code()), error.what()));
  }
  const std::vector<doctor::Section> sections = doctor::judge(measurements);
  const std::string report = as_json ? doctor::to_json(measurements, sections) + '\n' : doctor::to_text(sections);
  if (std::fputs(report.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
    throw errno_error("cannot write to standard output");
  }
  if (doctor::count(sections, doctor::Verdict::change) > 0) throw CLI::RuntimeError(kSomethingToChange);
}

void add_job_settings(CLI::App& command, Settings& settings) {
  const std::string group = "The settings that jobs on this host will use";
  add_parsed(command, "--ports", settings.ports, parse_port_range, "FIRST-LAST",
             "The range of every UDP port that it chooses (default: the system's)")
      ->group(group);
  add_parsed(command, "--queue-budget", settings.queue_budget, parse_duration, "TIME", "(default 10ms)")->group(group);
  add_parsed(command, "--nic-rate", settings.nic_rate, parse_rate, "RATE", "(default: the driver's)")->group(group);
  add_parsed(command, "--mtu", settings.mtu, parse_bytes, "SIZE", "Such as 1500B (default: the route's)")->group(group);
  command.add_option("--ack-dscp", settings.ack_dscp, "(default 48)")->transform(decimal())->group(group);
  command.add_option("--dscp", settings.dscp, "(default 0)")->transform(decimal())->group(group);
  command
      .add_flag("--own-class", settings.own_class, "That DSCP has a switch class of its own, which is tried beside TCP")
      ->group(group);
  command.add_flag("!--no-gso", settings.gso, "Hand the kernel one datagram at a time")->group(group);
}

}  // namespace

void add_doctor_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("doctor", "Measure two hosts and their network, and say what to change");
  command.footer("It exits with 0 if nothing needs to change, 2 if something does, and 1 if it could not measure.");
  const auto options = std::make_shared<doctor::Options>();
  CLI::Option* const listen = add_parsed(command, "--listen", options->listen, Address::resolve, "HOST:PORT",
                                         "On one host, the UDP address to take");
  add_parsed(command, "--to", options->to, Address::resolve_all, "HOST:PORT",
             "On the other host, where the first listens")
      ->excludes(listen);
  const CLI::Option* const key = add_parsed(command, "--key", options->key, read_key_file, "KEYFILE",
                                            "The key that both ends share (default: the user's)");
  const auto existing = [](const std::string& name) {
    Address::of_interface(name);
    return name;
  };
  add_parsed(command, "--interface", options->interface, existing, "NAME",
             "With --to, the interface to send by (default: the route's)")
      ->excludes(listen);
  add_parsed(command, "--timeout", options->timeout, parse_duration, "TIME",
             "How long to wait for the other doctor (default 30s)");
  command.add_flag("!--no-load", options->allows_load, "Never fill the path, and so measure neither rate nor buffer");
  const CLI::Option* const json =
      command.add_flag("--json")->description("Print the measurements and findings as JSON");
  add_job_settings(command, options->settings);
  command.callback([options, listen, key, json] {
    if (listen->count() == 0 && options->to.empty()) throw CLI::RequiredError("--listen or --to");
    try {
      check_settings(options->settings);
    } catch (const Error& error) {
      throw CLI::ValidationError(error.what());
    }
    std::string key_advice;
    if (key->count() == 0) {
      const UserKey found = read_user_key({});
      options->key = found.key;
      key_advice = "\nThe two ends' keys may differ. " + found.advice();
    }
    run_doctor(*options, json->count() > 0, key_advice);
  });
}

}  // namespace taketurns
