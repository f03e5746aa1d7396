// The rules that decide when a thread polls, in virtual time.
#include <gtest/gtest.h>

#include <fstream>

#include "engine/reply_polling.h"
#include "os/cpu_quota.h"
#include "os/spare_core.h"
#include "support/temporary_folder.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// A caller that sends requests, and waits for each reply.
struct Exchange {
  /// Returns how many replies it met while polling.
  int play(int requests, Duration reply_time) {
    int met = 0;
    for (int request = 0; request < requests; ++request) {
      polling.on_request(now);
      const Time reply = now + reply_time;
      for (; now < reply && polling.polls(now); now += 1us) polled += 1us;
      met += std::exchange(now, reply) == reply ? 1 : 0;
    }
    return met;
  }

  ReplyPolling polling;
  Time now{1h};
  Duration polled{};
};

TEST(ReplyPolling, MeetsEveryQuickReply) { EXPECT_EQ(Exchange().play(1000, 90us), 1000); }

TEST(ReplyPolling, SpendsUnderAThousandthOfTheTimeOnASlowPeer) {
  Exchange exchange;
  exchange.play(10'000, 1ms);
  EXPECT_LT(exchange.polled, 10ms);
}

TEST(ReplyPolling, NoticesThatThePeerHasBecomeQuick) {
  Exchange exchange;
  exchange.play(1000, 1ms);
  exchange.play(ReplyPolling::kMaxSkipped + 10, 20us);
  exchange.play(1, 1ms);
  EXPECT_GE(exchange.play(100, 20us), 99) << "one late reply must cost little";
}

TEST(ReplyPolling, NeverPollsWithoutARecentRequest) {
  ReplyPolling polling;
  EXPECT_FALSE(polling.polls(Time(1s)));
  polling.on_request(Time(1s));
  EXPECT_FALSE(polling.polls(Time(1s) + ReplyPolling::kWindow));
  polling.on_request(Time(2s));
  EXPECT_TRUE(polling.polls(Time(2s))) << "a request that nobody waited for is no miss";
}

/// Polls for a minute on a core that another thread takes for `slice` at the first chance after each `pause`. Returns
/// the fractions of the time that were lost to it, and spent polling.
std::pair<double, double> poll_beside(Duration slice, Duration pause) {
  CoreContention contention;
  Duration lost{};
  Duration polled{};
  Time wanted(1h);
  for (Time now(1h); now < Time(1h + 1min); now += 10us) {
    if (!contention.allows_polling(now)) continue;
    polled += 10us;
    if (now < wanted) continue;
    contention.on_loss(slice, now += slice);
    lost += slice;
    wanted = now + pause;
  }
  return {to_seconds(lost) / 60, to_seconds(polled) / 60};
}

TEST(CoreContention, LosesAlmostNothingOnACoreThatIsAlwaysBusy) {
  for (const Duration slice : {300us, 700us, 3000us}) EXPECT_LT(poll_beside(slice, 0us).first, 0.002);
}

TEST(CoreContention, GoesOnBesideANeighbourThatRarelyWorks) { EXPECT_GT(poll_beside(1ms, 1s).second, 0.95); }

TEST(QuotaPressure, AllowsPollingOnlyWhileTheQuotaIsAmple) {
  EXPECT_TRUE(QuotaPressure().allows_polling(std::nullopt, 0, Time(1s)));
  EXPECT_FALSE(QuotaPressure().allows_polling(1.5, 0, Time(1s)));
  QuotaPressure pressure;
  EXPECT_TRUE(pressure.allows_polling(8, 40, Time(1s)));
  EXPECT_FALSE(pressure.allows_polling(8, 41, Time(2s)));
  EXPECT_FALSE(pressure.allows_polling(8, 41, Time(20s)));
  EXPECT_TRUE(pressure.allows_polling(8, 41, Time(60s)));
}

TEST(QuotaPressure, CountsTheThrottlingOfAncestorsToo) {
  const TemporaryFolder folder;
  std::filesystem::create_directories(folder / "proc/self");
  std::filesystem::create_directories(folder / "sys/fs/cgroup/pod/job");
  std::ofstream(folder / "proc/self/cgroup") << "0::/pod/job\n";
  std::ofstream(folder / "sys/fs/cgroup/pod/job/cpu.stat") << "usage_usec 900\nnr_throttled 2\nthrottled_usec 70\n";
  std::ofstream(folder / "sys/fs/cgroup/pod/cpu.stat") << "nr_periods 50\nnr_throttled 5\n";
  EXPECT_EQ(times_throttled(folder / ""), 7u);
}

}  // namespace
}  // namespace taketurns
