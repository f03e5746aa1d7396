// Groups at several sites: what crosses between them, and what happens if nobody states them.
#include <gmock/gmock.h>

#include "collective/simulated_job.h"
#include "plan/site_finder.h"
#include "plans/checked_call.h"
#include "plans/cluster.h"
#include "plans/paper_group.h"

namespace taketurns::collective {
namespace {

/// The bytes of one call that cross between sites.
struct Crossings {
  Crossings(const std::string& name, size_t size, const std::vector<int>& placement, const Location& path,
            Random random) {
    CheckedCall call(name, size, static_cast<int>(placement.size()), random);
    call.prepare();
    const PaperGroup group(placement, path, std::bind_front(&CheckedCall::plan, &call));
    whole = group.plans[0].call.size;
    root = group.plans[0].call.root;
    for (size_t rank = 0; rank < placement.size(); ++rank) {
      const int site = site_of_host(placement[rank]);
      ++ranks[site];
      hosts.insert(placement[rank]);
      group.plans[rank].for_each_step([&](const Step& step) {
        if (step.kind != Step::Kind::send || site_of_host(placement[step.peer]) == site) return;
        sent[site] += step.size;
        received[site_of_host(placement[step.peer])] += step.size;
        sent_by_host[placement[rank]] += step.size;
      });
    }
  }

