#include "sockets/host_interfaces.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <thread>

#include "base/despite_exceptions.h"
#include "group/host_id.h"
#include "sockets/socket_address.h"
#include "sockets/socket_network.h"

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
  const auto ask = [&] { return network.listens_at(own) && std::ranges::count(network.own_addresses(), own) == 1; };
  const auto ask_in_shortage = [&] {
    const NoDescriptors shortage;
    return ask();
  };
  ASSERT_TRUE(ask());
  EXPECT_TRUE(ask_in_shortage());
}

}  // namespace
}  // namespace taketurns
