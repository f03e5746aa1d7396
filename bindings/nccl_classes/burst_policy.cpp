#include "nccl_classes/burst_policy.h"

#include <algorithm>
#include <utility>

namespace taketurns::nccl::classes {
namespace {

// This limits a stream's memory. What an iteration sends beyond it has no head.
constexpr size_t kMaxRecordedSlices = 1 << 16;
// A job that changes less often than this has its heads back within as many iterations.
constexpr int kMaxRepeatsNeeded = 16;

}  // namespace

std::unique_ptr<ClassPolicy> make_policy() { return std::make_unique<BurstPolicy>(); }

void BurstPolicy::on_slice(Bytes size, Time now) {
  if (learner_.on_queued(now, size)) end_iteration();
  const bool has_paused = std::exchange(drained_at_, kNever) <= now - kMinPause;
  present_.size += size;
  if (present_.slices < kMaxRecordedSlices) {
    if (has_paused) present_.pauses.push_back(present_.slices);
    sent_before_.push_back(present_.size);
  }
  ++present_.slices;
}

void BurstPolicy::on_drained(Time now) {
  learner_.on_drained(now);
  drained_at_ = now;
}

void BurstPolicy::end_iteration() {
  present_.pauses.push_back(sent_before_.size() - 1);
  if (present_.size == Bytes() || !is_near(present_.size, last_.size, last_.size)) {
    // A job that changes in a cycle would otherwise be mispredicted in each round of it.
    repeats_needed_ = std::clamp(repeats_ + 1, repeats_needed_, kMaxRepeatsNeeded);
    repeats_ = 0;
    heads_.clear();
  } else {
    repeats_ = std::min(repeats_ + 1, kMaxRepeatsNeeded);
    // Otherwise small messages have come or gone, and the heads stay where they were.
    if (present_.slices == last_.slices) {
      // A pause that contention has ever closed lies between buckets. One where the job waits is always there.
      std::erase_if(present_.pauses, [&](uint64_t place) { return !std::ranges::binary_search(last_.pauses, place); });
      if (repeats_ >= repeats_needed_) find_heads();
    }
  }
  start_ += present_.slices;
  last_ = std::exchange(present_, {});
  sent_before_.resize(1);
}

// The bound is on each burst that the job waits for, and an iteration may have several.
void BurstPolicy::find_heads() {
  period_ = present_.slices;
  heads_.clear();
  uint64_t from = 0;
  for (const uint64_t end : present_.pauses) {
    const Bytes limit = sent_before_[from] + (sent_before_[end] - sent_before_[from] + Bytes(1)) * kHeadPart;
    const uint64_t until = std::ranges::upper_bound(sent_before_, limit) - sent_before_.begin() - 1;
    if (sent_before_[until] > sent_before_[from]) heads_.push_back({from, until});
    from = end;
  }
}

BlockClasses BurstPolicy::choose(uint64_t block) {
  BlockClasses classes = 0;
  for (uint64_t bit = 0; bit < kBlockSlices && !heads_.empty(); ++bit) {
    const uint64_t place = (block * kBlockSlices + bit - start_) % period_;
    const auto head = std::ranges::upper_bound(heads_, place, {}, &Head::until);
    if (head != heads_.end() && head->from <= place) classes |= BlockClasses{1} << bit;
  }
  return classes;
}

}  // namespace taketurns::nccl::classes
