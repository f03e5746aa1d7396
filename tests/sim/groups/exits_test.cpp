// How calls end, so that a rank may vanish as soon as its own have succeeded.
#include "collective/simulated_job.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

constexpr Duration kExitSilence = 3s;

struct WarmJob : SimulatedJob {
  explicit WarmJob(int size) : SimulatedJob(size, 1, {.timeout = kTimeout, .silence = kExitSilence}) {
    for (int round = 0; round < 2; ++round) {
      all_reduce_except(-1, 10);
      pass(500ms);
      send(10);
      pass(500ms);
    }
  }

  void repair() {
    is_cut = [](int, int) { return false; };
    wake_witnesses();
  }
};

// Its kernel delivers nothing afterwards, as when a container's network goes with the process.
TEST(Exits, FailNobodyWhereverACutBeginsAndThoughTheHostVanishesToo) {
  for (const int size : {2, 3, 4, 8}) {
    for (const bool is_message : {false, true}) {
      for (int packets = 0; packets < 4 * size; ++packets) {
        SCOPED_TRACE(testing::Message() << size << " ranks, message " << is_message << ", packet " << packets);
        WarmJob job(size);
        int left = packets;
        job.passes = [&](const sim::Datagram& datagram) { return datagram.from != 1 || left-- > 0; };
        is_message ? job.send(10) : job.all_reduce_except(-1, 10);
        job.pass(500ms);
        if (!job.has_succeeded(1)) left = INT_MAX;
        while (!job.outcomes[1].time) job.pass(10us);
        job.hosts[1].kill();
        job.pass(2 * kExitSilence);
        for (int rank = 0; rank < size; ++rank) EXPECT_TRUE(job.has_succeeded(rank)) << job.error_of(rank);
      }
    }
  }
}

TEST(Exits, FailNoReceiveWhoseSenderSucceededAndVanishedWithItsNetwork) {
  for (const size_t count : {10, 100'000}) {
    for (const sim::HostId cut : {0, 1}) {
      for (int packets = 0; packets < 12; ++packets) {
        SCOPED_TRACE(testing::Message() << count << " numbers, host " << cut << ", packet " << packets);
        WarmJob job(3);
        int left = packets;
        job.passes = [&](const sim::Datagram& datagram) { return datagram.from != cut || left-- > 0; };
        job.data[1].clear();
        job.send(count);
        for (int step = 0; step < 5000 && !job.outcomes[0].time; ++step) job.pass(100us);
        if (!job.outcomes[0].time) left = INT_MAX;
        while (!job.outcomes[0].time) job.pass(10us);
        job.passes = [](const sim::Datagram& datagram) { return datagram.from != 0; };
        job.hosts[0].kill();
        job.pass(2 * kExitSilence);
        for (const int rank : {0, 1}) EXPECT_TRUE(job.has_succeeded(rank)) << job.error_of(rank);
        EXPECT_EQ(job.data[1], job.data[0]);
      }
    }
  }
}

TEST(Exits, WaitUntilEveryTokenIsAcknowledged) {
  WarmJob job(4);
  job.is_cut = [](int from, int to) { return from == 1 && to == 0; };
  job.barrier();
  job.pass(1s);
  EXPECT_FALSE(job.outcomes[1].time);
  job.repair();
  job.pass(100ms);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(1));
}

// To rank 1 this looks like a call in which rank 0 died before it had its result, and to rank 0 like one that succeeded
// everywhere. Waiting for a further message would only move the same doubt to that one.
TEST(Success, OfARankIsSharedThoughItThenDies) {
  bool differs = false;
  for (uint64_t seed = 0; seed < 200 && !differs; ++seed) {
    SimulatedJob job(3, seed);
    job.pass(500ms);
    job.loss = 0.3;
    job.all_reduce_except(-1, 10);
    while (!job.outcomes[0].time) job.pass(10us);
    job.kill_visibly(2);
    job.hosts[0].kill();
    job.pass(kTimeout + 1s);
    differs = job.has_succeeded(0) && !job.has_succeeded(1);
  }
  expect_known_fault(differs, "a sum has succeeded on one rank, and failed on another");
}

TEST(Replacements, OfAnotherReleaseCountAsDeaths) {
  SimulatedJob job(3);
  job.pass(1s);
  job.hosts[2].kill();
  job.all_reduce_except(2, 10);
  job.hosts[0].run([&] {
    job.process(0).communicator->membership().roster().on_failed(2, {ErrorCode::incompatible, "it speaks version 1"});
  });
  job.pass(2s);
  for (const int rank : {0, 1}) EXPECT_EQ(job.outcomes[rank].error.value().code(), ErrorCode::peer_restarted);
}

TEST(Success, OfARankIsSharedThoughItThenAbortsTheGroup) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SimulatedJob job(seed % 2 == 0 ? 3 : 9, seed);
    job.pass(500ms);
    job.loss = 0.2;
    job.barrier();
    while (!job.outcomes[0].time) job.pass(10us);
    job.abort(0, "its next step has failed");
    job.pass(2s);
    for (int rank = 0; rank < job.size(); ++rank) EXPECT_TRUE(job.has_succeeded(rank)) << seed << job.error_of(rank);
  }
}

