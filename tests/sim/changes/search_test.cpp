// Whole jobs under random faults. --gtest_random_seed=N tries other seeds.
#include "changes/elastic_job.h"

namespace taketurns::collective {
namespace {

constexpr int kShards = 4;
constexpr uint64_t kSeedsPerShard = 40;

/// Faults that must cost no rank by themselves.
void damage_the_cluster(ElasticJob& job, Random random) {
  job.after(random.up_to(3s), [&job] { job.names.clear(); });
  for (int host = 0; host < job.size(); ++host) {
    const int nic = host + (random.chance(0.7) ? 0 : job.size());
    if (random.chance(0.2)) job.after(random.up_to(8s), [&job, nic] { job.dead_nics.insert(nic); });
  }
}

/// Each proxy closes its host's connections during a cut, as if the peers had ended.
void put_proxies_between(ElasticJob& job) {
  job.tcp.is_signed = false;
  job.tcp.has_ended = [&job, truly = job.tcp.has_ended](int watcher, const Witness::Card& card) {
    return truly(watcher, card) || job.is_cut(static_cast<int>(card.port), watcher);
  };
}

/// The finder has met a second process that claims the victim's rank.
void report_duplicate(ElasticJob& job, int finder, int victim) {
  if (finder == victim || !job.hosts[victim].is_alive()) return;
  job.hosts[finder].run([&job, finder, card = job.process(victim).monitor.card()] {
    Subscription subscription(job.process(finder).monitor, 1, 60s, true,
                              {[](int) { return std::nullopt; }, [](int) { return "a rank"; }});
    subscription.add(0, card);
    subscription.report_replaced(0);
  });
}

std::string history_of(const ElasticJob& job) {
  std::string text;
  for (const Career& career : job.careers) {
    text += fmt::format("host {}:", career.host);
    for (const Stay& stay : career.stays)
      text += fmt::format(" [{}: {} of {}, {} sums]", stay.generation, stay.rank, stay.members.size(), stay.applied);
    text += fmt::format(" {}\n", career.error ? career.error->what() : career.ended ? "ended" : "");
  }
  return text;
}

class Storm {
 public:
  /// With `only_kills`, every process that is not killed must go on. A `harsh` storm has further kinds of fault.
  Storm(uint64_t seed, bool only_kills, bool is_harsh, const SimulatedSites& sites = {}, bool has_anchor = false)
      : random_(seed),
        only_kills_(only_kills),
        is_harsh_(is_harsh),
        job(2 + pick(random_.chance(0.2) ? 14 : 6), seed, ElasticJob::kSilence, only_kills || random_.chance(0.8),
            is_harsh ? Conditions{2, 1 + static_cast<int>(seed % 3)}
                     : Conditions{.sites = sites, .anchor = has_anchor ? std::optional<int>(seed) : std::nullopt}) {
    job.count = random_.chance(0.2) ? 20'000 : 16;
    job.pause = 200ms;
    job.pass(1s);
    if (is_harsh) damage_the_cluster(job, random_.branch("cluster"));
    if (is_harsh && !only_kills && random_.chance(0.25)) put_proxies_between(job);
    job.loss = random_.chance(0.5) ? 0 : random_.uniform() * 0.1;
    job.delay = [this](int) {
      if (is_raging_ && random_.chance(0.05)) fuse_ = pick(20 * job.size());
      return random_.chance(0.1) ? random_.up_to(1500ms) : 0s;
    };
    // A fault strikes after some number of packets, and so mostly within a sum or a change.
    job.passes = [this](const sim::Datagram&) {
      if (is_raging_ && fuse_-- == 0) job.after(0s, [this] { strike(); });
      return true;
    };
    for (int faults = 1 + pick(6); faults > 0; --faults) {
      fuse_ = pick(30 * job.size());
      job.pass(random_.up_to(4s));
      if (!only_kills && random_.chance(0.6)) replace_one();
    }
    is_raging_ = false;
    job.pass(random_.up_to(6s));
    job.separate({});
    job.pass(25s);
  }

  std::string history() const { return log_ + history_of(job); }

 private:
  int pick(int bound) { return static_cast<int>(random_.below(bound)); }
  void note(const std::string& text) { log_ += fmt::format("{}: {}\n", to_string(job.now().time_since_epoch()), text); }

