// The work for a call must not grow with the number of calls that are under way.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

TEST(Backlogs, OfReceivesAreNotLookedAtForEachNewOne) {
  constexpr uint64_t kReceives = 2000;
  for (const bool has_death : {false, true}) {
    SimulatedJob job(3);
    job.pass(1s);
    if (has_death) job.kill_visibly(2);
    job.pass(2s);
    uint64_t looks = 0;
    for (uint64_t id = 1; id <= kReceives; ++id, job.pass(100us)) {
      const Completion completion{kTimeout, [](const auto&, int) {}, [&] { return ++looks, Attention(); }, id};
      job.hosts[0].run([&] { job.process(0).communicator->receive({}, Group::kAnySource, 0, {}, completion); });
    }
    EXPECT_LT(looks, 20 * kReceives) << has_death;
  }
}

enum class Queued : uint8_t { sums, held_sums, sends, receives };

// A busy rank is never silent only if the transport makes passes while its calls end.
TEST(Backlogs, EndInOrderOverManyPassesAndBeforeTheGroupHasClosed) {
  constexpr uint64_t kCalls = 20'000;
  for (const Queued queued : {Queued::sums, Queued::held_sums, Queued::sends, Queued::receives}) {
    for (const bool by_death : {false, true}) {
      if (by_death && queued == Queued::held_sums) continue;
      SCOPED_TRACE(testing::Message() << static_cast<int>(queued) << " " << by_death);
      SimulatedJob job(2);
      job.pass(1s);
      if (queued == Queued::held_sums) job.keep_place(0);
      Numbers data(kCalls);
      uint64_t ended = 0;
      uint64_t in_pass = 0;
      uint64_t most_in_pass = 0;
      job.hosts[0].run([&] {
        Process& process = job.process(0);
        for (uint64_t call = 0; call < kCalls; ++call) {
          const auto finish = [&, call](const std::optional<Error>& error, int) {
            EXPECT_TRUE(error && call == ended++);
            if (in_pass++ == 0) process.environment.post([&] { in_pass = 0; });
            most_in_pass = std::max(most_in_pass, in_pass);
          };
          const Completion completion{kTimeout, finish, [] { return Attention(); }, 3 + call};
          const Output block = bytes(data).subspan(4 * call, 4);
          if (queued == Queued::sends) {
            process.communicator->send(block, 1, 0, {}, completion);
          } else if (queued == Queued::receives) {
            process.communicator->receive(block, 1, 0, {}, completion);
          } else {
            process.communicator->submit(job.planner(0).all_reduce(block, DataType::int32, Reduction::sum), completion);
          }
        }
      });
      if (by_death) job.kill_visibly(1);
      job.pass(3s);
      std::optional<uint64_t> ended_when_closed;
      job.hosts[0].run([&] { job.process(0).close([&] { ended_when_closed = ended; }); });
      job.pass(3s);
      EXPECT_EQ(ended_when_closed, kCalls);
      EXPECT_LT(most_in_pass, 5000);
    }
  }
}

}  // namespace
}  // namespace taketurns::collective
