// What several NICs carry together, and what they take of a link that others share.
#include <gtest/gtest.h>

#include "nics/nic_rig.h"

namespace taketurns {
namespace {

using Nics = NicRig::Nics;

constexpr double kPayloadPart = 1438.0 / 1500;

struct Layout {
  const char* name;
  Nics sender;
  Nics receiver;
  double gigabits;  // What the NICs allow.
};

const std::vector<Layout>& layouts() {
  static const std::vector<Layout> kAll{
      {"OneNic", Nics(1), Nics(1), 1},
      {"TwoRails", NicRig::rails(2), NicRig::rails(2), 2},
      {"EightRails", NicRig::rails(8), NicRig::rails(8), 8},
      {"TwoOnOneSubnet", Nics(2), Nics(2), 2},
      {"FourOnOneSubnet", Nics(4), Nics(4), 4},
      {"EightOnOneSubnet", Nics(8), Nics(8), 8},
      {"UnequalRails", {{4, 0}, {1, 1}}, {{4, 0}, {1, 1}}, 5},
      {"ASlowFirstRail", {{0.1, 0}, {4, 1}}, {{0.1, 0}, {4, 1}}, 4.1},
      {"ASlowerReceiver", {{2, 0}, {2, 1}}, {{2, 0}, {0.5, 1}}, 2.5},
      {"CrosswiseUnequal", {{4}, {1}}, {{1}, {4}}, 5},
      {"FourToOne", Nics(4), {{4}}, 4},
      {"OneToFour", {{4}}, Nics(4), 4},
      {"ThreeToTwo", Nics(3), {{1.5}, {1.5}}, 3},
      {"EightToThree", Nics(8), {{3}, {3}, {3}}, 8},
      {"MoreRailsThanThePeer", NicRig::rails(4), NicRig::rails(2), 2},
      {"UnequalMtus", {{1, 0}, {1, 1, 20us, Bytes(9000)}}, {{1, 0}, {1, 1, 20us, Bytes(9000)}}, 2},
      {"AnMtuThatThePeerLacks",
       {{1, 0, 20us, Bytes(9000)}, {1, 1, 20us, Bytes(9000)}},
       {{1, 0, 20us, Bytes(9000)}, {1, 1}},
       2},
      {"ALongerSecondRail", {{1, 0}, {1, 1, 1ms}}, NicRig::rails(2), 2},
      {"ALongerFirstRail", {{1, 0, 1ms}, {1, 1}}, NicRig::rails(2), 2},
  };
  return kAll;
}

class Layouts : public testing::TestWithParam<size_t> {};

TEST_P(Layouts, CarryNineTenthsOfTheirSum) {
  const Layout& layout = layouts()[GetParam()];
  for (const bool states_rates : {true, false}) {
    NicRig rig;
    NicRig::Node& from = rig.add_node(layout.sender, states_rates);
    const NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(layout.receiver, states_rates));
    rig.run_for(150ms);
    EXPECT_GT(rig.gigabits_of(transfer, 150ms) / kPayloadPart, 0.9 * layout.gigabits) << states_rates;
  }
}

INSTANTIATE_TEST_SUITE_P(Nics, Layouts, testing::Range<size_t>(0, layouts().size()),
                         [](const auto& each) { return layouts()[each.param].name; });

TEST(Nics, TooManyForEveryPairArePairedByTheirStatedRates) {
  for (const size_t count : {5, 8}) {
    for (size_t place = 0; place < count; place += 2) {
      Nics sender(count, {0.25});
      Nics receiver = sender;
      sender[1] = receiver[place] = {4};
      NicRig rig;
      NicRig::Node& from = rig.add_node(sender, true);
      const NicRig::Transfer& transfer = rig.transfer(from, rig.add_node(receiver, true));
      rig.run_for(150ms);
      const double sum = 4 + 0.25 * static_cast<double>(count - 1);
      EXPECT_GT(rig.gigabits_of(transfer, 150ms) / kPayloadPart / sum, 0.9) << count << ' ' << place;
    }
  }
}

TEST(SharedLink, GivesMoreNicsNoLargerShare) {
  for (const bool states_rates : {true, false}) {
    for (const Nics& nics : {NicRig::rails(2), NicRig::rails(8), Nics(4)}) {
      NicRig rig;
      NicRig::Node& many = rig.add_node(nics, states_rates);
      NicRig::Node& one = rig.add_node(Nics(1), states_rates);
      std::vector<sim::HostId> all = many.nics;
      all.push_back(one.nics[0]);
      rig.add_bottleneck(1, all);
      rig.transfer(one, rig.add_node(Nics(1), states_rates));
      const NicRig::Transfer& wide = rig.transfer(many, rig.add_node(nics, states_rates));
      EXPECT_NEAR(rig.gigabits_of(wide, 1s) / kPayloadPart, 0.5, 0.07) << nics.size() << ' ' << states_rates;
    }
  }
}

TEST(SharedLink, GivesNoLargerShareToAFlowWhoseOtherRailIsFree) {
  for (const bool states_rates : {true, false}) {
    NicRig rig;
    const Nics nics{{1, 0}, {0.25, 1}};
    NicRig::Node& many = rig.add_node(nics, states_rates);
    NicRig::Node& one = rig.add_node(Nics(1), states_rates);
    rig.add_bottleneck(1, {many.nics[0], one.nics[0]});
    const NicRig::Transfer& wide = rig.transfer(many, rig.add_node(nics, states_rates));
    const NicRig::Transfer& narrow = rig.transfer(one, rig.add_node(Nics(1), states_rates));
    EXPECT_GT(rig.gigabits_of(narrow, 1s) / kPayloadPart, 0.5) << states_rates;
    EXPECT_GT(wide.received / narrow.received, 0.75) << states_rates;
  }
}

}  // namespace
}  // namespace taketurns