  void strike() {
    const int host = pick(job.size());
    const Duration length = random_.up_to(7s);
    const int kind = only_kills_ ? 0 : pick(is_harsh_ ? 7 : 4);
    if (kind == 0) {
      if (job.options().anchor == host) return;
      note(fmt::format("kill {}", host));
      job.kill(host);
    } else if (kind == 1) {
      if (!job.hosts[host].is_alive() || job.hosts[host].is_paused()) return;
      note(fmt::format("pause {} for {}", host, to_string(length)));
      job.hosts[host].pause();
      job.after(length, [this, host] { job.hosts[host].is_paused() ? job.hosts[host].resume() : void(); });
    } else if (kind == 4) {
      note(fmt::format("deafen {} for {}", host, to_string(length)));
      job.is_cut = [host](int, int to) { return to == host; };
      job.after(length, [this] { job.separate({}); });
    } else if (kind == 5) {
      note(fmt::format("duplicate {}", host));
      report_duplicate(job, pick(job.size()), host);
    } else if (kind == 6) {
      note(fmt::format("{} leaves", host));
      leavers_.insert(&job.career(host));
      job.leave(host);
    } else {
      std::set<int> side{host};
      for (int more = pick(job.size()); more > 0; --more) side.insert(pick(job.size()));
      note(fmt::format("cut {} off{} for {}", side, kind == 2 ? " one way" : "", to_string(length)));
      job.separate(side, kind == 2);
      job.after(length, [this] { job.separate({}); });
    }
  }

  void replace_one() {
    const std::vector<int> members = job.working();
    for (int host = 0; host < job.size() && !members.empty(); ++host) {
      if (!job.career(host).ended) continue;
      const int through = members[random_.below(members.size())];
      note(fmt::format("join {} through {}", host, through));
      if (is_harsh_ && random_.chance(0.3)) job.after(random_.up_to(400ms), [this, host] { job.kill(host); });
      job.join(host, through);
      return follow_applicant(job.career(host), through, job.now());
    }
  }

  /// Notes until when the member that it asks could have answered it, for long enough that no loss explains a silence.
  void follow_applicant(const Career& applicant, int through, Time able_since) {
    if (applicant.ended || applicant.error || !applicant.stays.empty()) return;
    const Career& member = job.career(through);
    const bool is_able = !member.ended && !member.error && !member.stays.empty() && !leavers_.contains(&member) &&
                         !job.hosts[through].is_paused() && !job.hosts[applicant.host].is_paused() &&
                         !job.is_cut(through, applicant.host) && !job.is_cut(applicant.host, through);
    if (!is_able) able_since = job.now();
    if (job.now() >= able_since + 600ms) unanswerable_for[&applicant] = {};
    unanswerable_for[&applicant] += 10ms;
    job.after(10ms, [=, this, &applicant] { follow_applicant(applicant, through, able_since); });
  }

  Random random_;
  bool only_kills_;
  bool is_harsh_;
  bool is_raging_ = true;
  int64_t fuse_ = -1;
  std::string log_;
  std::set<const Career*> leavers_;

