// Several connections for each flow, as NCCL's sockets have.
#pragma once

#include "sim/host.h"

namespace taketurns::sim {

struct StripedProcess {
  using ConnectionOf = std::function<Address(const Peer& process, size_t index)>;
  static uint16_t port_of(size_t index) { return static_cast<uint16_t>(ProcessOptions().udp_port + index); }

  Host& host;
  EventQueue& queue;
  /// Hosts with the clock and the NIC of `host`, so that each has a route and a window of its own. They stand for the
  /// kernel: they go on while the process is paused, and tell their peers when it dies.
  std::span<const std::unique_ptr<Host>> connections;
  ProcessOptions options;  ///< For each connection.
  ConnectionOf connection_of;
};

/// The process's `transport`, except that it cuts each message into equal stripes, one for each connection. A message
/// thus waits for its slowest stripe. Such a stream is ephemeral, and its receiver has no window and posts its buffers.
/// Urgent senders, and receivers with a window, are not striped.
std::unique_ptr<Transport> make_striped_transport(Transport& transport, StripedProcess process);

}  // namespace taketurns::sim
