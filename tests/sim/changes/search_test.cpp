// Whole jobs under random faults. --gtest_random_seed=N tries other seeds.
#include "changes/elastic_job.h"

namespace taketurns::collective {
namespace {

constexpr int kShards = 4;
constexpr uint64_t kSeedsPerShard = 40;

class Storm {
 public:
  /// With `only_kills`, every process that is not killed must go on.
  Storm(uint64_t seed, bool only_kills)
      : random_(seed),
        only_kills_(only_kills),
        job(2 + pick(random_.chance(0.2) ? 14 : 6), seed, ElasticJob::kSilence, only_kills || random_.chance(0.8)) {
    job.count = random_.chance(0.2) ? 20'000 : 16;
    job.pause = 200ms;
    job.pass(1s);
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

  std::string history() const {
    std::string text = log_;
    for (const Career& career : job.careers) {
      text += fmt::format("host {}:", career.host);
      for (const Stay& stay : career.stays)
        text += fmt::format(" [{}: {} of {}, {} sums]", stay.generation, stay.rank, stay.members.size(), stay.applied);
      text += fmt::format(" {}\n", career.error ? career.error->what() : career.ended ? "killed" : "");
    }
    return text;
  }

 private:
  int pick(int bound) { return static_cast<int>(random_.below(bound)); }
  void note(const std::string& text) { log_ += fmt::format("{}: {}\n", to_string(job.now().time_since_epoch()), text); }

  void strike() {
    const int host = pick(job.size());
    const Duration length = random_.up_to(7s);
    const int kind = only_kills_ ? 0 : pick(4);
    if (kind == 0) {
      note(fmt::format("kill {}", host));
      job.kill(host);
    } else if (kind == 1) {
      if (!job.hosts[host].is_alive() || job.hosts[host].is_paused()) return;
      note(fmt::format("pause {} for {}", host, to_string(length)));
      job.hosts[host].pause();
      job.after(length, [this, host] { job.hosts[host].is_paused() ? job.hosts[host].resume() : void(); });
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
      return job.join(host, through);
    }
  }

  Random random_;
  bool only_kills_;
  bool is_raging_ = true;
  int64_t fuse_ = -1;
  std::string log_;

 public:
  ElasticJob job;
};

using ChangeSearch = testing::TestWithParam<int>;

TEST_P(ChangeSearch, SurvivorsAgreeAndGoOnAndTheOthersAreTold) {
  const uint64_t first = kSeedsPerShard * (uint64_t{kShards} * GTEST_FLAG_GET(random_seed) + GetParam());
  uint64_t changed = 0;
  for (uint64_t seed = first; seed < first + kSeedsPerShard && !HasFailure(); ++seed) {
    const bool only_kills = seed % 4 == 0;
    const Storm storm(seed, only_kills);
    const ElasticJob& job = storm.job;
    SCOPED_TRACE(fmt::format("seed {}, loss {}, TCP {}\n{}", seed, job.loss, job.tcp.passes, storm.history()));
    ASSERT_EQ(check_record(job.careers), "");
    const std::vector<int> working = job.working();
    for (int host = 0; host < job.size(); ++host) {
      const Career& career = job.career(host);
      if (career.error) {
        const ErrorCode code = career.error->code();
        ASSERT_FALSE(only_kills) << host;
        ASSERT_TRUE(code == ErrorCode::excluded || code == ErrorCode::no_quorum ||
                    ((code == ErrorCode::deadline || code == ErrorCode::peer_silent) && career.stays.empty()))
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

// One side asks late, and by then may have seen the deaths of ranks that voted, at any step of their change.
TEST_P(ChangeSearch, DeathsThatShowAcrossALastingPartitionLetNoSecondSideGoOn) {
  const uint64_t first = kSeedsPerShard * (uint64_t{kShards} * GTEST_FLAG_GET(random_seed) + GetParam());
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
