// Each of these adds subcommands, whose callbacks do the work. A callback fails by throwing: CLI::RuntimeError for
// an exit code alone, or any other exception for a message and exit code 1.
#pragma once

#include <CLI/CLI.hpp>

namespace taketurns {

void add_run_commands(CLI::App& program);
void add_sim_commands(CLI::App& program);
void add_central_command(CLI::App& program);
void add_report_commands(CLI::App& program);
void add_audit_commands(CLI::App& program);
void add_transfer_commands(CLI::App& program);
void add_doctor_command(CLI::App& program);
void add_status_command(CLI::App& program);
void add_trial_command(CLI::App& program);

}  // namespace taketurns
