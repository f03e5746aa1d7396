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
