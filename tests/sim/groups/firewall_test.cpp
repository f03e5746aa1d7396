// A rank that can dial out but cannot be dialled, in virtual time.
#include <set>

#include "collective/simulated_job.h"
#include "plan/topology.h"

namespace taketurns::collective {
namespace {

/// Rank 1 receives only on the pairs of ports that it has sent on. No rank is running yet.
struct WalledJob : SimulatedJob {
  explicit WalledJob(uint64_t seed) : SimulatedJob(2, seed, {.timeout = 30s, .silence = 20s}) {
    for (sim::Host& host : hosts) host.kill();
    passes = [this](const sim::Datagram& datagram) {
      if (datagram.from == 1) flows.emplace(datagram.from_port, datagram.to_port);
      return datagram.to != 1 || datagram.from == 1 || flows.contains({datagram.to_port, datagram.from_port});
    };
  }

  void start_apart(int first, Duration lead) {
    start(first);
    pass(lead);
    start(1 - first);
  }

  void expect_to_sum(size_t count) {
    all_reduce_except(-1, count);
    pass(3s);
    expect_sums(count);
  }

  std::set<std::pair<uint16_t, uint16_t>> flows;
};

TEST(Firewalls, ARankJoinsWhereverItIsListedAndWheneverItStarts) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    WalledJob job(seed);
    Address other_port = job.hosts[1].address();
    other_port.port = 9;
    job.list_at(1, std::array{job.hosts[1].address(), other_port, job.hosts[0].address()}[seed % 3]);
    job.start_apart(static_cast<int>(seed % 2), 800ms + static_cast<int>(seed) * 70ms);
    job.expect_to_sum(100'000);
  }
}

// Ranks 0 and 3 are no neighbours, and rank 3 dials out only once it is asked to or makes its call.
TEST(Firewalls, ABusyRankThatIsThenPausedHasTheWholeSilence) {
  SimulatedJob job(8, 1, {.timeout = 60s, .silence = 6s});
  bool has_dialled = false;
  job.passes = [&](const sim::Datagram& datagram) {
    has_dialled |= datagram.from == 3 && datagram.to == 0;
    return has_dialled || datagram.from != 0 || datagram.to != 3;
  };
  job.pass(1s);
  job.send_to(0, 3);
  job.pass(2s);
  job.hosts[3].pause();
  job.receive_from(3, 0);
  job.pass(5s);
  job.hosts[3].resume();
  job.pass(2s);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(3)) << job.error_of(0);
}

// Rank 0 searches past rank 5, which is paused, and so dials rank 6, which knows of no gap beside itself.
TEST(Firewalls, ARankThatIsSoughtAcrossAGapIsAskedToDialOut) {
  SimulatedJob job(24, 1, {.timeout = 60s, .silence = 6s});
  bool has_dialled = false;
  job.passes = [&](const sim::Datagram& datagram) {
    has_dialled |= datagram.from == 6 && datagram.to == 0;
    return has_dialled || datagram.from != 0 || datagram.to != 6;
  };
  job.pass(1s);
  job.hosts[5].pause();
  for (const int rank : {1, 2, 3, 4}) job.close(rank);
  job.pass(5s);
  job.hosts[5].resume();
  job.pass(10s);
  job.send_to(6, 7);
  job.receive_from(7, 6);
  job.pass(1s);
  EXPECT_TRUE(job.has_succeeded(6) && job.has_succeeded(7)) << job.error_of(6);
}

// No rank is left to ask the paused one to dial out, and without TCP it cannot tell that its neighbours have ended.
TEST(Firewalls, APausedRankWithoutTcpIsFoundAcrossAGap) {
  for (const Duration pause : {2s, 4s, 10s}) {
    for (const std::set<int>& walled : {std::set{45}, {44, 45, 46}, {3, 45}}) {
      SCOPED_TRACE(to_string(pause) + " of " + testing::PrintToString(walled));
      SimulatedJob job(70, 1, {.timeout = 60s, .silence = 12s});
      std::set<std::pair<int, int>> flows;
      job.passes = [&](const sim::Datagram& datagram) {
        flows.emplace(datagram.from, datagram.to);
        return !walled.contains(static_cast<int>(datagram.to)) || flows.contains({datagram.to, datagram.from});
      };
      job.pass(2s);
      job.tcp.passes = false;
      for (const int rank : walled) {
        const uint64_t id = job.process(rank).monitor.card().id;
        std::erase_if(job.tcp.connections, [id](const auto& pair) { return pair.first == id || pair.second == id; });
        job.hosts[rank].pause();
      }
      for (int rank = 0; rank < job.size(); ++rank) {
        if (rank != 28 && !walled.contains(rank)) job.kill_visibly(rank);
      }
      job.pass(pause);
      for (const int rank : walled) job.hosts[rank].resume();
      job.pass(16s);
      job.send_to(28, 45);
      job.receive_from(45, 28);
      job.pass(2s);
      EXPECT_TRUE(job.has_succeeded(28) && job.has_succeeded(45)) << job.error_of(28);
    }
  }
}

