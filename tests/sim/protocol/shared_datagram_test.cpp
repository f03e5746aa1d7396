#include "protocol/two_machines.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

class SharedDatagrams : public testing::Test, protected TwoMachines {
 protected:
  /// Sends messages of these sizes at once, and expects them all to arrive.
  void deliver(const std::vector<size_t>& sizes) {
    bed.filter = [&](const sim::Datagram& datagram) {
      if (datagram.bytes.size() > largest_passed) return false;
      if (!kind::is_data(static_cast<uint8_t>(datagram.bytes[0]))) return true;
      datagrams.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
      return passes(datagram.bytes);
    };
    const Sink& sink = b.open_sink(kDurable);
    SendStream& sender = a.open_sender(b, kDurable);
    for (const size_t size : sizes) sender.send({sent.emplace_back(random_bytes(size, sent.size()))});
    sender.finish();
    ASSERT_TRUE(finishes(sender, sink));
    EXPECT_EQ(sink.messages, sent);
    bed.filter = nullptr;
  }

  static std::vector<size_t> sizes_up_to(size_t largest, size_t count) {
    Random random(largest);
    std::vector<size_t> sizes(count);
    for (size_t& size : sizes) size = random.below(largest + 1);
    return sizes;
  }

  size_t largest_passed = SIZE_MAX;
  std::function<bool(ByteSpan)> passes = [](ByteSpan) { return true; };
  std::vector<std::vector<std::byte>> sent;
  std::vector<std::vector<std::byte>> datagrams;
};

TEST_F(SharedDatagrams, AreFullWhateverTheMessagesSizes) {
  deliver(sizes_up_to(4000, 1000));
  // The last datagram of a batch is not padded, so it may lack the room for one more header.
  const auto has_room = [](const auto& datagram) { return datagram.size() + kDataOverhead < 1472; };
  EXPECT_LE(std::ranges::count_if(datagrams, has_room), 2);
  EXPECT_EQ(b.transport->statistics().packets_rejected, 0);
}

// Scratch space holds the plaintext of what the same endpoint has received.
TEST_F(SharedDatagrams, ArePaddedWithZerosAlone) {
  deliver(sizes_up_to(40, 10'000));
  int padded = 0;
  for (ByteSpan rest : datagrams) {
    while (!rest.empty() && rest[0] != std::byte{kind::kPadding}) rest = rest.subspan(first_packet(rest).size());
    padded += !rest.empty();
    EXPECT_LE(rest.size(), kDataOverhead);
    EXPECT_EQ(std::ranges::count(rest, std::byte{}), rest.size());
  }
  EXPECT_GT(padded, 80);
}

TEST_F(SharedDatagrams, AreMadeUpForWhenLost) {
  Random random(1);
  passes = [&](ByteSpan) { return !random.chance(0.2); };
  deliver(sizes_up_to(3000, 1000));
}

TEST_F(SharedDatagrams, ShrinkWhereOnlySmallOnesGetThrough) {
  largest_passed = 1280 - 28;
  deliver(sizes_up_to(100, 5000));
}

}  // namespace
}  // namespace taketurns
