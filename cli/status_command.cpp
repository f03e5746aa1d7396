#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "cli/commands.h"
#include "cli/standard_output.h"
#include "status/folder.h"
#include "status/report.h"

namespace taketurns {
namespace {

struct StatusOptions {
  std::string folder;
  std::string scenario;
  bool as_json = false;
  bool watches = false;
};

void show_status(const StatusOptions& options) {
  const status::Folder folder = status::read_folder(options.folder);
  status::Report report = status::analyze(folder.snapshots, folder.now);
  report.skipped = folder.skipped;
  const bool clears = options.watches && !options.as_json && ::isatty(STDOUT_FILENO) != 0;
  fmt::print("{}{}", clears ? "\x1b[H\x1b[2J" : "",
             options.as_json ? to_json(report) : to_text(report, TimelineStyle::of_terminal()));
  flush_standard_output();
  if (options.scenario.empty()) return;
  const std::string scenario = to_scenario(report);
  if (!(std::ofstream(options.scenario) << scenario << std::flush))
    throw errno_error("cannot write " + options.scenario);
}

}  // namespace

void add_status_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("status", "Say whom running jobs wait for, and which of them meet");
  const auto options = std::make_shared<StatusOptions>();
  command.add_option("DIR", options->folder, "The jobs' TAKETURNS_STATUS_DIR")->required();
  command.add_flag("--json", options->as_json, "Print the report as JSON");
  command.add_flag("--watch", options->watches, "Report every 2 s, until interrupted");
  command.add_option("--scenario", options->scenario, "Also write the jobs as a scenario, for compare")
      ->type_name("FILE")
      ->excludes("--watch");
  command.callback([options] {
    for (show_status(*options); options->watches; show_status(*options))
      std::this_thread::sleep_for(telemetry::kInterval);
  });
}

}  // namespace taketurns
