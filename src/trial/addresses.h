// At which of its addresses a host meets the others, and plays.
#pragma once

#include "taketurns/group.h"
#include "trial/options.h"

namespace taketurns::trial {

/// The address without a port.
std::string host_text(const Address& address);
/// What the list of hosts calls this one, if it is there.
std::optional<std::string> listed_name(const Launch& launch);

/// This host's numeric address on the network at which the hosts meet. `seen` is where another host has found it.
std::string meeting_address(const Options& options, const Address& seen);
/// The same for its jobs. A launcher's names often lead to another network than the one that jobs are told to use.
std::string address_for_jobs(const std::string& meeting);

GroupEndpointOptions place_of_meeting(const Options& options);
/// For a job's endpoint at address_for_jobs(), on any free port. It uses only one NIC, as TCP does.
GroupEndpointOptions place_of_jobs(const Options& options, const std::string& address);

}  // namespace taketurns::trial
