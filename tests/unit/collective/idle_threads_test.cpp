// Which threads of a process could still start an operation.
#include "os/idle_threads.h"

#include <unistd.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "collective/local_job.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

bool comes_to_be_idle(bool idle) {
  const std::array self{::gettid()};
  ThreadWatch watch;
  watch.look(self);
  for (int look = 0; look < 10'000; ++look, std::this_thread::sleep_for(1ms)) {
    if ((watch.look(self) == ThreadActivity::idle) == idle) return true;
  }
  return false;
}

TEST(IdleThreads, AreNotThoseThatWakeEachOther) {
  std::mutex mutex;
  std::condition_variable changed;
  int turn = 0;
  const auto take_turns = [&](int own) {
    for (std::unique_lock lock(mutex); turn >= 0; changed.notify_one()) {
      changed.wait(lock, [&] { return turn == own || turn < 0; });
      if (turn == own) turn = 1 - own;
    }
  };
  const std::jthread first(take_turns, 0);
  const std::jthread second(take_turns, 1);
  const std::array self{::gettid()};
  ThreadWatch watch;
  for (const Time end = std::chrono::steady_clock::now() + 1s; std::chrono::steady_clock::now() < end;)
    EXPECT_NE(watch.look(self), ThreadActivity::idle);
  const std::lock_guard lock(mutex);
  turn = -1;
  changed.notify_all();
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
