// Sends that come before their receives. NCCL's proxy starts an operation on a connection only once the last one's
// sends are done, while the GPU runs ahead and tells the program that both are.
#include "fixture.h"
#include "support/eventually.h"

namespace taketurns::nccl {
namespace {

class LateReceiver : public PluginTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Versions, LateReceiver, testing::Values(8, 11), testing::PrintToStringParamName());

constexpr size_t kLarge = 1 << 20;

void send_one_by_one(const Net& net, void* sender, size_t size, int count) {
  for (int number = 1; number <= count; ++number) {
    std::vector bytes(size, static_cast<std::byte>(number));
    void* request = net.isend(sender, bytes);
    if (!eventually([&] { return net.test(request) >= 0; })) _exit(1);
  }
}

void expect_slices(const Net& net, void* receiver, size_t size, int count) {
  std::vector<std::byte> buffer(size);
  for (int number = 1; number <= count; ++number) {
    EXPECT_EQ(net.wait(net.irecv(receiver, buffer)), size);
    EXPECT_EQ(std::ranges::count(buffer, static_cast<std::byte>(number)), size);
  }
  net.close_receiver(receiver);
}

TEST_P(LateReceiver, GetsAllThatARootSentBeforeItVanishedWithItsNetwork) {
  set("TAKETURNS_SILENCE", "1000s");
  const bool permitted = run_in_own_network([&] {
    OtherRank root([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN, GetParam());
      static void* const sender = net.connect(first.receive());  // The leak checker must find it at the exit.
      send_one_by_one(net, sender, 128, 100);
      std::exit(0);
    });
    const Net net(NCCL_PLUGIN, GetParam());
    void* receiver = accept_from(net, root.bootstrap());
    ASSERT_EQ(root.join(), 0);
    drop_packets("");
    expect_slices(net, receiver, 128, 100);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

// The first slice is held up until the exit has begun, and the last four exceed what a receiver usually holds.
TEST_P(LateReceiver, GetsWhatTheProxyStartsOnlyWhileItsProcessExits) {
  const bool permitted = run_in_own_network([&] {
    OtherRank root([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN, GetParam());
      void* sender = net.connect(first.receive());
      first.send();
      first.receive();
      std::thread([&] { send_one_by_one(net, sender, kLarge, 8); }).detach();
      std::this_thread::sleep_for(300ms);
      first.send();
      std::exit(0);
    });
    const Net net(NCCL_PLUGIN, GetParam());
    void* receiver = accept_from(net, root.bootstrap());
    root.bootstrap().receive();
    drop_packets("udp length > 1000");
    root.bootstrap().send();
    root.bootstrap().receive();
    shell("nft flush ruleset");
    EXPECT_EQ(root.join(), 0);
    expect_slices(net, receiver, kLarge, 8);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(LateReceiver, HoldsOnlySoManyBytesAndSlices) {
  const Net net(NCCL_PLUGIN, GetParam());
  for (const auto& [size, held] : {std::pair{kLarge, 4}, {0, 1024}}) {
    const Link link(net);
    send_one_by_one(net, link.sender, size, held);
    std::vector<std::byte> bytes(size), buffer(size);
    void* next = net.isend(link.sender, bytes);
    std::this_thread::sleep_for(200ms);
    ASSERT_EQ(net.test(next), -1);
    net.wait(net.irecv(link.receiver, buffer));
    EXPECT_EQ(net.wait(next), size);
    net.close_sender(link.sender);
    net.close_receiver(link.receiver);
  }
}

using Exiting = PluginTest;

TEST_F(Exiting, DoesNotWaitForAProxyThatNeverStops) {
  static std::atomic<bool> has_drained = false;
  const auto carry_for_ever = [](const Bootstrap& other, std::atomic<bool>& has_begun) {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    for (int i = 0; i < 4; ++i) connect_both_ways(net, other, channels);
    for (; !has_drained; has_begun = true) carry(channels, mixed_slices());
  };
  std::atomic<bool> has_begun = false;
  OtherRank other([&](const Bootstrap& first) {
    // This runs after the plugin's handler. The leak checker comes last, and cannot judge threads that are in mid-call.
    static std::thread proxy;
    std::atexit([] {
      has_drained = true;
      proxy.join();
    });
    proxy = std::thread([&] { carry_for_ever(first, has_begun); });
    while (!has_begun) std::this_thread::sleep_for(1ms);
    std::exit(0);
  });
  EXPECT_EQ(error_of([&] { carry_for_ever(other.bootstrap(), has_begun); }).result, Result::remote_error);
  EXPECT_EQ(other.join(), 0);
}

}  // namespace
}  // namespace taketurns::nccl
