// Whatever returns a stream's buffer first waits for the tasks that use it.
#include <gtest/gtest.h>

#include "protocol/two_machines.h"
#include "stream/reassembly.h"
#include "stream/send_queue.h"

namespace taketurns {
namespace {

/// Stands for a task that is still reading a message, and notes whether the message was there when it was waited for.
class Reader final : public Pin {
 public:
  ~Reader() override { release(); }

  std::weak_ptr<const void> message;
  bool finished_in_time = false;

 private:
  void finish_with_buffers() override { finished_in_time |= !message.expired(); }
};

class PinnedSendQueue : public testing::Test {
 protected:
  PinnedSendQueue() {
    for (uint64_t message = 0; message < readers_.size(); ++message) {
      Payload payload = Payload::copy_of(std::array<std::byte, 10>{});
      readers_[message].message = payload.owner;
      queue_.push(std::move(payload), false);
      queue_.take({message, 0, 10});
      readers_[message].hold(queue_.pins(), message);
    }
  }

  SendQueue queue_{{}, {}};
  std::array<Reader, 2> readers_;
};

TEST_F(PinnedSendQueue, ACommitWaitsOnlyForTheTasksOfItsMessages) {
  queue_.release_before(1);
  EXPECT_TRUE(readers_[0].message.expired());
  EXPECT_TRUE(readers_[0].finished_in_time);
  EXPECT_FALSE(readers_[1].finished_in_time);
}

TEST_F(PinnedSendQueue, DroppingTheQueueWaitsForAllTasks) {
  queue_.reset({});
  for (const Reader& reader : readers_) {
    EXPECT_TRUE(reader.finished_in_time);
    EXPECT_FALSE(reader.is_held());
  }
}

TEST(Reservations, AreFreeForAnotherSessionOnceCancelled) {
  Reassembly reassembly({}, {}, {});
  reassembly.add(0, {.message_length = 100}, std::array<std::byte, 10>{});
  Reader task;
  task.hold(reassembly.pins(), 0);
  reassembly.reserve(0, 10, 60);
  reassembly.end_reservation(0, 30, 10);
  EXPECT_TRUE(reassembly.is_reserved(0, 29, 2));
  EXPECT_FALSE(reassembly.is_reserved(0, 30, 10));
  EXPECT_TRUE(reassembly.is_reserved(0, 69, 10));
  reassembly.cancel_reservations();
  EXPECT_FALSE(task.is_held());
  task.hold(reassembly.pins(), 0);
  EXPECT_FALSE(reassembly.is_reserved(0, 0, 100));
}

// A durable sender closes without a word. Its inbox detaches when another stream takes its slot, while late lanes still
// hold packets that name that slot.
TEST(Reservations, AreCancelledWhenAnotherStreamTakesTheSlot) {
  const std::vector<std::byte> first = random_bytes(3'000'000, 1);
  const std::vector<std::byte> second = random_bytes(3'000'000, 2);
  for (Duration delay = 1ms; delay <= 20ms; delay += 1ms) {
    SCOPED_TRACE(to_string(delay));
    Testbed bed;
    Machine& from = bed.add_machine();
    Machine& to = bed.add_machine({}, 4);
    const Sink& displaced = to.open_sink(kDurable, "first");
    const Sink& newcomer = to.open_sink({}, "second");
    std::unique_ptr<SendStream> sender = from.transport->open_sender(to.host.address(), "first", {kDurable});
    bed.run_for(1s);
    sender->send({first});
    bed.run_for(delay);
    ASSERT_TRUE(displaced.messages.empty());
    sender.reset();
    from.open_sender(to, {}, "second").send({second});
    bed.run_until([&] { return !newcomer.messages.empty(); }, 60s);
    EXPECT_TRUE(newcomer.messages == std::vector(1, second));
    EXPECT_TRUE(displaced.messages.empty());
    from.open_sender(to, kDurable, "first").send({first});
    bed.run_until([&] { return !displaced.messages.empty(); }, 60s);
    EXPECT_TRUE(displaced.messages == std::vector(1, first));
  }
}

}  // namespace
}  // namespace taketurns
