#include "path/destination.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

const Address kFirst = Address::ipv4(1, 7);
const Address kSecond = Address::ipv4(2, 7);
const Address kThird = Address::ipv4(3, 7);

class DestinationTest : public testing::Test, private Network {
 protected:
  /// Returns the addresses that it moved to.
  std::vector<Address> run_for(Duration time) {
    for (const Time end = clock_.now() + time; clock_.now() < end; clock_.run_due()) clock_.advance(clock_.now() + 1ms);
    return std::exchange(moves_, {});
  }

  std::vector<Address> answer_;
  bool server_hangs_ = false;
  int lookups_ = 0;
  Clock clock_{Time(1s)};
  std::vector<Address> moves_;
  Destination destination_{clock_, *this, "peer:7", [this] { moves_.push_back(*destination_.address()); }};

 private:
  std::future<std::vector<Address>> look_up(const std::string& /*name*/) override {
    ++lookups_;
    promise_ = {};
    if (server_hangs_) return promise_.get_future();
    if (answer_.empty()) {
      promise_.set_exception(std::make_exception_ptr(Error(ErrorCode::invalid_argument, "no such name")));
    } else {
      promise_.set_value(answer_);
      std::rotate(answer_.begin(), answer_.begin() + 1, answer_.end());
    }
    return promise_.get_future();
  }
  std::span<std::byte> batch_buffer() override { return {}; }
  Time transmit(PortIndex /*from*/, const Rail& /*to*/, size_t /*length*/, size_t /*stride*/) override { return {}; }
  Bytes mtu_toward(const Rail& /*peer*/) override { return {}; }
  Rate nic_rate_toward(const Rail& /*peer*/) override { return {}; }
  Bytes receive_capacity() const override { return {}; }

  std::promise<std::vector<Address>> promise_;
};

TEST_F(DestinationTest, AsksUntilTheNameResolves) {
  destination_.on_unanswered();
  EXPECT_THAT(run_for(10s), testing::IsEmpty());
  EXPECT_THAT(destination_.describe(), testing::HasSubstr("no such name"));
  EXPECT_LE(lookups_, 13);
  answer_ = {kFirst};
  EXPECT_THAT(run_for(1100ms), testing::ElementsAre(kFirst));
}

TEST_F(DestinationTest, TriesEachAddressThoughTheServerRotatesThem) {
  answer_ = {kFirst, kSecond, kThird};
  destination_.on_unanswered();
  EXPECT_THAT(run_for(2s), testing::ElementsAre(kFirst, kSecond, kThird, kFirst, kSecond, kThird));
}

TEST_F(DestinationTest, StaysWhileAnsweredAndFollowsTheNameInASilence) {
  answer_ = {kFirst, kSecond};
  destination_.on_unanswered();
  run_for(10ms);
  destination_.on_answered(kFirst);
  answer_ = {kThird};
  EXPECT_THAT(run_for(10s), testing::IsEmpty());
  EXPECT_EQ(lookups_, 1);

  destination_.on_unanswered();
  EXPECT_THAT(run_for(900ms), testing::IsEmpty());
  EXPECT_THAT(run_for(200ms), testing::ElementsAre(kThird));
  destination_.on_answered(kFirst);  // The old session has come back to life.
  EXPECT_THAT(run_for(10s), testing::ElementsAre(kFirst));
}

TEST_F(DestinationTest, KeepsTryingItsAddressesWhileTheServerHangs) {
  answer_ = {kFirst, kSecond};
  destination_.on_unanswered();
  run_for(10ms);
  server_hangs_ = true;
  EXPECT_THAT(run_for(5s), testing::IsSupersetOf({kFirst, kSecond}));
  EXPECT_EQ(lookups_, 2);
}

}  // namespace
}  // namespace taketurns
