#include "disk/folder_disk.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/real_now.h"
#include "disk/storage_error.h"
#include "disk/uncached_files.h"
#include "durable/digest.h"
#include "os/background_thread.h"

namespace taketurns {
namespace {

// A file system commits concurrent syncs together, so more threads give more throughput at little cost.
constexpr size_t kMaxThreads = 16;
// How long closing waits for one write.
constexpr Duration kClosingTimeout = std::chrono::seconds(3);
// A read is waited for in steps. One that lasts far longer shows that the process was frozen, which does not count.
constexpr Duration kWaitStep = std::chrono::milliseconds(100);

uint64_t name_of(uint64_t seed, const std::array<uint64_t, 2>& numbers) {
  return extend_crc(seed, std::as_bytes(std::span(numbers))) | 1;
}

}  // namespace

struct FolderDisk::Job {
  std::string file;
  size_t offset = 0;
  std::vector<std::byte> bytes;
  Report report;  // This is empty for a read.
  Time started;
  bool done = false;
  std::exception_ptr failure;
};

/// Jobs are spliced from list to list without allocating, so running out of memory cannot lose a result.
class FolderDisk::Queue {
 public:
  Queue(std::filesystem::path path, std::function<void()> on_finished)
      : folder(std::in_place, std::move(path)), wake(std::move(on_finished)) {}

  void serve() {
    std::unique_lock lock(mutex);
    while (!closed) {
      const auto next = std::ranges::find_if(waiting, [this](const auto& job) { return !is_busy(job->file); });
      if (next == waiting.end()) {
        work_came.wait(lock);
        continue;
      }
      running.splice(running.end(), waiting, next);
      Job& job = **next;
      job.started = real_now();
      lock.unlock();
      run(job);
      lock.lock();
      if (next == running.begin()) ++oldest_ended;
      finish(running, next);
    }
  }

  using Jobs = std::list<std::shared_ptr<Job>>;

  void finish(Jobs& from, Jobs::iterator job) {
    (*job)->done = true;
    job_ended.notify_all();
    if (!(*job)->report) return void(from.erase(job));
    finished.splice(finished.end(), from, job);
    has_finished = true;
    if (!closed) wake();
  }

  std::optional<StateFolder> folder;
  const std::function<void()> wake;
  std::mutex mutex;
  SteadyCondition work_came;
  SteadyCondition job_ended;
  Jobs waiting;
  Jobs running;  // The oldest is first, and each file has at most one.
  Jobs finished;
  uint64_t oldest_ended = 0;  // Only the oldest job's end shows progress, since later ones may overtake a hung one.
  std::atomic<bool> has_finished = false;
  bool closed = false;

 private:
  bool is_busy(const std::string& file) const {
    return std::ranges::any_of(running, [&](const auto& job) { return job->file == file; });
  }

