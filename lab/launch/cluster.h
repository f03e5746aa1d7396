// The machines of one run.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/placement.h"
#include "taketurns/address.h"
#include "taketurns/key.h"
#include "taketurns/settings.h"

namespace taketurns {

struct ClusterOptions {
  /// One `HOST` or `HOST:PORT` a line. Empty for a run on this machine alone.
  std::filesystem::path hosts_file;
  HostIndex index = 0;
  /// A host takes the first for the rendezvous and the next for its switch processes. Its line may move the first.
  /// Empty means 7600-7999.
  std::string ports;
  std::string listen;  ///< The local address to bind. By default, the one at which the others reach this host.
  Duration wait_limit = std::chrono::seconds(60);
  UserKey secret;
};

struct Host {
  std::string name;  ///< As written in the hosts file.
  Address address;   ///< With its first port.
};

struct Cluster {
  std::vector<Host> hosts;
  HostIndex index = 0;
  Address listen;  ///< With this host's first port.
  size_t ports = 0;
  /// The workers' source ports, if the options gave a range. They are bound on loopback addresses.
  std::optional<PortRange> worker_ports;
  UserKey secret;  ///< All hosts must have the same.

  /// Reads the hosts file and looks the names up, for as long as `wait_limit` allows, since a host may have no name
  /// until it is up. Throws Error(invalid_argument).
  static Cluster load(const ClusterOptions& options);

  /// "host 3 (alpha)"
  std::string describe(HostIndex host) const;
};

inline constexpr size_t kMaxHosts = 8192;

}  // namespace taketurns
