#include <gmock/gmock.h>

#include <cstring>

#include "promises/seeds.h"
#include "sharded_nodes.h"

namespace taketurns {
namespace {

constexpr Rate kRate = Rate::bits_per_second(2e9);
constexpr Settings kSettings{.nic_rate = kRate, .mtu = Bytes(9000), .queue_budget = 2ms};

/// One dealt stream, whose messages have random sizes and are checked as they are received. Each buffer is freed as
/// soon as the stream may no longer touch it.
class Passage {
 public:
  Passage(int senders_shards, int receivers_shards, uint64_t seed = 1)
      : network(kRate, 2ms, seed, false),
        from(network.add_node(senders_shards, kSettings)),
        to(network.add_node(receivers_shards, kSettings)),
        random_(seed) {
    StreamOptions options{.timeout = kForever, .on_change = [this] { send(); }, .sleeps_when_idle = true};
    from.host().run([&] { sender = from.dealer->open_sender(to.host().address(), "s", {options}); });
    options.on_change = [this] { receive(); };
    to.host().run(
        [&] { receiver = to.dealer->open_receiver([this] { return from.host().address(); }, "s", {options}); });
  }

  void queue(size_t messages) {
    while (messages-- > 0) {
      const size_t limit = random_.next() % 4 == 0 ? 100 : 400'000;
      sizes_.push_back(1 + random_.next() % limit);
    }
    from.host().run([this] { send(); });
    to.host().run([this] { receive(); });
  }
  bool carry(size_t messages) {
    queue(messages);
    return network.run_until([this] { return sender->acknowledged().messages == sizes_.size(); }, 60s);
  }
  bool is_dealt() const { return to.dealer->width() > 1; }

  Dumbbell network;
  Node& from;
  Node& to;

 private:
  using Buffer = std::vector<std::byte>;

  Buffer content_of(size_t message) const {
    Buffer bytes(sizes_[message]);
    Random random(message);
    for (size_t at = 0; at < bytes.size(); at += 61) bytes[at] = static_cast<std::byte>(random.next() | 1);
    return bytes;
  }

  void send() {
    ASSERT_LE(sender->acknowledged().messages, received_);
    while (sender->state() != StreamState::failed &&
           sent_ < std::min(sizes_.size(), sender->acknowledged().messages + 20)) {
      sender->send({messages_.emplace_back(content_of(sent_++))});
    }
    while (messages_.size() > sent_ - sender->acknowledged().messages) messages_.pop_front();
  }

  void receive() {
    while (receiver->state() != StreamState::failed) {
      for (const size_t ahead = 1 + random_.next() % 8; buffers_.size() < std::min(ahead, sizes_.size() - received_);)
        receiver->post(buffers_.emplace_back(sizes_[received_ + buffers_.size()]));
      const std::optional<Message> message = buffers_.empty() ? std::nullopt : receiver->receive();
      if (!message) return;
      ASSERT_EQ(message->payload.bytes.data(), buffers_.front().data());
      ASSERT_EQ(message->payload.bytes.size(), sizes_[received_]);
      ASSERT_EQ(std::memcmp(buffers_.front().data(), content_of(received_).data(), sizes_[received_]), 0);
      ASSERT_EQ(message->end.messages, ++received_);
      buffers_.pop_front();
      receiver->commit(message->end);
    }
  }

  Random random_;
  std::vector<size_t> sizes_;
  size_t sent_ = 0;
  size_t received_ = 0;
  std::deque<Buffer> messages_;
  std::deque<Buffer> buffers_;

