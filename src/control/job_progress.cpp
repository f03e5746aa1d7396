#include "control/job_progress.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

constexpr double kSteps = 255;

}  // namespace

void JobProgress::hear(const void* source, const Rumour& rumour, Time now) {
  for (size_t hops = 0; hops < rumour.size(); ++hops) {
    const double fraction = std::to_integer<int>(rumour[hops]) / kSteps;
    News& news = news_[hops];
    if (source == news.source || fraction <= least(1, news, now)) news = {fraction, source, now + lifetime_};
  }
}

Rumour JobProgress::tell(double own, Time now) const {
  Rumour rumour;
  for (size_t hops = 0; hops < rumour.size(); ++hops) {
    const double fraction = hops == 0 ? own : least(own, news_[hops - 1], now);
    rumour[hops] = static_cast<std::byte>(std::ceil(fraction * kSteps));
  }
  return rumour;
}

double JobProgress::least(double own, const News& news, Time now) {
  return now < news.lapses ? std::min(own, news.fraction) : own;
}

}  // namespace taketurns
