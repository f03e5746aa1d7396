#include "taketurns/event_loop.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "sockets/udp_socket.h"
#include "support/eventually.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

EndpointOptions local_options(double slow_motion = 1) {
  return {.listen = loopback(), .key = Key::generate(), .slow_motion = slow_motion};
}

void run_for(EventLoop& loop, Duration time) {
  loop.transport().call_at(loop.transport().now() + time, [&] { loop.stop(); });
  loop.run();
}

/// The kernel begins to do so for all sockets a while after the first has asked for it.
bool stamps_arrivals(UdpSocket& socket) {
  socket.send(socket.address(), ByteVector(1), 1);
  std::this_thread::sleep_for(20ms);
  const Time reading = std::chrono::steady_clock::now();
  ByteVector buffer(kMaxBatchBytes);
  const std::optional<ReceivedBatch> batch = socket.receive(buffer);
  return batch && batch->arrived < reading - 10ms;
}

TEST(EventLoop, RunsWhatOtherThreadsPostInOrder) {
  EventLoop loop(local_options());
  int count = 0;
  const std::jthread poster([&] {
    for (int i = 0; i < 10'000; ++i) loop.post([&count, i] { EXPECT_EQ(count++, i); });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(count, 10'000);
}

TEST(EventLoop, TimeWithoutAPassCountsTowardNoTimeout) {
  EventLoop loop(local_options());
  Transport& transport = loop.transport();
  const Time before = transport.now();
  std::this_thread::sleep_for(600ms);
  EXPECT_GE(transport.now() - before, 600ms);
  const std::unique_ptr<ReceiveStream> receiver = transport.open_receiver("s", {{.timeout = 500ms}});
  for (int step = 0; step < 6; ++step, std::this_thread::sleep_for(100ms)) EXPECT_FALSE(receiver->has_message());
  loop.poll();
  EXPECT_EQ(receiver->state(), StreamState::opening);
}

TEST(EventLoop, ReachesItselfAtTheWildcardAddress) {
  EventLoop loop(local_options());
  Transport& transport = loop.transport();
  const std::unique_ptr<ReceiveStream> receiver = transport.open_receiver("s", {});
  const std::unique_ptr<SendStream> sender =
      transport.open_sender(Address::ipv4(0, loop.address().port), "s", {{.timeout = 10s}});
  while (sender->state() == StreamState::opening) run_for(loop, 10ms);
  EXPECT_EQ(sender->state(), StreamState::flowing);
}

TEST(EventLoop, ReadsAnOverdueBacklogBeforeItsTimersRetry) {
  constexpr uint64_t kDatagrams = 200;
  EventLoop loop(local_options());
  Transport& transport = loop.transport();
  run_for(loop, 50ms);
  UdpSocket peer(loopback());
  ASSERT_TRUE(eventually([&] { return stamps_arrivals(peer); }));
  for (uint64_t sent = 0; sent < kDatagrams; ++sent) peer.send(loop.address(), ByteVector(100), 100);
  std::this_thread::sleep_for(30ms);
  transport.call_at(transport.now(), [&] {
    EXPECT_EQ(transport.statistics().packets_rejected, kDatagrams);
    loop.stop();
  });
  loop.run();
}

TEST(EventLoop, KeepsAStopThatComesBeforeTheRunAndCanRunAgain) {
  EventLoop loop(local_options());
  loop.stop();
  loop.run();
  const Time start = loop.transport().now();
  run_for(loop, 5ms);
  EXPECT_GE(loop.transport().now() - start, 5ms);
}

// The thread sanitizer sees the race that this guards against.
TEST(EventLoop, MayBeDestroyedAsSoonAsAnotherThreadHasStoppedIt) {
  for (int round = 0; round < 20; ++round) {
    auto loop = std::make_unique<EventLoop>(local_options());
    const std::jthread stopper(
        [&loop = *loop, round] { round % 2 == 0 ? loop.stop() : loop.post([&] { loop.stop(); }); });
    EXPECT_NO_THROW(loop->run());
    loop.reset();
  }
}

TEST(EventLoop, PassesAnExceptionOnAndLosesNoLaterAction) {
  EventLoop loop(local_options());
  loop.post([] { throw std::out_of_range("mine"); });
  loop.post([&] { loop.stop(); });
  EXPECT_THROW(loop.run(), std::out_of_range);
  loop.run();
}

TEST(EventLoop, SlowMotionDividesTheSystemsClock) {
  EventLoop loop(local_options(8));
  const Duration before = std::chrono::steady_clock::now().time_since_epoch();
  const Duration slow = loop.transport().now().time_since_epoch();
  run_for(loop, 10ms);
  const Duration after = std::chrono::steady_clock::now().time_since_epoch();
  EXPECT_GE(slow + 1us, before / 8);
  EXPECT_LE(slow + 10ms, after / 8 + 1us);
}

TEST(EventLoop, SleepsWhileIdle) {
  EventLoop loop(local_options());
  run_for(loop, 1ms);
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_THREAD, &before);
  run_for(loop, 500ms);
  getrusage(RUSAGE_THREAD, &after);
  EXPECT_GE(after.ru_nvcsw - before.ru_nvcsw, 1);  // A loop that spins never gives its processor up.
  EXPECT_LE(after.ru_nvcsw - before.ru_nvcsw, 20);
}

TEST(EventLoop, CarriesAStreamAtEachMtuAndInSlowMotion) {
  for (const auto& [mtu, slow_motion] : {std::pair(0, 1), {1280, 1}, {9000, 1}, {1500, 4}}) {
    EndpointOptions options = local_options(slow_motion);
    options.settings.mtu = Bytes(mtu);
    EventLoop sending(options);
    EventLoop receiving(options);
    const ByteVector message = random_bytes(20'000'000);
    ByteVector buffer(message.size());

    std::unique_ptr<SendStream> sender;
    sender = sending.transport().open_sender(
        receiving.address(), "stream", {{.on_change = [&] {
          if (sender->state() == StreamState::finished || sender->state() == StreamState::failed) sending.stop();
        }}});
    sender->send({message});
    sender->finish();
    std::unique_ptr<ReceiveStream> receiver;
    receiver = receiving.transport().open_receiver("stream", {{.on_change = [&] {
                                                     while (const std::optional<Message> next = receiver->receive())
                                                       receiver->commit(next->end);
                                                   }}});
    receiver->post(buffer);

    std::jthread thread([&] { receiving.run(); });
    sending.run();
    receiving.stop();
    thread.join();
    EXPECT_EQ(sender->state(), StreamState::finished);
    EXPECT_TRUE(buffer == message) << mtu;
  }
}

}  // namespace
}  // namespace taketurns
