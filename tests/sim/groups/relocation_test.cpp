// Collectives that go on in other memory, at random moments before and while a late rank comes.
#include "collective/simulated_job.h"
#include "promises/seeds.h"

namespace taketurns::collective {
namespace {

/// One rank's buffers for a call, which lie in one stretch of memory: a block for each rank as input, and as output.
class MovingBuffers {
 public:
  MovingBuffers(int rank, int size, size_t block)
      : rank_(rank), size_(size), memory_(pattern(rank, 2 * size * block)) {}

  Plan plan(CallKind kind, const Planner& planner, int root) {
    const std::vector<Output> halves = split_evenly(bytes(memory_), 2);
    const std::vector<Input> in = split_evenly(Input(halves[0]), size_);
    const std::vector<Output> out = split_evenly(halves[1], size_);
    using enum CallKind;
    if (kind == all_reduce) return planner.all_reduce(halves[1], DataType::int32, Reduction::sum);
    if (kind == reduce) return planner.reduce(halves[1], DataType::int32, Reduction::sum, root);
    if (kind == reduce_scatter) return planner.reduce_scatter(in, out[0], DataType::int32, Reduction::sum);
    if (kind == broadcast) return planner.broadcast(halves[1], root);
    if (kind == all_gather) return planner.all_gather(out[rank_], out);
    if (kind == gather) return planner.gather(in[0], out, root);
    return kind == scatter ? planner.scatter(in, out[0], root) : planner.all_to_all(in, out);
  }

  /// The old memory is then filled with noise, which must be neither read nor changed.
  void try_to_move(Communicator& communicator) {
    if (!communicator.is_held_up()) return;
    Numbers next(memory_.size());
    Relocation relocation;
    relocation.add(bytes(memory_), bytes(next).data());
    if (!communicator.relocate(relocation)) return;
    expect_old_memory_untouched();
    old_ = std::exchange(memory_, std::move(next));
    if (seen.empty() || seen.back() != old_) seen.push_back(old_);
    std::ranges::fill(old_, kNoise);
  }

  void expect_old_memory_untouched() const { EXPECT_EQ(std::ranges::count(old_, kNoise), std::ssize(old_)); }
  const Numbers& memory() const { return memory_; }

  std::vector<Numbers> seen;  // The contents at the moves.

 private:
  static constexpr int32_t kNoise = 0x5a5a5a5a;

  int rank_;
  int size_;
  Numbers memory_;
  Numbers old_;
};

class Relocations : public testing::TestWithParam<CallKind> {
 protected:
  static std::vector<MovingBuffers> run(uint64_t seed, bool moves) {
    Random random(seed);
    const int size = 2 + static_cast<int>(random.below(6));
    const size_t block = std::array<size_t, 3>{100, 20'000, 150'000}[seed % 3];
    const auto root = static_cast<int>(random.below(size));
    const auto late = static_cast<int>(random.below(size));
    SimulatedJob job(size, seed);
    job.pass(1s);
    job.loss = seed % 2 == 0 ? 0.01 : 0;
    std::vector<MovingBuffers> buffers;
    buffers.reserve(size);
    for (int rank = 0; rank < size; ++rank) buffers.emplace_back(rank, size, block);
    const auto call = [&](int rank) {
      job.call(rank, [&, rank](const Planner& planner) { return buffers[rank].plan(GetParam(), planner, root); });
    };
    const auto move_for = [&](int rounds, Duration interval) {
      for (; rounds > 0; --rounds, job.pass(random.up_to(interval))) {
        for (int rank = 0; moves && rank < size; ++rank)
          job.hosts[rank].run([&, rank] { buffers[rank].try_to_move(*job.process(rank).communicator); });
      }
    };
    for (int rank = 0; rank < size; ++rank) {
      if (rank != late) call(rank);
    }
    move_for(10, 2ms);
    move_for(10, 1s);
    for (int rank = 0; rank < size; ++rank) EXPECT_EQ(buffers[rank].seen.empty(), !moves || rank == late) << rank;
    call(late);
    move_for(40, 3ms);
    job.pass(2s);
    for (int rank = 0; rank < size; ++rank) EXPECT_TRUE(job.has_succeeded(rank)) << job.error_of(rank);
    return buffers;
  }
};

TEST_P(Relocations, ChangeNoResultAndLeaveNoPartOfASum) {
  const bool is_sum = std::set{CallKind::all_reduce, CallKind::reduce, CallKind::reduce_scatter}.contains(GetParam());
  for (const uint64_t seed : seeds(6)) {
    SCOPED_TRACE(seed);
    const std::vector<MovingBuffers> still = run(seed, false);
    const std::vector<MovingBuffers> moved = run(seed, true);
    for (int rank = 0; rank < std::ssize(moved); ++rank) {
      const Numbers& result = still[rank].memory();
      EXPECT_TRUE(moved[rank].memory() == result) << rank;
      moved[rank].expect_old_memory_untouched();
      for (const Numbers& seen : moved[rank].seen)
        EXPECT_TRUE(!is_sum || seen == result || seen == pattern(rank, seen.size())) << rank;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Of, Relocations,
                         testing::Values(CallKind::all_reduce, CallKind::reduce, CallKind::reduce_scatter,
                                         CallKind::broadcast, CallKind::all_gather, CallKind::gather, CallKind::scatter,
                                         CallKind::all_to_all));

TEST(HeldUpCollectives, DoNotIncludeOneThatEveryRankHasCalled) {
  SimulatedJob job(6);
  job.pass(1s);
  for (int rank = 0; rank < job.size(); ++rank) job.all_reduce(rank, 4'000'000);
  for (job.pass(20ms); !job.outcomes[0].time; job.pass(1ms))
    job.hosts[0].run([&] { EXPECT_FALSE(job.process(0).communicator->is_held_up()); });
}

TEST(HeldUpCollectives, IncludeOneWhoseLateRankIsFrozenFarAway) {
  SimulatedJob job(8, 1, {.timeout = 5min});
  job.pass(1s);
  job.is_cut = [](int from, int to) { return from == 4 || to == 4; };
  job.all_reduce_except(4, 1'000'000);
  bool is_held_up = false;
  for (int step = 0; step < 50 && !is_held_up; ++step, job.pass(100ms))
    job.hosts[0].run([&] { is_held_up = job.process(0).communicator->is_held_up(); });
  EXPECT_TRUE(is_held_up);
}

}  // namespace
}  // namespace taketurns::collective
