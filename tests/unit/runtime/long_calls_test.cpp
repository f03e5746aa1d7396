// Whatever the application does with a Transport, the socket is read meanwhile.
#include <fcntl.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "base/despite_exceptions.h"
#include "durable/cursor_file.h"
#include "endpoint_pair.h"
#include "engine/application_transport.h"
#include "sockets/udp_socket.h"
#include "support/eventually.h"

namespace taketurns {
namespace {

constexpr size_t kLongCall = 24 << 20;

class LongCalls : public EndpointPair {
 protected:
  /// Whether the endpoint at `address` answers a new sender.
  bool answers(const Address& address, const std::string& name) {
    const Sender sender = left_.open_sender(address, name);
    return eventually([&] { return sender.status().state == StreamState::flowing; });
  }
};

class LongCallsOnALoop : public LongCalls {
 protected:
  void poll_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(eventually([&] {
      while (loop_.poll()) {
      }
      return condition();
    }));
  }

  /// Makes `call` from a callback, once a pass is overdue. It must read the socket, and run no other callback.
  void expect_served_within(const std::function<void()>& call) {
    bool other_has_run = false;
    transport_.call_at(transport_.now(), [&] {
      const uint64_t rejected = transport_.statistics().packets_rejected;
      transport_.call_at(transport_.now(), [&] { other_has_run = true; });
      UdpSocket(loopback()).send(loop_.address(), ByteVector(100), 100);
      std::this_thread::sleep_for(kMaxUnserved);
      call();
      EXPECT_GT(transport_.statistics().packets_rejected, rejected);
      EXPECT_FALSE(other_has_run);
    });
    poll_until([&] { return other_has_run; });
  }

