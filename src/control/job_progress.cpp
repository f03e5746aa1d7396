#include "control/job_progress.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

constexpr double kSteps = 255;
// Reports come several times in a round trip while a flow has data. A short message's single report is soon stale, and
// would make the worker yield for most of a short burst.
constexpr int kTripsOfUse = 8;

}  // namespace

void JobProgress::on_round_trip(Duration time) { round_trip_ = std::max(time, round_trip_ - round_trip_ / 64); }

void JobProgress::on_report(const void* source, const ProgressReport& report, Time now) {
  const Time expires = now + std::min(lifetime_, kTripsOfUse * round_trip_);
  for (size_t hops = 0; hops < report.size(); ++hops) {
    const double fraction = std::to_integer<int>(report[hops]) / kSteps;
    Entry& entry = entries_[hops];
    if (source == entry.source || fraction <= least(1, entry, now)) entry = {fraction, source, expires};
  }
}

ProgressReport JobProgress::make_report(double own, Time now) const {
  ProgressReport report;
  for (size_t hops = 0; hops < report.size(); ++hops) {
    const double fraction = hops == 0 ? own : least(own, entries_[hops - 1], now);
    report[hops] = static_cast<std::byte>(std::ceil(fraction * kSteps));
  }
  return report;
}

double JobProgress::least(double own, const Entry& entry, Time now) {
  return now < entry.expires ? std::min(own, entry.fraction) : own;
}

}  // namespace taketurns
