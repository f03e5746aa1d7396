#include "switch/trunk_tags.h"

#include <gmock/gmock.h>

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Datagram = std::vector<std::byte>;

class TaggedTrunk : public testing::Test {
 protected:
  Datagram sent_at(Duration time) {
    const ByteSpan datagram = sender.tag(1, bundle, time);
    return {datagram.begin(), datagram.end()};
  }

  const Key key = Key{}.derive("this run");
  const Datagram bundle = Datagram(300, std::byte{7});
  TrunkTags sender{key, 0, -2s};
  TrunkTags receiver{key, 1, -2s};
};

TEST_F(TaggedTrunk, EachBundleIsAcceptedOnceInAnyOrder) {
  const std::array datagrams{sent_at(-1s), sent_at(1s), sent_at(1s)};
  for (const int index : {2, 0, 1}) {
    EXPECT_THAT(receiver.accept(0, datagrams[index]), testing::Optional(testing::ElementsAreArray(bundle)));
  }
  for (const Datagram& datagram : datagrams) EXPECT_FALSE(receiver.accept(0, datagram));
  for (int count = 0; count < 10'000; ++count) ASSERT_TRUE(receiver.accept(0, sent_at(2s + count * 1ms)));
  for (const Datagram& datagram : datagrams) EXPECT_FALSE(receiver.accept(0, datagram));
}

TEST_F(TaggedTrunk, NoChangedOrShortenedBundleIsAccepted) {
  Datagram datagram = sent_at(1s);
  for (size_t index = 0; index < datagram.size(); ++index) {
    EXPECT_FALSE(receiver.accept(0, ByteSpan(datagram).first(index)));
    datagram[index] ^= std::byte{1};
    EXPECT_FALSE(receiver.accept(0, datagram));
    datagram[index] ^= std::byte{1};
  }
  EXPECT_TRUE(receiver.accept(0, datagram));
}

TEST_F(TaggedTrunk, ABundleCountsOnlyOnItsOwnTrunkAndInItsOwnRun) {
  const Datagram datagram = sent_at(1s);
  EXPECT_FALSE(receiver.accept(2, datagram));
  EXPECT_FALSE(sender.accept(1, datagram));
  EXPECT_FALSE(TrunkTags(key, 2, 0s).accept(0, datagram));
  EXPECT_FALSE(TrunkTags(Key{}.derive("next run"), 1, 0s).accept(0, datagram));
}

TEST_F(TaggedTrunk, RestartsLetNoOldBundleInAndKeepNoNewOneOut) {
  const Datagram old = sent_at(1s);
  ASSERT_TRUE(receiver.accept(0, old));
  EXPECT_TRUE(receiver.accept(0, TrunkTags(key, 0, 2s).tag(1, bundle, 2s)));
  TrunkTags restarted(key, 1, 3s);
  EXPECT_FALSE(restarted.accept(0, old));
  EXPECT_TRUE(restarted.accept(0, sent_at(3s - 1ms)));  // The sender's clock is a little behind.
}

}  // namespace
}  // namespace taketurns
