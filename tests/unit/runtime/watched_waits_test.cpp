// A watch that is not ready counts as a blocked call.
#include <thread>

#include "endpoint_pair.h"
#include "support/eventually.h"
#include "support/known_fault.h"
#include "taketurns/selector.h"

namespace taketurns {
namespace {

/// The sender waits for the commit of a message, which the receiver has taken after a selector reported it.
class WatchedWaits : public EndpointPair {
 protected:
  WatchedWaits() {
    sender_.send(random_bytes(8), kPatient);
    sending_.watch_acknowledged(sender_, sender_.queued(), 1);
    receiving_.watch_receive(receiver_, 1);
    receiving_.wait(kPatient);
    end_ = receiver_.try_receive().value().end;
  }
  bool blames_the_commit_within(Duration time) {
    const Time until = std::chrono::steady_clock::now() + time;
    while (sender_.status().stall_cause.find("waits for a commit") == std::string::npos) {
      if (std::chrono::steady_clock::now() > until) return false;
      std::this_thread::sleep_for(10ms);
    }
    return true;
  }

  Sender sender_ = left_.open_sender(right_.address(), "stream");
  Receiver receiver_ = right_.open_receiver("stream");
  Selector sending_;
  Selector receiving_;
  Cursor end_;
};

TEST_F(WatchedWaits, StallOnceTheReceiverAsksForMore) {
  EXPECT_FALSE(blames_the_commit_within(2s));
  EXPECT_TRUE(receiving_.wait(0s).empty());
  EXPECT_TRUE(blames_the_commit_within(kPatient.timeout));
  receiver_.commit(end_, kPatient);
  EXPECT_FALSE(sending_.wait(kPatient).empty());
}

class WatchBetweenCommits : public EndpointPair {
 protected:
  /// The receiver commits so many messages at once. A sender without state then repeats the first, and watches it.
  void watch_the_first_of(size_t batch) {
    const std::vector<std::byte> message(8);
    {
      Sender first = left_.open_sender(right_.address(), "steps", {{.durable = true, .no_rivals = true}});
      for (size_t count = 0; count < batch; ++count) first.send(message, kPatient);
      for (size_t count = 1; count < batch; ++count) std::ignore = receiver_.receive(kPatient);
      receiver_.commit(receiver_.receive(kPatient).end, kPatient);
      first.flush(kPatient);
    }
    sender_.emplace(without_state_.open_sender(
        right_.address(), "steps", {{.durable = true, .no_rivals = true, .timeout = 2s, .resume_from = Cursor{}}}));
    sender_->send(message, kPatient);
    selector_.watch_acknowledged(*sender_, sender_->queued(), 1);
  }
  bool has_failed() const { return sender_ && sender_->status().error; }

  Receiver receiver_ = right_.open_receiver(
      "steps", {{.durable = true, .no_rivals = true, .accepts_new_peer = true, .at_least_once = true}});
  Endpoint without_state_{options_for("empty")};
  std::optional<Sender> sender_;
  Selector selector_;
};

TEST_F(WatchBetweenCommits, OfARepeatingSenderEnds) {
  watch_the_first_of(2);
  EXPECT_EQ(selector_.wait(kPatient).size(), 1);
  EXPECT_FALSE(has_failed());
}

TEST_F(WatchBetweenCommits, OpenBugAbortsASenderThatRepeatsAVeryOldMessage) {
  watch_the_first_of(9000);
  EXPECT_TRUE(selector_.wait(0s).empty());
  expect_known_fault(eventually([&] { return has_failed(); }), "the watch was taken for a flush");
}

}  // namespace
}  // namespace taketurns
