// A receiver that ends without its exit handlers, between two of its receives.
#include <fmt/format.h>

#include "fixture.h"
#include "nccl/handle.h"
#include "support/known_fault.h"

namespace taketurns::nccl {
namespace {

using QuickExit = PluginTest;

TEST_F(QuickExit, OpenBugFailsAReceivedSendIfALaterReceiveIsPosted) {
  set("TAKETURNS_SILENCE", "10s");
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      void* receiver = accept_from(net, first);
      std::array<std::byte, 100> earlier, later;
      void* request = net.irecv(receiver, earlier);
      net.irecv(receiver, later);
      first.send();
      net.wait(request);
      _exit(0);
    });
    const Net net(NCCL_PLUGIN);
    const HandleBytes handle = other.bootstrap().receive();
    void* sender = net.connect(handle);
    other.bootstrap().receive();
    drop_packets(fmt::format("udp sport {}", Handle::read(&handle).listener.port));
    std::array<std::byte, 100> bytes{};
    void* request = net.isend(sender, bytes);
    std::this_thread::sleep_for(1s);
    shell("nft flush ruleset");
    bool has_failed = false;
    try {
      net.wait(request);
    } catch (const NetError&) {
      has_failed = true;
    }
    EXPECT_EQ(other.join(), 0);
    expect_known_fault(has_failed, "the send failed although it was received", Shows::by_chance);
    net.close_sender(sender);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

}  // namespace
}  // namespace taketurns::nccl
