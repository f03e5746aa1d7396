#include "sockets/udp_socket.h"

#include <netinet/udp.h>
#include <poll.h>

#include <thread>
#include <utility>

#include "support/own_network.h"
#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Datagrams = std::vector<ByteVector>;

Datagrams split(ByteSpan bytes, size_t stride) {
  Datagrams datagrams;
  for (size_t at = 0; at < bytes.size(); at += stride) {
    datagrams.push_back(to_vector(bytes.subspan(at, std::min(stride, bytes.size() - at))));
  }
  return datagrams;
}

bool asks_for_segments(const msghdr* message) {
  return message->msg_controllen > 0 && CMSG_FIRSTHDR(message)->cmsg_level == SOL_UDP;
}

class UdpSocketTest : public testing::Test {
 protected:
  ReceivedBatch next_batch(UdpSocket& socket) {
    pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
    poll(&readable, 1, 20'000);
    return socket.receive(buffer_).value();
  }

  Datagrams next_datagrams(UdpSocket& socket, size_t count) {
    Datagrams datagrams;
    while (datagrams.size() < count) {
      const ReceivedBatch batch = next_batch(socket);
      std::ranges::move(split(batch.datagrams, batch.stride), std::back_inserter(datagrams));
    }
    return datagrams;
  }

  ByteVector buffer_ = ByteVector(UdpSocket::kReceiveBufferSize);
  UdpSocket receiver_{loopback()};
};

TEST_F(UdpSocketTest, CarriesBatchesOfEveryShape) {
  UdpSocket sender(loopback());
  const std::pair<size_t, size_t> shapes[] = {{1, 1},
                                              {100, 1472},
                                              {1472, 1472},
                                              {1473, 1472},
                                              {kMaxBatchBytes, 1472},
                                              {kMaxBatchBytes, 8972},
                                              {kMaxBatchDatagrams * 100, 100},
                                              {kMaxBatchBytes, kMaxBatchBytes}};
  for (const auto& [length, stride] : shapes) {
    const ByteVector bytes = random_bytes(length, length);
    ASSERT_TRUE(sender.send(receiver_.address(), bytes, stride));
    const Datagrams expected = split(bytes, stride);
    EXPECT_EQ(next_datagrams(receiver_, expected.size()), expected) << length << " by " << stride;
  }
  EXPECT_FALSE(receiver_.receive(buffer_));
}

TEST_F(UdpSocketTest, ReportsAClosedPortAndLosesNothingToOthers) {
  for (const Address& listen : {loopback(), Address::ipv4(0, 0)}) {
    UdpSocket sender(listen);
    std::vector<Address> refused;
    sender.on_refusal([&](const Address& peer) { refused.push_back(peer); });
    const Address closed = UdpSocket(loopback()).address();
    const ByteVector bytes = random_bytes(100, 1);
    pollfd waking{.fd = sender.descriptor(), .events = POLLIN};
    for (const bool sends_next : {true, false}) {
      sender.send(closed, bytes, bytes.size());
      ASSERT_EQ(poll(&waking, 1, 20'000), 1);
      if (sends_next) {
        EXPECT_TRUE(sender.send(receiver_.address(), bytes, bytes.size()));
        EXPECT_EQ(next_datagrams(receiver_, 1), Datagrams{bytes});
      }
      EXPECT_FALSE(sender.receive(buffer_));
      EXPECT_EQ(std::exchange(refused, {}), std::vector{closed});
      EXPECT_EQ(poll(&waking, 1, 0), 0);
    }
  }
}

TEST_F(UdpSocketTest, SendsSinglyWhileTheRouteCannotSegment) {
  for (const int failure : {EIO, EINVAL, EMSGSIZE}) {
    bool refusing = true;
    int calls = 0;
    UdpSocket sender(loopback(), {.send_message = [&](int socket, const msghdr* message, int flags) -> ssize_t {
                       ++calls;
                       if (!refusing || !asks_for_segments(message)) return sendmsg(socket, message, flags);
                       errno = failure;
                       return -1;
                     }});
    ByteVector bytes = random_bytes(3500);
    const iovec pieces[] = {{bytes.data(), 10}, {&bytes[10], 0}, {&bytes[10], 2490}, {&bytes[2500], 1000}};
    ASSERT_TRUE(sender.send(receiver_.address(), pieces, 1000));
    EXPECT_EQ(next_datagrams(receiver_, 4), split(bytes, 1000));

    refusing = false;
    calls = 0;
    ASSERT_TRUE(sender.send(receiver_.address(), pieces, 1000));
    EXPECT_EQ(next_datagrams(receiver_, 4), split(bytes, 1000));
    EXPECT_EQ(calls, 1);
  }
}

TEST_F(UdpSocketTest, RetriesAnInterruptionAndDropsOnAFullBuffer) {
  std::vector<int> failures = {EINTR, ENOBUFS, EAGAIN};
  UdpSocket sender(loopback(), {.send_message = [&](int socket, const msghdr* message, int flags) -> ssize_t {
                     if (failures.empty()) return sendmsg(socket, message, flags);
                     errno = failures.back();
                     failures.pop_back();
                     return -1;
                   }});
  EXPECT_FALSE(sender.send(receiver_.address(), random_bytes(200, 1), 100));
  EXPECT_FALSE(sender.send(receiver_.address(), random_bytes(200, 2), 100));
  EXPECT_TRUE(sender.send(receiver_.address(), random_bytes(200, 3), 100));
  EXPECT_EQ(next_datagrams(receiver_, 2), split(random_bytes(200, 3), 100));
}

TEST_F(UdpSocketTest, CountsRoutersFromTheHopLimit) {
  // The wildcard socket is of the IPv6 family, where there is one.
  UdpSocket wildcard(Address::ipv4(0, 0));
  for (UdpSocket* receiver : {&receiver_, &wildcard}) {
    UdpSocket sender(Address::ipv4(0, 0));
    const Address to{loopback().host, receiver->address().port};
    const auto routers_seen = [&] {
      pollfd readable{.fd = receiver->descriptor(), .events = POLLIN};
      poll(&readable, 1, 20'000);
      return receiver->receive(buffer_).value_or(ReceivedBatch{.routers = -1}).routers;
    };
    for (const auto& [left, routers] : {std::pair(64, 0), {61, 3}, {1, 63}, {100, 0}}) {
      ASSERT_EQ(setsockopt(sender.descriptor(), SOL_IP, IP_TTL, &left, sizeof left), 0);
      sender.send(to, random_bytes(10), 10);
      EXPECT_EQ(routers_seen(), routers) << left;
    }
  }
}

TEST_F(UdpSocketTest, TheHostsDefaultHopLimitAddsNoRouters) {
  const auto test = [&] {
    UdpSocket sender(Address::ipv4(0, 0));
    for (const char* listen : {"127.0.0.1:0", "[::1]:0"}) {
      UdpSocket receiver(Address::resolve(listen));
      sender.send(receiver.address(), random_bytes(10), 10);
      EXPECT_EQ(next_batch(receiver).routers, 0) << listen;
    }
  };
  if (!in_own_network("cd /proc/sys/net; echo 100 > ipv4/ip_default_ttl; echo 100 > ipv6/conf/lo/hop_limit", test)) {
    GTEST_SKIP() << "needs a network namespace";
  }
}

TEST_F(UdpSocketTest, SkipsEmptyAndTruncatedDatagrams) {
  UdpSocket sender(loopback());
  sender.send(receiver_.address(), ByteSpan(), 0);
  sender.send(receiver_.address(), random_bytes(101), 101);
  sender.send(receiver_.address(), random_bytes(100), 100);
  buffer_.resize(100);
  EXPECT_EQ(to_vector(next_batch(receiver_).datagrams), random_bytes(100));
}

TEST_F(UdpSocketTest, StampsTheArrivalAndNotTheReading) {
  UdpSocket sender(loopback());
  // The kernel turns stamping on a moment after the first socket asks for it.
  for (int attempt = 0; attempt < 200; ++attempt) {
    const Time before = std::chrono::steady_clock::now();
    sender.send(receiver_.address(), random_bytes(10), 10);
    std::this_thread::sleep_for(50ms);
    const Time reading = std::chrono::steady_clock::now();
    const Time arrived = next_batch(receiver_).arrived;
    ASSERT_GE(arrived, before);
    if (arrived < reading - 25ms) return;
  }
  FAIL() << "every batch was stamped when it was read";
}

// All of 127.0.0.0/8 is this host's, and the route back to the caller prefers 127.0.0.1.
TEST_F(UdpSocketTest, AWildcardAnswersFromTheAddressThatWasCalled) {
  const uint16_t free_port = UdpSocket(Address::ipv4(0, 0)).address().port;
  for (const uint16_t port : {uint16_t{0}, free_port}) {  // The first is an IPv6 socket, where there are any.
    UdpSocket wildcard(Address::ipv4(0, port));
    const Address called = Address::ipv4(0x7f00'0009, wildcard.address().port);
    receiver_.send(called, random_bytes(10), 10);
    const ReceivedBatch call = next_batch(wildcard);
    EXPECT_EQ(call.from, receiver_.address());
    EXPECT_EQ(call.to, called.host);
    ASSERT_TRUE(wildcard.send(call.from, random_bytes(300), 100));
    EXPECT_EQ(next_batch(receiver_).from, called);
    while (receiver_.receive(buffer_)) {
    }
  }
}

TEST_F(UdpSocketTest, TheDefaultAddressReachesIpv6) {
  std::optional<UdpSocket> ipv6;
  try {
    ipv6.emplace(Address::resolve("[::1]:0"));
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  UdpSocket anywhere(Address::ipv4(0, 0));
  const ByteVector bytes = random_bytes(3000);
  ASSERT_TRUE(anywhere.send(ipv6->address(), bytes, 1200));
  EXPECT_EQ(next_datagrams(*ipv6, 3), split(bytes, 1200));
  EXPECT_FALSE(receiver_.send(ipv6->address(), bytes, 1200));
}

TEST_F(UdpSocketTest, NamesAnAddressThatIsTaken) {
  EXPECT_THAT([&] { UdpSocket second(receiver_.address()); },
              throws_error(ErrorCode::system, to_string(receiver_.address()) + ": Address already in use"));
}

TEST(ReplySources, ForgetsOnlyThoseUnheardForLong) {
  ReplySources sources;
  const Address quiet = Address::ipv4(0x7f000002, 1);
  sources.note(quiet, loopback().host);
  for (uint32_t other_host = 0; other_host < 100'000; ++other_host) {
    if (other_host % 1000 == 0) sources.note(loopback(2), loopback().host);
    sources.note(Address::ipv4(other_host, 3), loopback().host);
    ASSERT_NE(sources.find(loopback(2)), nullptr);
  }
  EXPECT_EQ(sources.find(quiet), nullptr);
}

TEST(ReplySources, KeepsAPortApartOnlyIfItWritesToAnotherAddress) {
  ReplySources sources;
  const ReplySources::Host other = Address::ipv4(0x7f000002, 0).host;
  sources.note(loopback(1), loopback().host);
  sources.note(loopback(2), other);
  for (uint16_t port = 3; port < 60'000; ++port) sources.note(loopback(port), loopback().host);
  EXPECT_EQ(*sources.find(loopback(1)), loopback().host);
  EXPECT_EQ(*sources.find(loopback(2)), other);
}

}  // namespace
}  // namespace taketurns
