#include "protocol/two_machines.h"

namespace taketurns {
namespace {

/// A sender of 100 Mbit/s, whose packets take 20 ms each way, and vanish if they are larger than `mtu`.
class FarPair : TwoMachines {
 public:
  FarPair() {
    a.stated_rate = Rate::bits_per_second(100e6);
    a.restart();
    bed.filter = [this](const sim::Datagram& packet) {
      if (packet.bytes.size() + kHeaders <= mtu)
        held_.push_back({bed.now() + 20ms, packet, {packet.bytes.begin(), packet.bytes.end()}});
      return false;
    };
    sink_ = &b.open_sink();
    stream_ = &a.open_sender(b);
  }

  /// Returns the seconds that 1 MB takes after a pause.
  double send_burst() {
    for (const Time end = bed.now() + 140ms; bed.now() < end;) step();
    const Time began = bed.now();
    sink_->messages.clear();
    stream_->send({burst_});
    while (sink_->messages.empty() && bed.now() < began + 10s) step();
    return to_seconds(bed.now() - began);
  }

  size_t mtu = 1500;

 private:
  static constexpr size_t kHeaders = 28;

  struct Held {
    Time until;
    sim::Datagram packet;
    std::vector<std::byte> bytes;
  };

  void step() {
    bed.run_for(50us);
    for (; !held_.empty() && held_.front().until <= bed.now(); held_.pop_front())
      bed.inject(held_.front().packet, held_.front().bytes);
  }

  const std::vector<std::byte> burst_ = random_bytes(1'000'000);
  std::deque<Held> held_;
  Sink* sink_ = nullptr;
  SendStream* stream_ = nullptr;
};

// Finding the size takes 10 to 40 round trips, and what was lost meanwhile must not slow the flow.
TEST(SmallerMtu, CostsABurstOnALongPathLittleMoreThanTheSearch) {
  for (const size_t mtu : {1450, 1400, 1300, 1000}) {
    FarPair pair;
    for (int burst = 0; burst < 7; ++burst) pair.send_burst();
    const double usual = pair.send_burst();
    pair.mtu = mtu;
    EXPECT_LT(pair.send_burst(), mtu < 1280 ? 2 : 0.8) << mtu;
    EXPECT_LT(pair.send_burst(), 1.5 * usual) << mtu;
  }
}

}  // namespace
}  // namespace taketurns
