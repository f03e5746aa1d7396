// Measures how long a real worker waits for a core.
#pragma once

#include "workload/log.h"

namespace taketurns {

/// Passes entries on to another sink. It puts an `absent` entry before one if the thread has waited long for a core
/// since the last.
class AbsenceLog : public LogSink {
 public:
  /// `statistics` is in the format of Linux's schedstat. On a kernel that lacks the file, nothing is measured. `slow`
  /// is the real time for each unit of scenario time.
  AbsenceLog(LogSink& log, double slow, const std::filesystem::path& statistics = "/proc/thread-self/schedstat");
  void append(LogEntry entry) override;

 private:
  std::optional<Duration> read_total_wait() const;

  LogSink& log_;
  double slow_;
  Descriptor statistics_;
  std::optional<Duration> total_wait_;  // At the last entry.
};

}  // namespace taketurns
