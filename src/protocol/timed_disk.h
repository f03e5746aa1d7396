#pragma once

#include <set>

#include "protocol/platform.h"
#include "protocol/timer.h"

namespace taketurns {

/// Passes calls on to a Disk, and tells one that hangs from one that is only working through a long queue.
class TimedDisk final : public Disk {
 public:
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

  /// For how long a write that began at `began`, by Clock::awake(), has come no nearer to its end.
  Duration stuck_for(Time began) const { return clock_.awake() - std::max(began, oldest_reported_at_); }

 private:
  void on_reported(uint64_t number) {
    if (!unreported_->empty() && *unreported_->begin() == number) oldest_reported_at_ = clock_.awake();
    unreported_->erase(number);
  }

  Disk* disk_;
  const Clock& clock_;
  uint64_t writes_ = 0;
  const std::shared_ptr<std::set<uint64_t>> unreported_ = std::make_shared<std::set<uint64_t>>();
  Time oldest_reported_at_ = Time::min();  // Later writes may overtake one that hangs, so they show no progress.
};

}  // namespace taketurns