  size_t whole = 0;
  int root = 0;
  std::set<int> hosts;
  std::map<int, size_t> ranks;  // These three are by site.
  std::map<int, size_t> sent;
  std::map<int, size_t> received;
  std::map<int, size_t> sent_by_host;
};

/// For groups of unequal sites in any order of ranks, and calls of any size.
void for_crossings(const std::string& name, const std::function<void(Crossings&, int site, int root_site)>& check) {
  int checked = 0;
  for_seeds(60, [&](Random& random) {
    const std::vector<int> placement = at_random_sites(random_placement(random), random);
    Crossings crossings(name, random_size(random), placement, kPaths[random.below(kPaths.size())], random);
    if (crossings.ranks.size() == 1 || crossings.ranks.size() == crossings.hosts.size()) return;
    ++checked;
    for (const auto& [site, ranks] : crossings.ranks)
      check(crossings, site, site_of_host(placement[std::max(crossings.root, 0)]));
  });
  EXPECT_GT(checked, 15);
}

TEST(Sites, ABroadcastEntersEachOnce) {
  for_crossings("broadcast", [](Crossings& all, int site, int root_site) {
    EXPECT_EQ(all.received[site], site == root_site ? 0 : all.whole);
  });
}

TEST(Sites, AReduceLeavesEachOnce) {
  for_crossings("reduce", [](Crossings& all, int site, int root_site) {
    EXPECT_EQ(all.sent[site], site == root_site ? 0 : all.whole);
  });
}

size_t blocks_of_others(const Crossings& all, int site) {
  size_t ranks = 0;
  for (const auto& [each, count] : all.ranks) ranks += count;
  return all.whole / ranks * (ranks - all.ranks.at(site));
}

TEST(Sites, AnAllGatherBringsEachBlockInOnce) {
  for_crossings("all_gather",
                [](Crossings& all, int site, int) { EXPECT_EQ(all.received[site], blocks_of_others(all, site)); });
}

// A small call takes the fewest crossings, and not the fewest bytes.
TEST(Sites, AReduceScatterSendsEachBlockOutOnce) {
  for_crossings("reduce_scatter", [](Crossings& all, int site, int) {
    if (all.whole > kMaxEagerBytes) {
      EXPECT_EQ(all.sent[site], blocks_of_others(all, site));
    } else if (all.ranks.size() == 2) {
      EXPECT_EQ(all.sent[site], all.whole);
    }
  });
}

TEST(Sites, AnAllReduceSendsNoMoreThanARingOfThemWould) {
  for_crossings("all_reduce", [](Crossings& all, int site, int) {
    const auto sites = static_cast<double>(all.ranks.size());
    if (all.whole > kMaxEagerBytes || sites == 2) {
      EXPECT_LE(all.sent[site], (sites > 16 ? 1.15 : 1.02) * 2 * (sites - 1) / sites * static_cast<double>(all.whole));
    }
  });
}

TEST(Sites, AreCrossedByAllTheirHostsAlike) {
  for (const std::string name : {"all_reduce", "all_gather", "reduce_scatter", "broadcast", "reduce"}) {
    for (const std::vector<int>& hosts : {std::vector{4, 4}, std::vector{3, 8}}) {
      Crossings all(name, 16'000'000, alternating_placement(hosts, 2), kLongPath, Random(1));
      for (const auto& [host, bytes] : all.sent_by_host) {
        // The block that ends up on a host of the smaller site goes there from one host.
        const int senders = hosts[name == "reduce_scatter" ? 0 : site_of_host(host)];
        EXPECT_LT(bytes, 1.5 * all.sent[site_of_host(host)] / senders) << name << " " << host;
      }
    }
  }
}

/// The lengths of what seem to be crossings among hosts on a line, if all pairs have been timed.
std::vector<uint32_t> crossings_along(const std::vector<uint32_t>& gaps_us) {
  const int hosts = static_cast<int>(gaps_us.size()) + 1;
  std::vector<RoundTrip> trips;
  for (int one = 0; one < hosts; ++one) {
    for (int other = one + 1; other < hosts; ++other)
      trips.push_back({std::reduce(gaps_us.begin() + one, gaps_us.begin() + other), one, other});
  }
  std::vector<uint32_t> lengths;
  const Topology topology(0, locations_of(even_placement(hosts, 1), {}), std::vector<Address>(hosts));
  for (const RoundTrip& trip : apparent_crossings(topology, trips)) lengths.push_back(trip.microseconds);
  return lengths;
}

TEST(Sites, AreSuspectedOnlyFromLargeGaps) {
  using testing::ElementsAre;
  using testing::IsEmpty;
  EXPECT_THAT(crossings_along({100, 10'000, 2000}), ElementsAre(10'000));
  EXPECT_THAT(crossings_along({100, 10'000, 150'000, 100}), ElementsAre(10'000, 150'000));
  EXPECT_THAT(crossings_along({100, 3000, 80'000}), ElementsAre(80'000));
  EXPECT_THAT(crossings_along({100, 5000, 100}), IsEmpty());
  EXPECT_THAT(crossings_along({3000, 9000, 4000}), IsEmpty());
  EXPECT_THAT(crossings_along({20'000, 21'000, 20'000}), IsEmpty());
}

/// A simulated group whose hosts have the numbers of a placement.
struct GroupAtSites {
  GroupAtSites(const ClusterOptions& options, const std::vector<int>& placement) : cluster(options) {
    std::map<int, int> machines;
    std::vector<int> places;
    for (const int host : placement) {
      if (!machines.contains(host)) machines[host] = cluster.add_machine(site_of_host(host));
      places.push_back(machines[host]);
    }
    job = cluster.add_job(places);
    for (Cluster::Rank* rank : job) rank->environment.transport.start_events({});
  }

  int warnings() const {
    int count = 0;
    for (Cluster::Rank* rank : job) {
      for (const LogEvent& event : rank->environment.transport.events(0))
        count += event.level == LogLevel::warning && event.message.find("TAKETURNS_SITE") != std::string::npos ? 1 : 0;
    }
    return count;
  }

  /// The most copies of the data that leave any site, with their headers and all that is sent again.
  double copies_in(const std::string& name, size_t size) {
    CheckedCall call(name, size, static_cast<int>(job.size()), Random(1));
    uint64_t before = 0;
    for (int repeat = 0; repeat < 3; ++repeat) {
      if (repeat == 1) before = cluster.uplink_bytes();
      call.prepare();
      cluster.time_call(job, std::bind_front(&CheckedCall::plan, &call));
      EXPECT_TRUE(call.is_right());
    }
    return static_cast<double>(cluster.uplink_bytes() - before) / 2 / static_cast<double>(size);
  }

  std::vector<std::vector<float>> sums(size_t count) {
    std::vector data(job.size(), std::vector<float>(count));
    cluster.time_call(job, [&](const Planner& planner, int rank) {
      std::ranges::generate(data[rank], [values = Random(rank)]() mutable { return values.uniform(); });
      return planner.all_reduce(bytes(data[rank]), DataType::float32, Reduction::sum);
    });
    return data;
  }

  Cluster cluster;
  Cluster::Job job;
};

constexpr ClusterOptions kDistantSites{.nic_rate = Rate::bits_per_second(10e9),
                                       .uplink_rate = Rate::bits_per_second(300e6),
                                       .crossing = 40ms,
                                       .states_sites = true};

TEST(Sites, ThatAreDistantSendOneCopyEachWay) {
  for (const std::vector<int>& hosts : {std::vector{4, 4}, std::vector{1, 5}}) {
    for (const std::string name : {"all_reduce", "broadcast"})
      EXPECT_LT(GroupAtSites(kDistantSites, alternating_placement(hosts)).copies_in(name, 8'000'000), 1.2) << name;
  }
}

TEST(Sites, ThatAreRacksKeepTrafficOffTheSpine) {
  const std::vector<int> placement = alternating_placement({4, 4, 4, 4}, 2);
  EXPECT_LT(GroupAtSites({.states_sites = true}, placement).copies_in("all_reduce", 8'000'000), 1.55);
  EXPECT_GT(GroupAtSites({}, placement).copies_in("all_reduce", 8'000'000), 7);
}

// The bits show the order of the sum.
TEST(Sites, ShapeASumOnlyIfTheyAreStated) {
  for_seeds(12, [](Random& random) {
    const std::vector<int> placement =
        random.chance(0.3) ? alternating_placement({3, 3, 3}) : at_random_sites(random_placement(random), random);
    ClusterOptions far{.round_trip = Duration(log_uniform(random, 2e4, 2e6)),
                       .jitter = 100us,
                       .loss = random.chance(0.5) ? 0.02 : 0,
                       .crossing = Duration(log_uniform(random, 1e7, 1e8)),
                       .seed = random.next()};
    const size_t count = random.chance(0.5) ? 1000 : 50'000;
    for (const bool states_sites : {false, true}) {
      far.states_sites = states_sites;
      EXPECT_TRUE(GroupAtSites(far, placement).sums(count) ==
                  GroupAtSites({.states_sites = states_sites}, placement).sums(count));
    }
  });
}

TEST(Sites, CostAJoinNothingIfTheyAreNotStated) {
  const auto packets_of_join = [](bool states_sites) {
    GroupAtSites group({.crossing = 20ms, .states_sites = states_sites}, alternating_placement({8, 8, 8}));
    group.cluster.pass(1s);
    return group.cluster.packets_sent();
  };
  EXPECT_EQ(packets_of_join(false), packets_of_join(true));
}

// With three sites in rotation, no rank has a neighbour of the join at its own.
TEST(Sites, ThatAreNotStatedDrawOneWarning) {
  for (const std::vector<int>& hosts : {std::vector{4, 4}, std::vector{1, 5}, std::vector{3, 3, 3}}) {
    for (const bool states_sites : {false, true}) {
      GroupAtSites group({.crossing = 20ms, .states_sites = states_sites}, alternating_placement(hosts));
      for (int repeat = 0; repeat < 2; ++repeat) group.sums(50'000);
      EXPECT_EQ(group.warnings(), states_sites ? 0 : 1) << hosts[0];
    }
  }
}

TEST(Sites, AreNotSuspectedWhereOneHostStallsAsItJoins) {
  for_seeds(20, [](Random& random) {
    const std::vector<int> placement = even_placement(6, 1);
    GroupAtSites group({.seed = random.next()}, placement);
    sim::Host& host = group.job[random.below(6)]->host;
    const Duration start = random.up_to(1ms);
    group.cluster.after(start, [&] { host.pause(); });
    group.cluster.after(start + 50ms, [&] { host.resume(); });
    EXPECT_TRUE(group.sums(1000) == GroupAtSites({}, placement).sums(1000));
    group.sums(50'000);
    EXPECT_EQ(group.warnings(), 0);
  });
}

// The data crosses once, and so do the closing tokens and their acknowledgements.
TEST(Sites, ASmallCallOfManyHostsTakesThreeCrossings) {
  GroupAtSites group(kDistantSites, alternating_placement({20, 20}));
  group.sums(100);
  group.cluster.pass(100ms);
  const Time began = group.cluster.now();
  group.sums(100);
  EXPECT_LT(group.cluster.now() - began, 3.5 * 20ms);
}

// The halves cross to be added and cross back, and then come the tokens and their acknowledgements.
TEST(Sites, ALargeSumTakesFourCrossings) {
  ClusterOptions options = kDistantSites;
  options.uplink_rate = options.nic_rate;
  GroupAtSites group(options, alternating_placement({4, 4}));
  for (int repeat = 0; repeat < 3; ++repeat) group.sums(10'000);
  const Time began = group.cluster.now();
  group.sums(10'000);
  EXPECT_LT(group.cluster.now() - began, 4.5 * 20ms);
}

void expect_join_to_fail(uint64_t machines, uint64_t odd_site, const std::string& cause) {
  SimulatedJob job(6, 1, {.timeout = kTimeout}, true, machines, 1, {.count = 2, .are_stated = true});
  job.stated_site = [odd_site](int) { return odd_site; };
  job.start(4);
  job.all_reduce_except(-1, 100);
  job.pass(1s);
  for (int rank = 0; rank < job.size(); ++rank) {
    EXPECT_THAT(job.error_of(rank), testing::AllOf(HasSubstr("rank 4"), HasSubstr(cause))) << rank;
    EXPECT_EQ(job.outcomes[rank].error.value().code(), ErrorCode::incompatible);
  }
}

TEST(Sites, MustBeStatedByAllRanksOrNone) { expect_join_to_fail(0, 0, "Set `site` on every rank or on none"); }

TEST(Sites, MustBeEqualOnOneHost) { expect_join_to_fail(4, 2, "are on one host, but state different sites"); }

}  // namespace
}  // namespace taketurns::collective
