// What a device sees if it reads a stream's posted buffers while they fill.
#include "base/flagged_lines.h"
#include "protocol/two_machines.h"
#include "stream/inbox.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

constexpr std::byte kUntouched{0xa5};

bool is_untouched(ByteSpan bytes) {
  return bytes.empty() ||
         (bytes[0] == kUntouched && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

/// The parameter is the receiver's number of lanes.
class WholeLines : public testing::TestWithParam<int> {
 protected:
  static constexpr size_t kMessages = 30;
  static constexpr size_t kCapacity = 300'000;

  WholeLines() {
    for (size_t size : {0, 1, 127, 128, 129, 256, 1408, 1409, 1536}) sent_.push_back(random_bytes(size, size));
    while (sent_.size() < kMessages) sent_.push_back(random_bytes(random_.below(kCapacity), sent_.size()));
    dynamic_cast<Inbox&>(receiver_).reassembly().place_whole_lines();
  }

  /// Loses and alters packets, and repeats others long after they were taken for lost.
  bool mistreat(const sim::Datagram& datagram) {
    if (!random_.chance(0.03)) return true;
    std::vector<std::byte> copy(datagram.bytes.begin(), datagram.bytes.end());
    held_.emplace_back(datagram, copy);
    copy[random_.below(copy.size())] ^= std::byte{0x80};
    if (random_.chance(0.7)) bed_.inject(datagram, copy);
    return random_.chance(0.3);
  }

  /// By turns, buffers are posted ahead of time, while their messages arrive, and when those are whole.
  bool is_due(size_t number) const {
    if (number % 3 == 0) return true;
    const bool is_under_way = number % 3 == 1 && receiver_.arrived() > Bytes(sent_[number].size() / 4);
    return number == taken_ && (is_under_way || receiver_.has_message());
  }

  void check_filling(size_t number) {
    const ByteSpan sent = sent_[number], buffer = buffers_[number];
    const size_t last_line = whole_lines(std::max<size_t>(sent.size(), 1) - 1);
    for (size_t at = 0; at < last_line; at += kFlaggedLine) {
      const bool is_right = std::memcmp(&buffer[at], &sent[at], kFlaggedLine) == 0;
      ASSERT_TRUE(is_right || is_untouched(buffer.subspan(at, kFlaggedLine))) << number << " at " << at;
    }
    ASSERT_TRUE(is_untouched(buffer.subspan(last_line))) << number;
  }

  void take(const Message& message) {
    std::vector<std::byte>& buffer = buffers_[taken_];
    const ByteSpan sent = sent_[taken_++], rest = message.payload.bytes;
    ASSERT_LE(rest.size(), sent.size());
    placed_ += rest.size() < sent.size();
    publish_lines(rest, buffer.data() + sent.size() - rest.size());
    ASSERT_TRUE(std::ranges::equal(sent, std::span(buffer).first(sent.size())));
    std::ranges::fill(buffer, kUntouched);
    receiver_.commit(message.end);
  }

  Random random_{1};
  std::vector<std::vector<std::byte>> sent_;
  std::vector<std::vector<std::byte>> buffers_{kMessages, std::vector(kCapacity, kUntouched)};
  std::vector<std::pair<sim::Datagram, std::vector<std::byte>>> held_;
  size_t taken_ = 0;
  size_t placed_ = 0;
  Testbed bed_;
  Machine& from_ = bed_.add_machine();
  Machine& to_ = bed_.add_machine({}, GetParam());
  SendStream& sender_ = from_.open_sender(to_);
  ReceiveStream& receiver_ = to_.open_receiver();
};
INSTANTIATE_TEST_SUITE_P(Lanes, WholeLines, testing::Values(1, 4), testing::PrintToStringParamName());

TEST_P(WholeLines, ShowOnlyGenuineAndNeverTheLastNorAfterTheBufferIsHandedBack) {
  dynamic_cast<Outbox&>(sender_).send_whole_lines();
  bed_.filter = [this](const sim::Datagram& datagram) { return mistreat(datagram); };
  size_t queued = 0, posted = 0;
  for (int step = 0; taken_ < kMessages && !HasFailure(); ++step) {
    ASSERT_LT(step, 100'000);
    if (queued < std::min(taken_ + 2, kMessages)) sender_.send({sent_[queued++]});
    bed_.run_for(500us);
    if (posted < kMessages && is_due(posted)) receiver_.post(buffers_[posted++]);
    for (size_t number = taken_; number < posted; ++number) check_filling(number);
    while (taken_ < posted && receiver_.has_message()) take(*receiver_.receive());
    if (!random_.chance(0.02)) continue;
    for (const auto& [datagram, bytes] : std::exchange(held_, {})) bed_.inject(datagram, bytes);
  }
  for (const auto& [datagram, bytes] : std::exchange(held_, {})) bed_.inject(datagram, bytes);
  bed_.run_for(100ms);
  EXPECT_TRUE(std::ranges::all_of(buffers_, is_untouched));
  EXPECT_GT(placed_, kMessages / 4);
  EXPECT_GT(to_.transport->statistics().packets_rejected, 20);
}

// A short datagram would end its batch.
TEST_P(WholeLines, FillEveryDatagramBetweenMessages) {
  dynamic_cast<Outbox&>(sender_).send_whole_lines();
  std::vector<size_t> sizes;
  bed_.filter = [&](const sim::Datagram& datagram) {
    if (kind::is_data(static_cast<uint8_t>(datagram.bytes[0]))) sizes.push_back(datagram.bytes.size());
    return true;
  };
  for (size_t number = 0; number < kMessages; ++number) {
    receiver_.post(buffers_[number]);
    sender_.send({sent_[number] = random_bytes(8192 + number * kFlaggedLine, number)});
  }
  bed_.run_for(1s);
  bed_.filter = nullptr;
  while (receiver_.has_message()) take(*receiver_.receive());
  EXPECT_EQ(taken_, kMessages);
  const size_t full = std::ranges::max(sizes);
  EXPECT_LE(std::ranges::count_if(sizes, [&](size_t size) { return size < full; }), kMessages / 5);
  EXPECT_EQ(to_.transport->statistics().packets_rejected, 0);
}

TEST_P(WholeLines, ASenderThatCutsThemFailsTheStreamAndWritesNothing) {
  receiver_.post(buffers_[0]);
  sender_.send({sent_.emplace_back(random_bytes(10'000))});
  bed_.run_for(1s);
  EXPECT_EQ(failure_of(receiver_), ErrorCode::incompatible);
  EXPECT_TRUE(is_untouched(buffers_[0]));
}

}  // namespace
}  // namespace taketurns
