#include "sockets/resolver.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(Resolver, NamesWhoseServerIsSilentDoNotHoldUpAnother) {
  std::promise<void> server_returns;
  Resolver resolver([returned = server_returns.get_future().share()](std::string_view name) {
    if (name != "live") returned.wait();
    return std::vector{Address::ipv4(1, 7)};
  });
  std::vector<std::future<std::vector<Address>>> silent;
  std::future<std::vector<Address>> live;
  for (int index = 0; index < 64; ++index) {
    if (index == 32) live = resolver.look_up("live");
    silent.push_back(resolver.look_up(std::to_string(index)));
  }
  EXPECT_EQ(live.wait_for(20s), std::future_status::ready);
  server_returns.set_value();
  for (auto& lookup : silent) EXPECT_EQ(lookup.get().size(), 1);
}

}  // namespace
}  // namespace taketurns
