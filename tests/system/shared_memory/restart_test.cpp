#include "processes.h"
#include "runtime/test_bytes.h"
#include "support/temporary_folder.h"
#include "taketurns/endpoint.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class LocalRestarts : public ProcessTest {
 protected:
  struct Progress {
    std::atomic<uint64_t> acknowledged;
    std::atomic<uint64_t> rounds_in_shared_memory;
  };

  static constexpr uint16_t kReceiverPort = 7000;

  std::span<const std::byte> message(uint64_t number) const {
    return std::span(source_).subspan(number % 1000, number * 7919 * 104'729 % (source_.size() - 1000));
  }

  EndpointOptions options(const std::string& end, uint16_t port, bool shared_memory) const {
    return {.listen = loopback(port),
            .key = key_,
            .settings = {.shared_memory = shared_memory},
            .state_folder = folder_ / end};
  }

  void send() const {
    Endpoint endpoint(options("sender", 0, true));
    Sender sender =
        endpoint.open_sender(loopback(kReceiverPort), "s",
                             {{.durable = true, .no_rivals = true, .timeout = kForever, .source_version = "1"}});
    for (;;) {
      for (int count = 0; count < 4; ++count) sender.send(Payload{message(sender.queued().messages)}, kForever);
      // A flush could wait for messages that the receiver has, and that are yet to be queued again.
      while (sender.queued().messages > sender.acknowledged().messages + 32) std::this_thread::sleep_for(1ms);
      progress_->acknowledged = sender.acknowledged().messages;
      const std::vector<FlowStatistics> flows = endpoint.statistics().flows;
      if (flows.at(0).transport == FlowTransport::shared_memory) ++progress_->rounds_in_shared_memory;
    }
  }

  void receive(bool shared_memory) const {
    const uint64_t acknowledged = progress_->acknowledged;
    Endpoint endpoint(options("receiver", kReceiverPort, shared_memory));
    Receiver receiver =
        endpoint.open_receiver("s", {{.durable = true, .no_rivals = true, .timeout = kForever, .at_least_once = true}});
    uint64_t next = receiver.committed().messages;
    if (next < acknowledged) throw std::runtime_error("acknowledged messages were lost");
    for (;; ++next) {
      const Message got = receiver.receive(kForever);
      if (got.end.messages != next + 1 || !std::ranges::equal(got.payload.bytes, message(next))) {
        throw std::runtime_error("message " + std::to_string(next) + " is wrong");
      }
      receiver.start_commit(got.end);
    }
  }

  const ByteVector source_ = random_bytes(1'500'000);  // A message may be longer than the ring.
  const Key key_ = Key::generate();
  const TemporaryFolder folder_;
  const Inherited<Progress> progress_;
};

TEST_F(LocalRestarts, DeliverADurableStreamExactlyOnceOverEitherTransport) {
  std::mt19937_64 random(std::random_device{}());
  std::optional<Process> sender(std::in_place, [this] { send(); });
  std::optional<Process> receiver(std::in_place, [this] { receive(true); });
  for (int kill = 1; kill <= 60; ++kill) {
    std::this_thread::sleep_for(random() % 20'000 * 1us);
    const bool kills_sender = random() % 2 == 0;
    std::optional<Process>& victim = kills_sender ? sender : receiver;
    ASSERT_EQ(victim->kill(), SIGKILL) << "it had failed before the kill";
    const bool shared_memory = random() % 4 != 0 || kill % 10 == 0;
    victim.emplace([&] { kills_sender ? send() : receive(shared_memory); });
    if (kill % 10 != 0) continue;
    const uint64_t goal = progress_->acknowledged + 10;
    ASSERT_TRUE(eventually([&] { return progress_->acknowledged >= goal; })) << "after kill " << kill;
  }
  EXPECT_GT(progress_->rounds_in_shared_memory, 0);
  EXPECT_EQ(sender->kill(), SIGKILL);
  EXPECT_EQ(receiver->kill(), SIGKILL);
}

}  // namespace
}  // namespace taketurns
