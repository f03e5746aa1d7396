// Sealed, unreliable messages between two doctors, over an endpoint's own sockets, handshake and cipher.
#pragma once

#include <deque>

#include "doctor/messages.h"
#include "os/poller.h"
#include "sockets/socket_network.h"
#include "wire/handshake.h"
#include "wire/replay_window.h"
#include "wire/session_keys.h"

namespace taketurns::doctor {

/// How long a doctor waits for its peer once they have met.
inline constexpr Duration kMaxSilence = std::chrono::seconds(10);

inline Time now() { return std::chrono::steady_clock::now(); }

/// It lasts until the next Link::receive().
struct Incoming {
  PacketNumber number = 0;
  Envelope envelope;
  Message message;
  uint16_t from_port = 0;
  Bytes size;  ///< Of the IP packet.
  Time arrived;
  int routers = 0;
  int dscp = 0;
  bool begins_batch = false;
};

struct SendOptions {
  PortIndex port = kListeningPort;
  Bytes size;     ///< Pads each IP packet to this.
  int count = 1;  ///< Copies, which go to the kernel as one batch.
  int dscp = 0;
};

/// A link serves one peer. Before the handshake it sends only short answers to authentic Hellos, at a limited rate.
/// Afterwards it sends only to the host that received the Welcome, whatever source address a packet claims.
class Link {
 public:
  using Warn = std::function<void(const std::string&)>;

  /// Throws Error(system) or Error(invalid_argument).
  Link(const Address& local, const PortRange& ports, const Key& key);

  /// These throw Error(peer_silent) with the likely cause, or Error(incompatible).
  void connect(const Address& to, Duration timeout);
  /// Returns the peer's first message.
  Incoming accept(Duration timeout, const Warn& warn);

  const Address& peer() const { return peer_; }
  void set_peer_port(uint16_t port) { peer_.port = port; }
  SocketNetwork& network() { return network_; }
  /// The interface that a send to the peer must name, or zero.
  InterfaceIndex interface() { return egress_.interface_toward(peer_, now()); }
  /// How many source ports to try, the listening one included.
  int port_count() const;
  /// The port on which the handshake succeeded.
  PortIndex first_port() const { return first_port_; }

  /// Sends to the peer's listening port. Returns the number of the first packet.
  PacketNumber send(const Message& message, const SendOptions& options);
  void answer(const Incoming& request, const Message& message);
  /// The time just before the last packet went to the kernel.
  Time last_sent() const { return last_sent_; }
  /// Returns nothing at the deadline. Throws Error(peer_silent) if the peer has been silent for long.
  std::optional<Incoming> receive(Time deadline);

 private:
  struct Keys {
    PacketKeys sealing;
    PacketKeys opening;
  };
  /// What accept() has seen and sent.
  struct Callers {
    std::optional<Address> with_other_key;
    std::optional<Address> with_other_release;
    std::optional<Address> with_key;
    std::optional<HandshakePacket> welcome;
    std::deque<Time> answered;  // In the last second.
  };

  void start_session(const Secret& secret, bool connects);
  void answer_hello(ByteSpan packet, Callers& callers, const Warn& warn);
  /// The next datagram of `batch_`, or of a new one.
  std::optional<ByteSpan> next_datagram(Time deadline);
  std::optional<Incoming> open(ByteSpan datagram);
  PacketNumber transmit(const Address& to, Envelope envelope, const Message& message, const SendOptions& options);

  std::unique_ptr<Crypto> crypto_;
  SocketNetwork network_;
  Egress egress_;
  Poller poller_;
  Handshake handshake_;
  Address peer_;
  PortIndex first_port_ = kListeningPort;
  std::optional<Keys> keys_;
  PacketNumber next_number_ = 0;
  ReplayWindow seen_;
  ReceivedBatch batch_;
  size_t batch_offset_ = 0;
  std::vector<std::byte> to_seal_;
  std::vector<std::byte> opened_;
  Time last_sent_{};
  Time last_heard_{};
  Time last_refused_ = Time::min();
};

}  // namespace taketurns::doctor
