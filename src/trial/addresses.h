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
/// The routes' own choice toward a peer, if TCP cannot be tied to the NIC of `address`. That is so where ARP may lead
/// its packets to another NIC of the subnet, from which a tied socket takes none.
std::optional<std::string> address_without_a_tie(const std::string& address, const std::string& peer);
/// The NIC of the address `local`, if the routes would send its packets by another. Otherwise it is empty.
std::string nic_to_name(const Address& peer, const Address& local);

GroupEndpointOptions place_of_meeting(const Options& options);
/// For a job's endpoint at address_for_jobs(), on any free port. It uses only one NIC, as TCP does.
GroupEndpointOptions place_of_jobs(const Options& options, const std::string& address);

}  // namespace taketurns::trial
