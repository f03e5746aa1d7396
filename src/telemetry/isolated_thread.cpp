#include "telemetry/isolated_thread.h"

#include <unistd.h>

#include "os/background_thread.h"

namespace taketurns::telemetry {
namespace {

// Linux has close_range() since 5.9, but the portable build's headers are older.
constexpr long kCloseRange = 436;
constexpr unsigned kCloseRangeUnshare = 2;

}  // namespace

IsolatedThread::IsolatedThread(const char* name) : thread_(start_background_thread(name, [this] { serve(); })) {}

IsolatedThread::~IsolatedThread() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

void IsolatedThread::run(const std::function<void()>& job) {
  std::unique_lock lock(mutex_);
  job_ = &job;
  changed_.notify_all();
  changed_.wait(lock, [this] { return job_ == nullptr; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void IsolatedThread::serve() {
  ::syscall(kCloseRange, 0U, ~0U, kCloseRangeUnshare);
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return job_ != nullptr || is_stopping_; });
    if (is_stopping_) return;
    try {
      (*job_)();
    } catch (...) {
      failure_ = std::current_exception();
    }
    job_ = nullptr;
    changed_.notify_all();
  }
}

}  // namespace taketurns::telemetry
