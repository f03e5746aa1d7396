#include "switch/forwarding_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "runtime/test_bytes.h"

namespace taketurns {
namespace {

class ForwardingSocketTest : public testing::Test {
 protected:
  ByteVector buffer_;
  ForwardingSocket receiver_{loopback()};
};

TEST_F(ForwardingSocketTest, SendsAndReceivesManyBatchesAtOnceAndGoesOnPastOneThatIsRefused) {
  constexpr size_t kBatches = 2 * ForwardingSocket::kMaxAtOnce + 3;
  constexpr size_t kRefused = 5;
  ForwardingSocket sender(Address::ipv4(0, 0));
  std::vector<ByteVector> contents(kBatches);
  std::vector<iovec> pieces(kBatches);
  std::vector<OutgoingBatch> outgoing;
  for (size_t index = 0; index < kBatches; ++index) {
    contents[index] = random_bytes(100 * index + 1, index);
    pieces[index] = {contents[index].data(), contents[index].size()};
    outgoing.push_back({Address::ipv4(0x7f000100 + index, 0).host, receiver_.address(), {&pieces[index], 1}, 1000, 4});
  }
  outgoing[kRefused].to.port = 0;
  EXPECT_FALSE(sender.send_many(outgoing));

  buffer_.resize(ForwardingSocket::kMaxAtOnce * ForwardingSocket::kReceiveBufferSize);
  std::array<ReceivedBatch, ForwardingSocket::kMaxAtOnce> slots;
  for (size_t index = 0; index < kBatches;) {
    pollfd readable{.fd = receiver_.descriptor(), .events = POLLIN};
    ASSERT_EQ(poll(&readable, 1, 20'000), 1);
    for (const ReceivedBatch& batch : receiver_.receive_many(buffer_, slots)) {
      if (index == kRefused) ++index;
      EXPECT_EQ(batch.from.host, outgoing[index].source);
      EXPECT_EQ(batch.routers, 4);
      EXPECT_EQ(batch.stride, std::min<size_t>(contents[index].size(), 1000));
      EXPECT_EQ(to_vector(batch.datagrams), contents[index++]);
    }
  }
  EXPECT_TRUE(receiver_.receive_many(buffer_, slots).empty());
}

TEST_F(ForwardingSocketTest, HoldsWhatItsCapacitySaysAndCountsTheRest) {
  ForwardingSocket small(loopback(), {.buffer = Bytes(200'000)});
  ForwardingSocket sender(loopback());
  const ByteVector batch = random_bytes(14'720);
  for (Bytes sent(batch.size()); sent <= small.receive_capacity(); sent += Bytes(batch.size())) {
    sender.send(small.address(), batch, 1472);
  }
  EXPECT_EQ(small.overflows(), 0);
  for (int more = 0; more < 100; ++more) sender.send(small.address(), batch, 1472);
  EXPECT_GT(small.overflows(), 0);
}

}  // namespace
}  // namespace taketurns
