// Streams whose batches are sealed and opened on several threads.
#include <gtest/gtest.h>

#include <fstream>

#include "endpoint_pair.h"
#include "lanes/lane_count.h"
#include "platform/platform.h"

namespace taketurns {
namespace {

int lane_threads() {
  int count = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    count += name == "taketurns-lane" ? 1 : 0;
  }
  return count;
}

class LaneStreams : public testing::TestWithParam<int> {
 protected:
  static constexpr int kLanes = 3;

  EndpointOptions options_for(const std::string& end) const {
    // A stated rate spares the stream its cautious start, so that one thread falls behind at once.
    return {.listen = loopback(),
            .key = key_,
            .settings = {.nic_rate = Rate::bits_per_second(400e9), .mtu = Bytes(GetParam()), .shared_memory = false},
            .state_folder = folder_ / end,
            .lanes = kLanes};
  }

  TemporaryFolder folder_;
  Key key_ = Key::generate();
  const ByteVector bytes_ = random_bytes(24 << 20);
  Endpoint left_{options_for("left")};
  Endpoint right_{options_for("right")};
};

TEST_P(LaneStreams, CarryMessagesOfEverySizeIntact) {
  SenderOptions sending;
  ReceiverOptions receiving;
  sending.durable = receiving.durable = receiving.at_least_once = true;
  sending.no_rivals = receiving.no_rivals = true;
  Sender sender = left_.open_sender(right_.address(), "s", sending);
  Receiver receiver = right_.open_receiver("s", receiving);
  std::mt19937 random(1);
  std::vector<ByteSpan> messages;
  for (ByteSpan rest = bytes_; !rest.empty(); rest = rest.subspan(messages.back().size())) {
    messages.push_back(rest.first(std::min<size_t>(rest.size(), random() % (size_t{1} << random() % 23))));
  }
  for (const ByteSpan message : messages) sender.send(Payload{message}, kPatient);
  for (const ByteSpan expected : messages) {
    const Message message = receiver.receive(kPatient);
    ASSERT_TRUE(std::ranges::equal(message.payload.bytes, expected));
    receiver.start_commit(message.end);
  }
  sender.flush(kPatient);
  EXPECT_LE(lane_threads(), 2 * (kLanes - 1));
  EXPECT_EQ(lane_threads() > 0, cores_of_this_thread() > 1);
}

// Each buffer is overwritten and freed as soon as it is back, which a lane that still used it would trip over.
TEST_P(LaneStreams, BuffersCanBeTakenBackInTheMidstOfAMessage) {
  Sender sender = left_.open_sender(right_.address(), "s");
  Receiver receiver = right_.open_receiver("s");
  const ByteSpan message = ByteSpan(bytes_).first(4 << 20);
  for (int count = 0; count < 8; ++count) sender.send(Payload{message}, kPatient);
  for (int received = 0, tries = 0; received < 8; ++tries) {
    ByteVector buffer(message.size());
    try {
      const Message arrived = receiver.receive_into(buffer, tries % 8 == 7 ? kPatient : Wait(300us));
      ASSERT_TRUE(std::ranges::equal(arrived.payload.bytes, message));
      ++received;
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), ErrorCode::deadline);
    }
    std::ranges::fill(buffer, std::byte{0xff});
  }
}

TEST_P(LaneStreams, ClosingEitherEndLetsGoOfItsBufferAndSparesOtherStreams) {
  Sender other_sender = left_.open_sender(right_.address(), "other");
  Receiver other_receiver = right_.open_receiver("other");
  other_sender.send(Payload{bytes_}, kPatient);
  for (int round = 0; round < 6; ++round) {
    ByteVector source(8 << 20, std::byte{1});
    ByteVector target(source.size());
    Sender sender = left_.open_sender(right_.address(), std::to_string(round));
    Receiver receiver = right_.open_receiver(std::to_string(round));
    receiver.post(target);
    sender.send(Payload{source}, kPatient);
    std::this_thread::sleep_for(1ms * (1 + round));
    round % 2 == 0 ? sender.close() : receiver.close();
    ByteVector& returned = round % 2 == 0 ? source : target;
    std::ranges::fill(returned, std::byte{2});
    std::this_thread::sleep_for(2ms);
    round % 2 == 0 ? receiver.close() : sender.close();
    EXPECT_EQ(std::ranges::count(target, std::byte{2}), round % 2 == 0 ? 0 : std::ssize(target));
  }
  EXPECT_TRUE(std::ranges::equal(other_receiver.receive(kPatient).payload.bytes, bytes_));
}

TEST_P(LaneStreams, SmallMessagesStartNoThread) {
  Sender sender = left_.open_sender(right_.address(), "s");
  Receiver receiver = right_.open_receiver("s");
  for (int count = 0; count < 200; ++count) {
    sender.send(ByteSpan(bytes_).first(4096), kPatient);
    receiver.start_commit(receiver.receive(kPatient).end);
  }
  EXPECT_EQ(lane_threads(), 0);
}

TEST_P(LaneStreams, GoOnIfNoThreadCanStart) {
  Sender sender = left_.open_sender(right_.address(), "s");
  Receiver receiver = right_.open_receiver("s");
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  sender.send(Payload{bytes_}, kPatient);
  EXPECT_TRUE(std::ranges::equal(receiver.receive(kPatient).payload.bytes, bytes_));
  EXPECT_EQ(lane_threads(), 0);
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&usual);
  pthread_attr_destroy(&impossible);
}

INSTANTIATE_TEST_SUITE_P(Mtu, LaneStreams, testing::Values(1500, 9000));

}  // namespace
}  // namespace taketurns
