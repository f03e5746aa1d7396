// Connections that never open.
#include <fmt/format.h>

#include "fixture.h"
#include "nccl/handle.h"
#include "support/eventually.h"

namespace taketurns::nccl {
namespace {

class Connecting : public PluginTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Versions, Connecting, testing::Values(8, 11), testing::PrintToStringParamName());

TEST_P(Connecting, AcceptFailsOnceItsSenderHasGivenUpAndNoOtherDoes) {
  for (const bool sender_stays : {true, false}) {
    set("TAKETURNS_SILENCE", "3s");
    const bool permitted = run_in_own_network([&] {
      drop_packets("meta l4proto udp");
      const OtherRank sender([&](const Bootstrap& first) {
        const Net net(NCCL_PLUGIN, GetParam());
        HandleBytes own;
        if (sender_stays) net.listen(own);
        error_of([&] { net.connect(first.receive()); });
        if (sender_stays) first.receive();
      });
      const Net net(NCCL_PLUGIN, GetParam());
      HandleBytes handle, unused;
      void *listener = net.listen(handle), *patient = net.listen(unused);
      sender.bootstrap().send(handle);
      const NetError error = error_of([&] { eventually([&] { return net.try_accept(listener) != nullptr; }); });
      EXPECT_EQ(error.result, Result::remote_error);
      EXPECT_THAT(error.what(), AllOf(HasSubstr("127.0.0.1"), HasSubstr("has given up connecting")));
      EXPECT_EQ(net.try_accept(patient), nullptr);
      for (void* each : {listener, patient}) net.close_listener(each);
    });
    if (!permitted) GTEST_SKIP() << "no network namespaces";
  }
}

TEST_P(Connecting, AcceptGivesUpOnASenderThatNeverComesButCountsFromItsFirstCall) {
  set("TAKETURNS_ACCEPT_TIMEOUT", "1s");
  const Net net(NCCL_PLUGIN, GetParam());
  HandleBytes handle, unused;
  void *early = net.listen(handle), *listener = net.listen(unused);
  const auto began = std::chrono::steady_clock::now();
  const NetError error = error_of([&] { eventually([&] { return net.try_accept(listener) != nullptr; }); });
  EXPECT_GE(std::chrono::steady_clock::now() - began, 900ms);
  EXPECT_EQ(error.result, Result::remote_error);
  EXPECT_THAT(error.what(), AllOf(HasSubstr("no sender has come"), HasSubstr("TAKETURNS_ACCEPT_TIMEOUT")));
  net.close_listener(listener);
  void* const sender = net.connect(handle);
  net.close_receiver(net.accept(early));
  net.close_sender(sender);
}

// The same happens where each host has the first address, as with docker0's.
TEST_P(Connecting, OutlastsAPauseOfAPeerOneOfWhoseAddressesSeemsClosed) {
  set("NCCL_SOCKET_IFNAME", "nic");
  set("TAKETURNS_SILENCE", "1000s");
  for (const int signal : {SIGSTOP, SIGKILL}) {
    const bool permitted = run_in_own_network([&] {
      add_nic(0, "192.0.2.1/24");
      add_nic(1, "198.51.100.1/24");
      const OtherRank other([](const Bootstrap& first) {
        const Net net(NCCL_PLUGIN, GetParam());
        accept_from(net, first);
        first.receive();
      });
      HandleBytes handle = other.bootstrap().receive();
      const Identity listener = Handle::read(&handle).listener;
      ASSERT_THAT(listener.addresses({}), testing::StartsWith("192.0.2.1:"));
      drop_packets("ip ttl 0");
      shell(
          fmt::format("nft 'add rule ip faults in ip daddr 192.0.2.1 udp dport {} reject; "
                      "add rule ip faults in ip daddr 192.0.2.1 tcp dport {} reject with tcp reset'",
                      listener.port, listener.witness_port));
      kill(other.process(), signal);
      const Net net(NCCL_PLUGIN, GetParam());
      const auto is_connected = [&] { return net.try_connect(handle) != nullptr; };
      if (signal == SIGKILL) {
        EXPECT_THAT(error_of([&] { eventually(is_connected); }).what(), HasSubstr("ports are closed"));
        return;
      }
      EXPECT_FALSE(eventually(is_connected, 6s));
      kill(other.process(), SIGCONT);
      net.close_sender(net.connect(handle));
    });
    if (!permitted) GTEST_SKIP() << "no network namespaces";
  }
}

TEST_P(Connecting, NamesARankThatDiedBeforeItWasDialled) {
  set("TAKETURNS_SILENCE", "1000s");
  const bool permitted = run_in_own_network([&] {
    OtherRank dead([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN, GetParam());
      HandleBytes handle;
      net.listen(handle);
      first.send(handle);
      _exit(0);
    });
    HandleBytes handle = dead.bootstrap().receive();
    const std::string name = fmt::format("process {} on ", dead.process());
    dead.join();
    const Net net(NCCL_PLUGIN, GetParam());
    const NetError error = error_of([&] { eventually([&] { return net.try_connect(handle) != nullptr; }); });
    EXPECT_EQ(error.result, Result::remote_error);
    EXPECT_THAT(error.what(), AllOf(HasSubstr(name), HasSubstr("ports are closed")));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

constexpr std::array kFirewalls{"Icmp", "IcmpForUdp", "Resets"};
/// The parameter is what a firewall does with UDP and with TCP.
class RejectedDial : public PluginTest, public testing::WithParamInterface<std::pair<std::string, std::string>> {};
INSTANTIATE_TEST_SUITE_P(Firewalls, RejectedDial,
                         testing::Values(std::pair("reject", "reject"), std::pair("reject", "drop"),
                                         std::pair("drop", "reject with tcp reset")),
                         [](const auto& each) { return kFirewalls[each.index]; });

TEST_P(RejectedDial, IsNoDeath) {
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      accept_from(net, first);
      first.receive();
    });
    drop_packets("ip ttl 0");
    shell(fmt::format("nft 'add rule ip faults in meta l4proto udp {}; add rule ip faults in tcp flags & rst == 0 {}'",
                      GetParam().first, GetParam().second));
    const Net net(NCCL_PLUGIN);
    HandleBytes handle = other.bootstrap().receive();
    EXPECT_FALSE(eventually([&] { return net.try_connect(handle) != nullptr; }, 5s));
    shell("nft flush ruleset");
    net.close_sender(net.connect(handle));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

}  // namespace
}  // namespace taketurns::nccl
