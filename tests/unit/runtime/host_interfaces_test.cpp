#include "sockets/host_interfaces.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>

#include "support/own_network.h"

namespace taketurns {
namespace {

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

}  // namespace
}  // namespace taketurns
