// A state folder in memory, with a page cache that a power cut can lose or tear.
#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "platform/platform.h"
#include "sim/event_queue.h"
#include "sim/shared_files.h"

namespace taketurns::sim {

struct DiskOptions {
  /// A write takes the first time, plus an exponential draw whose mean is the second.
  Duration min_sync_time = std::chrono::milliseconds(1);
  Duration mean_extra_sync_time = std::chrono::microseconds(500);
};

class SimulatedDisk : public Disk, private SharedFolders, private Timer {
 public:
  using Report = Disk::Report;
  using Files = std::map<std::string, std::vector<std::byte>>;
  /// Runs a report on the process that wrote, when that process can run.
  using Dispatch = std::function<void(std::function<void()>)>;

  /// Each host of a simulation must have another number.
  SimulatedDisk(EventQueue& queue, uint32_t host, DiskOptions options, Random random, Dispatch dispatch);
  ~SimulatedDisk() override { queue_.cancel(*this); }

  std::vector<std::byte> read(const std::string& file, Duration timeout) override;
  void write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) override;
  uint64_t lock() const override { return lock_; }
  uint64_t folder() const override { return folder_; }
  Duration uptime() const override;
  SharedFolders& shared_folders() override { return *this; }
  SharedView& shared_view() { return shared_view_; }
  /// Work on the shared folders is reported this long after it was done.
  void set_shared_reply_time(Duration time) { shared_reply_time_ = time; }
  /// No work on the shared folders that is given from now on begins before `time`.
  void hang_shared_until(Time time) { shared_hung_until_ = time; }
  /// The time since boot leaves out a pause of this length, as a hypervisor can make it do.
  void hide_time(Duration time) { uptime_offset_ -= time; }
  /// The host's clocks jump. Only a reboot can set them back.
  void skip_time(Duration step);
  /// The files move to a folder that is made anew, and so has another lock.
  void renew_folder() { folder_ = ++lock_; }
  /// The same, but the new folder happens to get the inode of the one that was removed.
  void renew_folder_in_place() { folder_ = ~folder_; }
  /// This disk becomes a clone of the other's blocks, so that the two folders have one name.
  void clone(const SimulatedDisk& original);

  /// The process died. Its first few unreported writes reach the page cache, unsynced, and none reports.
  void crash();
  /// None of the unreported writes goes any further.
  void forget_writes();
  /// As crash(), and then each file's unsynced change is kept, lost or torn. The host boots anew.
  void lose_power();
  /// While it is full, a write fails, and may have changed any first part of its bytes.
  void set_full(bool full) { full_ = full; }

  /// From now on writes run one at a time, and each takes at least `time`.
  void slow_down(Duration time) { time_each_ = time; }
  /// No write that begins from now on reports before `time`.
  void hang_until(Time time) { hung_until_ = time; }
  /// No write to this file that begins from now on ever ends, while the others overtake it.
  void hang_file(std::string file) { hung_file_ = std::move(file); }

  /// What a copy of the folder would hold.
  const Files& files() const { return cached_; }
  /// These two take effect at once, and durably. Replacing everything is for a disk whose process is dead: an earlier
  /// files() is a rollback, and none is a wipe.
  void replace(Files files);
  void put(const std::string& file, std::vector<std::byte> bytes);

 private:
  struct PendingWrite {
    Time done;
    std::string file;
    size_t offset = 0;
    std::vector<std::byte> bytes;  // Emptied once they are in the page cache.
    bool fails = false;
    Report report;
  };

  void run(Urgency urgency, Work work, Report report) override;
  void fire() override;
  void reboot();
  void write_to_cache(PendingWrite& write);
  void tear(const std::vector<std::byte>& written, std::vector<std::byte>& kept);

  EventQueue& queue_;
  DiskOptions options_;
  Random random_;
  Dispatch dispatch_;
  bool full_ = false;
  Time hung_until_;
  std::string hung_file_;
  Duration time_each_{};
  Duration uptime_offset_{};
  uint64_t lock_;
  uint64_t folder_ = lock_;
  SharedView shared_view_{*this};
  Duration shared_reply_time_ = options_.min_sync_time;
  Time shared_hung_until_;
  Files cached_;
  Files durable_;
  std::deque<PendingWrite> pending_;
};

}  // namespace taketurns::sim
