// A receiver on an EventLoop makes no call that waits, so the loop must find out whether it could still commit.
#include <gtest/gtest.h>

#include <thread>

#include "taketurns/event_loop.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// The receiver takes every message and commits none. The sender's thread has a name like the library's own, so the
/// receiver's loop takes itself for alone in the process.
class SleepingLoop : public testing::Test {
 protected:
  bool flush_stalls_within(Duration time) {
    bool has_stalled = false;
    std::jthread flusher([&] {
      pthread_setname_np(pthread_self(), "taketurns-peer");
      EventLoop peer({.listen = loopback(), .key = key_, .lanes = 1});
      std::unique_ptr<SendStream> sender;
      const auto on_change = [&] {
        has_stalled |= sender->status().stall_cause.find("waits for a commit") != std::string::npos;
        if (has_stalled) peer.stop();
      };
      sender = peer.transport().open_sender(loop_.address(), "stream", {{.on_change = on_change}});
      sender->send({});
      sender->set_flushing(true);
      peer.transport().call_at(peer.transport().now() + time, [&] { peer.stop(); });
      peer.run();
      loop_.stop();
    });
    loop_.run();
    flusher.join();
    return has_stalled;
  }
  void set_timer(Duration delay) {
    loop_.transport().call_at(loop_.transport().now() + delay, [] {});
  }

  const Key key_ = Key::generate();
  EventLoop loop_{{.listen = loopback(), .key = key_, .lanes = 1}};
  const std::unique_ptr<ReceiveStream> receiver_ =
      loop_.transport().open_receiver("stream", {{.timeout = 30s, .on_change = [this] { receiver_->receive(); }}});
};

TEST_F(SleepingLoop, StallsAFlush) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer has a thread that is awake";
#endif
  set_timer(1h);
  EXPECT_TRUE(flush_stalls_within(20s));
}

TEST_F(SleepingLoop, IsOnlySlowIfATimerIsDue) {
  set_timer(10s);
  EXPECT_FALSE(flush_stalls_within(2s));
}

TEST_F(SleepingLoop, IsOnlySlowIfAnotherStreamCouldWakeIt) {
  const std::unique_ptr<ReceiveStream> other = loop_.transport().open_receiver("other", {});
  EXPECT_FALSE(flush_stalls_within(2s));
}

TEST_F(SleepingLoop, IsOnlySlowIfAnotherThreadIsAtWork) {
  const std::jthread worker([](const std::stop_token& stop) {
    while (!stop.stop_requested()) std::this_thread::sleep_for(100ms);
  });
  EXPECT_FALSE(flush_stalls_within(2s));
}

}  // namespace
}  // namespace taketurns
