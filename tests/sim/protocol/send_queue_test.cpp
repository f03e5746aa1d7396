#include "stream/send_queue.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

/// A queue whose messages are all in flight.
class SentMessages : public testing::Test {
 protected:
  static constexpr uint64_t kCount = 100;
  static constexpr Credit kPlenty{.messages_below = 1000, .starting_below = 1'000'000};

  SentMessages() {
    for (uint64_t i = 0; i < kCount; ++i) {
      queue.push({bytes}, false);
      queue.take(sent.emplace_back(queue.peek(1000, kPlenty).value()));
    }
  }
  void lose_all() {
    for (const Fragment& fragment : sent) queue.on_lost(fragment, {});
  }
  void expect_idle() {
    EXPECT_FALSE(queue.blocked_since());
    EXPECT_FALSE(queue.peek(1000, kPlenty));
    EXPECT_EQ(queue.unreceived(), Bytes());
  }

  const std::array<std::byte, 10> bytes{};
  SendQueue queue{{}, {}};
  std::vector<Fragment> sent;
};

TEST_F(SentMessages, AreNotBlockedByLostCopiesOnceCommitted) {
  queue.release_before(kCount);
  lose_all();
  expect_idle();
}

TEST_F(SentMessages, AreNotSentAgainOnceHandedOver) {
  queue.on_handed_over(kCount);
  lose_all();
  expect_idle();
}

TEST_F(SentMessages, AreNoLongerLostOnceHandedOver) {
  lose_all();
  ASSERT_TRUE(queue.blocked_since());
  queue.on_handed_over(kCount);
  expect_idle();
}

}  // namespace
}  // namespace taketurns
