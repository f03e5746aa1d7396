#pragma once

#include <exception>
#include <functional>
#include <mutex>
#include <thread>

#include "base/steady_condition.h"

namespace taketurns::telemetry {

/// A thread with an empty table of descriptors of its own. No child of the process inherits a file that it opens, and
/// so none waits for that file's disk. Nor does a call that hangs there keep a dead process's sockets open.
class IsolatedThread {
 public:
  /// Throws Error(system).
  explicit IsolatedThread(const char* name);
  ~IsolatedThread();

  /// Waits for `job`, and passes its exception on. The job can use no descriptor that another thread has opened, not
  /// even standard error. Only one thread may call this.
  void run(const std::function<void()>& job);

 private:
  void serve();

  std::mutex mutex_;
  SteadyCondition changed_;
  const std::function<void()>* job_ = nullptr;
  std::exception_ptr failure_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace taketurns::telemetry
