#include "nccl_classes/burst_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace taketurns::nccl::classes {
namespace {

// This limits a stream's memory. What an iteration sends beyond it has no head.
constexpr size_t kMaxRecordedSlices = 1 << 16;
// A job that changes less often than this has its heads back within as many iterations.
constexpr int kMaxRepeatsNeeded = 16;
constexpr size_t kIterationsOfPauses = 16;
// An iteration was sliced anew if its sum of squares, or its largest slice, has changed by more than this part.
constexpr double kSlicingTolerance = 0.03;

}  // namespace

std::unique_ptr<ClassPolicy> make_policy() { return std::make_unique<BurstPolicy>(); }

void BurstPolicy::on_slice(Bytes size, Time now) {
  if (learner_.on_queued(now, size)) end_iteration();
  const bool has_paused = std::exchange(drained_at_, kNever) <= now - kMinPause;
  if (has_paused) burst_offset_ = present_.size;
  // Heads are counted in slices, and several more might be announced before this iteration ends.
  if (size > last_.largest_slice * (1 + kSlicingTolerance)) heads_.clear();
  present_.size += size;
  present_.largest_slice = std::max(present_.largest_slice, size);
  present_.sum_of_squares += std::pow(static_cast<double>(size.count()), 2);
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

bool BurstPolicy::has_repeated() const {
  return present_.size > Bytes() && is_near(present_.size, last_.size, last_.size) &&
         std::abs(present_.sum_of_squares - last_.sum_of_squares) <= kSlicingTolerance * last_.sum_of_squares;
}

void BurstPolicy::end_iteration() {
  present_.pauses.push_back(sent_before_.size() - 1);
  if (!has_repeated()) recent_.clear();
  if (recent_.size() == kIterationsOfPauses) recent_.pop_front();
  recent_.push_back(present_);
  if (!has_repeated()) {
    // A job that changes in a cycle would otherwise be mispredicted in each round of it.
    repeats_needed_ = std::clamp(repeats_ + 1, repeats_needed_, kMaxRepeatsNeeded);
    repeats_ = 0;
    heads_.clear();
  } else {
    repeats_ = std::min(repeats_ + 1, kMaxRepeatsNeeded);
    // While small messages come and go, the heads stay where they were. The first are taken from the longer iteration,
    // so that they come a little late in a shorter one, and not at the end of the burst before.
    const bool gives_heads = present_.slices == last_.slices ||
                             (heads_.empty() ? present_.slices > last_.slices : present_.slices == period_);
    if (gives_heads && repeats_ >= repeats_needed_) find_heads();
  }
  start_ += present_.slices;
  last_ = std::exchange(present_, {});
  sent_before_.resize(1);
}

// A pause that contention mostly closes lies between buckets. One where the job waits is missed only by accident.
std::vector<uint64_t> BurstPolicy::usual_pauses() const {
  std::map<uint64_t, size_t> counts;
  size_t alike = 0;
  for (const Iteration& each : recent_) {
    if (each.slices != present_.slices) continue;
    ++alike;
    for (const uint64_t place : each.pauses) ++counts[place];
  }
  std::vector<uint64_t> usual;
  for (const auto& [place, count] : counts) {
    if (2 * count >= alike) usual.push_back(place);
  }
  return usual;
}

// The bound is on each burst that the job waits for, and an iteration may have several.
void BurstPolicy::find_heads() {
  period_ = present_.slices;
  heads_.clear();
  uint64_t from = 0;
  for (const uint64_t end : usual_pauses()) {
    const Bytes allowed = (sent_before_[end] - sent_before_[from] + Bytes(1)) * kHeadPart;
    uint64_t until = std::ranges::upper_bound(sent_before_, sent_before_[from] + allowed) - sent_before_.begin() - 1;
    // If the count of slices varies, a head may fall on any of them.
    if (present_.slices != last_.slices) until = from + allowed.count() / present_.largest_slice.count();
    if (sent_before_[until] > sent_before_[from])
      heads_.push_back({from, until, sent_before_[from], sent_before_[end] - sent_before_[from],
                        sent_before_[from + 1] - sent_before_[from]});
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

// Small messages shift the places of all later slices, but hardly their offsets in bytes.
uint64_t BurstPolicy::confirm(Bytes size, Time now) {
  const bool begins_iteration = BurstLearner(learner_).on_queued(now, size);
  const uint64_t place = begins_iteration ? 0 : present_.slices;
  const Bytes sent = begins_iteration ? Bytes() : present_.size;
  const Bytes offset = drained_at_ <= now - kMinPause ? sent : burst_offset_;
  const auto is_at = [&](Bytes actual, const Head& head) {
    return std::max(actual, head.offset) - std::min(actual, head.offset) <= last_.largest_slice * 0.5;
  };
  const auto head = std::ranges::find_if(heads_, [&](const Head& each) {
    const bool has_missed_pause = place == each.from && is_at(sent, each);
    return (has_missed_pause || is_at(offset, each)) && sent < each.offset + each.burst * (1 - kHeadPart);
  });
  if (head == heads_.end() || size > last_.largest_slice * (1 + kSlicingTolerance)) return 0;
  if (sent - offset + size < head->first_slice * 0.5) return 0;  // A small collective has small slices.
  const std::pair name(start_ + present_.slices - place, head->from);
  return std::exchange(last_head_, name) == name ? 0 : head->until - head->from;
}

}  // namespace taketurns::nccl::classes
