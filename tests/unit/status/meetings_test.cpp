#include <gmock/gmock.h>

#include <map>

#include "modelled_job.h"
#include "scenario/scenario.h"

namespace taketurns::status {
namespace {

using testing::HasSubstr;

constexpr Duration kStep = 500us;
constexpr Duration kPlayed = 30s;
constexpr double kBytesInAStep = 60'000;

/// A job that gets an equal share of its link.
struct Sender {
  int link;
  double compute;
  double burst;  // The seconds that it takes alone.
  double left = 0;
  Time next_burst = kSampled - kPlayed;
  double lost_part = 0;
  SegmentLog log{};
};

std::vector<Snapshot> play(std::vector<Sender>& jobs, unsigned seed) {
  std::mt19937 random(seed);
  std::normal_distribution<double> noise(1, 0.15);
  for (Time now = kSampled - kPlayed; now < kSampled; now += kStep) {
    std::map<int, int> senders;
    for (Sender& job : jobs) {
      if (job.left <= 0 && now >= job.next_burst) {
        job.left = job.burst;
        job.log.update(now, 1);
      }
      senders[job.link] += job.left > 0 ? 1 : 0;
    }
    for (Sender& job : jobs) {
      if (job.left <= 0) continue;
      const double share = 1.0 / senders[job.link];
      job.left -= share * to_seconds(kStep);
      job.lost_part += (1 - share) * to_seconds(kStep) / to_seconds(kPlayed);
      job.log.update(now + kStep, job.left > 0 ? 0 : -1, Bytes(1) * (share * kBytesInAStep));
      if (job.left <= 0) job.next_burst = now + from_seconds(job.compute * noise(random));
    }
  }
  std::vector<Snapshot> files;
  for (Sender& job : jobs) {
    files.push_back(ModelledJob{.name = std::to_string(files.size()), .size = 1}.files()[0]);
    files.back().endpoints[0].sending = job.log.recent(kSampled);
  }
  return files;
}

TEST(Meetings, JobsOnOneLinkMeetAndTheirLostTimeIsWithinAFifth) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::vector<Sender> jobs{{0, 0.2, 0.05}, {0, 0.33, 0.1},  {0, 0.5, 0.2},
                             {1, 0.2, 0.06}, {1, 0.27, 0.08}, {2, 0.2, 0.1}};
    std::vector<Snapshot> files = play(jobs, seed);
    const Sharing sharing = read(files).sharing;
    ASSERT_EQ(sharing.meetings.size(), 2);
    EXPECT_EQ(sharing.meetings[0].jobs, (std::vector<size_t>{0, 1, 2}));
    EXPECT_EQ(sharing.meetings[1].jobs, (std::vector<size_t>{3, 4}));
    EXPECT_FALSE(sharing.meetings[0].takes_turns());
    for (size_t job = 0; job < jobs.size(); ++job)
      EXPECT_NEAR(sharing.traffic[job].lost_part, jobs[job].lost_part, jobs[job].lost_part / 5) << job;
  }
}

TEST(Meetings, EqualSharesOfAnOverloadedLinkAreNoTurns) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::vector<Sender> jobs(3, {0, 0.2, 0.12});
    std::vector<Snapshot> files = play(jobs, seed);
    EXPECT_FALSE(read(files).sharing.meetings.at(0).takes_turns()) << seed;
  }
}

TEST(Meetings, JobsThatNeverSendTogetherMayBeTakingTurns) {
  std::vector<Snapshot> files;
  for (const Duration offset : {0ms, 100ms}) {
    files.push_back(ModelledJob{.name = std::to_string(files.size()), .size = 1}.files()[0]);
    for (Time start = kSampled - kPlayed + offset; start < kSampled; start += 200ms)
      files.back().endpoints[0].sending.push_back({start, start + 90ms, 90ms, Bytes(1'000'000)});
  }
  const Sharing sharing = read(files).sharing;
  ASSERT_EQ(sharing.meetings.size(), 1);
  EXPECT_TRUE(sharing.meetings[0].takes_turns());
  EXPECT_FALSE(sharing.meetings[0].is_certain);
  EXPECT_EQ(sharing.traffic[0].lost_part, 0);
  EXPECT_NEAR(sharing.traffic[0].period, 0.2, 0.001);
}

