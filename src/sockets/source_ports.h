// An endpoint's sockets: the one that it listens on, and more that it uses only as source ports.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>
#include <vector>

#include "platform/former_numbers.h"
#include "sockets/udp_socket.h"
#include "taketurns/settings.h"

namespace taketurns {

/// Without privilege, Linux takes a datagram's source port only from its socket. So each port is a socket. All flows
/// share them, so none is connected. Data always goes to a peer's listening port, and the others get only replies.
class SourcePorts {
 public:
  static constexpr size_t kMaxSockets = 2 * size_t{kMaxPaths};

  /// Each port but the listening one has a twin that is bound to no address, so that the route chooses its source.
  /// find() and share() take this index too. What arrives at the twin counts as the port's.
  static PortIndex routed_twin(PortIndex port) { return port == kListeningPort ? port : port + kMaxPaths; }

  /// An endpoint whose limit is one port has no number for a twin. Its twins are bound to the routes' source addresses
  /// instead, with the listening port's number, and all count as port 1.
  PortIndex twin_at(const Address& source);

  /// Throws Error(system) or Error(invalid_argument).
  SourcePorts(const Address& listen, const PortRange& range, bool any_family = false);

  const UdpSocket& listening() const { return *sockets_[kListeningPort]; }
  UdpSocket& listening() { return *sockets_[kListeningPort]; }
  /// A descriptor that is readable while any socket but the listening one is. That one is left out, or each batch of
  /// data would wake its reader through two epolls.
  int others() const { return epoll_.get(); }

  /// How many may be open at once, the listening one included.
  int limit() const { return limit_; }
  /// Returns the port's socket, and opens it if need be. Returns null if descriptors or ports have run out, which the
  /// flow sees as a dead path.
  UdpSocket* find(PortIndex port);
  /// Says why a port could not be opened. It is empty if that has never happened.
  const std::string& shortage() const { return shortage_; }
  /// Keeps an open port's socket for a lane, even if the port is closed meanwhile.
  std::shared_ptr<UdpSocket> share(PortIndex port) const { return sockets_[port]; }
  /// The next find() reopens the port with another number, if the range has one free.
  void close(PortIndex port);
  /// Follows close(), as in Network::revisit_port().
  void revisit(PortIndex port, size_t among) { wanted_numbers_[port] = numbers_[port].oldest_among_last(among); }
  /// The next batch that waits at any port, in `buffer`.
  std::optional<ReceivedBatch> receive(std::span<std::byte> buffer);
  /// As receive(), for any port but the listening one.
  std::optional<ReceivedBatch> receive_at_others(std::span<std::byte> buffer);

 private:
  std::unique_ptr<UdpSocket> open_listening(const Address& listen) const;
  std::unique_ptr<UdpSocket> open_other(const Address& local, uint16_t avoided) const;
  void open(PortIndex port);
  std::optional<ReceivedBatch> receive_reply(std::span<std::byte> buffer);

  PortRange range_;
  int limit_;
  bool any_family_;  // As in UdpSocket::Options.
  Descriptor epoll_;
  std::array<std::shared_ptr<UdpSocket>, kMaxSockets> sockets_;
  std::array<FormerNumbers, kMaxSockets> numbers_;
  std::array<uint16_t, kMaxSockets> wanted_numbers_{};
  std::vector<Address> twin_addresses_;  // See twin_at().
  int open_others_ = 0;
  Time open_again_{};
  std::string shortage_;
  std::array<epoll_event, kMaxSockets> ready_;
  size_t ready_count_ = 0;
  size_t next_ready_ = 0;
  int reads_before_asking_ = 0;  // Reads of the listening socket until epoll is asked about the others again.
  int replies_in_a_row_ = 0;
  int reads_owed_to_listening_ = 0;
};

}  // namespace taketurns
