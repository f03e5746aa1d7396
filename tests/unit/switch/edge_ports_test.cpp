#include "switch/edge_ports.h"

#include <gtest/gtest.h>

#include <set>

namespace taketurns {
namespace {

constexpr uint16_t kListening = 7000;

TEST(PortSlots, EachOfAWorkersPortsHasItsOwnSlotAndIsFoundByIt) {
  PortSlots slots(kListening);
  std::set<PortSlot> taken;
  for (uint16_t port = kListening; port < kListening + kPortSlots; ++port) taken.insert(slots.slot_of(1, port));
  EXPECT_EQ(taken.size(), kPortSlots);
  for (const PortSlot slot : taken) EXPECT_EQ(slots.slot_of(1, *slots.port_of(1, slot)), slot);
  EXPECT_EQ(slots.port_of(2, kListeningSlot), kListening);
  EXPECT_EQ(slots.port_of(2, 1), std::nullopt);
}

TEST(PortSlots, PortsThatComeAndGoNeverDisplaceOneInUse) {
  PortSlots slots(kListening);
  const PortSlot busy = slots.slot_of(1, 9);
  for (uint16_t port = 100; port < 1000; ++port) {
    EXPECT_NE(slots.slot_of(1, port), kListeningSlot);
    EXPECT_EQ(slots.slot_of(1, 9), busy);
  }
}

}  // namespace
}  // namespace taketurns
