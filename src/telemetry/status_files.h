#pragma once

#include <filesystem>

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

/// One process's two files. Any call may block for as long as the disk does.
class StatusFiles {
 public:
  StatusFiles(std::filesystem::path folder, const ProcessIdentity& process);

  /// Sets the snapshot's times, and replaces both files. Throws Error(system), and then leaves each of them whole.
  void write(Snapshot& snapshot) const;
  /// Removes the status files that nobody has written for a day: all of them, or those of this host.
  void sweep(bool of_all_hosts) const;

 private:
  std::filesystem::path folder_;
  std::string host_prefix_;
  std::string stem_;
};

inline Duration unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

/// How far the clock that stamps a folder's files is ahead of this host's, found by making a file there. Throws
/// Error(system).
Duration folder_clock_lead(const std::filesystem::path& folder);

}  // namespace taketurns::telemetry
