#pragma once

#include "membership/succession.h"

namespace taketurns::collective {

/// Sends a generation's charter to the newcomers that this rank welcomes.
///
/// One that dies before it has that has no witness. It has no vote or state to lose either, so it is given up as soon
/// as it has stopped asking its sponsor, and its port refuses the welcome.
class Welcomes {
 public:
  Welcomes(Environment& environment, const Succession::Next& next, Membership& membership,
           std::function<void(int rank)> on_gone);

 private:
  struct Pending {
    int rank;
    PeerId process;
    Address address;
    uint64_t message;
  };

  void check();

  Environment& environment_;
  std::function<void(int rank)> on_gone_;
  std::vector<Pending> pending_;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
