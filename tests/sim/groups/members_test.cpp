// How ranks find each other, in virtual time.
#include "collective/simulated_job.h"
#include "membership/recent_notices.h"

namespace taketurns::collective {
namespace {

/// Its ranks are listed by name, and none is running yet.
struct NamedJob : SimulatedJob {
  explicit NamedJob(int size, uint64_t seed = 1) : SimulatedJob(size, seed, {.timeout = kTimeout, .silence = 4s}) {
    for (sim::Host& host : hosts) host.kill();
    for (int rank = 0; rank < size; ++rank) list_by_name(rank);
  }

  std::vector<Address>& addresses_of(int rank) { return names["worker" + std::to_string(rank) + ":7000"]; }
  Address unused_address_of(int rank) const { return hosts[rank].address().with_port(9); }

  void start_all() {
    for (int rank = 0; rank < size(); ++rank) start(rank);
  }

  void expect_to_sum() {
    all_reduce_except(-1, 100'000);
    pass(5s);
    expect_sums(100'000);
  }
};

TEST(MemberNames, NeedResolveOnlyOnceTheirRanksStart) {
  NamedJob job(8);
  for (int rank = 0; rank < job.size(); ++rank) {
    job.addresses_of(rank) = {job.hosts[rank].address()};
    job.start(rank);
    job.pass(700ms);
  }
  job.expect_to_sum();
  job.send_to(0, 3);  // They are no neighbours.
  job.receive_from(3, 0);
  job.pass(1s);
  EXPECT_TRUE(job.has_succeeded(0) && job.has_succeeded(3)) << job.error_of(0);
}

TEST(MemberNames, AreLookedUpAgainIfTheyAreStale) {
  for (const bool are_swapped : {false, true}) {
    NamedJob job(3);
    for (int rank = 0; rank < 3; ++rank)
      job.addresses_of(rank) = {are_swapped ? job.hosts[(rank + 1) % 3].address() : job.unused_address_of(rank)};
    job.start_all();
    job.pass(2s);
    for (int rank = 0; rank < 3; ++rank) job.addresses_of(rank) = {job.hosts[rank].address()};
    job.expect_to_sum();
  }
}

TEST(MemberNames, HaveEachAddressTriedWheneverTheirRanksStart) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    NamedJob job(2, seed);
    job.loss = 0.05;
    for (const int rank : {0, 1}) job.addresses_of(rank) = {job.unused_address_of(rank), job.hosts[rank].address()};
    job.start(0);
    job.pass(static_cast<int>(seed) * 110ms);
    job.start(1);
    job.expect_to_sum();
  }
}

// Ranks 0 and 3 are no neighbours. A cut after a few of rank 3's packets has their first streams dialled anew.
TEST(MemberNames, LoseNoBlockIfAStreamIsDialledAnew) {
  for (int packets = 0; packets < 12; ++packets) {
    SCOPED_TRACE(packets);
    NamedJob job(6);
    for (int rank = 0; rank < 6; ++rank) job.addresses_of(rank) = {job.hosts[rank].address()};
    job.addresses_of(3).push_back(job.unused_address_of(3));
    job.start_all();
    job.pass(2s);
    int left = packets;
    job.passes = [&](const sim::Datagram& datagram) { return datagram.from != 3 || datagram.to != 0 || left-- > 0; };
    std::vector<Numbers> inputs(6, pattern(0, 100'000));
    for (int rank = 0; rank < 6; ++rank) {
      job.data[rank].resize(100'000);
      job.call(rank, [&, rank](const Planner& planner) {
        return planner.scatter(blocks<Input>(inputs), bytes(job.data[rank]), 0);
      });
    }
    job.pass(1500ms);
    job.passes = [](const sim::Datagram&) { return true; };
    job.pass(3s);
    for (int rank = 0; rank < 6; ++rank)
      EXPECT_TRUE(job.has_succeeded(rank) && job.data[rank] == inputs[rank]) << job.error_of(rank);
  }
}

TEST(MemberNames, ThatNeverResolveFailTheJoinAtTheTimeout) {
  NamedJob job(2);
  job.start(0);
  job.all_reduce(0, 1);
  job.pass(kTimeout + 1ms);
  EXPECT_THAT(job.error_of(0), testing::AllOf(HasSubstr("rank 1 at worker1:7000"), HasSubstr("no such name")));
}

TEST(Strangers, FromAnEarlierLaunchDoNotJoinByInvitation) {
  SimulatedJob job(2);
  job.hosts[0].kill();
  job.all_reduce(1, 10);
  job.pass(1s);
  job.list_at(1, job.hosts[1].address().with_port(9));
  job.start(0);
  job.all_reduce(0, 10);
  job.pass(3s);
  EXPECT_THAT(job.error_of(0), HasSubstr("another list of members"));
}

TEST(Notices, DoNotSwampAGroupThatIsCutOffInItsFirstAllToAll) {
  for (const Duration length : {2s, 6s}) {
    SimulatedJob job(24, 1, {.timeout = 60s, .silence = 8s});
    job.pass(1s);
    job.is_cut = [](int, int) { return true; };
    std::vector outputs(job.size(), Numbers(job.size()));
    for (int rank = 0; rank < job.size(); ++rank) {
      job.data[rank].resize(job.size());
      job.call(rank, [&, rank](const Planner& planner) {
        return planner.all_to_all(split_evenly(Input(bytes(job.data[rank])), job.size()),
                                  split_evenly(bytes(outputs[rank]), job.size()));
      });
    }
    job.pass(length);
    job.is_cut = [](int, int) { return false; };
    job.pass(1500ms);
    for (int rank = 0; rank < job.size(); ++rank) EXPECT_TRUE(job.has_succeeded(rank)) << job.error_of(rank);
    EXPECT_LT(job.process(job.size() - 1).monitor.links().neighbours().size(), job.size() / 2);
  }
}

TEST(Notices, AreNotFloodedAgainForALateCopy) {
  RecentNotices recent;
  const RecentNotices::Key key{2, 0, 7};
  EXPECT_EQ(recent.admit(key, 0, Time(0s)), 1);
  EXPECT_FALSE(recent.admit(key, 0, Time(500ms)));
  EXPECT_FALSE(recent.admit(key, 1, Time(5s)));
  EXPECT_EQ(recent.admit(key, 0, Time(5s)), 2);
  EXPECT_EQ(recent.admit(key, 3, Time(5s)), 3);
}

TEST(Meeting, NamesALocalRankThatIsKilledAtAnyStepOfIt) {
  for (Duration life = 0us; life < 600us; life += 10us) {
    SCOPED_TRACE(life.count());
    SimulatedJob job(2, 1, {.timeout = kTimeout, .all_listening = true});
    job.all_reduce(0, 1);
    job.pass(life);
    job.kill_visibly(1);
    job.process(0).vacant = job.hosts[1].address();
    job.pass(2s);
    job.expect_others_name(1, "at");
  }
}

}  // namespace
}  // namespace taketurns::collective
