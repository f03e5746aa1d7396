#include <gtest/gtest.h>

#include "base/random.h"
#include "control/burst_tracker.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Rate kLink = Rate::bits_per_second(3e9);
constexpr Bytes kFirst{2'000'000};
constexpr Bytes kMain{15'000'000};

/// Sends a small bucket and then a large one, which contention slows by chance.
class TwoBuckets {
 public:
  struct Seen {
    bool first_overlapped = false;
    bool main_overlapped = false;
    bool began_with_first = false;
    Duration age_at_main{};
  };

  TwoBuckets(Duration backward, bool waits_for_first, uint64_t seed)
      : backward_(backward), waits_for_first_(waits_for_first), random_(seed) {}

  Seen play(int iterations) {
    Seen seen;
    for (int left = iterations; left > 0; --left) seen = play_one();
    return seen;
  }

  /// Queues the first bucket, and delivers none of it for so long.
  bool is_overlapped_after(Duration wait) {
    tracker.on_queued(part_, kFirst, now_ += 50ms);
    tracker.on_path_alive(now_ += wait);
    return progress().overlapped;
  }

  /// Queues the main bucket while the first is still waiting.
  bool is_overlapped_with_main_queued() {
    tracker.on_queued(part_, kMain, now_);
    tracker.on_path_alive(now_ += 1ms);
    return progress().overlapped;
  }

  /// Starts the job between its two buckets.
  void start_with_main() { carry(kMain); }

  BurstTracker tracker{{.nic_rate = kLink}};

 private:
  BurstProgress progress() const { return tracker.progress().value_or(BurstProgress{}); }

  Seen play_one() {
    Seen seen;
    const Time first_ready = now_ += 50ms + random_.up_to(2ms);
    const BurstProgress first = carry(kFirst);
    now_ = (waits_for_first_ ? now_ : first_ready) + backward_ + random_.up_to(2ms);
    const BurstProgress main = carry(kMain);
    seen.first_overlapped = first.overlapped;
    seen.main_overlapped = main.overlapped;
    seen.began_with_first = first.delivered == Bytes() && main.delivered == kFirst;
    seen.age_at_main = main.age;
    return seen;
  }

  /// Returns how things stood at the start.
  BurstProgress carry(Bytes size) {
    constexpr int kSteps = 50;
    tracker.on_queued(part_, size, now_);
    const BurstProgress start = progress();
    const Duration wait = random_.up_to(30ms);
    tracker.on_path_alive(now_ += wait / 2);
    tracker.on_path_alive(now_ += wait / 2);
    const Bytes step(size.count() / kSteps);
    for (int index = 0; index < kSteps; ++index) tracker.on_acknowledged(part_, step, now_ += step / kLink);
    return start;
  }

  Duration backward_;
  bool waits_for_first_;
  Random random_;
  Time now_{1h};
  BurstPart part_;
};

TEST(Overlap, ABucketSentWhileComputingMayWaitAndGainsNoAge) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (const Duration backward : {60ms, 150ms}) {
      TwoBuckets job(backward, /*waits_for_first=*/false, seed);
      if (seed % 2 == 1) job.start_with_main();
      job.play(15);
      for (int iteration = 0; iteration < 20; ++iteration) {
        const TwoBuckets::Seen seen = job.play(1);
        ASSERT_TRUE(seen.began_with_first && seen.first_overlapped && !seen.main_overlapped) << "seed " << seed;
        ASSERT_LT(seen.age_at_main, 2 * (kFirst / kLink));
      }
      EXPECT_EQ(job.tracker.statistics().expected_size, kFirst + kMain);
    }
  }
}

TEST(Overlap, NothingThatTheJobWaitsForIsHeldBack) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TwoBuckets job(80ms, /*waits_for_first=*/true, seed);
    for (int iteration = 0; iteration < 50; ++iteration) {
      const TwoBuckets::Seen seen = job.play(1);
      ASSERT_FALSE(seen.first_overlapped || seen.main_overlapped) << "seed " << seed;
    }
  }
}

TEST(Overlap, EndsInTimeForTheNextBucket) {
  for (const Duration wait : {40ms, 75ms}) {
    TwoBuckets job(80ms, /*waits_for_first=*/false, 1);
    job.play(15);
    EXPECT_EQ(job.is_overlapped_after(wait), wait == 40ms);
  }
}

TEST(Overlap, EndsWhenTheNextBucketComesSoonerThanLastTime) {
  TwoBuckets job(80ms, /*waits_for_first=*/false, 1);
  job.play(15);
  ASSERT_TRUE(job.is_overlapped_after(10ms));
  EXPECT_FALSE(job.is_overlapped_with_main_queued());
}

}  // namespace
}  // namespace taketurns
