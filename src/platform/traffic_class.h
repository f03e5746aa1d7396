#pragma once

#include <compare>

namespace taketurns {

/// How one flow's packets are marked. The two mean the same as Settings::dscp and Settings::own_class.
struct TrafficClass {
  int dscp = 0;
  bool is_own = false;

  auto operator<=>(const TrafficClass&) const = default;
};

}  // namespace taketurns