TEST(Firewalls, ASilentRankDrawsNoPacketsToRanksBeyondOneThatAnswers) {
  SimulatedJob job(24, 1, {.timeout = 60s, .silence = 12s}, false);
  job.pass(2s);
  std::set<int> addressed;
  job.passes = [&](const sim::Datagram& datagram) {
    if (datagram.from == 0) addressed.insert(static_cast<int>(datagram.to));
    return true;
  };
  job.hosts[1].pause();
  job.pass(6s);
  EXPECT_EQ(addressed, first_neighbours(0, job.size()));
}

TEST(Firewalls, ThatLetARankOnlyDialOutFailTheGroupAtTheSilence) {
  SimulatedJob job(3, 1, {.timeout = 60s, .silence = 3s});
  job.pass(1s);
  job.passes = [port = job.hosts[1].address().port](const sim::Datagram& datagram) {
    return (datagram.to != 1 || datagram.to_port != port) && (datagram.from != 1 || datagram.from_port != port);
  };
  job.all_reduce_except(-1, 10);
  job.pass(3300ms);
  job.expect_others_name(1, "at");
}

// The request has arrived, so only the data's own stream, which has yet to open, is left to show the cut.
TEST(Firewalls, ThatCloseBeforeAFirstLargeMessageFailTheGroupAtTheSilence) {
  SimulatedJob job(2, 1, {.timeout = 60s, .silence = 3s});
  job.send(1);
  job.pass(1s);
  job.data[0] = job.data[1] = pattern(0, 100'000);
  job.send_to(0, 1);
  job.pass(1s);
  job.passes = [port = job.hosts[1].address().port](const sim::Datagram& datagram) {
    return (datagram.to != 1 || datagram.to_port != port) && (datagram.from != 1 || datagram.from_port != port);
  };
  job.receive_from(1, 0);
  job.pass(4s);
  EXPECT_THAT(job.error_of(0), HasSubstr("rank 0 has been unable to dial it for 3s"));
}

bool is_on_a_dead_path(const sim::Datagram& datagram, uint64_t seed) {
  const uint64_t hosts = datagram.from << 8 | datagram.to;
  return Random(seed).branch("path", (hosts << 16 | datagram.from_port) << 16 | datagram.to_port).chance(0.5);
}

TEST(HalfOfThePathsDead, FailNoJoin) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SimulatedJob job(3, seed, {.timeout = 30s, .silence = 5s, .all_listening = true});
    job.passes = [seed](const sim::Datagram& datagram) { return !is_on_a_dead_path(datagram, seed); };
    job.all_reduce_except(-1, 10'000);
    job.pass(6s);
    EXPECT_TRUE(job.has_succeeded(0)) << seed << ": " << job.error_of(0);
  }
}

TEST(HalfOfThePathsDead, FailNoRankBehindAFirewall) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    WalledJob job(seed);
    job.start_apart(0, 100ms);
    job.expect_to_sum(10'000);
    job.passes = [seed, wall = job.passes](const sim::Datagram& datagram) {
      return wall(datagram) && !is_on_a_dead_path(datagram, seed);
    };
    job.all_reduce_except(-1, 10'000);
    job.pass(8s);
    EXPECT_TRUE(job.has_succeeded(0)) << seed << ": " << job.error_of(0);
  }
}

TEST(Firewalls, AGroupOutlivesOneThatForgetsItsFlows) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    WalledJob job(seed);
    job.start_apart(0, 100ms);
    job.expect_to_sum(2'000'000);
    if (seed % 2 == 0) {  // The sessions are forgotten too.
      job.cut(0, 1);
      job.pass(11s);
      job.is_cut = [](int, int) { return false; };
    }
    job.flows.clear();
    job.expect_to_sum(1);
    job.expect_to_sum(100'000);
  }
}

}  // namespace
}  // namespace taketurns::collective