// Rank 2 is no neighbour of rank 0 on the ring, so only the tokens can tell it.
TEST(ClosingBarrier, PassesOnNoRankIfALabelDiffers) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SimulatedJob job(4, seed);
    job.pass(500ms);
    job.loss = 0.2;
    for (int rank = 0; rank < job.size(); ++rank) {
      job.call(rank, [rank](const Planner& planner) {
        Plan plan = planner.barrier();
        plan.call.label = {rank == 0 ? 'a' : 'b'};
        return plan;
      });
    }
    job.pass(2s);
    for (int rank = 0; rank < job.size(); ++rank) EXPECT_THAT(job.error_of(rank), HasSubstr("differ")) << seed;
  }
}

TEST(Exits, DoNotVouchForARankThatWasKilledInTheCall) {
  WarmJob job(2);
  Numbers gathered(10);
  job.call(0, [&](const Planner& planner) { return planner.gather({}, {{}, bytes(gathered)}, 0); });
  job.pass(10ms);
  job.kill_visibly(0);
  job.call(1, [&](const Planner& planner) { return planner.gather(bytes(job.data[1]), {}, 0); });
  job.pass(1s);
  job.expect_others_name(0, "at");
}

TEST(Exits, FailNoSendWhoseReceiveHadSucceeded) {
  constexpr int kSends = 200;
  for (const bool is_killed : {true, false}) {
    WarmJob job(3);
    job.lingers = true;
    std::array<std::set<int>, 2> succeeded;
    int sends_ended = 0;
    const auto completion = [&](int rank, int tag) {
      const auto finish = [&, rank, tag](const std::optional<Error>& error, int) {
        if (!error) succeeded[rank].insert(tag);
        sends_ended += rank == 0 ? 1 : 0;
      };
      return Completion{kTimeout, finish, [] { return Attention(); }};
    };
    for (int tag = 0; tag < kSends; ++tag)
      job.hosts[0].run([&, tag] { job.process(0).communicator->send({}, 1, tag, {}, completion(0, tag)); });
    job.pass(20ms);
    job.is_cut = [](int from, int to) { return from == 1 && to == 0; };
    for (int tag = kSends - 1; tag >= 0; tag -= 2)
      job.hosts[1].run([&, tag] { job.process(1).communicator->receive({}, 0, tag, {}, completion(1, tag)); });
    job.pass(1s);
    EXPECT_THAT(succeeded[1], testing::IsEmpty());
    job.repair();
    for (int step = 0; step < 20'000 && succeeded[1].size() < kSends / 2; ++step) job.pass(100us);
    EXPECT_EQ(succeeded[1].size(), kSends / 2);
    is_killed ? job.kill_visibly(1) : job.close(1);
    job.pass(1800ms);
    EXPECT_EQ(sends_ended, kSends);
    EXPECT_EQ(succeeded[0], succeeded[1]);
  }
}

/// Plays a barrier that all but one rank may enter, and returns the crossings after which each rank has passed it.
std::map<int, int> crossings_to_pass(const std::vector<Address>& members, int absent) {
  std::deque<BarrierPattern> patterns;
  std::vector<ClosingBarrier> barriers;
  barriers.reserve(members.size());
  for (int rank = 0; rank < std::ssize(members); ++rank)
    barriers.emplace_back(patterns.emplace_back(BarrierPattern::for_calls({rank, members})));
  std::map<int, int> passed;
  for (int crossings = 0;; ++crossings) {
    std::vector<std::pair<int, int>> tokens;
    for (int rank = 0; rank < std::ssize(members); ++rank) {
      if (rank == absent) continue;
      while (const std::optional<int> peer = barriers[rank].next_to_tell()) tokens.emplace_back(rank, *peer);
      if (barriers[rank].is_passed()) passed.emplace(rank, crossings);
    }
    if (tokens.empty()) return passed;
    for (const auto& [from, to] : tokens) EXPECT_TRUE(barriers[to].take(from, {}));
  }
}

TEST(ClosingBarrier, NeedsEveryRankAndFewCrossings) {
  Random random(1);
  for (int size = 1; size <= 70; ++size) {
    for (const int hosts : {1, 3, size}) {
      SCOPED_TRACE(testing::Message() << size << " ranks on " << hosts << " hosts");
      std::vector<Address> members(size);
      for (int rank = 0; rank < size; ++rank) members[rank] = Address::ipv4(1 + rank % hosts, 1 + rank);
      const int most =
          static_cast<int>(std::bit_width<unsigned>(size - 1) + 1) / 2 + (size > 8 && hosts < size ? 2 : 0);
      const std::map<int, int> passed = crossings_to_pass(members, -1);
      EXPECT_EQ(std::ssize(passed), size);
      EXPECT_THAT(passed, testing::Each(testing::Pair(testing::_, testing::Le(most))));
      EXPECT_THAT(crossings_to_pass(members, static_cast<int>(random.below(size))), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace taketurns::collective
