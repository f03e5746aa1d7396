// Whatever returns a stream's buffer first waits for the tasks that use it.
#include <gtest/gtest.h>

#include "protocol/reassembly.h"
#include "protocol/send_queue.h"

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

  SendQueue queue_{{}, nullptr};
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
  Reassembly reassembly({}, {}, nullptr);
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

}  // namespace
}  // namespace taketurns