 public:
  std::unique_ptr<SendStream> sender;
  std::unique_ptr<ReceiveStream> receiver;
};

TEST(Dealing, DeliversInOrderBetweenAnyCountsOfShardsDespiteLoss) {
  for (const uint64_t seed : seeds(16)) {
    constexpr std::array kCounts{1, 3, 4, 6};
    const int senders = kCounts[seed % 4];
    const int receivers = kCounts[seed / 4 % 4];
    SCOPED_TRACE(seed);
    Passage passage(senders, receivers, seed);
    passage.from.post_delay = passage.to.post_delay = seed % 3 == 0 ? 3ms : 20us;
    passage.network.filter = [random = Random(seed)](const sim::Datagram&) mutable { return random.next() % 100 > 0; };
    ASSERT_TRUE(passage.carry(100));
    passage.network.run_for(2s);
    ASSERT_TRUE(passage.carry(100));
    EXPECT_EQ(passage.is_dealt(), senders > 1 && receivers > 1);
  }
}

TEST(Dealing, GivesEveryShardItsPartAndTheHomeTheSmallMessages) {
  Passage passage(4, 4);
  ASSERT_TRUE(passage.carry(200));
  std::map<sim::HostId, double> sent;
  passage.network.filter = [&](const sim::Datagram& packet) {
    return sent[packet.from] += static_cast<double>(packet.bytes.size()), true;
  };
  ASSERT_TRUE(passage.carry(300));
  passage.network.filter = nullptr;
  EXPECT_NEAR(sent[passage.from.host().id()], 10e6, 3e6);
  for (const int shard : {1, 2, 3}) EXPECT_NEAR(sent[passage.from.host(shard).id()], 11.5e6, 3e6);
}

TEST(Dealing, StaysAtHomeUntilItIsFastAndTheShardsCanStartAndBeReached) {
  for (const uint64_t seed : seeds(16)) {
    SCOPED_TRACE(seed);
    const uint64_t obstacle = seed % 4;
    Passage passage(3, 3, 1 + seed / 4);
    passage.from.fast = obstacle != 0;
    passage.from.can_start = obstacle != 1;
    passage.to.can_start = obstacle != 2;
    if (obstacle == 3)
      passage.network.filter = [&](const auto& packet) { return packet.to != passage.to.host(2).id(); };
    ASSERT_TRUE(passage.carry(100));
    EXPECT_LT(passage.network.queue.now(), Time(100ms)) << "an attempt must hold nothing up";
    EXPECT_FALSE(passage.is_dealt());
    passage.network.run_for(5s);
    EXPECT_THAT(passage.from.home().statistics().receivers, testing::IsEmpty());
    EXPECT_THAT(passage.to.home().statistics().senders, testing::IsEmpty());

    passage.from.fast = passage.from.can_start = passage.to.can_start = true;
    passage.network.filter = nullptr;
    ASSERT_TRUE(passage.carry(300));
    EXPECT_TRUE(passage.is_dealt());
  }
}

TEST(Dealing, GoesBackHomeWhileAShardIsCutOff) {
  for (const uint64_t seed : seeds(24)) {
    SCOPED_TRACE(seed);
    Passage passage(3, 3 + static_cast<int>(seed % 2), seed);
    passage.from.post_delay = passage.to.post_delay = seed % 5 == 0 ? 3ms : 20us;
    Random random(seed);
    for (int round = 0; round < 2; ++round) {
      passage.network.filter = nullptr;
      passage.network.run_for(round * 30s);
      for (int left = 20; left > 0 && !passage.is_dealt(); --left) ASSERT_TRUE(passage.carry(100));
      ASSERT_TRUE(passage.is_dealt());
      passage.queue(50);
      passage.network.run_for(random.up_to(10ms));
      passage.network.filter = [&, shard = passage.to.host(2).id()](const sim::Datagram& packet) {
        const std::array is_cut{packet.to == shard, packet.from == shard,
                                packet.to == shard && packet.bytes.size() > 400};
        return !is_cut[seed % 3] && !random.chance(0.01);
      };
      const Time cut = passage.network.queue.now();
      ASSERT_TRUE(passage.carry(10));
      // A stripe whose messages' short tails still arrive is found stalled later.
      EXPECT_LT(passage.network.queue.now() - cut, seed % 3 < 2 ? 2s : 3s);
      EXPECT_FALSE(passage.is_dealt());
    }
    passage.network.filter = nullptr;
  }
}

TEST(Dealing, ACutStallsTheSenderUntilItHeals) {
  Passage passage(3, 3);
  ASSERT_TRUE(passage.carry(200));
  passage.network.filter = [&](const sim::Datagram& packet) {
    return packet.to != passage.to.host(2).id() && packet.to != passage.to.host().id();
  };
  passage.queue(20);
  passage.network.run_for(5s);
  EXPECT_EQ(passage.sender->state(), StreamState::stalled);
  EXPECT_NE(passage.sender->status().stall_cause, "");
  passage.network.filter = nullptr;
  EXPECT_TRUE(passage.carry(20));
  EXPECT_EQ(passage.sender->state(), StreamState::flowing);
  passage.network.run_for(1s);
  EXPECT_TRUE(passage.is_dealt());
}

TEST(Dealing, AnAbortAtAnyMomentReachesThePeerWithItsReason) {
  for (const uint64_t seed : seeds(24)) {
    SCOPED_TRACE(seed);
    Passage passage(3, 4, seed);
    passage.queue(1000);
    // The first attempt begins here.
    ASSERT_TRUE(passage.network.run_until([&] { return passage.sender->acknowledged().bytes > 8'000'000; }, 1s));
    passage.network.run_for(Duration(Random(seed).next() % (seed % 4 < 2 ? 3'000'000 : 30'000'000)));
    const bool sender_leaves = seed % 2 == 0;
    (sender_leaves ? passage.from : passage.to).host().run([&] {
      sender_leaves ? passage.sender->abort("enough") : passage.receiver->abort("enough");
      sender_leaves ? passage.sender.reset() : passage.receiver.reset();
    });
    const Stream& left = sender_leaves ? static_cast<Stream&>(*passage.receiver) : *passage.sender;
    ASSERT_TRUE(passage.network.run_until([&] { return left.state() == StreamState::failed; }, 100ms));
    EXPECT_THAT(left.status().error.value().what(), testing::EndsWith("enough"));
  }
}

// At a high rate, one end may pass the next mark before the other has named its stripes.
TEST(Attempts, KeepTheirNamesWhileLaterOnesFallDue) {
  Attempts attempts("s");
  ASSERT_TRUE(attempts.is_due(Attempts::kFirst.count()));
  attempts.begin();
  const std::string name = attempts.name_of_stripe(1);
  ASSERT_TRUE(attempts.is_due(2 * Attempts::kFirst.count()));
  EXPECT_EQ(attempts.name_of_stripe(1), name);
  attempts.begin();
  EXPECT_NE(attempts.name_of_stripe(1), name);
}

}  // namespace
}  // namespace taketurns
