#include "control/departures.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace taketurns {
namespace {

constexpr double kLink = 25e6;
constexpr double kBatch = 6000;
constexpr double kTrip = 2e-3;
constexpr double kLag = 0.5e-3;

/// A lone flow is paced at the link's rate, behind a queue of 1 ms. `sent_at` gives the time of each batch. Returns the
/// largest error of its share, as a part.
double worst_error(const std::function<double(int)>& sent_at) {
  Departures departures;
  departures.restart();
  double free_at = 1e-3, last_sent = 0, worst = 0;
  for (int batch = 0; batch < 100; ++batch) {
    const double sent = sent_at(batch);
    const double queue = std::max(0.0, free_at - sent);
    free_at = sent + queue + kBatch / kLink;
    departures.on_pace(sent + kTrip, kLink);
    departures.on_batch({sent, sent - std::exchange(last_sent, sent), kBatch, queue}, kLink, kLink * 200e-6);
    batch == 0 ? departures.begin(sent, queue, kTrip, kLink, kLag) : departures.add(sent, queue, kTrip, 0.4);
    worst = std::max(worst, std::abs(departures.share(kLag) / kLink - 1));
  }
  return worst;
}

TEST(Departures, FindTheShareThoughTimersSendBatchesEarly) {
  EXPECT_LT(worst_error([](int batch) { return batch * kBatch / kLink - (batch % 7 > 3 ? 200e-6 : 0); }), 0.01);
}

TEST(Departures, KeepTheShareWhileTheApplicationHasNothingToSend) {
  EXPECT_LT(worst_error([](int batch) { return batch * kBatch / kLink + (batch < 50 ? 0 : 0.9e-3); }), 0.01);
}

}  // namespace
}  // namespace taketurns
