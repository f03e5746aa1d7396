// Which threads of a process could still start an operation.
#include "runtime/idle_threads.h"

#include <unistd.h>

#include <future>
#include <thread>

#include "collective/local_job.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

bool comes_to_be_idle(bool idle) {
  const std::array self{::gettid()};
  for (int look = 0; look < 10'000 && are_other_threads_idle(self) != idle; ++look) std::this_thread::sleep_for(1ms);
  return are_other_threads_idle(self) == idle;
}

TEST(IdleThreads, AreThoseThatOnlyAnotherThreadCanWake) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer has a thread that sleeps for a time";
#endif
  const LocalJob job(FlowTransport::udp, 2);
  std::promise<void> first;
  std::promise<void> second;
  std::jthread inner([&] {
    first.get_future().wait();
    second.get_future().wait_for(1h);
  });
  const std::jthread outer([&] { inner.join(); });
  EXPECT_TRUE(comes_to_be_idle(true));
  first.set_value();
  EXPECT_TRUE(comes_to_be_idle(false));
  second.set_value();
}

}  // namespace
}  // namespace taketurns
