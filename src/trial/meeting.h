// How a trial's hosts find each other. The first makes a group of one, and the others join it.
#pragma once

#include "taketurns/group.h"
#include "trial/options.h"

namespace taketurns::trial {

struct Host {
  std::string name;             ///< It is safe to print.
  std::string address;          ///< Where its jobs play: a name or a number, with no port.
  std::string member;           ///< Where it meets the others, with the port.
  std::string tcp;              ///< Its default congestion control.
  bool has_spare_nics = false;  ///< TAKETURNS_INTERFACE lists several.
};

struct Meeting {
  Group group;  ///< Its ranks are in the order of arrival.
  std::vector<Host> hosts;
  int rank = 0;  ///< Among `hosts`.
};

/// The options of a job's endpoint at this host's Host::address, on any free port. It uses only one NIC, as TCP does.
GroupEndpointOptions place_of_jobs(const Options& options, const std::string& address);

/// Returns once all the hosts have come with the same terms. Otherwise it throws the same on all that have come.
Meeting meet(const Options& options);

}  // namespace taketurns::trial
