// Max-min fair rates, by progressive filling.
#pragma once

#include <span>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

/// Keeps its working memory, so that each sharing costs only as much as its routes are long.
class MaxMin {
 public:
  explicit MaxMin(std::span<const Link> links);

  void set_rate(LinkId link, Rate rate) { links_[link].rate = rate.bytes_per_second(); }
  /// Each route's rate while all of them send at once. Valid until the next call.
  const std::vector<Rate>& share(std::span<const Route* const> routes);

 private:
  struct Sharing {
    double rate = 0;
    double spare = 0;
    uint32_t unsettled = 0;  // Zero between calls.
    uint32_t last_crossing = 0;

    double share() const { return spare / unsettled; }
  };
  /// The crossings of one link form a list.
  struct Crossing {
    uint32_t route;
    uint32_t previous;
  };

  std::vector<Sharing> links_;
  std::vector<Crossing> crossings_;
  std::vector<std::pair<double, LinkId>> candidates_;
  std::vector<Rate> rates_;
};

}  // namespace taketurns
