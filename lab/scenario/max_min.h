// Max-min fair rates, by progressive filling.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "scenario/ideal_routing.h"

namespace taketurns {

/// Keeps its working memory, so that each sharing costs only as much as its flows have links.
class MaxMin {
 public:
  explicit MaxMin(std::span<const Link> links);

  void set_rate(LinkId link, Rate rate) { links_[link].rate = rate.bytes_per_second(); }
  /// The rate of a flow for each of `flows`, while all of them send at once. Valid until the next call.
  const std::vector<Rate>& share(std::span<const FlowLinks* const> flows);

 private:
  struct Sharing {
    double rate = 0;
    double spare = 0;
    double load = 0;         // The parts of the unsettled flows.
    uint32_t unsettled = 0;  // Zero between calls.
    uint32_t last_user = 0;

    /// A load near zero is rounding error, and limits no flow.
    double share() const { return load > 1e-9 ? spare / load : std::numeric_limits<double>::infinity(); }
  };
  /// The users of one link form a list.
  struct User {
    uint32_t flow;
    uint32_t previous;
  };

  std::vector<Sharing> links_;
  std::vector<User> users_;
  std::vector<std::pair<double, LinkId>> candidates_;
  std::vector<Rate> rates_;
};

}  // namespace taketurns
