#include "sockets/egress.h"
#include "sockets/route.h"
#include "support/own_network.h"
#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

TEST(Address, ReadsEachForm) {
  EXPECT_EQ(Address::resolve("127.0.0.1:9000"), loopback(9000));
  EXPECT_EQ(Address::resolve(" LocalHost:65535\r\n"), loopback(65535));
  EXPECT_EQ(Address::resolve(":9000"), Address::ipv4(0, 9000));
  EXPECT_EQ(to_string(Address::resolve("[2001:DB8::1]:7")), "[2001:db8::1]:7");
  EXPECT_EQ(Address::resolve("[::ffff:127.0.0.1]:7"), loopback(7));
}

TEST(Address, NamesWhatIsWrong) {
  const std::pair<const char*, const char*> cases[] = {{"", "HOST:PORT"},
                                                       {"127.0.0.1", "HOST:PORT"},
                                                       {"[::1]", "HOST:PORT"},
                                                       {"127.0.0.1:", "a port"},
                                                       {"127.0.0.1:65536", "a port"},
                                                       {"127.0.0.1:-1", "a port"},
                                                       {"127.0.0.1:80x", "a port"},
                                                       {"::1:80", "in brackets"},
                                                       {"[fe80::1%nowhere]:80", "zone"},
                                                       {"[nonsense]:80", "[nonsense]:80"}};
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { Address::resolve(bad.first); }, throws_error(ErrorCode::invalid_argument, bad.second))
        << bad.first;
  }
}

TEST(Address, KeepsItsZone) {
  for (const char* text : {"[fe80::1%lo]:7", "[FE80::1%1]:7"})
    EXPECT_EQ(to_string(Address::resolve(text)), "[fe80::1%lo]:7");
}

TEST(Address, OfAnInterfaceIsItsBestOne) {
  const std::string setup = R"(
      ip link add four type veth peer name six; ip link add local type veth peer name bare
      for end in four six local; do ip link set $end addrgenmode none; ip address add fe80::1/64 dev $end nodad; done
      ip address add fd00::4/64 dev four nodad; ip address add 10.0.0.4/24 dev four
      ip address add fd00::6/64 dev six nodad)";
  const auto test = [] {
    EXPECT_EQ(to_string(Address::of_interface("four", 7)), "10.0.0.4:7");
    EXPECT_EQ(to_string(Address::of_interface("six")), "[fd00::6]:0");
    EXPECT_EQ(to_string(Address::of_interface("local")), "[fe80::1%local]:0");
    EXPECT_THAT([] { Address::of_interface("bare"); },
                throws_error(ErrorCode::invalid_argument, "four, lo, local, six"));
  };
  if (!in_own_network(setup, test)) GTEST_SKIP() << "needs a network namespace";
}

// Each of these states the 10 Gbit/s that a veth makes up.
TEST(HostRoute, BelievesNoRateOfAStackedSoftwareDevice) {
  const std::string setup = R"(
      ip link add base up type veth peer name other; ip link set other up; ip address add 10.0.0.1/24 dev base
      ip link add mac up link base type macvlan; ip address add 10.0.1.1/24 dev mac
      ip link add tunnel up type vxlan id 1 dev mac dstport 4789; ip address add 10.0.2.1/24 dev tunnel)";
  const auto test = [] {
    for (const char* name : {"base", "mac", "tunnel"}) {
      EXPECT_EQ(nic_rate_at(Address::of_interface(name)), kUnknownNicRate) << name;
    }
  };
  if (!in_own_network(setup, test)) GTEST_SKIP() << "needs a network namespace";
}

TEST(HostRoute, NamesTheInterfaceOnlyWhereItsRouteIsAsGood) {
  const std::string setup = R"(
      ip link add first up type veth peer name second; ip link set second up
      ip address add 10.0.0.1/24 dev first; ip address add 10.0.0.2/24 dev second
      ip address add fd00::1/64 dev first nodad; ip address add fd00::2/64 dev second nodad
      ip route add default via 10.0.0.254 dev second; ip route add 10.9.0.0/16 dev first)";
  const auto test = [] {
    const auto names_second = [](const char* peer, const char* from) {
      const Address own = Address::resolve(from);
      return must_name_interface(Address::resolve(peer), own, interface_at(own));
    };
    EXPECT_TRUE(names_second("10.0.0.9:1", "10.0.0.2:0"));
    EXPECT_TRUE(names_second("[fd00::9]:1", "[fd00::2]:0") || names_second("[fd00::9]:1", "[fd00::1]:0"));
    for (const char* peer : {"10.0.0.1:1", "127.0.0.1:1", "10.9.0.1:1"}) {
      EXPECT_FALSE(names_second(peer, "10.0.0.2:0")) << peer;
    }
  };
  if (!in_own_network(setup, test)) GTEST_SKIP() << "needs a network namespace";
}

TEST(Egress, FollowsAnInterfaceThatReturns) {
  const std::string plug_in = R"(
      ip link add second up type veth peer name second-end; ip link set second-end up
      ip address add 10.0.0.2/24 dev second)";
  const auto test = [&] {
    const Address own = Address::resolve("10.0.0.2:0");
    const Address peer = Address::resolve("10.0.0.9:1");
    Egress egress(own);
    Time now = std::chrono::steady_clock::now();
    const auto interface_after = [&](const std::string& commands) {
      EXPECT_EQ(std::system(("PATH=$PATH:/usr/sbin:/sbin; " + commands).c_str()), 0);  // NOLINT(cert-env33-c)
      return egress.interface_toward(peer, now += std::chrono::milliseconds(100));
    };
    const InterfaceIndex before = interface_at(own);
    EXPECT_EQ(egress.interface_toward(peer, now), before);
    EXPECT_EQ(interface_after("ip link set second down"), 0);
    EXPECT_EQ(interface_after("ip link set second up"), before);
    const InterfaceIndex after = interface_after("ip link delete second" + plug_in);
    EXPECT_EQ(after, interface_at(own));
    EXPECT_NE(after, before);
  };
  const std::string setup = R"(
      ip link add first up type veth peer name first-end; ip link set first-end up
      ip address add 10.0.0.1/24 dev first)";
  if (!in_own_network(setup + plug_in, test)) GTEST_SKIP() << "needs a network namespace";
}

TEST(HostRoute, KnowsLoopback) {
  const std::optional<HostRoute> route = find_route(loopback(9));
  ASSERT_TRUE(route);
  EXPECT_EQ(route->source, loopback());
  EXPECT_GE(route->mtu, Bytes(1500));
  EXPECT_LE(route->mtu, Bytes(65'535));
  EXPECT_EQ(nic_rate_at(route->source), kUnknownNicRate);
}

}  // namespace
}  // namespace taketurns
