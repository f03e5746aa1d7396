#include <deque>

#include "endpoint_pair.h"
#include "sockets/udp_socket.h"

namespace taketurns {
namespace {

using Names = EndpointPair;

TEST_F(Names, InAnySpellingShareOneFlow) {
  const std::string port = std::to_string(right_.address().port);
  for (const std::string host : {"localhost:", " LocalHost:"}) {
    Receiver receiver = right_.open_receiver(host);
    Sender sender = left_.open_sender(host + port, host);
    sender.send(random_bytes(10), kPatient);
    EXPECT_EQ(receiver.receive(kPatient).end.bytes, 10);
    EXPECT_EQ(sender.status().peer, right_.address());
  }
  EXPECT_EQ(left_.statistics().flows.size(), 1);
}

TEST_F(Names, ThatCannotBeRightAreRefusedAtOnce) {
  for (const char* peer : {"localhost", "localhost:0", "local host:7", "::1:7"}) {
    EXPECT_THAT([&] { left_.open_sender(peer, "s"); }, throws_error(ErrorCode::invalid_argument, peer));
  }
}

TEST_F(Names, MayStillBeLookedUpWhenTheEndpointCloses) {
  std::vector<Sender> senders;
  senders.reserve(100);
  std::deque<UdpSocket> peers;
  for (int count = 0; count < 100; ++count) {
    const std::string port = std::to_string(peers.emplace_back(loopback()).address().port);
    senders.push_back(left_.open_sender("localhost:" + port, port));
  }
  left_.close();
  EXPECT_THAT([&] { senders.back().flush(kPatient); }, throws_error(ErrorCode::cancelled, ""));
}

}  // namespace
}  // namespace taketurns
