#include "group/host_id.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace taketurns::collective {
namespace {

uint64_t id_after(const char* command) {
  EXPECT_EQ(std::system(command), 0) << command;
  return host_id();
}

TEST(HostId, OutlastsNewAddressesAndInterfacesButTellsClonesApart) {
  if (geteuid() != 0) GTEST_SKIP() << "It needs root";
  std::thread([] {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    const uint64_t id = id_after("ip link add older type bridge && ip link add second type veth peer name first");
    EXPECT_EQ(id_after("ip address add 192.0.2.1/24 dev first && ip link set first up && ip link set lo up"), id);
    EXPECT_EQ(id_after("ip link add later master older type veth && ip address add 198.51.100.1/24 dev later"), id);
    EXPECT_EQ(id_after("ip address flush dev first && ip link delete later"), id);
    EXPECT_NE(id_after("ip link set first address 02:00:00:00:00:02"), id);
  }).join();
}

}  // namespace
}  // namespace taketurns::collective
