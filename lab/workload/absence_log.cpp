#include "workload/absence_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>

namespace taketurns {
namespace {

/// The wake-ups of a burst add up to about this even on an idle machine.
constexpr Duration kShortestLogged = std::chrono::microseconds(500);

}  // namespace

AbsenceLog::AbsenceLog(LogSink& log, double slow, const std::filesystem::path& statistics)
    : log_(log), slow_(slow), statistics_(::open(statistics.c_str(), O_RDONLY | O_CLOEXEC)) {}

void AbsenceLog::append(LogEntry entry) {
  const std::optional<Duration> before = std::exchange(total_wait_, read_total_wait());
  if (before && total_wait_ && *total_wait_ - *before >= kShortestLogged) {
    log_.append(LogEntry::absence(from_seconds(to_seconds(*total_wait_ - *before) / slow_)));
  }
  log_.append(entry);
}

std::optional<Duration> AbsenceLog::read_total_wait() const {
  std::array<char, 80> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  int64_t running = 0;
  int64_t waiting = 0;
  if (!(std::istringstream(text.data()) >> running >> waiting)) return {};
  return Duration(waiting);
}

}  // namespace taketurns
