#include "disk/shared_folder_threads.h"

#include <atomic>
#include <list>
#include <mutex>

#include "base/steady_condition.h"
#include "disk/storage_error.h"
#include "disk/uncached_files.h"
#include "os/background_thread.h"

namespace taketurns {
namespace {

constexpr size_t kMaxSharedThreads = 16;
constexpr size_t kMaxRoutineJobs = 4;
// Closing waits so long for work that may still matter to another host.
constexpr Duration kWaitAtClosing = std::chrono::milliseconds(500);

}  // namespace

/// Jobs are spliced from list to list without allocating, so running out of memory cannot lose a result.
struct SharedFolderThreads::Queue {
  struct Job {
    Work work;
    Report report;
    std::exception_ptr failure;
  };
  using Jobs = std::list<Job>;

  Queue(std::function<void()> on_finished, TransportClock clock) : wake(std::move(on_finished)), files(clock) {}

  Jobs& waiting_with(Urgency urgency) { return waiting.at(static_cast<size_t>(urgency)); }
  size_t startable() const {
    return waiting[0].size() + waiting[1].size() + std::min(waiting[2].size(), kMaxRoutineJobs - routine_running);
  }

  void serve() {
    std::unique_lock lock(mutex);
    while (true) {
      work_came.wait(lock, [this] { return closed || startable() > 0; });
      if (closed) return;
      Jobs& from = *std::ranges::find(waiting, false, &Jobs::empty);
      const bool is_routine = &from == &waiting_with(Urgency::routine);
      const auto job = from.begin();
      running.splice(running.end(), from, job);
      routine_running += is_routine;
      lock.unlock();
      try {
        job->work(files);
      } catch (...) {
        job->failure = std::current_exception();
      }
      lock.lock();
      routine_running -= is_routine;
      finish(running, job);
    }
  }

  void finish(Jobs& from, Jobs::iterator job) {
    finished.splice(finished.end(), from, job);
    has_finished = true;
    job_ended.notify_all();
    if (!closed) wake();
  }

  const std::function<void()> wake;
  UncachedFiles files;
  std::mutex mutex;
  SteadyCondition work_came;
  SteadyCondition job_ended;
  std::array<Jobs, 3> waiting;  // By urgency.
  Jobs running;
  Jobs finished;
  size_t routine_running = 0;
  std::atomic<bool> has_finished = false;
  bool closed = false;
};

SharedFolderThreads::SharedFolderThreads(std::function<void()> wake, TransportClock clock)
    : queue_(std::make_shared<Queue>(std::move(wake), clock)) {}

void SharedFolderThreads::run(Urgency urgency, Work work, Report report) {
  Queue& queue = *queue_;
  const std::lock_guard lock(queue.mutex);
  if (queue.closed) return;
  Queue::Jobs& line = queue.waiting_with(urgency);
  line.push_back({std::move(work), std::move(report)});
  queue.work_came.notify_one();
  if (threads_.size() >= std::min(queue.startable() + queue.running.size(), kMaxSharedThreads)) return;
  try {
    threads_.reserve(kMaxSharedThreads);
    threads_.push_back(start_background_thread("taketurns-disk", [shared = queue_] { shared->serve(); }));
  } catch (const std::exception&) {
    if (!threads_.empty()) return;
    line.back().failure = std::current_exception();
    queue.finish(line, std::prev(line.end()));
  }
}

// Jobs are reported one at a time, so that an exception loses none of the rest.
void SharedFolderThreads::report_finished() {
  Queue& queue = *queue_;
  if (!queue.has_finished) return;
  std::unique_lock lock(queue.mutex);
  for (size_t left = queue.finished.size(); left > 0; --left) {
    Queue::Jobs next;
    next.splice(next.end(), queue.finished, queue.finished.begin());
    queue.has_finished = !queue.finished.empty();
    lock.unlock();
    next.front().report(storage_error(next.front().failure));
    lock.lock();
  }
}

bool SharedFolderThreads::is_awaited() const {
  Queue& queue = *queue_;
  const std::lock_guard lock(queue.mutex);
  return !queue.waiting_with(Urgency::urgent).empty() || queue.running.size() > queue.routine_running ||
         queue.has_finished;
}

void SharedFolderThreads::close() {
  Queue& queue = *queue_;
  std::unique_lock lock(queue.mutex);
  if (queue.closed) return;
  queue.waiting_with(Urgency::routine).clear();
  queue.job_ended.wait_for(lock, kWaitAtClosing, [&] { return queue.running.empty() && queue.startable() == 0; });
  queue.closed = true;
  queue.work_came.notify_all();
  const bool hangs = !queue.running.empty();
  lock.unlock();
  for (std::jthread& thread : threads_) hangs ? thread.detach() : thread.join();
}

}  // namespace taketurns
