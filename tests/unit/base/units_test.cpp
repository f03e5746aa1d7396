#include "taketurns/units.h"

#include "support/throws_error.h"
#include "taketurns/settings.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(Units, AreReadAsPeopleTypeThem) {
  EXPECT_EQ(parse_duration("2.5ms"), 2500us);
  EXPECT_EQ(parse_duration(" 10 US "), 10us);
  EXPECT_EQ(parse_duration("5min"), 300s);
  EXPECT_EQ(parse_duration("1.5 h"), 5400s);
  EXPECT_EQ(parse_bytes("1.5GB"), Bytes(1'500'000'000));
  EXPECT_EQ(parse_bytes("4kib"), Bytes(4096));
  EXPECT_EQ(parse_rate("200gbit").bytes_per_second(), 25e9);
  EXPECT_EQ(parse_policy("MLTCP"), Policy::mltcp);
}

TEST(Units, RatesAreReadInEachUsualSpelling) {
  for (const char* text : {"200Gbit",
                           "200GBit",
                           "200GBIT",
                           "200Gbps",
                           "200 gbps",
                           "200Gb/s",
                           "200 Gb/sec",
                           "200 Gbit/s",
                           "200 Gbits/sec",
                           "200Gbit / s",
                           "200 Gbit per second",
                           "200Gb",
                           "200G",
                           "200GbE",
                           "200000Mb/s",
                           "0.2Tbps",
                           "2e11 bit/s",
                           "2e11bps",
                           "25GB/s",
                           "25 GBps",
                           "25 GBytes/sec",
                           "25000 MB/s"}) {
    EXPECT_EQ(parse_rate(text), Rate::bits_per_second(200e9)) << text;
  }
  EXPECT_EQ(parse_rate("1GiB/s").bytes_per_second(), 1 << 30);
}

TEST(Units, BitsAreNeverTakenForBytes) {
  constexpr ErrorCode kInvalid = ErrorCode::invalid_argument;
  for (const char* text : {"12Gb", "12 Mb", "12Kib", "12Gbit", "12gbits", "12G", "12GB/s", "12"})
    EXPECT_THAT([&] { parse_bytes(text); }, throws_error(kInvalid, "Sizes are in bytes")) << text;
  for (const char* text : {"12GB", "12gb", "12 gbytes", "12000MB", "0.012TB"})
    EXPECT_EQ(parse_bytes(text), Bytes(12'000'000'000)) << text;
  for (const char* text : {"200GBPS", "200GB/S", "200GB", "200", "200/s", "200Gpps", "200Gb/min", "200Gbpsx"})
    EXPECT_THAT([&] { parse_rate(text); }, throws_error(kInvalid, "GB/s for bytes")) << text;
}

TEST(Units, AreRefusedWithTheCause) {
  constexpr ErrorCode kInvalid = ErrorCode::invalid_argument;
  EXPECT_THAT([] { parse_duration("10"); }, throws_error(kInvalid, "ns us ms s"));
  EXPECT_THAT([] { parse_duration("-1s"); }, throws_error(kInvalid, "negative"));
  EXPECT_THAT([] { parse_duration("1e30s"); }, throws_error(kInvalid, "too large"));
  EXPECT_THAT([] { parse_bytes("nanB"); }, throws_error(kInvalid, "number"));
  EXPECT_THAT([] { parse_bytes(""); }, throws_error(kInvalid, "number"));
  EXPECT_THAT([] { parse_rate("1GB"); }, throws_error(kInvalid, "Gbit"));
  EXPECT_THAT([] { parse_policy("reno"); }, throws_error(kInvalid, "taketurns, fair or mltcp"));
}

TEST(Units, ArePrintedInAFormThatIsReadBack) {
  EXPECT_EQ(to_string(Duration(999'999)), "1ms");
  EXPECT_EQ(to_string(Duration(3600s)), "3600s");
  EXPECT_EQ(to_string(Bytes(7'500'000)), "7.5MB");
  EXPECT_EQ(parse_rate(to_string(Rate::bits_per_second(2e11))), Rate::bits_per_second(2e11));
}

TEST(Units, DoNotRoundAFastPacketToNothing) { EXPECT_EQ(Bytes(1500) / Rate::bits_per_second(400e9), 30ns); }

}  // namespace
}  // namespace taketurns
