#include <gtest/gtest.h>

#include <cstring>
#include <thread>

#include "base/streaming_copy.h"
#include "runtime/test_bytes.h"
#include "shared_memory/shared_ring.h"

namespace taketurns {
namespace {

class SharedRing : public testing::Test {
 protected:
  static constexpr size_t kSize = 256 << 10;

  /// Every size up to the largest record, with most of them small.
  static size_t size_of(uint64_t message) {
    return (message * 0x9e37'79b9 >> 8) % (LinkRecord::kMaxPayload + 1) >> (message % 4 * 4);
  }
  std::span<const std::byte> payload_of(uint64_t message) const {
    return std::span(source_).subspan(message % 1000, size_of(message));
  }
  bool write(uint64_t message) {
    if (!writer_.has_room(size_of(message), 0)) return false;
    writer_.write({{.kind = LinkRecord::Kind::data, .message = message}, payload_of(message)});
    return true;
  }

  const ByteVector source_ = random_bytes(LinkRecord::kMaxPayload + 1000);
  RingControl control_{};
  ByteVector memory_ = ByteVector(kSize);
  RingWriter writer_{control_, memory_};
  RingReader reader_{control_, memory_};
};

TEST_F(SharedRing, NeverOverwritesAnUnreadRecordEvenInARelease) {
  const auto write_without_asking = [&] {
    for (size_t size = 0; size <= kSize; size += 1000)
      writer_.write({{.kind = LinkRecord::Kind::data, .message = size}, std::span(source_).first(1000)});
  };
  EXPECT_THROW(write_without_asking(), std::logic_error);
  EXPECT_EQ(reader_.peek().value_or(LinkRecord{{.message = 1}, {}}).header.message, 0);
}

TEST_F(SharedRing, CarriesRecordsInOrderBetweenThreads) {
  constexpr uint64_t kCount = 5000;
  const std::jthread writing([&] {
    for (uint64_t message = 0; message < kCount; ++message) {
      while (!write(message)) std::this_thread::yield();
    }
  });
  for (uint64_t message = 0; message < kCount; std::this_thread::yield()) {
    for (std::optional<LinkRecord> record; (record = reader_.peek()); reader_.consume(), ++message) {
      EXPECT_EQ(record->header.message, message);
      EXPECT_TRUE(std::ranges::equal(record->payload, payload_of(message))) << message;
    }
  }
  EXPECT_FALSE(reader_.is_corrupt() || writer_.is_corrupt());
}

TEST_F(SharedRing, AsksForOneWakeForEachSleepAndNoOther) {
  const LinkRecord record{{LinkRecord::Kind::frames}, payload_of(1)};
  const auto consume = [&] { return reader_.peek() && reader_.consume(); };
  EXPECT_FALSE(writer_.write(record));
  reader_.set_sleeping(true);
  EXPECT_TRUE(writer_.write(record));
  EXPECT_FALSE(writer_.write(record));
  EXPECT_FALSE(consume());
  writer_.set_sleeping(true);
  EXPECT_TRUE(consume());
  EXPECT_FALSE(consume());
}

TEST_F(SharedRing, StaysWithinItsMemoryWhateverIsWrittenThere) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  const auto any_number = [&] { return random() >> (random() % 64); };
  int detected = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    control_.written = control_.consumed = 0;
    RingWriter writer(control_, memory_);
    RingReader reader(control_, memory_);
    for (int step = 0; step < 50; ++step) {
      const std::span<const std::byte> payload = payload_of(random());
      if (writer.has_room(payload.size(), 0)) writer.write({{LinkRecord::Kind::data}, payload});
      if (random() % 16 == 0) {
        const uint64_t rubbish = any_number();
        std::memcpy(&memory_[control_.consumed % kSize / 64 * 64 + random() % 4 * 8], &rubbish, sizeof rubbish);
      }
      if (random() % 64 == 0) (random() % 2 == 0 ? control_.written : control_.consumed) = any_number();
      if (const std::optional<LinkRecord> record = random() % 4 != 0 ? reader.peek() : std::nullopt) {
        ASSERT_GE(record->payload.data(), memory_.data());
        ASSERT_LE(record->payload.data() + record->payload.size(), memory_.data() + kSize);
        reader.consume();
      }
    }
    detected += reader.is_corrupt() || writer.is_corrupt() ? 1 : 0;
  }
  EXPECT_GT(detected, 500);
}

TEST(StreamingCopy, CopiesExactlyItsBytesAtAnyAlignment) {
  const ByteVector source = random_bytes(10'000);
  for (size_t offset = 0; offset < 64; ++offset) {
    for (const size_t size : {size_t{0}, size_t{63}, 4095 + offset, 8192 - offset}) {
      ByteVector copy(10'000);
      ByteVector expected = copy;
      streaming_copy(std::span(source).subspan(offset / 3, size), &copy[offset]);
      std::copy_n(&source[offset / 3], size, &expected[offset]);
      ASSERT_EQ(copy, expected) << size << " bytes at " << offset;
    }
  }
}

}  // namespace
}  // namespace taketurns
