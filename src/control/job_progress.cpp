#include "control/job_progress.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kSteps = 255;
// Reports come several times in a round trip while a flow has data. A short message's single report is soon stale, and
// would make the worker yield for most of a short burst.
constexpr int kTripsOfUse = 8;
// A report is about this part of the longest recent round trip old.
constexpr double kReportAge = 0.35;

}  // namespace

void JobProgress::on_round_trip(Duration time) { round_trip_ = std::max(time, round_trip_ - round_trip_ / 64); }

void JobProgress::on_report(const void* source, const ProgressReport& report, double own, Time now, Duration lasts) {
  // The worker's progress is taken to have grown evenly since the last report.
  const double ages = (to_seconds(now - std::exchange(heard_, now)) + 1e-9) / (kReportAge * to_seconds(round_trip_));
  const double kept = std::exp(-ages);
  recent_ = recent_ * kept + (own - std::exchange(own_, own).value_or(own)) * (1 - kept) / ages;

  const Time expires = now + (source == nullptr ? lasts : std::min(lifetime_, kTripsOfUse * round_trip_));
  for (size_t hops = 0; hops < report.size(); ++hops) {
    const double gap = std::to_integer<int>(report[hops]) / kSteps - (own - recent_);
    Entry& entry = entries_[hops];
    if ((source != nullptr && source == entry.source) || gap <= entry.gap_at(now)) entry = {gap, source, expires};
  }
}

void JobProgress::forget() {
  entries_ = {};
  own_.reset();
  recent_ = 0;
}

ProgressReport JobProgress::make_report(double own, bool is_idle, Time now) const {
  ProgressReport report;
  for (size_t hops = 0; hops < report.size(); ++hops) {
    const double heard = hops == 0 ? 1 : own + entries_[hops - 1].gap_at(now);
    report[hops] = static_cast<std::byte>(std::ceil(std::clamp(heard, 0.0, is_idle ? 1 : own) * kSteps));
  }
  return report;
}

double JobProgress::slowest(double own, Time now) const {
  return std::clamp(own + entries_.back().gap_at(now), 0.0, own);
}

}  // namespace taketurns
