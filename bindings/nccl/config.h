// What the environment asks of the plugin.
#pragma once

#include <string>
#include <vector>

#include "nccl/nccl_net.h"
#include "sockets/route.h"
#include "taketurns/environment.h"
#include "taketurns/key.h"

namespace taketurns::nccl {

/// A network interface, as NCCL sees it.
struct Device {
  std::string name;
  std::string pci_path;  ///< Empty for a virtual interface.
  Address address;
  Rate rate;
};

struct Config : JobSettings {
  /// Throws Error(invalid_argument), which names the variable.
  static Config from_environment();
  /// A communicator's traffic class overrides the environment's DSCP.
  void apply(const CommunicatorConfig& communicator);

  std::vector<Device> devices;
  std::string interfaces;  ///< As in EndpointOptions. Whichever device NCCL chooses, its connection uses them all.
  UserKey user_key;
  /// It means the same as in EndpointOptions.
  int local_processes = 1;
};

}  // namespace taketurns::nccl
