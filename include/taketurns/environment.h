// What a job's environment says, for the PyTorch backend, the NCCL plugin and programs that are launched like them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "taketurns/address.h"
#include "taketurns/settings.h"

namespace taketurns {

/// The settings that a job can give as text. They mean the same as in EndpointOptions and GroupOptions.
struct JobSettings {
  Settings settings{.shared_memory = true};
  int lanes = 0;
  Duration silence = std::chrono::seconds(60);
  bool trust_closed_ports = true;
  int shards = 0;
  std::string site;
  /// Where other sites reach this host, if that is on none of its interfaces. It has no port.
  std::optional<Address> address;
};

/// Takes each setting from `given`, by a name such as "nic_rate", or else from its variable, such as
/// TAKETURNS_NIC_RATE. A blank text leaves the default. Throws Error(invalid_argument), which names the setting.
JobSettings read_job_settings(const std::map<std::string, std::string>& given = {});

/// How many processes torchrun, MPI or Slurm says that it has started on this host. Throws Error(invalid_argument),
/// which names the variable.
std::optional<int> launched_local_processes();

/// Names each variable that looks like a setting but is none, with the nearest real one. Without `warn`, only the first
/// call in a process does so, on standard error. Opening an endpoint and find_user_key() both make such a call.
void warn_of_unknown_variables(const std::function<void(const std::string&)>& warn = {});

struct HostInterface {
  std::string name;
  Address address;
};

/// The running interfaces that NCCL_SOCKET_IFNAME and NCCL_SOCKET_FAMILY allow, or that NCCL would prefer without them,
/// as by the subnet of NCCL_COMM_ID. Links to containers are left out, unless they are named in full or nothing else is
/// left. Throws Error(invalid_argument) if there is none.
std::vector<HostInterface> nccl_interfaces();
/// Their names, for EndpointOptions::interfaces. It adds those that NCCL_SOCKET_IFNAME allows and whose links are down.
std::string nccl_interface_list();
/// The running interfaces in a list of whole names or addresses with commas between them, in its order. Throws
/// Error(invalid_argument) if there is none.
std::vector<HostInterface> named_interfaces(std::string_view list);

}  // namespace taketurns