  void run(Job& job) noexcept {
    try {
      job.report ? folder->write(job.file, job.offset, job.bytes) : void(job.bytes = folder->read(job.file));
    } catch (...) {
      job.failure = std::current_exception();
    }
  }
};

FolderDisk::FolderDisk(std::filesystem::path folder, std::function<void()> wake, TransportClock clock)
    : clock_(clock),
      queue_(std::make_shared<Queue>(std::move(folder), std::move(wake))),
      shared_(queue_->wake, clock),
      lock_(name_of(read_boot(), queue_->folder.value().inode())),
      folder_(queue_->folder.value().lasting_name()) {}

Duration FolderDisk::uptime() const { return UncachedFiles(clock_).uptime(); }

void FolderDisk::close() {
  shared_.close();
  Queue& queue = *queue_;
  std::unique_lock lock(queue.mutex);
  if (queue.closed) return;
  while (!queue.waiting.empty() || !queue.running.empty()) {
    const Time deadline = (queue.running.empty() ? real_now() : queue.running.back()->started) + kClosingTimeout;
    if (real_now() >= deadline) break;
    queue.job_ended.wait_until(lock, deadline);
  }
  queue.closed = true;
  const bool hangs = !queue.running.empty();
  queue.work_came.notify_all();
  queue.job_ended.notify_all();
  lock.unlock();
  for (std::jthread& thread : threads_) hangs ? thread.detach() : thread.join();
  if (!hangs) queue.folder.reset();
}

void FolderDisk::submit(const std::shared_ptr<Job>& job) {
  Queue& queue = *queue_;
  queue.waiting.push_back(job);
  queue.work_came.notify_one();
  if (threads_.size() >= std::min(queue.waiting.size() + queue.running.size(), kMaxThreads)) return;
  try {
    threads_.reserve(kMaxThreads);
    threads_.push_back(start_background_thread("taketurns-disk", [shared = queue_] { shared->serve(); }));
  } catch (const std::exception&) {
    if (!threads_.empty()) return;
    job->failure = std::current_exception();
    queue.finish(queue.waiting, std::prev(queue.waiting.end()));
  }
}

std::shared_ptr<FolderDisk::Job> FolderDisk::start_read(const std::string& file) {
  if (queue_->closed) throw Error(ErrorCode::cancelled, "the endpoint was closed");
  std::shared_ptr<Job>& known = reads_[file];
  if (!known) {
    auto fresh = std::make_shared<Job>(Job{.file = file});
    submit(fresh);
    known = std::move(fresh);
  }
  return known;
}

std::shared_ptr<FolderDisk::Job> FolderDisk::finish_read(std::unique_lock<std::mutex>& lock, const std::string& file,
                                                         Duration timeout, const Meanwhile& meanwhile) {
  std::shared_ptr<Job> job = start_read(file);
  const auto has_ended = [&] { return job->done || queue_->closed; };
  for (Duration left = timeout; !has_ended() && left > Duration{};) {
    const Time began = real_now();
    const uint64_t oldest_ended = queue_->oldest_ended;
    lock.unlock();
    const Duration pause = meanwhile ? meanwhile() : kWaitStep;
    lock.lock();
    queue_->job_ended.wait_for(lock, std::min({pause, left, kWaitStep}), has_ended);
    left = queue_->oldest_ended != oldest_ended ? timeout : left - std::min(real_now() - began, 2 * kWaitStep);
  }
  if (job->done && !job->failure) return job;
  reads_.erase(file);
  if (job->done) throw Error(*storage_error(job->failure));
  if (queue_->closed) throw Error(ErrorCode::cancelled, "the endpoint was closed");
  throw Error(ErrorCode::storage, fmt::format("the disk has not answered a read of {} in {}",
                                              (queue_->folder->path() / file).string(), to_string(timeout)));
}

std::vector<std::byte> FolderDisk::read(const std::string& file, Duration timeout) {
  std::unique_lock lock(queue_->mutex);
  const std::shared_ptr<Job> job = finish_read(lock, file, timeout);
  reads_.erase(file);
  return job->bytes;
}

void FolderDisk::read_ahead(const std::string& file, Duration timeout, const Meanwhile& meanwhile) {
  std::unique_lock lock(queue_->mutex);
  try {
    finish_read(lock, file, timeout, meanwhile);
  } catch (...) {  // The next try must not find this one's failures.
    if (!lock) lock.lock();
    reads_.erase(file);
    throw;
  }
}

void FolderDisk::begin_read(const std::string& file) {
  const std::lock_guard lock(queue_->mutex);
  reads_.erase(file);
  start_read(file);
}

void FolderDisk::write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) {
  const auto job = std::make_shared<Job>(Job{file, offset, std::move(bytes), std::move(report)});
  const std::lock_guard lock(queue_->mutex);
  reads_.erase(file);
  submit(job);
}

// Jobs are reported one at a time, so that an exception loses none of the rest.
void FolderDisk::report_finished() {
  shared_.report_finished();
  Queue& queue = *queue_;
  if (!queue.has_finished) return;
  std::unique_lock lock(queue.mutex);
  for (size_t left = queue.finished.size(); left > 0; --left) {
    const std::shared_ptr<Job> job = std::move(queue.finished.front());
    queue.finished.pop_front();
    queue.has_finished = !queue.finished.empty();
    lock.unlock();
    job->report(storage_error(job->failure));
    lock.lock();
  }
}

}  // namespace taketurns
