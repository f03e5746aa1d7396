#pragma once

#include <set>

#include "platform/platform.h"
#include "platform/timer.h"

namespace taketurns {

/// Wraps a Disk, and distinguishes a disk that hangs from one that is working through a long queue.
class TimedDisk final : public Disk, private SharedFolders {
 public:
  using Report = Disk::Report;

  TimedDisk(Disk* disk, const Clock& clock) : disk_(disk), clock_(clock) {}

  std::vector<std::byte> read(const std::string& file, Duration timeout) override { return disk_->read(file, timeout); }

  void write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) override {
    const uint64_t number = writes_++;
    disk_->write(file, offset, std::move(bytes),
                 [this, number, alive = std::weak_ptr(unreported_), report = std::move(report)](auto error) {
                   if (!alive.expired()) on_reported(number);
                   report(std::move(error));
                 });
    unreported_->insert(number);
  }

  uint64_t lock() const override { return disk_->lock(); }
  uint64_t folder() const override { return disk_->folder(); }
  Duration uptime() const override { return disk_->uptime(); }
  SharedFolders& shared_folders() override { return *this; }

  /// How long a write has waited without the disk completing the oldest one. `began` is measured by Clock::awake().
  Duration stuck_for(Time began) const { return clock_.awake() - std::max(began, oldest_reported_at_); }

  /// The same for work on the shared folders, of which any shows progress.
  Duration shared_stuck_for(Time began) const { return clock_.awake() - std::max(began, shared_reported_at_); }

 private:
  void run(Urgency urgency, Work work, Report report) override {
    disk_->shared_folders().run(urgency, std::move(work),
                                [this, alive = std::weak_ptr(unreported_), report = std::move(report)](auto error) {
                                  if (!alive.expired()) shared_reported_at_ = clock_.awake();
                                  report(std::move(error));
                                });
  }

  void on_reported(uint64_t number) {
    if (!unreported_->empty() && *unreported_->begin() == number) oldest_reported_at_ = clock_.awake();
    unreported_->erase(number);
  }

  Disk* disk_;
  const Clock& clock_;
  uint64_t writes_ = 0;
  const std::shared_ptr<std::set<uint64_t>> unreported_ = std::make_shared<std::set<uint64_t>>();
  // Only the oldest write shows progress, since later ones may overtake a hung one.
  Time oldest_reported_at_ = Time::min();
  Time shared_reported_at_ = Time::min();
};

}  // namespace taketurns
