// Jobs with a rank on a host that takes in few packets, has a long queue or often loses its core.
#include <fmt/format.h>

#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

/// A limit on the packets toward one rank, behind a queue. What it has queued reaches the rank late.
class SlowHost {
 public:
  SlowHost(SimulatedJob& job, int rank) : job_(job), rank_(rank) {
    job.passes = [this](const sim::Datagram& datagram) { return passes(datagram); };
  }

  /// Returns how many packets the rank is offered meanwhile.
  int pass(Duration time) {
    offered_ = 0;
    job_.pass(time);
    return offered_;
  }

  Duration cost{};  ///< Of each packet. With none, the host is not slow.
  int queue = 0;
  bool is_cut_off = false;

 private:
  bool passes(const sim::Datagram& datagram) {
    const bool is_for_it = job_.host_of(datagram.to) == rank_;
    if (is_releasing_ || (!is_for_it && job_.host_of(datagram.from) != rank_)) return true;
    offered_ += is_for_it ? 1 : 0;
    if (is_cut_off || !is_for_it || cost == Duration{}) return !is_cut_off;
    const Duration wait = std::max(free_at_ - job_.now(), Duration{});
    if (wait >= cost * queue) return false;
    free_at_ = job_.now() + wait + cost;
    job_.after(wait + cost,
               [this, late = datagram, bytes = Blob(datagram.bytes.begin(), datagram.bytes.end())]() mutable {
                 late.bytes = bytes;
                 is_releasing_ = true;
                 job_.inject(late);
                 is_releasing_ = false;
               });
    return false;
  }

  SimulatedJob& job_;
  const int rank_;
  Time free_at_{};
  int offered_ = 0;
  bool is_releasing_ = false;
};

void lose_core_until(SimulatedJob& job, int rank, Duration absence, Time end) {
  if (job.now() >= end) return;
  job.hosts[rank].pause();
  job.after(absence, [=, &job] { job.hosts[rank].resume(); });
  job.after(absence * 9 / 8, [=, &job] { lose_core_until(job, rank, absence, end); });
}

void expect_a_sum_within(SimulatedJob& job, Duration limit) {
  job.outcomes.assign(job.size(), {});
  job.all_reduce_except(-1, 10);
  const auto has_ended = [](const auto& outcome) { return outcome.time.has_value(); };
  for (const Time end = job.now() + limit; job.now() < end && !std::ranges::all_of(job.outcomes, has_ended);)
    job.pass(10ms);
  job.expect_sums(10);
}

class SlowHostSearch : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowHostSearch, testing::Range<uint64_t>(0, 24));

// The host takes in about as many packets as each of a dozen jobs could count on, on a real one.
TEST_P(SlowHostSearch, FailsNoRankAndIsSentLittleOnceTheCauseHasPassed) {
  Random random(GetParam());
  SimulatedJob job(static_cast<int>(8 + random.below(17)), GetParam(), {.timeout = 60s});
  const auto rank = static_cast<int>(random.below(job.size()));
  SlowHost host(job, rank);
  host.cost = 5ms + random.up_to(5ms);
  host.queue = std::array{8, 30, 100}[random.below(3)];
  SCOPED_TRACE(fmt::format("{} ranks, {} for a packet, a queue of {}", job.size(), to_string(host.cost), host.queue));
  expect_a_sum_within(job, 20s);

  const Duration fault = 500ms + random.up_to(3s);
  host.is_cut_off = random.chance(0.5);
  if (!host.is_cut_off) lose_core_until(job, rank, 20ms + random.up_to(200ms), job.now() + fault);
  job.after(fault, [&host] { host.is_cut_off = false; });
  expect_a_sum_within(job, fault + 10s);

  host.pass(15s);
  std::array<int, 15> each_second{};
  std::ranges::generate(each_second, [&] { return host.pass(1s); });
  std::ranges::sort(each_second);
  EXPECT_LT(each_second[each_second.size() / 2], 10);
  host.cost = {};
  for (int call = 0; call < 3; ++call) expect_a_sum_within(job, 20ms);
}

TEST(LateRank, IsNotMissingWhileItsEndpointAnswers) {
  SimulatedJob job(3, 1, {.timeout = kTimeout, .silence = 2s, .all_listening = true});
  job.hosts[1].kill();
  job.opens_at_start = false;
  job.start(1);
  job.all_reduce_except(1, 10);
  job.pass(5s);
  job.regroup(1);
  job.all_reduce(1, 10);
  job.pass(2s);
  job.expect_sums(10);
}

}  // namespace
}  // namespace taketurns::collective
