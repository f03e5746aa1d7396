// Bugs that are still open. Each test states the right behaviour, and is expected to fail.
#include <gtest/gtest-spi.h>

#include "protocol/delivered_stream.h"

namespace taketurns {
namespace {

class OpenBug : public DeliveredStream {};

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
