// How a trial's hosts find each other. The first makes a group of one, and the others join it.
#pragma once

#include "taketurns/group.h"
#include "trial/options.h"

namespace taketurns::trial {

/// Its addresses are numeric, so that all contenders use the same.
struct Host {
  /// How a group lists its endpoint at one of its own addresses.
  std::string member(const std::string& at, uint16_t port) const;

  std::string name;     ///< It is safe to print.
  std::string address;  ///< Where its jobs play.
  std::string meeting_address;
  uint16_t meeting_port = 0;
  std::string public_address;   ///< The stated one, if any.
  std::string tcp;              ///< Its default congestion control.
  bool is_off_its_nic = false;  ///< `address` is from address_without_a_tie().
  bool has_spare_nics = false;  ///< TAKETURNS_INTERFACE lists several.
};

struct Meeting {
  Group group;  ///< Its ranks are in the order of arrival.
  std::vector<Host> hosts;
  int rank = 0;  ///< Among `hosts`.
};

/// Returns once all the hosts have come with the same terms. Otherwise it throws the same on all that have come.
Meeting meet(const Options& options);

}  // namespace taketurns::trial
