#include "durable/source_checks.h"

namespace taketurns {

SourceChecks::Check::Check(SourceChecks& all, const Cursor& place) : all_(all) {
  const std::lock_guard lock(all.mutex_);
  entry_ = all.awaited_.emplace(std::pair(place.digest, place.bytes), place.bytes == 0);
}

SourceChecks::Check::~Check() {
  const std::lock_guard lock(all_.mutex_);
  all_.awaited_.erase(entry_);
}

bool SourceChecks::Check::has_passed() const {
  const std::lock_guard lock(all_.mutex_);
  return entry_->second;
}

void SourceChecks::on_digested(uint64_t before, uint64_t length, uint64_t after) {
  constexpr size_t kMaxRuns = 1 << 17;                // A run that is forgotten can only make its check fail.
  if (length == 0 || forks_ != forks_so_far) return;  // In a forked child, a thread that is gone may hold the lock.
  const std::lock_guard lock(mutex_);
  if (before != 0) {
    const auto run = lengths_.find(before);
    if (run == lengths_.end()) return;
    length += lengths_.extract(run).mapped();
  }
  if (lengths_.size() == kMaxRuns) lengths_.clear();
  lengths_.emplace(after, length);
  for (auto [entry, end] = awaited_.equal_range({after, length}); entry != end; ++entry) entry->second = true;
}

}  // namespace taketurns
