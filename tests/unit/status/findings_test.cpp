#include <gmock/gmock.h>

#include <sstream>

#include "modelled_job.h"
#include "status/folder.h"

namespace taketurns::status {
namespace {

GroupActivity& group(Snapshot& file) { return file.endpoints[0].groups[0]; }
PeerActivity& peer(Snapshot& file) { return file.endpoints[0].peers[0]; }

void wait_in_next_call(Snapshot& file, Duration wait) {
  ++group(file).called;
  group(file).collective_wait = wait;
}

std::vector<Snapshot> waiting_for_rank_2(Duration wait) {
  std::vector<Snapshot> files = ModelledJob{.stopped_for = wait}.files();
  for (const int rank : {0, 1, 3}) wait_in_next_call(files[rank], wait);
  return files;
}

/// Rank 0 died a minute ago, and the others went on.
std::vector<Snapshot> shrunk(const ModelledJob& job) {
  std::vector<Snapshot> files = job.files();
  age(files[0], 60s);
  for (int rank = 1; rank < job.size; ++rank)
    group(files[rank]) = {
        .id = 7, .rank = rank - 1, .size = job.size - 1, .is_successor = true, .opened = kSampled - 58s};
  return files;
}

TEST(Stragglers, ARankThatIsATenthSlowIsNamedAndAHealthyOneNever) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    for (const int size : {2, 3, 32}) {
      for (const double jitter : {0.001, 0.03, 0.1}) {
        SCOPED_TRACE(fmt::format("seed {}, {} ranks, jitter {}", seed, size, jitter));
        ModelledJob job{.size = size, .jitter = jitter, .seed = seed};
        EXPECT_EQ(verdict(job.files()), "");
        job.slow_rank = static_cast<int>(seed) % size;
        EXPECT_EQ(verdict(job.files()), fmt::format("straggler: rank {0} on h{0}", job.slow_rank));
      }
    }
  }
}

TEST(Stragglers, ChanceMakesNoneInALargeAndNoisyJob) {
  for (unsigned seed = 0; seed < 150; ++seed)
    EXPECT_EQ(verdict(ModelledJob{.size = 32, .jitter = 0.2, .seed = seed, .history = 30s}.files()), "") << seed;
}

TEST(Stalls, AShortWaitIsShownAndIsNoFault) {
  std::vector<Snapshot> files = waiting_for_rank_2(5s);
  EXPECT_EQ(verdict(files), "");
  EXPECT_EQ(read(files).stalls[0].awaited, std::vector<size_t>{2});
}

TEST(Stalls, TheRankThatHasNotCalledIsStuck) { EXPECT_EQ(verdict(waiting_for_rank_2(16s)), "stuck: rank 2 on h2"); }

TEST(Stalls, ARankWhoseFileStoppedWithTheJobIsSilent) {
  std::vector<Snapshot> files = waiting_for_rank_2(16s);
  age(files[2], 17s);
  EXPECT_EQ(verdict(files), "silent: rank 2 on h2");
}

TEST(Stalls, WithoutGroupsTheRankThatDoesNotAnswerIsAwaitedAndThenBlamed) {
  for (const Duration wait : {5s, 16s}) {
    std::vector<Snapshot> files = ModelledJob{.history = 0s}.files();
    for (Snapshot& file : files) {
      file.endpoints[0].groups.clear();
      file.endpoints[0].expects_data = true;
      file.endpoints[0].sending = {{kSampled - wait - 1s, kSampled - wait, 1s, Bytes(1000)}};
    }
    age(files[2], wait);
    peer(files[1]).is_silent = true;
    EXPECT_EQ(read(files).stalls[0].awaited, std::vector<size_t>{2});
    EXPECT_EQ(verdict(files), wait < 15s ? "" : "silent: rank 2 on h2");
  }
}

TEST(Stalls, ARankWithOnlyABadDiskIsNotBlamed) {
  std::vector<Snapshot> healthy = ModelledJob().files(), hung = waiting_for_rank_2(16s);
  age(healthy[1], 90s);
  EXPECT_EQ(verdict(healthy), "");
  hung[1] = healthy[1];
  group(hung[1]).called = group(hung[1]).finished = 3;
  EXPECT_EQ(verdict(hung), "stuck: rank 2 on h2");
}

TEST(Stalls, RanksInDifferentGroupsCallsAreDeadlocked) {
  std::vector<Snapshot> files = ModelledJob{.size = 2, .stopped_for = 20s}.files();
  for (Snapshot& file : files) file.endpoints[0].groups.push_back({.id = 7, .rank = group(file).rank, .size = 2});
  std::ranges::reverse(files[1].endpoints[0].groups);
  for (Snapshot& file : files) wait_in_next_call(file, 20s);
  EXPECT_EQ(verdict(files), "deadlock: ranks 0 and 1 on h0 and h1");
}

