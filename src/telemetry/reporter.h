// The thread that keeps a process's status files.
#pragma once

#include <functional>
#include <memory>

#include "platform/activity.h"

namespace taketurns::telemetry {

/// Lists one core in the files for as long as it lives. No call waits for the disk.
class Registration {
 public:
  /// Returns null unless TAKETURNS_STATUS_DIR is set. The files' thread calls `ask` for each sample, and that must only
  /// arrange for a call of deliver().
  static std::unique_ptr<Registration> open(std::function<void()> ask);

  virtual ~Registration() = default;
  virtual void deliver(EndpointActivity activity) = 0;
  /// Has the files written at once, since the process may be about to be killed.
  virtual void hurry() = 0;
};

}  // namespace taketurns::telemetry
