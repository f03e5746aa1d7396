#pragma once

#include <memory>
#include <thread>

#include "os/transport_clock.h"
#include "platform/platform.h"

namespace taketurns {

/// SharedFolders on real folders. It has threads of its own, so that a slow mount holds up no state file.
class SharedFolderThreads final : public SharedFolders {
 public:
  /// `wake` is called from any thread when report_finished() has something to do.
  explicit SharedFolderThreads(std::function<void()> wake, TransportClock clock = TransportClock(1));
  ~SharedFolderThreads() { close(); }

  void run(Urgency urgency, Work work, Report report) override;
  void report_finished();
  /// Whether urgent work has yet to be reported.
  bool is_awaited() const;
  /// Waits a moment for the work that is left, and abandons the rest.
  void close();

 private:
  struct Queue;

  const std::shared_ptr<Queue> queue_;  // The threads share it, and may outlive this object.
  std::vector<std::jthread> threads_;
};

}  // namespace taketurns
