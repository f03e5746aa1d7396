#include "log_queue.h"

#include <c10/util/Logging.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

// If a blocked log lets this many events pile up, later ones are dropped.
constexpr size_t kMaxWaiting = 4096;

struct LogQueue {
  /// Ends once the queue is empty. An event stays in it until it is written.
  void write_all() {
    std::unique_lock lock(mutex);
    for (; !events.empty(); events.pop_front()) {
      const LogEvent& event = events.front();
      lock.unlock();
      if (event.level == LogLevel::warning) {
        LOG(WARNING) << "taketurns: " << event.message;
      } else {
        LOG(INFO) << "taketurns: " << event.message;
      }
      lock.lock();
    }
    emptied.notify_all();
  }

  std::mutex mutex;
  std::condition_variable emptied;
  std::deque<LogEvent> events;
};

}  // namespace

void log_event(const LogEvent& event) {
  auto& queue = per_process<LogQueue>();
  const std::lock_guard lock(queue.mutex);
  if (queue.events.empty()) std::thread(&LogQueue::write_all, &queue).detach();
  if (queue.events.size() < kMaxWaiting) queue.events.push_back(event);
}

void flush_log(Duration limit) {
  auto& queue = per_process<LogQueue>();
  std::unique_lock lock(queue.mutex);
  queue.emptied.wait_for(lock, limit, [&] { return queue.events.empty(); });
}

}  // namespace taketurns::pytorch
