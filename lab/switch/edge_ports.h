// How a switch carries the workers' UDP ports without the privilege to forge them.
//
// Like a NAT, the switch next to a sender gives each of its ports a slot. The switch next to the receiver has a socket
// for each slot, and delivers from that one. A reply to that socket is for the same slot, and so finds its port again.
#pragma once

#include <array>
#include <memory>
#include <unordered_map>

#include "scenario/scenario.h"
#include "switch/forwarding_socket.h"
#include "switch/packet.h"

namespace taketurns {

/// Assigns slots to the ports of the workers that are attached to one switch process.
class PortSlots {
 public:
  explicit PortSlots(uint16_t listening_port) : listening_port_(listening_port) {}

  /// A new port takes the slot that has been silent for longest.
  PortSlot slot_of(WorkerId worker, uint16_t port);
  /// Nothing if no port has had that slot.
  std::optional<uint16_t> port_of(WorkerId worker, PortSlot slot) const;

 private:
  struct Table {
    std::array<uint16_t, kPortSlots> ports{};
    std::array<uint64_t, kPortSlots> last_use{};
  };

  uint16_t listening_port_;
  uint64_t uses_ = 0;
  std::unordered_map<WorkerId, Table> tables_;
};

/// Opens a socket for workers, which receives only from this machine. Throws Error(system).
ForwardingSocket open_edge_socket();

/// A switch process's socket for each slot.
class EdgeSockets {
 public:
  /// The listening slot's socket must outlive this. Throws Error(system).
  explicit EdgeSockets(ForwardingSocket& listening);

  /// Opens it if need be. Throws Error(system).
  ForwardingSocket& at(PortSlot slot);
  /// Readable while any socket but the listening one is.
  int others() const { return epoll_.get(); }
  /// Which of those have something to read. Valid until the next call.
  std::span<const PortSlot> readable_others();
  uint64_t overflows() const;

 private:
  ForwardingSocket& listening_;
  Descriptor epoll_;
  std::array<std::unique_ptr<ForwardingSocket>, kPortSlots> sockets_;
  bool has_others_ = false;
  std::array<PortSlot, kPortSlots> readable_{};
};

}  // namespace taketurns