  EventLoop loop_{options_for("loop")};
  Transport& transport_ = loop_.transport();
  const ByteVector message_ = random_bytes(kLongCall);
  ByteVector buffer_ = ByteVector(kLongCall);
  const std::unique_ptr<ReceiveStream> receiver_ = transport_.open_receiver("stream", {});
  Sender sender_ = left_.open_sender(loop_.address(), "stream");
};

TEST_F(LongCallsOnALoop, ReceivingIntoALateBuffer) {
  sender_.send(Payload{message_}, kPatient);
  poll_until([&] { return receiver_->has_message(); });
  receiver_->post(buffer_);
  expect_served_within([&] { EXPECT_EQ(receiver_->receive().value().payload.bytes.data(), buffer_.data()); });
  EXPECT_TRUE(buffer_ == message_);
}

TEST_F(LongCallsOnALoop, Withdrawing) {
  receiver_->post(buffer_);
  sender_.send(Payload{message_}, kPatient);
  poll_until([&] { return receiver_->has_message(); });
  expect_served_within([&] { receiver_->withdraw(); });
  std::ranges::fill(buffer_, std::byte{0});
  EXPECT_TRUE(std::ranges::equal(receiver_->receive().value().payload.bytes, message_));
}

TEST_F(LongCallsOnALoop, PostingForAMessageThatHasPartlyArrived) {
  EventLoop source({.listen = loopback(), .key = key_, .settings = {.nic_rate = Rate::bits_per_second(2e8)}});
  const auto out = source.transport().open_sender(loop_.address(), "slow", {});
  const auto in = transport_.open_receiver("slow", {});
  out->send({message_});
  poll_until([&] { return source.poll(), out->unreceived() < Bytes(kLongCall / 2); });
  expect_served_within([&] { in->post(buffer_); });
  poll_until([&] { return source.poll(), in->receive().has_value(); });
  EXPECT_TRUE(buffer_ == message_);
}

TEST_F(LongCallsOnALoop, Digesting) {
  expect_served_within([&] { EXPECT_EQ(transport_.extend_digest(0, message_), left_.extend_digest(0, message_)); });
}

// Opening a FIFO blocks until it has a writer, as a hung disk would.
TEST_F(LongCallsOnALoop, OpeningOnAHungDisk) {
  const std::string file = folder_ / "loop" / CursorFile::name_for("saved", "receiver");
  ASSERT_EQ(mkfifo(file.c_str(), S_IRWXU), 0);
  bool is_opening = true;
  const auto idle = transport_.open_receiver("idle", {{.on_change = [&] { EXPECT_FALSE(is_opening); }}});
  const std::jthread peer([&] {
    EXPECT_TRUE(answers(loop_.address(), "idle"));
    const Descriptor writer(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  });
  const auto open_saved = [&] {
    transport_.open_receiver("saved", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  };
  EXPECT_THAT(open_saved, throws_error(ErrorCode::storage, "cannot sync"));
  is_opening = false;
}

TEST_F(LongCallsOnALoop, ASenderRefusesToOwnMoreThanItsQueueLimit) {
  const Payload owned = Payload::copy_of(ByteSpan(message_).first(16 << 20));
  const auto unbounded = transport_.open_sender(right_.address(), "absent", {});
  const auto fill = [&] {
    for (int count = 0; count < 1000; ++count) unbounded->send(owned);
  };
  EXPECT_THAT(fill, throws_error(ErrorCode::invalid_argument, "queue limit"));
  EXPECT_EQ(unbounded->queued().messages, 255);
  EXPECT_NO_THROW(unbounded->send({message_})) << "bytes without an owner take none of the stream's memory";

  const auto out = transport_.open_sender(right_.address(), "small", {.queue_limit = Bytes(1000)});
  Receiver in = right_.open_receiver("small");
  out->send(owned);
  EXPECT_THAT([&] { out->send(owned); }, throws_error(ErrorCode::invalid_argument, "queue limit"));
  poll_until([&] { return in.try_receive(), out->handed_over() == 1; });
  out->send(owned);
  poll_until([&] { return in.try_receive().has_value(); });
}

TEST_F(LongCalls, ASlowActionOrCallbackOfAnEndpoint) {
  std::unique_ptr<ReceiveStream> idle;
  const auto wait_for_peer = [&](Transport& transport, const std::string& name) {
    idle = transport.open_receiver(name, {});
    EXPECT_TRUE(answers(right_.address(), name));
    EXPECT_TRUE(eventually([&] { return idle->state() == StreamState::failed; }));
    idle.reset();
  };
  right_.with_transport([&](Transport& transport) { wait_for_peer(transport, "action"); });
  bool has_ended = false;
  right_.with_transport([&](Transport& transport) {
    transport.call_at(transport.now(), [&] { wait_for_peer(transport, "callback"), has_ended = true; });
  });
  right_.wait_until([&] { return has_ended; }, kPatient);
}

TEST_F(LongCalls, ASlowActionStillExcludesOtherActionsConditionsAndClosing) {
  bool is_acting = false;
  std::atomic<bool> is_checking = false;
  const auto condition = [&] {
    is_checking = true;
    EXPECT_FALSE(is_acting);
    return false;
  };
  std::vector<std::future<void>> others;
  const auto start = [&](const std::function<void()>& call) { others.push_back(std::async(std::launch::async, call)); };
  const auto wait = [&] { EXPECT_THROW(right_.wait_until(condition, kPatient), Error); };
  start(wait);
  ASSERT_TRUE(eventually([&] { return is_checking.load(); }));
  right_.with_transport([&](Transport& transport) {
    is_acting = true;
    transport.call_at(transport.now(), condition);
    start(wait);
    start([&] { despite_exceptions([&] { right_.with_transport([&](Transport&) { condition(); }); }); });
    start([&] { right_.close(); });
    std::async(std::launch::async, [&] { right_.statistics(); }).get();
    std::this_thread::sleep_for(3 * kMaxUnserved);
    right_.with_transport([&](Transport&) { EXPECT_NO_THROW(right_.open_receiver("late")); });
    is_acting = false;
  });
}

TEST_F(LongCalls, SlowActionsTakeTurns) {
  std::atomic<int> slow_ones = 0;
  const std::jthread other([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && slow_ones < 100)
      right_.with_transport([&](Transport&) { ++slow_ones, std::this_thread::sleep_for(2 * kMaxUnserved); });
  });
  for (int round = 0; round < 5; ++round) {
    const int earlier = slow_ones;
    ASSERT_TRUE(eventually([&] { return slow_ones > earlier; }));
    const int before = slow_ones;
    right_.with_transport([&](Transport&) { EXPECT_LE(slow_ones, before + 2); });
  }
}

TEST_F(LongCalls, NothingChangesWithinAQuickAction) {
  const Time began = std::chrono::steady_clock::now();
  right_.with_transport([&](Transport& transport) {
    UdpSocket(loopback()).send(right_.address(), ByteVector(100), 100);
    ASSERT_TRUE(eventually([&] { return transport.statistics().packets_rejected > 0; }));
    EXPECT_GE(std::chrono::steady_clock::now() - began, kMaxUnserved);
  });
}

}  // namespace
}  // namespace taketurns
