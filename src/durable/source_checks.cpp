#include "durable/source_checks.h"

namespace taketurns {

std::vector<SourceChecks::Stage*> SourceChecks::unpassed(const Awaited::key_type& bytes) {
  std::vector<Stage*> stages;
  for (auto [each, end] = awaited_.equal_range(bytes); each != end; ++each) {
    if (each->second != Stage::passed) stages.push_back(&each->second);
  }
  return stages;
}

void SourceChecks::set_unpassed(const Awaited::key_type& bytes, Stage stage) noexcept {
  for (auto [each, end] = awaited_.equal_range(bytes); each != end; ++each) {
    if (each->second != Stage::passed) each->second = stage;
  }
}

SourceChecks::Check::Check(SourceChecks& all, const Cursor& place) : all_(all) {
  const std::lock_guard lock(all.mutex_);
  entry_ =
      all.awaited_.emplace(std::pair(place.digest, place.bytes), place.bytes == 0 ? Stage::passed : Stage::waiting);
}

SourceChecks::Check::~Check() {
  const std::lock_guard lock(all_.mutex_);
  // Any digest that was counted may have been of this source.
  if (entry_->second != Stage::passed) all_.set_unpassed(entry_->first, Stage::waiting);
  all_.awaited_.erase(entry_);
}

bool SourceChecks::Check::has_passed() const {
  const std::lock_guard lock(all_.mutex_);
  return entry_->second == Stage::passed;
}

size_t SourceChecks::Check::waiting() const {
  const std::lock_guard lock(all_.mutex_);
  return all_.unpassed(entry_->first).size();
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
  std::vector<Stage*> waiting = unpassed({after, length});
  std::erase_if(waiting, [](const Stage* stage) { return *stage != Stage::waiting; });
  if (waiting.size() > 1) {
    *waiting.front() = Stage::counted;
  } else {
    set_unpassed({after, length}, Stage::passed);
  }
}

}  // namespace taketurns
