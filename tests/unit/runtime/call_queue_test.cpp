#include "engine/call_queue.h"

#include <gmock/gmock.h>

#include <deque>
#include <latch>

#include "endpoint_pair.h"
#include "engine/waiters.h"

namespace taketurns {
namespace {

TEST(CallQueue, RunsEveryCallOnceAndAlone) {
  CallQueue calls;
  int total = 0;
  {
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int own = 0, expected = 1; expected <= 1000; ++expected) {
          calls.run([&] { total += calls.is_owner() ? 1 : 0, ++own; });
          ASSERT_EQ(own, expected);
          if (expected % 100 != 0) continue;
          calls.enter();
          ++total;
          calls.yield();
          ++total;
          calls.leave();
        }
        EXPECT_FALSE(CallQueue::owns_any());
      });
    }
  }
  EXPECT_EQ(total, 8 * 1020);
}

TEST(CallQueue, ABusyOwnerRunsTheCallsOfOthers) {
  CallQueue calls;
  std::thread::id runner;
  calls.enter();
  const std::jthread caller([&] { calls.run([&] { runner = std::this_thread::get_id(); }); });
  while (runner == std::thread::id()) calls.yield();
  calls.leave();
  EXPECT_EQ(runner, std::this_thread::get_id());
}

TEST(Waiters, AChangeTriesOnlyTheCallsThatWaitForItsSubject) {
  Waiters waiters;
  std::vector<WaitSubject> subjects(1000);
  std::deque<Waiter> calls;
  size_t attempts = 0;
  const WaitSubject* changed = nullptr;
  for (WaitSubject& subject : subjects)
    waiters.add(calls.emplace_back([&] { return ++attempts, changed == &subject; }, &subject));
  const Time start = std::chrono::steady_clock::now();
  for (size_t index = 0; index < subjects.size(); ++index) {
    waiters.on_change(*(changed = &subjects[index]));
    waiters.check();
    ASSERT_TRUE(calls[index].is_over());
  }
  const auto sweeps = 1 + (std::chrono::steady_clock::now() - start) / 50ms;
  EXPECT_LE(attempts, (1 + sweeps) * subjects.size());
}

TEST_F(EndpointPair, ServesAThreadAtEachEndOfManyStreams) {
  std::vector<std::jthread> threads;
  for (int stream = 0; stream < 100; ++stream) {
    const std::string name = std::to_string(stream);
    threads.emplace_back([=, this] {
      Sender sender = left_.open_sender(right_.address(), name);
      for (int index = 0; index < 20; ++index)
        sender.send(random_bytes(100, stream + index), kPatient), sender.flush(kPatient);
    });
    threads.emplace_back([=, this] {
      Receiver receiver = right_.open_receiver(name);
      for (int index = 0; index < 20; ++index) {
        const Message message = receiver.receive(kPatient);
        EXPECT_EQ(to_vector(message.payload.bytes), random_bytes(100, stream + index));
        receiver.commit(message.end, kPatient);
      }
    });
  }
}

}  // namespace
}  // namespace taketurns
