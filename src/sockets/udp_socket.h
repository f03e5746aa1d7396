// A non-blocking UDP socket that sends and receives datagrams in batches (GSO and GRO).
#pragma once

#include <sys/socket.h>
#include <sys/uio.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "os/descriptor.h"
#include "platform/platform.h"
#include "sockets/arrival_clock.h"
#include "sockets/reply_sources.h"
#include "sockets/socket_message.h"

namespace taketurns {

/// Datagrams of `stride` bytes from one sender, of which the last may be shorter.
struct ReceivedBatch {
  Address from;
  ReplySources::Host to{};  ///< The address of this host that the sender wrote to.
  std::span<std::byte> datagrams;
  size_t stride = 0;
  Time arrived;     ///< When the kernel took it in, by the system's monotonic clock.
  int routers = 0;  ///< The number that it crossed, judging by its hop limit.
  PortIndex port = kListeningPort;
  int dscp = 0;  ///< This is set only with Options::reads_dscp.
  NicIndex nic = kAnyNic;
};

class UdpSocket;

/// Options for sending one batch.
struct TxOptions {
  uint32_t interface = 0;  ///< It needs a `source`, or a socket with one address. With zero, the route decides.
  int dscp = 0;
  std::optional<ReplySources::Host> source{};  ///< If the host has lost this address, the batch is dropped.
  std::shared_ptr<UdpSocket> outlet{};         ///< See UdpSocket::outlet().
};

/// Other threads may call only send_prepared() and read().
class UdpSocket {
 public:
  /// Room for any batch that the kernel hands over by default.
  static constexpr size_t kReceiveBufferSize = 65'536;

  struct Options {
    Bytes buffer{32 << 20};              ///< Asked for in each direction. Without privilege, net.core.rmem_max caps it.
    std::string device;                  ///< If not empty, the one interface to use.
    bool reads_dscp = false;             ///< Reports the DSCP of datagrams, for a program that forwards.
    bool remember_reply_sources = true;  ///< Whether send() answers each peer from the address that it wrote to.
    bool may_fragment = true;            ///< If not, a datagram beyond the path's known MTU is refused.
    bool is_private = false;             ///< Whether forked children lose it; see Descriptor::open_private().
    bool any_family = false;             ///< Whether 0.0.0.0 stands for IPv6 too, as it always does with port 0.
    bool is_optional = false;            ///< If so, it leaves the last descriptors to the application.
    bool has_optional_outlets = false;
    bool shares_port = false;  ///< As SO_REUSEPORT.
    PortRange ports{};         ///< Where to find a free port, if the address has none.
    std::function<ssize_t(int, const msghdr*, int)> send_message = ::sendmsg;  ///< Tests inject errors here.
  };

  /// A send whose source address and interface have been chosen, and later its result.
  struct PreparedSend {
    Address to;
    std::optional<ReplySources::Host> source;
    TxOptions tx;
    int failure = 0;
    bool lost_source = false;
  };
  /// The result of read(). It must not be moved before finish().
  struct Reading {
    MessageParts parts;
    msghdr message{};
    ssize_t length = 0;
    int failure = 0;
  };

  /// Throws Error(system). 0.0.0.0 with port 0 reaches IPv6 peers too, and [::] hears IPv4 ones.
  explicit UdpSocket(const Address& listen) : UdpSocket(listen, Options{}) {}
  UdpSocket(const Address& listen, Options options);

  /// For epoll.
  int descriptor() const { return socket_.get(); }
  Address address() const { return address_; }
  /// How much may wait unread, in batches, before the kernel drops some.
  Bytes receive_capacity() const { return receive_capacity_; }
  /// How many batches it has had no room for since it was opened.
  uint32_t overflows() const;
  /// What has been sent and still waits in this host, with the kernel's bookkeeping of about 1 KB for each batch.
  Bytes unsent() const;
  /// The limit on unsent(), for this socket and for each of its outlets.
  Bytes send_capacity() const { return Bytes(send_capacity_); }
  /// Returns the fraction of the send buffer in use. Call it for each send. It asks the kernel only now and then.
  double send_buffer_use(Time now);
  /// Whether that has found a backlog which does not drain, as behind a NIC that has stopped. It then stays true.
  bool has_backed_up() const { return backlog_ == Backlog::lasting; }
  /// Returns a socket that sends from the same port, has a buffer of its own, and receives nothing. Give it the batches
  /// that leave by `interface`, so that those which wait for one NIC take no room from another's. It is null if it
  /// cannot be opened.
  std::shared_ptr<UdpSocket> outlet(uint32_t interface, bool is_ipv4);
  /// Whether the last send was refused for exceeding the MTU of the interface, or one that ICMP has reported.
  bool exceeded_mtu() const { return exceeded_mtu_; }

