#include "scenario/port.h"

#include <gtest/gtest.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr size_t kFullDatagram = 1500 - kIpUdpHeaderSize;
constexpr Time kStart(1000h);

Port make_port(std::string_view rate, Duration buffer = 10ms) { return {parse_rate(rate), buffer, 10us, Random(1)}; }

TEST(Port, ChargesHeadersAndDelay) {
  Port port = make_port("1Gbit");
  EXPECT_EQ(port.offer(kStart, kFullDatagram).arrival, kStart + 22us);
  EXPECT_EQ(port.offer(kStart, kFullDatagram).arrival, kStart + 34us);
  EXPECT_EQ(port.offer(kStart + 1s, kFullDatagram).arrival, kStart + 1s + 22us);
}

TEST(Port, HoldsItsRateEvenWhenPacketsTakeUnderANanosecond) {
  for (const char* text : {"1Mbit", "1Gbit", "3000Gbit"}) {
    for (const size_t size : {size_t{40}, kFullDatagram}) {
      Port port = make_port(text, 1h);
      Time last;
      for (int count = 0; count < 100'000; ++count) last = port.offer(kStart, size).arrival;
      const Rate achieved = Bytes(100'000 * (size + kIpUdpHeaderSize)) / (last - kStart - 10us);
      EXPECT_NEAR(achieved / parse_rate(text), 1, 0.001) << text << ' ' << size;
    }
  }
}

TEST(Port, APolicerPassesItsBucketAtOnceAndThenOnlyItsRate) {
  Port port = Port::policer(parse_rate("1Gbit"), 120us, 10us, Random(1));
  for (int count = 0; count <= 10; ++count) EXPECT_EQ(port.offer(kStart, kFullDatagram).arrival, kStart + 10us);
  int passed = 0;
  for (Duration time{}; time < 12ms; time += 3us) passed += port.offer(kStart + time, kFullDatagram).copies;
  EXPECT_NEAR(passed, 1000, 1);
  EXPECT_EQ(port.take_longest_wait(), 0s);
}

TEST(Port, AHigherClassPassesAllButThePacketOnTheWireAndSharesRateAndBuffer) {
  constexpr int kHigh = 48;
  Port port(parse_rate("1Gbit"), 120us, 0us, Random(1), 2);
  for (int count = 0; count < 5; ++count) port.offer(kStart, kFullDatagram);
  EXPECT_EQ(port.offer(kStart + 5us, kFullDatagram, kHigh).arrival, kStart + 24us);
  EXPECT_EQ(port.offer(kStart + 5us, kFullDatagram, kHigh).arrival, kStart + 36us);
  EXPECT_EQ(port.offer(kStart + 5us, kFullDatagram).arrival, kStart + 96us);
  for (int count = 0; count < 5; ++count) port.offer(kStart + 5us, kFullDatagram);
  EXPECT_EQ(port.offer(kStart + 5us, kFullDatagram, kHigh).copies, 0);

  Port fifo = make_port("1Gbit");
  fifo.offer(kStart, kFullDatagram);
  fifo.offer(kStart, kFullDatagram);
  EXPECT_EQ(fifo.offer(kStart, kFullDatagram, kHigh).arrival, kStart + 46us);
}

TEST(Port, DropsOnlyThePacketsThatDoNotFit) {
  Port port = make_port("1Gbit", 120us);
  for (int count = 0; count < 20; ++count) EXPECT_EQ(port.offer(kStart, kFullDatagram).copies, count <= 10 ? 1 : 0);
  EXPECT_EQ(port.counters().overflowed, 9U);
  EXPECT_EQ(port.take_longest_wait(), 120us);
  EXPECT_EQ(port.offer(kStart + 12us, kFullDatagram).copies, 1);
}

TEST(Port, ACutDropsEverythingUntilRepaired) {
  Port port = make_port("1Gbit");
  port.impair({.cut = true});
  EXPECT_EQ(port.offer(kStart, 100).copies, 0);
  port.impair({.rate = parse_rate("500Mbit")});
  EXPECT_EQ(port.offer(kStart, kFullDatagram).arrival, kStart + 34us);
  port.impair({});
  EXPECT_EQ(port.offer(kStart + 1s, kFullDatagram).arrival, kStart + 1s + 22us);
}

TEST(Port, ImpairsPacketsWithTheGivenProbabilities) {
  constexpr int kPackets = 200'000;
  Port port = make_port("1Gbit");
  port.impair({.loss = 0.5, .corrupt = 0.1, .duplicate = 0.2, .reorder = 0.3});
  double lost = 0;
  double corrupted = 0;
  double duplicated = 0;
  double late = 0;
  for (int count = 0; count < kPackets; ++count) {
    const Time now = kStart + count * 1ms;
    const Passage passage = port.offer(now, kFullDatagram);
    lost += passage.copies == 0 ? 1 : 0;
    duplicated += passage.copies == 2 ? 1 : 0;
    corrupted += passage.corrupted ? 1 : 0;
    late += passage.arrival > now + 34us ? 1 : 0;
  }
  EXPECT_NEAR(lost / kPackets, 0.5, 0.01);
  EXPECT_NEAR(corrupted / (kPackets - lost), 0.1, 0.01);
  EXPECT_NEAR(duplicated / (kPackets - lost), 0.2, 0.01);
  EXPECT_NEAR(late / (kPackets - lost), 0.3, 0.01);
}

}  // namespace
}  // namespace taketurns
