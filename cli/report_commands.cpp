#include "cli/report_commands.h"

#include <fmt/core.h>

#include "cli/commands.h"
#include "report/report.h"
#include "workload/files.h"

namespace taketurns {

void run_report(const ReportOptions& options) {
  const Report report = judge_runs(options.folders);
  fmt::print("{}\n", comparison_text(report));
  for (const JudgedRun& judged : report) {
    if (judged.folders.size() == 1) continue;
    // No one host could make the record, since a job's workers may be on several.
    const std::filesystem::path& first = judged.folders.front();
    write_record(first, judged.run);
    write_figures(first, judged.run, judged.figures);
    fmt::print("wrote the whole run's record and figures into {}\n", first.string());
  }
  const std::filesystem::path page = options.folders.front() / "report.html";
  write_file(page, page_html(report));
  fmt::print("wrote {}\n", page.string());
  if (options.picture.empty()) return;
  write_output(options.picture, picture_svg(report));
  fmt::print("wrote {}\n", options.picture.string());
}

void add_report_commands(CLI::App& program) {
  const auto options = std::make_shared<ReportOptions>();
  CLI::App* command = program.add_subcommand("report", "Compare runs, and write report.html into the first folder");
  command->add_option("DIR", options->folders, "Folders from `run` or `sim`. Those of one run's hosts are merged")
      ->required();
  command->add_option("--svg", options->picture, "Also draw the first iterations of each run")->type_name("FILE");
  command->callback([options] { run_report(*options); });
  add_compare_command(program);
}

}  // namespace taketurns