 public:
  std::map<const Career*, Duration> unanswerable_for;
  ElasticJob job;
};

using ChangeSearch = testing::TestWithParam<int>;

uint64_t first_seed(int shard) { return kSeedsPerShard * (uint64_t{kShards} * GTEST_FLAG_GET(random_seed) + shard); }

void check_storms(uint64_t first, bool is_harsh, bool has_sites = false) {
  uint64_t changed = 0;
  for (uint64_t seed = first; seed < first + kSeedsPerShard && !testing::Test::HasFailure(); ++seed) {
    const bool only_kills = seed % 4 == 0;
    const Storm storm(
        seed, only_kills, is_harsh,
        has_sites ? SimulatedSites{2 + static_cast<int>(seed / 4 % 2), seed % 3 == 0, 12ms} : SimulatedSites());
    const ElasticJob& job = storm.job;
    SCOPED_TRACE(fmt::format("seed {}, loss {}, TCP {}\n{}", seed, job.loss, job.tcp.passes, storm.history()));
    ASSERT_EQ(check_record(job.careers), "");
    const std::vector<int> working = job.working();
    for (int host = 0; host < job.size(); ++host) {
      const Career& career = job.career(host);
      if (career.error) {
        const ErrorCode code = career.error->code();
        ASSERT_FALSE(only_kills) << host;
        const bool may_be_unanswered =
            career.stays.empty() && storm.unanswerable_for.at(&career) >= ElasticJob::kSilence - 600ms;
        ASSERT_TRUE(code == ErrorCode::excluded || code == ErrorCode::no_quorum ||
                    (code == ErrorCode::deadline && career.stays.empty()) ||
                    (code == ErrorCode::peer_silent && may_be_unanswered))
            << host;
      } else if (!career.ended) {
        ASSERT_THAT(working, testing::Contains(host));
        ASSERT_EQ(career.stays.back().members.size(), working.size());
      }
    }
    changed += !working.empty() && job.career(working.front()).stays.back().generation > 0 ? 1 : 0;
  }
  EXPECT_GT(changed, kSeedsPerShard / 3);
}

TEST_P(ChangeSearch, SurvivorsAgreeAndGoOnAndTheOthersAreTold) { check_storms(first_seed(GetParam()), false); }

TEST_P(ChangeSearch, SoTheyDoOnADamagedClusterWithFalseDeaths) { check_storms(first_seed(GetParam()), true); }

TEST_P(ChangeSearch, SoTheyDoAtSeveralSites) { check_storms(first_seed(GetParam()), false, true); }

TEST_P(ChangeSearch, AnAnchorOutlastsEveryStormAndIsInEveryGeneration) {
  const uint64_t first = first_seed(GetParam());
  for (uint64_t seed = first; seed < first + kSeedsPerShard && !HasFailure(); ++seed) {
    const Storm storm(seed, false, false, {}, true);
    const ElasticJob& job = storm.job;
    SCOPED_TRACE(fmt::format("seed {}, loss {}, TCP {}\n{}", seed, job.loss, job.tcp.passes, storm.history()));
    EXPECT_EQ(check_record(job.careers), "");
    const int anchor = job.options().anchor.value();
    EXPECT_THAT(job.working(), testing::Contains(anchor));
    for (const Career& career : job.careers) {
      EXPECT_FALSE(career.host == anchor && career.error);
      for (const Stay& stay : career.stays) EXPECT_THAT(stay.members, testing::Contains(job.hosts[anchor].address()));
    }
  }
}

// A quorum is always alive here, so no change may wait for its timeout.
TEST_P(ChangeSearch, TheFaultsOfOneHostExcludeNoOther) {
  const uint64_t first = first_seed(GetParam());
  for (uint64_t seed = first; seed < first + kSeedsPerShard; ++seed) {
    Random random(seed);
    const auto pick = [&](int bound) { return static_cast<int>(random.below(bound)); };
    const int each = 1 + pick(3);
    const int machines = seed == first ? 66 / each : 3 + pick(4);
    const int faulty = pick(machines);
    const int kind = pick(6);
    ElasticJob job(machines * each, seed, 4s, random.chance(0.8), {2, each});
    job.count = kind == 5 ? 2000 : 16;
    job.pause = seed == first ? 900ms : 300ms;
    job.pass(1s + random.up_to(1s));
    job.loss = random.chance(0.5) ? 0 : 0.03;
    damage_the_cluster(job, random.branch("cluster"));
    const int ways = 1 + pick(3);
    const auto is_hit = [=](int from, int to) {
      return from / each != to / each &&
             (((ways & 1) != 0 && from / each == faulty) || ((ways & 2) != 0 && to / each == faulty));
    };
    for (int host = faulty * each; host < (faulty + 1) * each; ++host) {
      job.after(random.up_to(1s), [&job, host, kind] {
        if (kind == 0) job.kill(host);
        if (kind == 1) job.leave(host);
        if (kind == 2) job.hosts[host].pause();
      });
    }
    if (kind == 3 || kind == 4) job.is_cut = is_hit;
    if (kind == 5) {
      job.passes = [&](const sim::Datagram& datagram) {
        return datagram.bytes.size() <= kMaxControlPacket ||
               !is_hit(job.host_of(datagram.from), job.host_of(datagram.to));
      };
    }
    const Duration length = 1s + random.up_to(15s);
    job.pass(length);
    job.passes = [](const sim::Datagram&) { return true; };
    job.separate({});
    for (sim::Host& host : job.hosts) host.resume();
    job.pass(8s);
    for (int host = faulty * each; host < (faulty + 1) * each; ++host) {
      if (!job.career(host).ended) continue;
      job.join(host, (host + each) % job.size());
      if (random.chance(0.3)) job.after(random.up_to(400ms), [&job, host] { job.kill(host); });
    }
    job.pass(12s);
    SCOPED_TRACE(fmt::format("seed {}: fault {} of {} on machine {} of {} ranks for {}, loss {}, TCP {}\n{}", seed,
                             kind, ways, faulty, each, to_string(length), job.loss, job.tcp.passes, history_of(job)));
    ASSERT_EQ(check_record(job.careers), "");
    const std::vector<int> working = job.working();
    std::vector<int> harmed;
    for (int host = 0; host < job.size(); ++host) {
      const Career& career = job.career(host);
      if (host / each == faulty && career.ended && (!career.error || !career.stays.empty())) continue;
      if (std::ranges::count(working, host) == 0 || career.longest_stall >= job.options().timeout)
        harmed.push_back(host);
    }
    EXPECT_THAT(harmed, testing::IsEmpty());
  }
}

// One side asks late, and by then may have seen the deaths of ranks that voted, at any step of their change.
TEST_P(ChangeSearch, DeathsThatShowAcrossALastingPartitionLetNoSecondSideGoOn) {
  const uint64_t first = first_seed(GetParam());
  uint64_t went_on = 0;
  for (uint64_t seed = first; seed < first + kSeedsPerShard; ++seed) {
    Random random(seed);
    const auto pick = [&](int bound) { return static_cast<int>(random.below(bound)); };
    const int size = 2 + pick(8);
    std::set<int> late;
    for (int more = 1 + pick(size - 1); more > 0; --more) late.insert(pick(size));
    int64_t fuse = -1;
    ElasticJob job(size, seed);
    const auto strike = [&] {
      const int host = pick(size);
      fuse = pick(10 * size);
      if (!job.hosts[host].is_alive() || job.hosts[host].is_paused()) return void(fuse = -1);
      if (random.chance(late.contains(host) ? 0.1 : 0.9)) return job.kill(host);
      job.hosts[host].pause();
      job.after(random.up_to(4s), [&job, host] { job.hosts[host].resume(); });
    };
    job.pause = 200ms;
    job.delay = [&](int host) {
      if (random.chance(0.1)) fuse = pick(20 * size);
      return late.contains(host) ? 3s + random.up_to(5s) : 0s;
    };
    job.passes = [&](const sim::Datagram&) {
      if (fuse-- == 0) job.after(0s, strike);
      return true;
    };
    job.pass(1s + random.up_to(200ms));
    job.separate(late, random.chance(0.3));
    job.show_deaths_across_cuts();
    for (int round = 0; round < 3; ++round) {
      job.pass(1s + random.up_to(2s));
      strike();
    }
    job.pass(15s);
    job.passes = [](const sim::Datagram&) { return true; };
    EXPECT_EQ(check_record(job.careers), "") << "seed " << seed;
    went_on += job.working().empty() ? 0 : 1;
  }
  EXPECT_GT(went_on, kSeedsPerShard / 4);
}

INSTANTIATE_TEST_SUITE_P(Shards, ChangeSearch, testing::Range(0, kShards));

TEST(ChangeRecord, TheCheckFindsPlantedFaults) {
  ElasticJob job(4);
  job.pass(1s);
  job.kill(0);
  job.pass(2s);
  const auto with = [&](const std::function<void(std::deque<Career>&)>& plant) {
    std::deque<Career> careers = job.careers;
    plant(careers);
    return check_record(careers);
  };
  EXPECT_EQ(with([](auto&) {}), "");
  EXPECT_THAT(with([](auto& careers) { careers[2].stays.at(1).members.pop_back(); }), HasSubstr("another list"));
  EXPECT_THAT(with([](auto& careers) { careers[2].stays.at(1).rank = 0; }), HasSubstr("taken twice"));
  EXPECT_THAT(with([](auto& careers) { ++careers[2].stays.at(0).applied; }), HasSubstr("other collectives"));
  EXPECT_THAT(with([](auto& careers) { careers[0].stays.at(0).succeeded += 2; }), HasSubstr("survivors dropped"));
}

}  // namespace
}  // namespace taketurns::collective
