#include <fmt/core.h>

#include "audit/altered_record.h"
#include "audit/audit.h"
#include "audit/likeness.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "cli/standard_output.h"
#include "scenario/adoption.h"

namespace taketurns {
namespace {

struct AuditOptions {
  std::vector<std::filesystem::path> folders;
  std::vector<std::filesystem::path> against;
  bool json = false;
};

std::optional<Figures> fair_figures(const Run& run, const std::vector<std::filesystem::path>& folders) {
  if (folders.empty()) return {};
  const Run fair = load_whole_run(folders);
  const auto refuse = [&](std::string_view cause) {
    throw Error(ErrorCode::invalid_argument, fmt::format("--against: {} {}", folders.front().string(), cause));
  };
  if (!same_workload(fair.scenario, run.scenario)) refuse("is a run of another scenario, or at another scale");
  if (!is_fair_twin(fair.scenario, run.scenario)) refuse("was not run with --policy fair");
  if (const std::string option = unlike_option(fair, run); !option.empty()) {
    refuse(fmt::format("was not played like the run that it is to be compared with: they differ in {}", option));
  }
  for (const HostPart& part : fair.parts) warn(describe_warning(part));
  warn(describe_altered_record(folders.front(), fair));
  return compute_figures(fair);
}

enum ExitCode { kAllKept = 0, kDeliveryBroken = 1, kTimingBroken = 2, kCannotAudit = 3, kUnjudgedMiss = 4 };

ExitCode run_audit(const AuditOptions& options) try {
  const Run run = load_whole_run(options.folders);
  const Figures figures = compute_figures(run);
  const std::optional<Figures> fair = fair_figures(run, options.against);
  const Audit verdicts = audit(run, figures, fair ? &*fair : nullptr);
  fmt::print("{}", options.json ? to_json(figures) : summarize(run, figures, verdicts));
  flush_standard_output();
  for (const HostPart& part : run.parts) warn(describe_warning(part));
  warn(describe_altered_record(options.folders.front(), run));
  warn(describe_coarse_scale(run.scenario));
  if (!verdicts.delivery_kept()) return kDeliveryBroken;
  if (!verdicts.all_kept()) return kTimingBroken;
  return verdicts.has_unjudged_miss() ? kUnjudgedMiss : kAllKept;
} catch (const std::exception& error) {
  print_diagnostic("taketurns: {}\n", error.what());
  return kCannotAudit;
}

}  // namespace

void add_audit_commands(CLI::App& program) {
  const auto options = std::make_shared<AuditOptions>();
  CLI::App* command = program.add_subcommand("audit", "Check a run's logs against each promise");
  command->footer(
      "Exit codes: 0 no miss, 1 delivery broken, 2 only timing broken, 3 unreadable run, "
      "4 a miss that need not be the transport's fault.");
  command->add_option("DIR", options->folders, "The run's folder, or one from each of its hosts")->required();
  command->add_option("--against", options->against, "A run of the same scenario with --policy fair")->type_name("DIR");
  command->add_flag("--json", options->json, "Print the figures, as in figures.json, in place of the summary");
  command->callback([options] {
    if (const ExitCode code = run_audit(*options); code != kAllKept) throw CLI::RuntimeError(code);
  });
}

}  // namespace taketurns
