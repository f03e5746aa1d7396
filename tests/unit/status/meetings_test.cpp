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

/// Adds a span every 10 ms at which `rate_at`, given the time within each second, is not zero.
void add_spans(Snapshot& file, const std::function<double(Duration)>& rate_at, unsigned link, Duration computing = 0s) {
  constexpr Duration kSpan = 10ms;
  std::mt19937 random(link);
  for (Time at = kSampled - kPlayed; at < kSampled; at += kSpan) {
    const Duration queue = link == 0 ? 0us : std::chrono::microseconds(random() % 3000);
    const Duration age = at.time_since_epoch() % 1s;
    if (rate_at(age) == 0) continue;
    file.endpoints[0].sending.push_back(
        {at, at + kSpan, kSpan, Bytes(1) * (rate_at(age) * to_seconds(kSpan)), queue, age < computing ? kSpan : 0s});
  }
}

/// A ring sends 4 MB from each rank in 600 ms of each second. Alone it would take 200 ms on its link of 20 MB/s, of
/// which its rival takes two thirds. `crossing` ranks use that link, each way, and the others only pass their data on.
std::vector<Snapshot> ring_and_rival(int size, int crossing, Duration computing = 0s) {
  std::vector<Snapshot> files = ModelledJob{.name = "a", .size = size, .history = 0s}.files();
  for (int rank = 0; rank < size; ++rank) {
    add_spans(
        files[rank], [&](Duration age) { return age < 600ms ? 20e6 / 3 / crossing : 0; }, rank < 2 * crossing,
        computing);
    files[rank].endpoints[0].bursts = 100;
    files[rank].endpoints[0].collectives = 1000;
    if (rank < 2 * crossing) continue;
    for (Segment& span : files[rank].endpoints[0].sending) span.busy /= 8;
  }
  for (Snapshot& file : ModelledJob{.name = "b", .size = 2, .history = 0s}.files()) {
    add_spans(
        file, [](Duration age) { return age < 600ms   ? 40e6 / 3
                                        : age < 800ms ? 20e6
                                                      : 0; }, 1);
    files.push_back(file);
  }
  return files;
}

TEST(Traffic, AWideRingLosesWhatItsSlowestHopsLose) {
  for (const auto& [size, crossing] : {std::pair(2, 1), {12, 1}, {64, 1}, {12, 2}}) {
    std::vector<Snapshot> files = ring_and_rival(size, crossing);
    const Report report = read(files);
    const Traffic& ring = report.sharing.traffic.at(0);
    EXPECT_TRUE(ring.meets_others && ring.knows_loss) << size;
    EXPECT_NEAR(ring.lately_lost_part, 0.4, 0.02) << size;
    EXPECT_NEAR(ring.sending_part, 0.6, 0.02) << size;
    EXPECT_NEAR(ring.burst_bytes, 4e6 * size / crossing, 1e5 * size) << size;
  }
}

// Alone, it would wait for its last call, which takes 20 ms, or else for what its computing has not hidden.
TEST(Traffic, ComputingHidesOnlyTheDelayThatItOutlasts) {
  for (const auto& [computing, lost] : {std::pair(100ms, 0.4), {180ms, 0.4}, {400ms, 0.18}, {580ms, 0.0}}) {
    std::vector<Snapshot> files = ring_and_rival(2, 1, computing);
    const Traffic job = read(files).sharing.traffic.at(0);
    EXPECT_TRUE(job.knows_loss);
    EXPECT_NEAR(job.lately_lost_part, lost, 0.02) << computing.count();
  }
}

TEST(Traffic, ItsLossIsARangeIfAnotherRankMaySetThePaceAlone) {
  std::vector<Snapshot> files = ring_and_rival(12, 1);
  for (Segment& span : files[7].endpoints[0].sending) span.busy *= 6;
  const Report report = read(files);
  EXPECT_FALSE(report.sharing.traffic.at(0).knows_loss);
  EXPECT_THAT(to_text(report, {}), testing::ContainsRegex("loses 1[23]% to 4[23]% of its time"));
}

TEST(Traffic, ItsLossIsOnlyBoundedIfItOverlapsItsCallsAndDoesNotSayWhen) {
  std::vector<Snapshot> files = ring_and_rival(2, 1);
  for (const int rank : {0, 1}) files[rank].endpoints[0].unawaited = 750;
  EXPECT_THAT(to_text(read(files), {}), testing::ContainsRegex("loses 0% to 4[23]% of its time"));
}

/// A job sends 200 KB in 40 ms of every 250. A transfer, whose spans last 100 ms, takes the rest of 10 MB/s.
std::vector<Snapshot> job_and_transfer(bool shares_the_link) {
  std::vector<Snapshot> files = ModelledJob{.name = "a", .size = 4, .history = 0s}.files();
  for (Snapshot& file : files)
    add_spans(
        file, [](Duration age) { return age % 250ms < 40ms ? 5e6 : 0; }, 0);
  for (const int rank : {0, 1}) files[rank].endpoints[0].peers[0].recent.busy *= 2;
  for (const int rank : {1, 2, 3}) {
    for (Segment& span : files[rank].endpoints[0].sending) span.busy /= 4;
  }
  Snapshot& transfer = files.emplace_back(ModelledJob{.name = "b", .size = 1, .history = 0s}.files()[0]);
  std::mt19937 random(1);
  for (Time at = kSampled - kPlayed; at < kSampled; at += 100ms) {
    Bytes sent(1'000'000 - random() % 20'000);
    for (Time part = at; shares_the_link && part < at + 100ms; part += 10ms)
      sent -= Bytes(part.time_since_epoch() % 250ms < 40ms ? 50'000 : 0);
    transfer.endpoints[0].sending.push_back({at, at + 100ms, 100ms, sent});
  }
  return files;
}

TEST(Meetings, ATransferMeetsAJobWhoseBurstsAreShorterThanItsSpans) {
  std::vector<Snapshot> files = job_and_transfer(true);
  const Traffic job = read(files).sharing.traffic.at(0);
  EXPECT_TRUE(job.meets_others);
  EXPECT_LE(job.lately_lost_range.least, 0.08);
  EXPECT_GE(job.lately_lost_range.most, 0.08);
  files = job_and_transfer(false);
  EXPECT_FALSE(read(files).sharing.traffic.at(0).meets_others);
}

TEST(Meetings, NoNicIsBlamedWhileAnotherJobMayBeTheCause) {
  std::vector<Snapshot> files = job_and_transfer(false);
  EXPECT_EQ(verdict(files), "");
  files.pop_back();
  EXPECT_EQ(verdict(files), "slow_nic: rank 1 on h1");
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