/// Two ranks that send to each other for `length` in every second, at `rate` once a round trip has passed. Jobs on one
/// `link` meet the same queue, which wanders. Link 0 has none.
std::vector<Snapshot> far_job(const std::string& name, unsigned link, double rate, Duration start, Duration length) {
  constexpr Duration kTrip = 40ms, kSpan = 20ms;
  std::vector<Snapshot> files = ModelledJob{.name = name, .size = 2, .history = 0s}.files();
  std::mt19937 random(link);
  for (Time at = kSampled - kPlayed; at < kSampled; at += kSpan) {
    const Duration queue = link == 0 ? 0us : std::chrono::microseconds(random() % 20'000);
    const Duration age = (at.time_since_epoch() - start) % 1s;
    for (Snapshot& file : files) {
      const Bytes sent = Bytes(1) * (age < kTrip ? 0 : rate * to_seconds(kSpan));
      if (age < length) file.endpoints[0].sending.push_back({at, at + kSpan, kSpan, sent, queue});
      file.endpoints[0].peers[0].round_trip = kTrip;
      file.endpoints[0].peers[0].noise = 700us;
    }
  }
  return files;
}

/// Both get 10 MB/s, in the same 640 ms of each second. On one link of 20 MB/s, each would take 340 ms alone.
std::vector<Snapshot> in_step(unsigned one_link, unsigned other_link) {
  std::vector<Snapshot> files = far_job("a", one_link, 10e6, 0ms, 640ms);
  std::ranges::move(far_job("b", other_link, 10e6, 0ms, 640ms), std::back_inserter(files));
  return files;
}

TEST(Meetings, JobsThatAlwaysCollideAreKnownByTheirQueue) {
  std::vector<Snapshot> files = in_step(1, 1);
  const Report report = read(files);
  EXPECT_THAT(to_text(report, {}), HasSubstr("a and b meet on the network, and their bursts collide: 100% of"));
  for (const Traffic& job : report.sharing.traffic) EXPECT_NEAR(job.lost_part, 0.3, 0.03);
}

TEST(Meetings, JobsThatAlwaysSendTogetherWithoutACommonQueueAreNotJudged) {
  for (std::vector<Snapshot> files : {in_step(0, 0), in_step(1, 2)}) {
    const Report report = read(files);
    EXPECT_THAT(to_text(report, {}), HasSubstr("a and b may share a link, which the files do not show"));
    for (const Traffic& job : report.sharing.traffic) EXPECT_EQ(job.lost_part, 0);
  }
}

TEST(Meetings, TheVerdictFollowsTheOverlapThatIsDrawn) {
  for (Duration lead = 0ms; lead <= 500ms; lead += 100ms) {
    std::vector<Snapshot> files = far_job("a", 1, 10e6, 0ms, 400ms);
    std::ranges::move(far_job("b", 1, 10e6, lead, 400ms), std::back_inserter(files));
    const Report report = read(files);
    const std::string text = to_text(report, {.columns = 404});
    const std::string row = text.substr(text.find("\n  a "), 405);
    const auto cells = [&row](char mark) { return static_cast<double>(std::ranges::count(row, mark)); };
    const Meeting& meeting = report.sharing.meetings.at(0);
    EXPECT_NEAR(meeting.overlap, cells('x') / (cells('x') + cells('#')), 0.03) << text;
    EXPECT_EQ(meeting.takes_turns(), lead >= 300ms) << text;
  }
}

TEST(Traffic, LostTimeIsUnknownAfterTwoBursts) {
  std::vector<Snapshot> files = in_step(1, 1);
  for (Snapshot& file : files)
    std::erase_if(file.endpoints[0].sending, [](const Segment& each) { return each.start < kSampled - 2s; });
  EXPECT_THAT(to_text(read(files), {}), AllOf(HasSubstr("too little to show"), Not(HasSubstr("other jobs"))));
}

TEST(Traffic, LostTimeFollowsANewRivalWithinSeconds) {
  std::vector<Snapshot> files = in_step(1, 1);
  const std::vector<Snapshot> alone = far_job("a", 1, 20e6, 0ms, 340ms);
  for (size_t index = 0; index < files.size(); ++index) {
    const auto is_early = [](const Segment& each) { return each.start < kSampled - 10s; };
    std::vector<Segment>& sending = files[index].endpoints[0].sending;
    std::erase_if(sending, is_early);
    if (index < 2)
      std::ranges::copy_if(alone[index].endpoints[0].sending, std::inserter(sending, sending.begin()), is_early);
  }
  const Report report = read(files);
  EXPECT_NEAR(report.sharing.traffic.at(0).lately_lost_part, 0.3, 0.01);
  EXPECT_NEAR(report.sharing.traffic.at(0).lost_part, 0.1, 0.01);
  EXPECT_THAT(to_text(report, {}), HasSubstr("to other jobs. Over the last 29 s that was 10."));
}

TEST(Traffic, IsJudgedOnlyWhereTheRivalsFilesReach) {
  std::vector<Snapshot> files = in_step(1, 1);
  for (Snapshot& file : std::span(files).last(2)) {
    age(file, 5s);
    std::erase_if(file.endpoints[0].sending, [](const Segment& each) { return each.end > kSampled - 5s; });
  }
  EXPECT_NEAR(read(files).sharing.traffic.at(0).lost_part, 0.3, 0.03);
}

TEST(Traffic, ItsScenarioHasTheDelayTheNoiseAndBothDirections) {
  std::vector<Snapshot> files = in_step(1, 1);
  const std::string text = to_scenario(read(files));
  for (const char* part : {"delay = \"20000us\"", "delay_jitter = \"700us\"", "\"ring\"", "burst = \"6000000B\""})
    EXPECT_THAT(text, HasSubstr(part));
  EXPECT_NEAR(parse_scenario(text, "jobs.toml").links.at(0).rate.bytes_per_second(), 21e6, 0.5e6);
  for (const size_t receiver : {1, 3}) {
    files[receiver].endpoints[0].sending.clear();
    files[receiver].endpoints[0].peers.clear();
  }
  EXPECT_THAT(to_scenario(read(files)), HasSubstr("\"pairs\""));
}

/// Rank 0 sends for 1 ms, waits for the straggler, and sends with it.
std::vector<Snapshot> with_straggler() {
  std::vector<Snapshot> files = ModelledJob{.size = 2, .history = 0s}.files();
  for (Time start = kSampled - kPlayed; start < kSampled; start += 300ms) {
    for (const auto& [rank, time] : {std::pair(0, start), {0, start + 100ms}, {1, start + 100ms}})
      files[rank].endpoints[0].sending.push_back({time, time + 1ms, 1ms, Bytes(rank == 0 ? 500'000 : 1'000'000)});
  }
  return files;
}

TEST(Traffic, HasTheJobsOwnJitterAndPhase) {
  std::vector<Sender> jobs{{0, 0.1, 0.02}};
  std::vector<Snapshot> files = play(jobs, 1);
  EXPECT_NEAR(read(files).sharing.traffic.at(0).history.jitter, 0.015, 0.003);
  files = far_job("a", 1, 10e6, 100ms, 400ms);
  std::ranges::move(far_job("b", 1, 10e6, 600ms, 300ms), std::back_inserter(files));
  const std::string text = to_scenario(read(files));
  // Their first bursts come 100 and 600 ms into a second, after they have computed for 600 and 700 ms.
  EXPECT_THAT(text, AllOf(HasSubstr("start = \"500.000ms\""), HasSubstr("start = \"900.000ms\"")));
}

TEST(Traffic, AStragglerDoesNotSplitAnIterationInTwo) {
  std::vector<Snapshot> files = with_straggler();
  const Traffic traffic = read(files).sharing.traffic.at(0);
  EXPECT_NEAR(traffic.period, 0.3, 0.001);
  EXPECT_NEAR(traffic.burst_bytes, 2e6, 4e4);
}

TEST(Traffic, ASlowJobsBurstIsRightAtEveryMoment) {
  for (const Duration period : {12s, 20s, 35s}) {
    for (Duration since = 1s; since < period; since += 1s) {
      std::vector<Snapshot> files = ModelledJob{.size = 1, .history = 0s}.files();
      for (Time start = kSampled - since - 3 * period; start < kSampled; start += period)
        files[0].endpoints[0].sending.push_back({start, start + 500ms, 500ms, Bytes(400'000)});
      const Traffic traffic = read(files).sharing.traffic.at(0);
      EXPECT_NEAR(traffic.burst_bytes, 4e5, 4e3) << to_seconds(period) << " " << to_seconds(since);
      EXPECT_NEAR(traffic.sending_part * to_seconds(period), 0.5, 0.01)
          << to_seconds(period) << " " << to_seconds(since);
    }
  }
}

TEST(Traffic, ItsScenarioHasNamesThatAScenarioAccepts) {
  std::string wide;
  while (wide.size() < 100) wide += "\u5b66";
  std::vector<std::string> names{".", "..", "a" + wide};
  for (int namesake = 0; namesake < 40; ++namesake) names.push_back(wide + std::to_string(namesake));
  std::vector<Snapshot> files;
  for (const std::string& name : names) {
    files.push_back(ModelledJob{.name = name, .size = 1, .history = 0s}.files()[0]);
    for (Time start = kSampled - 2s; start < kSampled; start += 200ms)
      files.back().endpoints[0].sending.push_back({start, start + 90ms, 90ms, Bytes(1'000'000)});
  }
  EXPECT_EQ(parse_scenario(to_scenario(read(files)), "jobs.toml").jobs.size(), names.size());
}

TEST(Traffic, TheTimeLineShowsBurstsThatAreShorterThanACell) {
  std::vector<Snapshot> files = with_straggler();
  const std::string text = to_text(read(files), {});
  EXPECT_GE(std::ranges::count(text.substr(0, text.rfind(". computing")), '#'), 7) << text;
}

}  // namespace
}  // namespace taketurns::status
