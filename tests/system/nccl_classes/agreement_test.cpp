// Both ends in one thread over the mock, with classes that change at random. Every run replays from its seed.
#include <gmock/gmock.h>

#include "mock_plugin.h"
#include "promises/seeds.h"

namespace taketurns::nccl::classes {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

MockPlugin random_mock(uint64_t seed) {
  draws.seed(seed);
  return {.is_rendezvous = below(2) == 0,
          .max_group = below(4) == 0 ? 1 : 8,
          .room = below(2) == 0 ? 1 + below(4) : SIZE_MAX,
          .reluctance = 30 * below(3)};
}

/// Carries so many receives, or stops short of the last few.
void carry(size_t receives, size_t abandoned = 0, int group_count = 1) {
  const Traffic traffic(draws(), receives, 1 + static_cast<int>(below(mock.max_group)), 100, group_count);
  const Communicator one, other;
  HandleBytes handle;
  void* const listener = other.listen(handle);
  std::optional<End> sender, receiver;
  while (!sender || !receiver) {
    if (void* comm = sender ? nullptr : one.try_connect(handle)) sender.emplace(one.net, comm, true, traffic);
    if (void* comm = receiver ? nullptr : other.try_accept(listener)) receiver.emplace(other.net, comm, false, traffic);
  }
  for (int idle_turns = 0; receiver->left() > abandoned || (abandoned == 0 && sender->left() > 0);) {
    End& end = below(2) == 0 ? *sender : *receiver;
    const size_t before = end.left();
    // Long turns let one end run as far ahead as it can.
    for (size_t steps = 1 + below(below(20) == 0 ? 1000 : 10); steps > 0; --steps) end.step();
    idle_turns = end.left() == before ? idle_turns + 1 : 0;
    ASSERT_LT(idle_turns, 20'000) << "the ends wait for each other";
  }
}

TEST(ClassAgreement, EveryByteArrivesWhateverTheInnerPluginDoes) {
  int optional_receives = 0;
  for (const uint64_t seed : seeds(200)) {
    SCOPED_TRACE(seed);
    install(random_mock(seed));
    ASSERT_NO_THROW(carry(500));
    EXPECT_GT(mock.slices[low], mock.slices[high] / 10);
    ASSERT_EQ(mock.open_objects, 0);
    optional_receives += mock.optional_receives;
  }
  EXPECT_GT(optional_receives, 0);
}

// A receive that waits for its head's confirmation is overtaken by the other group's.
TEST(ClassAgreement, GroupsOfOneConnectionMayOvertakeEachOtherOverVerbs) {
  for (const uint64_t seed : seeds(100)) {
    SCOPED_TRACE(seed);
    draws.seed(seed);
    install({.is_rendezvous = true, .reluctance = 30 * below(2)});
    ASSERT_NO_THROW(carry(600, 0, 2 + static_cast<int>(below(2))));
    EXPECT_GT(mock.slices[low], mock.slices[high] / 20);
  }
}

TEST(ClassAgreement, AnAbortAtAnyPointFreesEverything) {
  for (const uint64_t seed : seeds(100)) {
    install(random_mock(seed));
    carry(150, 1 + below(150));
    ASSERT_EQ(mock.open_objects, 0) << seed;
  }
}

TEST(ClassAgreement, AnInnerFailureAtAnyCallReachesTheCaller) {
  int calls = 0;
  for (const uint64_t seed : seeds(400)) {
    install(random_mock(seed));
    mock.calls_left = calls++;
    EXPECT_THAT([] { carry(150); }, testing::Throws<NetError>(testing::Field(&NetError::result, Result::remote_error)));
    ASSERT_EQ(mock.open_objects, 0) << seed;
  }
}

TEST(ClassAgreement, AnInnerFailureToCloseReachesTheCaller) {
  install({});
  const Communicator one;
  const NetV11& net = one.net;
  HandleBytes handle;
  void *listener = one.listen(handle), *sender = nullptr, *receiver = nullptr, *region = nullptr, *context = nullptr;
  while (sender == nullptr) sender = one.try_connect(handle);
  while (receiver == nullptr) receiver = one.try_accept(listener);
  Net::check(net.register_memory(sender, &handle, sizeof handle, kHostMemory, &region));
  Net::check(net.init(&context, 2, nullptr, Net::write_log, nullptr));
  mock.result_of_closing = Result::system_error;
  EXPECT_EQ(net.deregister_memory(sender, region), Result::system_error);
  EXPECT_EQ(net.close_sender(sender), Result::system_error);
  EXPECT_EQ(net.close_listener(one.listen(handle)), Result::system_error);
  EXPECT_EQ(net.finalize(context), Result::system_error);
  mock.result_of_closing = Result::success;
  EXPECT_EQ(net.close_receiver(receiver), Result::success);
}

TEST(ClassAgreement, ADamagedAnnouncementIsAnError) {
  install({.damages_announcements = true});
  EXPECT_THAT([] { carry(200); }, ThrowsMessage<NetError>(HasSubstr("in place of the peer's next classes")));
}

}  // namespace
}  // namespace taketurns::nccl::classes