TEST(Generations, AJobThatHasShrunkIsHealthy) {
  std::vector<Snapshot> files = shrunk({});
  EXPECT_EQ(verdict(files), "");
  EXPECT_EQ(read(files).jobs.at(0).ranks.size(), 3);
}

TEST(Generations, RanksAreNamedByTheirNewNumbers) {
  EXPECT_EQ(verdict(shrunk({.slow_rank = 1})), "straggler: rank 0 on h1");
  std::vector<Snapshot> files = shrunk({.stopped_for = 20s});
  group(files[2]).message_waits = {{0, 20s}};
  EXPECT_EQ(verdict(files), "stuck: rank 0 on h1");
}

TEST(Generations, ASecondDeathIsNotBlamedOnTheFirstHolderOfItsNumber) {
  std::vector<Snapshot> files = shrunk({.stopped_for = 5s});
  age(files[1], 6s);
  for (const int rank : {2, 3}) {
    group(files[rank]).dead = {0};
    files[rank].endpoints[0].failure = "rank 0 has died";
    files[rank].endpoints[0].failed = kSampled - 4s;
  }
  EXPECT_EQ(verdict(files), "dead: rank 0 on h1");
}

TEST(Generations, TheMeterForgetsTheLastOnesNumbersAndFailure) {
  const Clock clock(kSampled);
  Meter meter(clock, 1ms);
  const Address address{.port = 1};
  Meter::Flow flow;
  meter.report(flow, address, {.endpoint = 1});
  meter.add_group({[] { return GroupActivity{.size = 3, .is_over = true}; }, {{address, 2}}});
  meter.on_failure("rank 0 has died", kSampled - 2s);
  EXPECT_EQ(meter.sample().peers.at(0).rank, 2);
  meter.add_group(
      {[] { return GroupActivity{.size = 2, .is_successor = true, .opened = kSampled - 1s}; }, {{address, 1}}});
  meter.on_failure("a stream to rank 0 failed", kSampled - 2s);
  const EndpointActivity sample = meter.sample();
  EXPECT_EQ(sample.peers.at(0).rank, 1);
  ASSERT_EQ(sample.groups.size(), 1);
  EXPECT_EQ(sample.groups[0].size, 2);
  EXPECT_EQ(sample.failure, "");
}

TEST(Stragglers, ARankThatCallsLateIsNoneIfNobodyWaitsForTheResults) {
  std::vector<Snapshot> files = ModelledJob{.slow_rank = 1}.files();
  for (Snapshot& file : files) file.endpoints[0].collectives = 400;
  files[1].endpoints[0].unawaited = 400;
  EXPECT_EQ(verdict(files), "straggler: rank 1 on h1");
  for (Snapshot& file : files) file.endpoints[0].unawaited = 398;
  EXPECT_EQ(verdict(files), "");
}

TEST(Nics, TheHostOnEveryBadPathIsNamed) {
  std::vector<Snapshot> slow = ModelledJob().files(), lossy = slow;
  for (const int sender : {0, 1}) {
    peer(slow[sender]).recent.busy *= 2;
    peer(lossy[sender]).recent.lost_without_queue = Bytes(1'000'000);
  }
  EXPECT_EQ(verdict(slow), "slow_nic: rank 1 on h1");
  EXPECT_EQ(verdict(lossy), "lossy_nic: rank 1 on h1");
}

TEST(Nics, EachOfTwoBadHostsIsNamed) {
  std::vector<Snapshot> slow = ModelledJob{.size = 8}.files(), lossy = slow, stated = slow;
  for (const int sender : {0, 1, 3, 4}) {
    peer(slow[sender]).recent.busy *= 2;
    peer(lossy[sender]).recent.lost_without_queue = Bytes(1'000'000);
  }
  for (int rank = 0; rank < 8; ++rank)
    peer(stated[rank]).nic_rate = Rate::bits_per_second(rank == 1 || rank == 4 ? 1e9 : 1e10);
  EXPECT_EQ(verdict(slow), "slow_nic: rank 1 on h1slow_nic: rank 4 on h4");
  EXPECT_EQ(verdict(stated), verdict(slow));
  EXPECT_EQ(verdict(lossy), "lossy_nic: rank 1 on h1lossy_nic: rank 4 on h4");
}

/// A ring of eight, in which these ranks send at a quarter of the others' rate, behind a queue of 2 ms.
std::vector<Snapshot> ring_with_slow_hops(std::initializer_list<int> senders) {
  std::vector<Snapshot> files = ModelledJob{.size = 8}.files();
  for (const int sender : senders) {
    peer(files[sender]).recent.busy = 4s;
    peer(files[sender]).recent.queue_there = 4 * 2ms;
  }
  return files;
}

