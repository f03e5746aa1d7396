// The core's Disk on a real folder. Threads of its own do the work, so a disk that is slow or hangs holds up no stream
// but those that wait for it.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <thread>

#include "base/steady_condition.h"
#include "disk/shared_folder_threads.h"
#include "disk/state_folder.h"
#include "os/boot.h"
#include "os/transport_clock.h"
#include "platform/platform.h"

namespace taketurns {

class FolderDisk final : public Disk {
 public:
  /// Creates the folder if need be, and locks it. Throws Error(storage). `wake` is called from any thread when
  /// report_finished() has something to do. Its times pass at the pace of `clock`.
  FolderDisk(std::filesystem::path folder, std::function<void()> wake, TransportClock clock = TransportClock(1));
  ~FolderDisk() override { close(); }

  std::vector<std::byte> read(const std::string& file, Duration timeout) override;
  void write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) override;
  uint64_t lock() const override { return lock_; }
  uint64_t folder() const override { return folder_; }
  Duration uptime() const override;
  SharedFolderThreads& shared_folders() override { return shared_; }
  /// Calls the reports of the writes that have ended.
  void report_finished();

  /// Other work for a thread that waits. It returns how soon it wants to be called again.
  using Meanwhile = std::function<Duration()>;
  /// Performs the next read() of the file ahead of time, so that it will not block. Any thread may
  /// call this, even after close(). `meanwhile` may be null.
  void read_ahead(const std::string& file, Duration timeout, const Meanwhile& meanwhile = nullptr);
  /// Starts a read afresh, so that it runs beside another before read_ahead() waits for it.
  void begin_read(const std::string& file);
  /// Finishes the queued writes and unlocks the folder. Writes that hang are abandoned, as in a crash, and the folder
  /// then stays locked until they return.
  void close();

 private:
  struct Job;
  class Queue;

  /// These three need the queue's lock.
  void submit(const std::shared_ptr<Job>& job);
  std::shared_ptr<Job> start_read(const std::string& file);
  std::shared_ptr<Job> finish_read(std::unique_lock<std::mutex>& lock, const std::string& file, Duration timeout,
                                   const Meanwhile& meanwhile = nullptr);

  const TransportClock clock_;
  const std::shared_ptr<Queue> queue_;  // The threads share it, and may outlive this object.
  SharedFolderThreads shared_;
  const uint64_t lock_;
  const uint64_t folder_;
  std::vector<std::jthread> threads_;
  std::map<std::string, std::shared_ptr<Job>> reads_;  // Reads that read() has not collected and no write has outdated.
};

}  // namespace taketurns
