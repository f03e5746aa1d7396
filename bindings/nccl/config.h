// What the environment asks of the plugin.
#pragma once

#include <string>
#include <vector>

#include "nccl/nccl_net.h"
#include "platform/traffic_class.h"
#include "sockets/nccl_interfaces.h"
#include "sockets/route.h"
#include "taketurns/key.h"

namespace taketurns::nccl {

/// A network interface, as NCCL sees it.
struct Device {
  std::string name;
  std::string pci_path;  ///< Empty for a virtual interface.
  Rate rate;
};

struct Config : JobSettings {
  /// Throws Error(invalid_argument), which names the variable. The `earlier` interfaces stay chosen while their
  /// variables are the same, whatever has become of their links.
  static Config from_environment(const Config& earlier);
  /// Chooses the interfaces again, with their present addresses, unless their variables have changed.
  void refresh_interfaces();
  /// A communicator's traffic class overrides the environment's DSCP.
  TrafficClass class_of(const CommunicatorConfig& communicator) const;

  std::vector<Device> devices;
  InterfaceChoice chosen;                ///< Whichever device NCCL names, its connection uses all of these.
  std::array<std::string, 4> chosen_by;  ///< The variables' values.
  UserKey user_key;
  /// It means the same as in EndpointOptions.
  int local_processes = 1;
  /// NCCL calls accept only once both ranks have met, but the sender may still be waiting for a third. This is the
  /// longest that PyTorch waits by default.
  Duration accept_timeout = std::chrono::minutes(30);
};

}  // namespace taketurns::nccl
