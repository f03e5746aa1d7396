#include "control/overflow_watch.h"

#include "control/drain.h"

namespace taketurns {
namespace {

constexpr double kCalmPeriods = 5;
constexpr double kFull = 0.9;
constexpr double kNearlyFull = 0.62;
// Taketurns flows fill a buffer of fewer levels by themselves.
constexpr double kFewestLevels = 2.6;
// Drains see TCP behind a buffer of more quiet levels.
constexpr double kShallowLevels = 6;
// Up to this many, urgent bursts overflow it too, so overflows count only between drains that empty it.
constexpr double kMiddlingLevels = 16;
// In one of this many short queues, what claims leave to TCP seldom fits a short queue.
constexpr double kDeepBuffer = 30;
// The count must pass the first of these on a shallow buffer, and the second for each two trunks on a deep one.
constexpr double kShallowOverflows = 1.25;
constexpr double kDeepOverflows = 4;
// Full trust asks for this many more.
constexpr double kTrusted = 8;
// It fades over this many periods, and that of stray losses, like the longest queue, over this many.
constexpr double kOverflowPeriods = 5;
constexpr double kStrayPeriods = 30;

}  // namespace

void OverflowWatch::on_lost(const LawView& law, double part) {
  calm_for_ = 0;
  buffer_ = std::max(law.queue, buffer_ * (1 - part / 5));
  if (std::max(law.queue, law.least) < law.level / 2) strays_ = std::min(strays_ + 0.6, 4.0);
}

void OverflowWatch::on_timing(const LawView& law, double periods, bool competes) {
  if (!competes) longest_ = std::max(longest_ * (1 - periods / kStrayPeriods), std::min(law.queue, law.least));
  calm_for_ += periods;
  strays_ = faded(strays_, periods / kStrayPeriods);
  count_ = faded(count_, periods / kOverflowPeriods);
}

void OverflowWatch::on_emptied(const LawView& law) {
  if (is_middling(law)) count_ = 0;
}

bool OverflowWatch::count(const LawView& law) {
  if (law.now < next_ || strays_ > 1 || law.is_fast() || law.queue < kFewestLevels * law.level) return false;
  next_ = law.now + to_duration(std::max(3 * law.trip, Drain::period(law) / 2));
  ++count_;
  return true;
}

bool OverflowWatch::take_proof(const LawView& law, double trust) {
  const double enough = is_shallow(law) ? kShallowOverflows : kDeepOverflows * std::max(1.0, law.trunks / 2.0);
  if (count_ < enough + kTrusted * trust) return false;
  count_ = 0;
  return true;
}

bool OverflowWatch::is_shallow(const LawView& law) const {
  return std::max(buffer_, longest_) < kShallowLevels * law.quiet_level;
}
bool OverflowWatch::is_middling(const LawView& law) const {
  return !is_shallow(law) && buffer_ < kMiddlingLevels * law.trunks * law.quiet_level;
}
bool OverflowWatch::is_deep(const LawView& law) const { return buffer_ > kDeepBuffer * Drain::short_queue(law); }
bool OverflowWatch::is_full(const LawView& law) const { return buffer_ > Seconds{} && law.least > kFull * buffer_; }
bool OverflowWatch::is_nearly_full(const LawView& law) const { return !is_calm() && law.least > kNearlyFull * buffer_; }
bool OverflowWatch::is_calm() const { return calm_for_ > kCalmPeriods; }

}  // namespace taketurns
