#include "control/job_progress.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

constexpr double kSteps = 255;

}  // namespace

void JobProgress::on_report(const void* source, const ProgressReport& report, Time now) {
  for (size_t hops = 0; hops < report.size(); ++hops) {
    const double fraction = std::to_integer<int>(report[hops]) / kSteps;
    Entry& entry = entries_[hops];
    if (source == entry.source || fraction <= least(1, entry, now)) entry = {fraction, source, now + lifetime_};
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