  /// Sends the bytes as datagrams of `stride`, within kMaxBatchBytes and kMaxBatchDatagrams. Returns false if the
  /// kernel refused any, as it may for a full buffer or a missing route; those are dropped.
  bool send(const Address& to, ByteSpan datagrams, size_t stride, const TxOptions& tx = {});
  /// As above, for bytes in up to 1,024 pieces, whose boundaries need not match those of the datagrams.
  bool send(const Address& to, std::span<const iovec> pieces, size_t stride, const TxOptions& tx = {});

  /// The address of this host that the peer last wrote to, or null.
  const ReplySources::Host* reply_source(const Address& peer) const { return reply_sources_.find(peer); }

  /// send() in three steps, of which any thread may take the second.
  PreparedSend prepare(const Address& to, TxOptions tx) const;
  void send_prepared(PreparedSend& prepared, std::span<const iovec> pieces, size_t stride) const;
  void finish(const PreparedSend& prepared);

  /// receive() in two steps, of which any thread may take the first.
  void read(std::span<std::byte> buffer, Reading& reading) const;
  std::optional<ReceivedBatch> finish(Reading& reading);

  /// The next batch, in `buffer`, or nothing if none waits. One that does not fit is dropped.
  std::optional<ReceivedBatch> receive(std::span<std::byte> buffer);

  /// Shares `other`'s arrival clock and refusal callback. The arrival times of sockets that one thread serves must be
  /// comparable.
  void join(const UdpSocket& other) {
    arrivals_ = other.arrivals_;
    if (other.on_refusal_) on_refusal(other.on_refusal_);
  }

  /// The kernel ties a link-local address's socket to its interface. This replaces the socket with one on `zone`, under
  /// the same descriptor, which every epoll then forgets. Throws Error(system), and has then changed nothing.
  void move_to_zone(uint32_t zone);

  /// Turns Options::reads_dscp on.
  void read_dscp();
  /// From now on, receiving calls `action` with each address whose own host has reported the port closed (by ICMP).
  void on_refusal(std::function<void(const Address&)> action);

 protected:
  int family() const { return family_; }
  bool kernel_segments() const { return kernel_segments_; }
  /// Returns 0 or an errno.
  int send_batch(Origin origin, const Address& to, std::span<const iovec> pieces, size_t stride) const;

 private:
  /// The kernel queues errors for the socket, and fails the next call of any thread.
  struct Errors {
    std::atomic<bool> are_reported = false;
    std::atomic<bool> may_wait = false;
  };

  enum class Backlog : uint8_t { none, recent, lasting };

  Bytes own_unsent() const;
  bool is_anywhere(const Address& listen) const;
  void bind_to(const Address& listen);
  Origin origin_for(const Address& to, const TxOptions& tx) const;
  void read_errors();
  // These return 0 or an errno.
  int send_once(Origin origin, const Address& to, std::span<const iovec> pieces, size_t segment) const;
  int send_singly(Origin origin, const Address& to, std::span<const iovec> pieces, size_t stride) const;
  void compare_clocks(Time asked);
  std::optional<ReceivedBatch> describe(msghdr& message, size_t length);

  Options options_;
  Descriptor socket_;
  int family_ = AF_INET;
  Address address_;
  Bytes receive_capacity_;
  int send_capacity_ = 0;
  double send_buffer_use_ = 0;
  int sends_before_measuring_ = 0;
  Time measure_again_{};
  Backlog backlog_ = Backlog::none;
  Time backlog_since_{};
  Time open_outlets_again_{};
  std::map<std::pair<uint32_t, bool>, std::shared_ptr<UdpSocket>> outlets_;
  bool exceeded_mtu_ = false;
  ReplySources reply_sources_;
  bool kernel_segments_ = false;
  std::function<void(const Address&)> on_refusal_;
  std::unique_ptr<Errors> errors_ = std::make_unique<Errors>();
  std::shared_ptr<ArrivalClock> arrivals_ = std::make_shared<ArrivalClock>();
};

}  // namespace taketurns
