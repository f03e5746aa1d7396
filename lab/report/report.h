// Runs side by side: as text, as a page and as a picture.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "audit/audit.h"
#include "report/savings.h"
#include "scenario/link_samples.h"

namespace taketurns {

struct JudgedRun {
  std::string label;  ///< Tells it from the report's other runs.
  std::vector<std::filesystem::path> folders;
  Run run;
  Figures figures;
  /// The index in the report of the fair run of the same scenario, unless this is a fair run.
  std::optional<size_t> fair;
  std::optional<Savings> savings;   ///< Its savings over that run.
  std::optional<double> time_lost;  ///< If the report has runs of its jobs alone.
  Audit audit;
  std::vector<LinkSample> link_samples;
  std::vector<std::string> warnings;  ///< Why its figures may mislead.
};

using Report = std::vector<JudgedRun>;

/// Folders that the hosts of one run wrote become one run. Throws Error(invalid_argument) or Error(storage).
Report judge_runs(std::span<const std::filesystem::path> folders);

/// Rows of a heading and then a cell for each run.
using Table = std::vector<std::vector<std::string>>;
Table figures_table(const Report& report);

/// A row of headings, and then one for each job.
Table savings_table(const Scenario& scenario, std::span<const JobSaving> jobs);

/// How long a few iterations of a typical job take: a stretch in which single bursts can be seen.
Duration close_up(const Scenario& scenario, int iterations);

std::string comparison_text(const Report& report);
/// One file, which needs no network.
std::string page_html(const Report& report);
/// The first iterations of each run, one above the other.
std::string picture_svg(const Report& report);

}  // namespace taketurns
