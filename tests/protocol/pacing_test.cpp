#include "protocol/packet.h"
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

class Pacing : public testing::Test, protected TwoMachines {
 protected:
  /// From the first datagram of one message to its last, on a stream that is open and idle.
  Duration time_to_send(Rate stated, size_t size) {
    a.stated_rate = stated;
    a.restart();
    const Sink& sink = b.open_sink();
    SendStream& sender = a.open_sender(b);
    bed.run_for(50ms);
    std::vector<Time> times;
    bed.filter = [&](const sim::Datagram& datagram) {
      if (kind::is_data(static_cast<uint8_t>(datagram.bytes[0]))) times.push_back(bed.now());
      return true;
    };
    sender.send(Payload::copy_of(random_bytes(size)));
    EXPECT_NE(bed.run_until([&] { return !sink.messages.empty(); }), kForever);
    bed.filter = nullptr;
    return times.back() - times.front();
  }
};

TEST_F(Pacing, SparesAShortMessageWhereNoRateIsStated) { EXPECT_LT(time_to_send({}, 150'000), 20us); }

TEST_F(Pacing, HoldsALongOneToTheFirstGuess) { EXPECT_GT(time_to_send({}, 2'000'000), 7ms); }

TEST_F(Pacing, HoldsAShortOneToAStatedRate) { EXPECT_GT(time_to_send(Rate::bits_per_second(2e9), 150'000), 400us); }

}  // namespace
}  // namespace taketurns
