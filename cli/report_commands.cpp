#include "cli/report_commands.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/commands.h"
#include "report/report.h"
#include "workload/files.h"

namespace taketurns {
namespace {

bool is_standard_output(const std::filesystem::path& path) {
  struct stat named {};
  struct stat output {};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(STDOUT_FILENO, &output) == 0 && named.st_dev == output.st_dev &&
         named.st_ino == output.st_ino;
}

}  // namespace

void run_report(const ReportOptions& options) {
  const bool prints_picture = is_standard_output(options.picture);
  FILE* const text = prints_picture ? stderr : stdout;
  const Report report = judge_runs(options.folders);
  fmt::print(text, "{}\n", comparison_text(report));
  for (const JudgedRun& judged : report) {
    if (judged.folders.size() == 1) continue;
    // No one host could make the record, since a job's workers may be on several.
    const std::filesystem::path& first = judged.folders.front();
    write_record(first, judged.run);
    write_figures(first, judged.run, judged.figures);
    fmt::print(text, "wrote the whole run's record and figures into {}\n", first.string());
  }
  const std::filesystem::path page = options.folders.front() / "report.html";
  require_replaceable(page);
  write_file(page, page_html(report));
  fmt::print(text, "wrote {}\n", page.string());
  if (options.picture.empty()) return;
  const std::string picture = picture_svg(report);
  if (!prints_picture) {
    write_output(options.picture, picture);
  } else if (std::fputs(picture.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
    throw errno_error("cannot write to standard output");
  }
  fmt::print(text, "wrote {}\n", options.picture.string());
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
