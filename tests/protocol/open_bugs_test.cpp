// Bugs that are still open. Each test states the right behaviour, and is expected to fail.
#include <gtest/gtest-spi.h>

#include "protocol/delivered_stream.h"
#include "protocol/digest.h"

namespace taketurns {
namespace {

class OpenBug : public DeliveredStream {};

TEST_F(OpenBug, StreamFromStateFormat1IsBlindToARecordsOwnCrc) {
  const auto record = [](uint64_t seed) {
    std::vector<std::byte> bytes = random_bytes(56, seed);
    const uint64_t crc = extend_crc(0, bytes);
    std::ranges::copy(std::as_bytes(std::span(&crc, 1)), std::back_inserter(bytes));
    return bytes;
  };
  b.open_sink({.durable = true, .resume_from = Cursor{1, 64, extend_crc(0, record(1))}});
  sender = &a.open_sender(b, kDurable);
  sender->send(Payload::copy_of(record(2)));
  bed.run_for(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_of(*sender), ErrorCode::diverged), "");
}

TEST_F(OpenBug, ReceiverFailsIfItsSenderExitsDuringACutAtTheEnd) {
  ReceiveStream& receiver = b.open_receiver({kDurable});
  sender = &a.open_sender(b, kDurable);
  sender->finish();
  bed.run_for(50ms);
  bed.filter = [&](const sim::Datagram& packet) { return packet.from != a.host.id(); };
  receiver.commit(receiver.receive().value().end);
  bed.run_for(2s);
  if (sender->state() == StreamState::finished) a.host.kill();
  bed.filter = nullptr;
  bed.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(receiver.state(), StreamState::finished), "");
}

}  // namespace
}  // namespace taketurns
