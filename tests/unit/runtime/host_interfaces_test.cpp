#include "sockets/host_interfaces.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/despite_exceptions.h"
#include "group/host_id.h"
#include "sockets/socket_address.h"
#include "sockets/socket_network.h"
#include "support/own_network.h"

namespace taketurns {
namespace {

TEST(HostInterfaces, ListTheBestAddressFirst) {
  if (geteuid() != 0) GTEST_SKIP() << "It needs root";
  std::thread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(std::system("set -e; ip link add nic type bridge; add='ip address add dev nic';"
                          "$add 169.254.1.1/16; $add 198.51.100.1/32 scope link; $add 192.0.2.1/24;"
                          "$add 203.0.113.1/24 label nic:1;"
                          "$add 2001:db8::1/64 nodad; $add 2001:db8::2/64 nodad preferred_lft 0; $add 2001:db8::3/64"),
              0);
    std::vector<std::string> listed;
    for (const auto& [name, address] : interface_addresses()) listed.push_back(name + " " + to_string(address));
    EXPECT_THAT(listed, testing::ElementsAre("nic 192.0.2.1:0", "nic 169.254.1.1:0", "nic 198.51.100.1:0",
                                             "nic [2001:db8::1]:0", "nic [2001:db8::2]:0", "nic [2001:db8::3]:0",
                                             "nic:1 203.0.113.1:0"));
    EXPECT_EQ(to_string(Address::of_interface("nic", 7)), "192.0.2.1:7");
  }).join();
}

// The kernel hands a long table over in parts, and resumes by position. An entry that goes meanwhile shifts the rest.
TEST(HostInterfaces, ListEveryLastingAddressWhileOthersComeAndGo) {
  const std::string setup =
      "ip link add eth0 type veth peer name eth1;"
      "for i in $(seq 0 999); do echo addr add 10.1.$((i / 250)).$((i % 250))/32 dev eth0; done | ip -batch -;";
  const bool permitted = in_own_network(setup, [] {
    std::future<int> churn = std::async(std::launch::async, [] {
      return std::system(
          "PATH=$PATH:/usr/sbin:/sbin; for i in $(seq 450); do for verb in add del; do "
          "echo addr $verb 10.2.0.1/32 dev eth0 scope link; done; done | ip -batch -");
    });
    const auto lasts = [](const ListedInterface::Subnet& each) { return each.address.host[13] == 1; };
    do {
      const std::vector<ListedInterface> all = permitted_interfaces();
      const auto own = std::ranges::find(all, "eth0", &ListedInterface::name);
      ASSERT_NE(own, all.end());
      ASSERT_EQ(std::ranges::count_if(own->subnets, lasts), 1000);
    } while (churn.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
    EXPECT_EQ(churn.get(), 0);
  });
  if (!permitted) GTEST_SKIP() << "needs a network namespace";
}

/// While it lives, the process can open no descriptor.
class NoDescriptors {
 public:
  NoDescriptors() {
    // UBSan needs a pipe to check each type for the first time.
    despite_exceptions([] { checked(-1, ""); });
    getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit none{0, before_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &none);
  }
  NoDescriptors(const NoDescriptors&) = delete;
  ~NoDescriptors() { setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_{};
};

TEST(FailedQuery, GivesNoOtherHostId) {
  const uint64_t usual = collective::host_id();
  uint64_t id = usual;
  despite_exceptions([&] {
    const NoDescriptors shortage;
    id = collective::host_id();
  });
  EXPECT_EQ(id, usual);
}

TEST(FailedQuery, DoesNotHideAnEndpointsOwnAddresses) {
  const SocketNetwork network(Address::ipv4(0, 0), {}, TransportClock(1));
  const Address own = Address::ipv4(0x7f000001, network.address().port);
  const auto ask = [&] { return network.listens_at(own); };
  const auto ask_in_shortage = [&] {
    const NoDescriptors shortage;
    return ask();
  };
  ASSERT_TRUE(ask());
  EXPECT_TRUE(ask_in_shortage());
}

}  // namespace
}  // namespace taketurns
