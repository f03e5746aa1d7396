#include "runtime/route.h"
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
