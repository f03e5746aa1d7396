// New communicators and connections after the NICs have changed.
#include "fixture.h"
#include "nccl/handle.h"
#include "support/eventually.h"

namespace taketurns::nccl {
namespace {

using LostNics = PluginTest;

void lose_link(int number) {
  shell(fmt::format("ip link set far{0} down; while ip link show nic{0} | grep -q 'state UP'; do sleep 0.01; done",
                    number));
}

Identity listener_of(const Net& net, int device = 0) {
  HandleBytes handle;
  net.close_listener(net.listen(handle, device));
  return Handle::read(&handle).listener;
}

std::string addresses_of(const Net& net, int device = 0) { return listener_of(net, device).addresses({}); }

// NCCL counts the devices only once.
TEST_F(LostNics, EveryDeviceThatWasOfferedStaysUsable) {
  const bool permitted = run_in_own_network([&] {
    add_nic(0, "192.0.2.1/24");
    add_nic(1, "198.51.100.1/24");
    set("NCCL_SOCKET_IFNAME", "nic");
    ASSERT_EQ(Net(NCCL_PLUGIN).devices().size(), 2);
    const auto expect_both = [] {
      const Net net(NCCL_PLUGIN);
      for (const int device : {0, 1}) EXPECT_THAT(addresses_of(net, device), testing::StartsWith("198.51.100.1:"));
    };
    lose_link(0);
    expect_both();
    shell("ip link delete nic0");
    expect_both();
    set("NCCL_SOCKET_IFNAME", "=nic1");
    expect_both();
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(LostNics, ACommunicatorThatBeginsDuringAFlapKeepsTheInterface) {
  for (const auto& [variable, list] :
       {std::pair("NCCL_SOCKET_IFNAME", ""), {"NCCL_SOCKET_IFNAME", "nic0"}, {"TAKETURNS_INTERFACE", "nic0"}}) {
    set(variable, list);
    const bool permitted = run_in_own_network([&] {
      add_nic(0, "192.0.2.1/24");
      ASSERT_EQ(Net(NCCL_PLUGIN).devices().at(0).name, "nic0");
      lose_link(0);
      EXPECT_THAT(addresses_of(Net(NCCL_PLUGIN)), testing::StartsWith("192.0.2.1:"));
      shell("ip link delete nic0");  // As when its driver is loaded again.
      const Net net(NCCL_PLUGIN);
      add_nic(0, "192.0.2.2/24");
      EXPECT_THAT(addresses_of(net), testing::StartsWith("192.0.2.2:"));
    });
    if (!permitted) GTEST_SKIP() << "no network namespaces";
  }
}

TEST_F(LostNics, AHandleNamesEightAndFirstOneThatWorksNow) {
  set("NCCL_SOCKET_IFNAME", "ni");
  const bool permitted = run_in_own_network([&] {
    for (int nic = 0; nic < 8; ++nic) add_nic(nic, fmt::format("2001:db8:{}::1/64 nodad", nic + 1));
    lose_link(7);
    const Net net(NCCL_PLUGIN);
    HandleBytes first;
    void* listener = net.listen(first);  // It keeps the endpoint open.
    for (int nic = 0; nic < 8; ++nic) EXPECT_THAT(addresses_of(net), HasSubstr(fmt::format("db8:{}::1]", nic + 1)));
    shell("ip link set far7 up");
    for (int nic = 0; nic < 7; ++nic) lose_link(nic);
    EXPECT_TRUE(eventually([&] { return addresses_of(net).starts_with("[2001:db8:8::1]"); })) << addresses_of(net);
    net.close_listener(listener);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(LostNics, ADeprecatedAddressIsNotChosen) {
  set("NCCL_SOCKET_IFNAME", "=nic0");
  const bool permitted = run_in_own_network([&] {
    add_nic(0, "2001:db8::1/64 nodad");
    shell("ip addr add 2001:db8:dead::1/64 dev nic0 nodad preferred_lft 0");
    EXPECT_THAT(addresses_of(Net(NCCL_PLUGIN)), testing::StartsWith("[2001:db8::1]"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

}  // namespace
}  // namespace taketurns::nccl
