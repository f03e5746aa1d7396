#include <fmt/core.h>

#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/standard_output.h"
#include "taketurns/environment.h"

namespace {

int run_command(CLI::App& program, int argc, char** argv) {
  try {
    program.parse(argc, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    // With no command, or a misspelt one, the list of them is the answer.
    if (program.get_subcommands().empty()) {
      program.failure_message([](const CLI::App* all, const CLI::Error& cause) {
        return fmt::format("{}.\n\n{}", cause.what(), all->help());
      });
    }
    return program.exit(error);
  }
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App program("A transport that lets training bursts on shared links fall into taking turns.", "taketurns");
  program.set_version_flag("--version", TAKETURNS_VERSION);
  program.require_subcommand(1);
  taketurns::add_run_commands(program);
  taketurns::add_sim_commands(program);
  taketurns::add_report_commands(program);
  taketurns::add_audit_commands(program);
  taketurns::add_transfer_commands(program);
  taketurns::add_trial_command(program);
  taketurns::add_doctor_command(program);
  taketurns::add_status_command(program);
  try {
    taketurns::warn_of_unknown_variables();
    const int code = run_command(program, argc, argv);
    if (code == 0) taketurns::flush_standard_output();
    return code;
  } catch (const std::bad_alloc&) {
    taketurns::print_diagnostic("taketurns: out of memory\n");
    return 1;
  } catch (const std::exception& error) {
    taketurns::print_diagnostic("taketurns: {}\n", error.what());
    return 1;
  }
}
