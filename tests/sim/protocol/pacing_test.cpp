#include "protocol/two_machines.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

class Pacing : public testing::Test, protected TwoMachines {
 protected:
  /// From the first datagram of a message to its last, on a stream that has carried `earlier` like it and is idle.
  Duration time_to_send(Rate stated, size_t size, size_t earlier = 0) {
    a.stated_rate = stated;
    a.restart();
    const Sink& sink = b.open_sink();
    SendStream& sender = a.open_sender(b);
    bed.run_for(50ms);
    for (size_t count = 0; count < earlier; ++count) {
      sender.send(Payload::copy_of(random_bytes(size)));
      bed.run_for(50ms);
    }
    std::vector<Time> times;
    bed.filter = [&](const sim::Datagram& datagram) {
      if (kind::is_data(static_cast<uint8_t>(datagram.bytes[0]))) times.push_back(bed.now());
      return true;
    };
    sender.send(Payload::copy_of(random_bytes(size)));
    EXPECT_NE(bed.run_until([&] { return sink.messages.size() > earlier; }), kForever);
    bed.filter = nullptr;
    return times.back() - times.front();
  }
};

TEST_F(Pacing, SparesShortMessagesWhereNoRateIsStated) { EXPECT_LT(time_to_send({}, 20'000, 3), 20us); }

// The link takes 1.25 ms for it, and a round trip is a quarter of a millisecond.
TEST_F(Pacing, FindsAnUnstatedRateWithinAFewRoundTrips) {
  const Duration first = time_to_send({}, 150'000);
  EXPECT_GT(first, 500us);
  EXPECT_LT(first, 2ms);
}

TEST_F(Pacing, HoldsAShortOneToAStatedRate) { EXPECT_GT(time_to_send(Rate::bits_per_second(2e9), 150'000), 400us); }

/// Of a long message at 100 Mbit/s. The last packet of each batch asks to be timed.
double packets_in_a_batch(Duration timer_lateness) {
  Testbed bed;
  Machine& a = bed.add_machine(timer_lateness);
  Machine& b = bed.add_machine();
  a.stated_rate = Rate::bits_per_second(1e8);
  a.restart();
  const Sink& sink = b.open_sink();
  double packets = 0;
  double batches = 0;
  bed.filter = [&](const sim::Datagram& datagram) {
    if (!kind::is_data(static_cast<uint8_t>(datagram.bytes[0]))) return true;
    ++packets;
    batches += (static_cast<uint8_t>(datagram.bytes[0]) & kind::kTimed) != 0;
    return true;
  };
  a.open_sender(b).send(Payload::copy_of(random_bytes(3'000'000)));
  EXPECT_NE(bed.run_until([&] { return !sink.messages.empty(); }), kForever);
  return packets / batches;
}

TEST(Batches, GrowOnlyOnAHostThatIsShortOfCpu) {
  EXPECT_LT(packets_in_a_batch(50us), 2.5);
  EXPECT_GT(packets_in_a_batch(400us), 3);
}

}  // namespace
}  // namespace taketurns
