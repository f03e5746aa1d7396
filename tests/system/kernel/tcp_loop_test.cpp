#include "kernel/tcp_loop.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace taketurns::kernel {
namespace {

using namespace std::chrono_literals;

/// One loop holds both ends of a stream, over loopback.
class TcpLoopback : public testing::Test {
 protected:
  TcpLoopback() {
    loop_.call_at(loop_.now() + 60s, [this] { loop_.stop(); });
  }

  void open_sender() {
    SenderOptions options;
    options.on_change = [this] {
      if (sender_->state() == StreamState::finished || sender_->state() == StreamState::failed) loop_.stop();
    };
    sender_ = loop_.open_sender(loop_.address(), "stream", options);
  }

  void open_receiver(Bytes window) {
    ReceiverOptions options;
    options.window = window;
    options.on_change = [this] {
      while (const std::optional<Message> message = receiver_->receive()) {
        if (!message->end.ended) received_.emplace_back(message->payload.bytes.begin(), message->payload.bytes.end());
        receiver_->commit(message->end);
      }
    };
    receiver_ = loop_.open_receiver("stream", options);
  }

  TcpLoop loop_{{.listen = Address::ipv4(0x7f000001, 0), .congestion_control = "reno"}};
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
  std::vector<std::vector<std::byte>> received_;
};

TEST_F(TcpLoopback, DeliversMessagesOfAnySizeToAReceiverThatOpensLater) {
  Random random(1);
  std::vector<std::vector<std::byte>> sent;
  open_sender();
  for (const size_t size : {1, 0, 20'000'000, 7, 100'000}) {
    for (std::byte& byte : sent.emplace_back(size)) byte = static_cast<std::byte>(random.next());
    sender_->send(Payload::copy_of(sent.back()));
  }
  sender_->finish();
  loop_.call_at(loop_.now() + 20ms, [this] { open_receiver(Bytes(1000)); });
  loop_.run();
  EXPECT_EQ(sender_->state(), StreamState::finished);
  EXPECT_EQ(sender_->acknowledged(), sender_->queued());
  EXPECT_TRUE(received_ == sent);
}

TEST_F(TcpLoopback, AMessageThatOverflowsItsPostedBufferFailsBothEnds) {
  std::array<std::byte, 10> buffer{};
  open_receiver(Bytes(0));
  receiver_->post(buffer);
  open_sender();
  sender_->send(Payload::copy_of(std::vector<std::byte>(11)));
  loop_.run();
  EXPECT_EQ(sender_->state(), StreamState::failed);
  EXPECT_EQ(receiver_->state(), StreamState::failed);
  EXPECT_TRUE(received_.empty());
}

TEST(TcpLoop, NamesACongestionControlThatTheKernelLacks) {
  EXPECT_THROW(TcpLoop({.listen = Address::ipv4(0x7f000001, 0), .congestion_control = "no-such"}), Error);
}

}  // namespace
}  // namespace taketurns::kernel
