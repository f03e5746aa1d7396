// Shards buy no share of a link, and lose none.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "promises/seeds.h"
#include "sharded_nodes.h"

namespace taketurns {
namespace {

constexpr Rate kNicRate = Rate::bits_per_second(25e9);
constexpr Duration kBuffer = 1ms;
constexpr size_t kChunk = 256'000;
constexpr Duration kChunkTime{82'500};  // With its headers.

/// A pair of nodes that sends a burst over the trunk, computes, and does that again.
class Job {
 public:
  Job(Dumbbell& network, const Settings& settings, int senders_shards, int receivers_shards, size_t chunks,
      Duration compute)
      : from(network.add_node(senders_shards, settings)),
        to_(network.add_node(receivers_shards, settings)),
        chunks_(chunks),
        compute_(compute) {
    sender_ = from.dealer->open_sender(to_.host().address(), "s", {{.on_change = [this] { on_acknowledged(); }}});
    ReceiverOptions options{{.on_change = [this] { receive(); }}};
    options.prompt_commits = true;
    receiver_ = to_.dealer->open_receiver([this] { return from.host().address(); }, "s", options);
    to_.host().run([this] {
      for (size_t chunk = 0; chunk < chunks_; ++chunk) receiver_->post(buffer_);
    });
  }

  void start_after(Duration delay) {
    from.host().run([&] { from.home().call_at(from.home().now() + delay, [this] { burst(); }); });
  }
  bool is_dealt() const { return to_.dealer->width() > 1; }

  Node& from;
  double received = 0;
  std::vector<Duration> burst_times;

 private:
  void burst() {
    began_ = from.home().now();
    for (size_t chunk = 0; chunk < chunks_; ++chunk) sender_->send({buffer_});
  }
  void on_acknowledged() {
    if (sender_->acknowledged().messages < (burst_times.size() + 1) * chunks_) return;
    burst_times.push_back(from.home().now() - began_);
    from.home().call_at(from.home().now() + compute_, [this] { burst(); });
  }
  void receive() {
    for (; const std::optional<Message> message = receiver_->receive(); ++received) {
      receiver_->post(buffer_);
      receiver_->commit(message->end);
    }
  }

  Node& to_;
  const size_t chunks_;
  const Duration compute_;
  Time began_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kChunk);
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
};

struct Case {
  int senders_shards;
  int receivers_shards;
  bool rate_is_stated;

  Settings settings(Policy policy) const {
    return {
        .policy = policy, .nic_rate = rate_is_stated ? kNicRate : Rate(), .mtu = Bytes(9000), .queue_budget = kBuffer};
  }
};

using ShardsOnALink = testing::TestWithParam<Case>;

/// The bytes of a sharded job over those of a plain one, when both always send.
double share_of(const Case& shards, bool starts_first) {
  Dumbbell network(kNicRate, kBuffer, seeds().front(), true);
  Job sharded(network, shards.settings(Policy::fair), shards.senders_shards, shards.receivers_shards, 400, {});
  Job plain(network, shards.settings(Policy::fair), 1, 1, 400, {});
  sharded.start_after(starts_first ? 0ms : 50ms);
  plain.start_after(starts_first ? 50ms : 0ms);
  network.run_for(300ms);
  EXPECT_TRUE(sharded.is_dealt());
  sharded.received = plain.received = 0;
  network.run_for(300ms);
  EXPECT_GT(sharded.received + plain.received, 0.9 * (300ms / kChunkTime));
  return sharded.received / plain.received;
}

// Two plain jobs differ by up to half, in favour of one order of starting. With a bid for each stripe, the ratio would
// be their number.
TEST_P(ShardsOnALink, TakeAboutTheShareOfOneEndpoint) {
  const double share = std::sqrt(share_of(GetParam(), true) * share_of(GetParam(), false));
  EXPECT_LT(share, 1.4);
  EXPECT_GT(share, 1 / 1.4);
}

TEST_P(ShardsOnALink, TakeTurnsAndKeepTheBound) {
  const Case& shards = GetParam();
  constexpr Duration kAlone = 200 * kChunkTime;
  Dumbbell network(kNicRate, kBuffer, seeds().front(), true);
  const Settings settings = shards.settings(Policy::taketurns);
  Job sharded(network, settings, shards.senders_shards, shards.receivers_shards, 200, 22ms);
  Job plain(network, settings, 1, 1, 200, 22ms);
  sharded.start_after(1ms);
  plain.start_after({});
  ASSERT_TRUE(
      network.run_until([&] { return std::min(sharded.burst_times.size(), plain.burst_times.size()) >= 30; }, 5s));
  ASSERT_TRUE(sharded.is_dealt());
  EXPECT_EQ(sharded.from.home().statistics().bursts.expected_size, Bytes(200 * kChunk));
  for (const Job* job : {&sharded, &plain}) {
    EXPECT_LT(std::ranges::max(job->burst_times), 1.5 * 2 * kAlone);
    EXPECT_LT(std::ranges::max(std::span(job->burst_times).last(5)), 1.15 * kAlone);
  }
}

INSTANTIATE_TEST_SUITE_P(With, ShardsOnALink,
                         testing::Values(Case{5, 5, true}, Case{5, 5, false}, Case{3, 4, true}, Case{5, 3, false}),
                         [](const auto& each) {
                           return fmt::format("{}To{}{}", each.param.senders_shards, each.param.receivers_shards,
                                              each.param.rate_is_stated ? "Stated" : "");
                         });

TEST(ShardsOnANic, TogetherSendAtItsStatedRate) {
  Dumbbell network(kNicRate, kBuffer, seeds().front(), true);
  const Settings settings{.nic_rate = kNicRate / 2, .mtu = Bytes(9000), .queue_budget = kBuffer};
  Node& from = network.add_node(3, settings);
  const std::vector<std::byte> message(100 * kChunk);
  std::vector<std::unique_ptr<SendStream>> senders;
  std::vector<std::unique_ptr<ReceiveStream>> receivers;
  for (int shard = 0; shard < from.count(); ++shard) {
    Node& to = network.add_node(1, settings);
    receivers.push_back(to.home().open_receiver("s", {}));
    from.post(shard, [&](Transport& transport) {
      senders.emplace_back(transport.open_sender(to.host().address(), "s", {}))->send({message});
    });
  }
  network.run_for(300 * kChunkTime);
  for (const auto& sender : senders) EXPECT_NEAR(sender->unreceived() / Bytes(message.size()), 0.5, 0.05);
}

}  // namespace
}  // namespace taketurns