TEST(Nics, ALinkBetweenRacksIsNoNicsFault) {
  std::vector<Snapshot> files = ring_with_slow_hops({3, 7});
  for (const int sender : {3, 7}) peer(files[sender]).recent.queue_back = 4 * 2ms;
  EXPECT_EQ(verdict(files), "");
}

TEST(Nics, AHostThatIsSlowOneWayIsKnownByTheAcksThatWaitThere) {
  for (const auto& [witness, named] : {std::pair(2, "rank 3 on h3"), {4, "rank 4 on h4"}}) {
    std::vector<Snapshot> files = ring_with_slow_hops({3});
    EXPECT_EQ(verdict(files), "");
    peer(files[witness]).recent.queue_back = 2ms;
    EXPECT_EQ(verdict(files), std::string("slow_nic: ") + named);
  }
}

TEST(Nics, TheWayToAnotherSiteIsNoNicsFault) {
  std::vector<Snapshot> near = ring_with_slow_hops({6, 7});
  for (const int sender : {6, 7}) peer(near[sender]).recent.lost_without_queue = Bytes(1'000'000);
  std::vector<Snapshot> stated = near, far = near;
  for (int rank = 0; rank < 8; ++rank) {
    stated[rank].endpoints[0].site = rank == 7 ? 1 : 2;
    peer(far[rank]).round_trip = rank < 6 ? 100us : 20ms;
  }
  EXPECT_EQ(verdict(near), "lossy_nic: rank 7 on h7slow_nic: rank 7 on h7");
  EXPECT_EQ(verdict(stated), "");
  EXPECT_EQ(verdict(far), "");
  for (const int sender : {1, 2}) peer(stated[sender]).recent.busy = 2s;
  EXPECT_EQ(verdict(stated), "slow_nic: rank 2 on h2");
}

TEST(Nics, ANeighbourThatWritesNoFilesIsNoNicsFault) {
  std::vector<Snapshot> contested = ring_with_slow_hops({2, 3}), passing = contested;
  peer(contested[3]).recent.contested = 3s;
  EXPECT_EQ(verdict(contested), "");
  for (int second = 20; second > 0; --second) {
    const Time start = kSampled - second * 1s;
    passing[3].endpoints[0].sending.push_back(
        {start, start + 100ms, 100ms, Bytes(second % 5 == 0 ? 10'000'000 : 1'000'000)});
  }
  EXPECT_EQ(verdict(passing), "");
}

TEST(Nics, OtherTrafficOnAHostsNicIsNoFaultOfIt) {
  std::vector<Snapshot> files = ring_with_slow_hops({2, 3});
  files[3].nic_load = {parse_rate("110Mbit"), parse_rate("100Mbit")};
  EXPECT_EQ(verdict(files), "slow_nic: rank 3 on h3");
  files[3].nic_load.busiest = parse_rate("300Mbit");
  EXPECT_EQ(verdict(files), "");
}

