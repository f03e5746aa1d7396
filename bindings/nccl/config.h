// What the environment asks of the plugin.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sockets/route.h"
#include "taketurns/address.h"
#include "taketurns/key.h"
#include "taketurns/settings.h"

namespace taketurns::nccl {

/// A network interface, as NCCL sees it.
struct Device {
  std::string name;
  std::string pci_path;  ///< Empty for a virtual interface.
  InterfaceIndex interface = 0;
  Address address;
  Rate rate;
};

struct Config {
  /// Throws Error(invalid_argument), which names the variable.
  static Config from_environment();
  /// The variables that from_environment() may read, as NAME=VALUE.
  static std::set<std::string> variables();

  std::vector<Device> devices;
  Settings settings;
  std::optional<Key> shared_key;
  /// These two mean the same as in EndpointOptions.
  int lanes = 0;
  int local_processes = 1;
  /// How long a peer may be unreachable.
  Duration silence = std::chrono::seconds(60);
  /// Whether a silent peer whose witness has ended counts as dead at once.
  bool trust_closed_ports = true;
};

}  // namespace taketurns::nccl
