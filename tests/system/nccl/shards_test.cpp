// Connections that are dealt among several shards.
#include "fixture.h"
#include "nccl/handle.h"
#include "nccl/shard_load.h"

namespace taketurns::nccl {
namespace {

class Sharded : public PluginTest {
 protected:
  Sharded() { set("TAKETURNS_SHARDS", "4"); }

  static void connect_three_channels(const Net& net, const Bootstrap& other, Channels& channels) {
    for (int i = 0; i < 3; ++i) connect_both_ways(net, other, channels);
  }
};

TEST_F(Sharded, ListenersTakeHalfOfTheShardsByTurns) {
  const Net net(NCCL_PLUGIN);
  std::multiset<int> ports;
  for (HandleBytes handle; ports.size() < 8; ports.insert(Handle::read(&handle).port)) net.listen(handle);
  for (const int port : ports) EXPECT_EQ(ports.count(port), 4);
}

TEST_F(Sharded, AllShardsHaveOneIdentityAndWitness) {
  const Net net(NCCL_PLUGIN);
  std::array<HandleBytes, 2> bytes;
  for (HandleBytes& each : bytes) net.listen(each);
  const Handle first = Handle::read(&bytes[0]), second = Handle::read(&bytes[1]);
  EXPECT_NE(first.port, second.port);
  EXPECT_NE(first.listener.witness_port, 0);
  EXPECT_TRUE(std::ranges::equal(bytes_of(first.listener), bytes_of(second.listener)));
}

TEST_F(Sharded, CarriesSlicesToARankWithAnotherNumberOfShards) {
  const auto rank = [](const Bootstrap& other) {
    const Net net(NCCL_PLUGIN);
    Channels fast, channels;
    for (int i = 0; i < 2; ++i) connect_both_ways(net, other, fast, {.checked_bytes = 64});
    connect_three_channels(net, other, channels);
    for (size_t first = 0; first < fast.size(); first += 2) {  // This gives the shards their own threads.
      for (const size_t end : {first, first + 1}) fast[end].queue(std::vector<Channel::Slice>(32, {1 << 20}));
      carry(fast);
    }
    carry(channels, mixed_slices(4));
  };
  OtherRank other([&](const Bootstrap& first) {
    set("TAKETURNS_SHARDS", "3");
    rank(first);
  });
  rank(other.bootstrap());
  EXPECT_EQ(other.join(), 0);
}

// Receivers then leave no last words, as with several NICs, and so wait for their receipts.
TEST_F(Sharded, OneShardSendsReceiptsToSeveralWithoutAWitness) {
  set("TAKETURNS_TRUST_CLOSED_PORTS", "0");
  const auto rank = [](const Bootstrap& other) {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    connect_three_channels(net, other, channels);
    carry(channels, mixed_slices(4));
  };
  OtherRank other([&](const Bootstrap& first) {
    set("TAKETURNS_SHARDS", "1");
    rank(first);
  });
  rank(other.bootstrap());
  EXPECT_EQ(other.join(), 0);
}

TEST_F(Sharded, EveryShardNamesAKilledPeerWithinTwoSeconds) {
  OtherRank other([](const Bootstrap& first) {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    connect_three_channels(net, first, channels);
    first.receive();
  });
  const Net net(NCCL_PLUGIN);
  Channels channels;
  connect_three_channels(net, other.bootstrap(), channels);
  const Time killed = std::chrono::steady_clock::now();
  kill(other.process(), SIGKILL);
  other.join();
  for (Channel& channel : channels) {
    channel.queue(mixed_slices());
    const NetError error = error_of([&] {
      while (channel.progress()) std::this_thread::yield();
    });
    EXPECT_THAT(error.what(), HasSubstr("its port is closed"));
  }
  EXPECT_LT(std::chrono::steady_clock::now() - killed, 2s);
}

TEST_F(Sharded, AllShardsAreOneBurst) {
  {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    for (int i = 0; i < 2; ++i) add_link(net, channels, {.checked_bytes = 64});
    for (int iteration = 0; iteration < 8; ++iteration) {
      carry(channels, std::vector<Channel::Slice>(3, {100'000}));
      std::this_thread::sleep_for(150ms);
    }
  }
  EXPECT_THAT(Net::log(), HasSubstr("expected 600KB in each"));
}

TEST(ShardLoad, OnlyFastBulkRequestsNeedAThread) {
  ShardLoad load;
  Time now = Time() + 1h;
  const auto carry_at = [&](double gigabits) {
    for (int slice = 0; slice < 32; ++slice) {
      load.on_bulk_started();
      load.on_bulk_finished(Bytes(1 << 20), now += Bytes(1 << 20) / Rate::bits_per_second(gigabits * 1e9));
    }
  };
  load.on_bulk_started();
  carry_at(1);
  EXPECT_FALSE(load.needs_own_thread(now));
  carry_at(10);
  EXPECT_TRUE(load.needs_own_thread(now + 5s));
  EXPECT_FALSE(load.needs_own_thread(now + 5min));
  load.on_bulk_finished({}, now);
  EXPECT_FALSE(load.needs_own_thread(now));
}

}  // namespace
}  // namespace taketurns::nccl
