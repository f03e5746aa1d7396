// What `report` and `compare` share.
#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <vector>

namespace taketurns {

struct ReportOptions {
  std::vector<std::filesystem::path> folders;
  std::filesystem::path picture;
};

/// Prints the runs side by side, and writes report.html into the first folder.
void run_report(const ReportOptions& options);

void add_compare_command(CLI::App& program);

}  // namespace taketurns