TEST(Nics, SlowHostsThatMeetOneQueueAreBehindATrunk) {
  for (const bool is_one_queue : {true, false}) {
    std::vector<Snapshot> files = ring_with_slow_hops({0, 1, 3, 4});
    for (const int rank : {1, 4}) {
      std::mt19937 random(is_one_queue ? 0 : rank);
      for (Time at = kSampled - 10s; at < kSampled; at += 10ms)
        files[rank].endpoints[0].sending.push_back({at, at + 10ms, 10ms, Bytes(250'000), 1us * (random() % 3000)});
    }
    EXPECT_EQ(verdict(files), is_one_queue ? "" : "slow_nic: rank 1 on h1slow_nic: rank 4 on h4");
  }
}

TEST(Nics, SomeLossElsewhereDoesNotHideALossyHost) {
  std::vector<Snapshot> files = ModelledJob{.size = 6}.files();
  for (const int sender : {0, 1}) peer(files[sender]).recent.lost_without_queue = Bytes(1'000'000);
  peer(files[3]).recent.lost_without_queue = Bytes(400'000);
  EXPECT_EQ(verdict(files), "lossy_nic: rank 1 on h1");
}

TEST(Nics, APeersPauseDoesNotCountAsTimeOnThePath) {
  Clock clock(kSampled);
  Meter meter(clock, 1ms);
  Meter::Flow flow;
  meter.on_flow(flow, {.change = 1});
  clock.advance(kSampled + 10s);
  meter.on_flow(flow, {.change = -1, .delivered = Bytes(1000)});
  EXPECT_EQ(flow.unreported.busy, 0ms);
}

/// The part of a flow's losses that its meter puts down to a NIC, if `is_lost` picks them. Its queue is always short.
double stray_part(const std::function<bool(int packet)>& is_lost) {
  Clock clock(kSampled);
  Meter meter(clock, 10ms);
  Meter::Flow flow;
  Bytes lost;
  meter.on_flow(flow, {.change = 1});
  for (int packet = 0; packet < 100'000; ++packet) {
    clock.advance(clock.now() + 100us);
    if (is_lost(packet)) lost += Bytes(1500);
    if (packet % 2 == 1) meter.on_flow(flow, {.delivered = Bytes(3000), .retransmitted = lost, .queue = 1ms});
  }
  return flow.unreported.lost_without_queue / lost;
}

TEST(Nics, OnlyScatteredLossIsANicsHoweverShortTheQueue) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    const auto chance = [&](double part) { return std::bernoulli_distribution(part)(random); };
    for (const double loss : {0.005, 0.02, 0.1}) EXPECT_GT(stray_part([&](int) { return chance(loss); }), 0.9) << loss;
    EXPECT_LT(stray_part([&](int packet) { return packet % 700 < 80 && chance(0.4); }), 0.01);
  }
}

// node_exporter drops a series whose text differs from that in an older file of the folder.
TEST(Textfile, KeepsItsHelpTexts) {
  std::istringstream lines(telemetry::to_textfile(ModelledJob().files()[0]));
  std::string texts;
  for (std::string line; std::getline(lines, line);) texts += line.starts_with("# HELP") ? line.substr(17) + '\n' : "";
  EXPECT_EQ(texts, R"(rank_running 0 once the process has closed its endpoints or exited.
rank_written_timestamp_seconds When this file was written.
rank_sent_bytes_total Payload delivered over the network.
rank_received_bytes_total Payload handed to the application.
rank_retransmitted_bytes_total Payload sent again.
rank_sending_seconds_total Time with data on its way over the network.
rank_idle_seconds Time since it last had any.
rank_bursts_total Bursts completed.
rank_lost_seconds_total Time that bursts took beyond their time at the best rate.
rank_collectives_total Collectives completed.
rank_unawaited_collectives_total Those that the application mostly did not wait for.
rank_waiting_seconds_total Time in the operations of groups. A straggler has the least.
rank_current_wait_seconds Age of the operation that it waits for now.
rank_inactive_seconds Time since a call succeeded or data was delivered.
rank_peers Endpoints that it has lately sent to.
rank_silent_peers Those that do not answer.
rank_nics_down Named interfaces that do not work.
rank_timer_lateness_seconds How late timers have lately run.
rank_rejected_packets_total Packets that were malformed, replayed or had another key.
peer_sent_bytes_total Payload delivered to it.
peer_lost_bytes_total Payload lost on the way to it, other than behind a full queue.
peer_sending_seconds_total Time with data on its way to it.
peer_silent 1 while it does not answer.
)");
}

TEST(Copies, AProcessWithAGroupAndThePluginIsOneRankThatCanHangInEither) {
  std::vector<Snapshot> files = ModelledJob{.stopped_for = 40s}.files();
  for (int rank = 0; rank < 4; ++rank) {
    Snapshot plugin = files[rank];
    plugin.endpoints = {{.id = uint64_t(rank + 1),
                         .sampled = kSampled,
                         .sampled_unix = kNow,
                         .expects_data = rank != 1,
                         .sending = {{kSampled - 41s, kSampled - 40s, 1s, Bytes(1000)}}}};
    files.push_back(plugin);
  }
  merge_copies(files);
  const Report report = analyze(files, kNow);
  ASSERT_EQ(report.jobs.size(), 1U);
  EXPECT_THAT(to_text(report, {}), testing::HasSubstr("waiting for rank 1 on h1. That process answers, but is stuck"));
  files[0].process.host = "h1";
  EXPECT_EQ(analyze(files, kNow).findings.at(0).at(0).kind, Finding::Kind::stalled) << "it may wait for rank 0";
}

TEST(Nics, LossOnEveryPathIsNoHostsFault) {
  std::vector<Snapshot> files = ModelledJob().files();
  for (Snapshot& file : files) peer(file).recent.lost_without_queue = Bytes(1'000'000);
  EXPECT_EQ(verdict(files), "");
}

TEST(Textfile, AThousandPeersGiveFewSeriesAndTheSilentOneIsAmongThem) {
  Snapshot file = ModelledJob().files()[0];
  for (int rank = 2; rank < 1000; ++rank) {
    file.endpoints[0].peers.push_back({.endpoint = static_cast<uint64_t>(rank),
                                       .address = fmt::format("10.0.0.1:{}", rank),
                                       .rank = rank,
                                       .is_silent = rank == 777});
  }
  const std::string text = telemetry::to_textfile(file);
  EXPECT_EQ(std::ranges::count(text, '{'), 43);
  EXPECT_NE(text.find("peer_rank=\"777\""), std::string::npos);
}

}  // namespace
}  // namespace taketurns::status
