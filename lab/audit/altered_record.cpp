#include "audit/altered_record.h"

#include "util/csv.h"
#include "workload/files.h"

namespace taketurns {
namespace {

/// Later releases may add columns to these.
constexpr size_t kColumnsCompared = 7;

bool same_row(const CsvReader& a, const CsvReader& b) {
  const size_t columns = std::min(a.fields().size(), kColumnsCompared);
  if (b.fields().size() < columns) return false;
  for (size_t column = 0; column < columns; ++column) {
    if (equal_ignoring_case(a.fields()[column], b.fields()[column])) continue;
    double one = 0;
    double other = 0;
    if (!a.read(column, one) || !b.read(column, other) || !(std::abs(one - other) < 1e-6)) return false;
  }
  return true;
}

std::string describe_difference(const std::filesystem::path& file, std::string_view expected) {
  if (!std::filesystem::exists(file)) return {};
  const std::string text = read_file(file);
  if (text == expected) return {};
  const std::string_view header = expected.substr(0, expected.find('\n'));
  CsvReader ours(expected, header, file);
  CsvReader theirs(text, header, file);
  for (bool is_same = true; is_same;) {
    const bool has_row = ours.next();
    is_same = has_row == theirs.next() && (!has_row || same_row(ours, theirs));
    if (is_same && !has_row) return {};
  }
  return fmt::format("From line {}, {} is not what the workers' logs say. These figures come from the logs.",
                     theirs.line(), file.string());
}

}  // namespace

std::string describe_altered_record(const std::filesystem::path& folder, const Run& run) {
  if (!begins_as_played(folder, run.scenario)) {
    return fmt::format("{} was edited after the run. These figures and verdicts hold only if it still means the same.",
                       (folder / "scenario.toml").string());
  }
  const std::string bursts = describe_difference(folder / "bursts.csv", bursts_csv(run));
  return bursts.empty() ? describe_difference(folder / "flows.csv", flows_csv(run)) : bursts;
}

}  // namespace taketurns
