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

TEST_F(EndpointPair, OpenBugARepeatingSenderThatOnlyWatchesAPlaceBetweenCommitsIsAborted) {
  const StreamOptions options{.durable = true, .timeout = 2s};
  Receiver receiver = right_.open_receiver("steps", {{.durable = true, .accepts_new_peer = true}});
  const std::vector<std::byte> message(8);
  {
    Sender first = left_.open_sender(right_.address(), "steps", {{.durable = true}});
    for (int count = 0; count < 2; ++count) first.send(message, kPatient);
    std::ignore = receiver.receive(kPatient);
    receiver.commit(receiver.receive(kPatient).end, kPatient);
    first.flush(kPatient);
  }
  SenderOptions repeating{options};
  repeating.resume_from = Cursor{};
  Endpoint without_state(options_for("empty"));
  Sender sender = without_state.open_sender(right_.address(), "steps", repeating);
  sender.send(message, kPatient);
  Selector selector;
  selector.watch_acknowledged(sender, sender.queued(), 1);
  EXPECT_TRUE(selector.wait(0s).empty());
  expect_known_fault(eventually([&] { return sender.status().error.has_value(); }), "the watch was taken for a flush");
}

}  // namespace
}  // namespace taketurns
