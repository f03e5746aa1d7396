#include "sockets/udp_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>
#include <random>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

// A socket has backed up once this part of its buffer has been in use for this long.
constexpr double kBacklogPart = 0.25;
constexpr Duration kBacklogTime = std::chrono::milliseconds(20);
// An interface that is created anew has another index, and leaves an idle outlet behind.
constexpr size_t kMaxOutlets = 4 * kMaxNics;

// Nobody sends to these reserved multicast groups, so a socket that is bound to one takes no packet from its port's
// owner. Linux never uses such an address as a source.
Address unused_group(bool is_ipv4, uint16_t port) {
  return is_ipv4 ? Address::ipv4(INADDR_UNSPEC_GROUP, port) : Address{{0xff, 0x0e}, port};
}

int buffer_size(const Descriptor& socket, int option) {
  int size = 0;
  socklen_t length = sizeof size;
  checked(getsockopt(socket.get(), SOL_SOCKET, option, &size, &length), "cannot read a socket's buffer size");
  return size;
}

Descriptor open_socket(int family, bool is_private) {
  const auto open = [family] { return socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); };
  return is_private ? Descriptor::open_private(open) : Descriptor(open());
}

}  // namespace

UdpSocket::UdpSocket(const Address& listen, Options options) : options_(std::move(options)) {
  if (is_anywhere(listen) || !listen.is_ipv4()) socket_ = open_socket(AF_INET6, options_.is_private);
  if (socket_) {
    family_ = AF_INET6;
    set_option(socket_, SOL_IPV6, IPV6_V6ONLY, 0);
  } else if (listen.is_ipv4()) {
    socket_ = open_socket(AF_INET, options_.is_private);
  }
  if (!socket_ && errno != EMFILE) throw errno_error("cannot open a UDP socket");
  if (!socket_ || (options_.is_optional && !socket_.is_spare()))
    throw Error(ErrorCode::system, "too many open files for another UDP socket, so raise `ulimit -n`");

  const int buffer = static_cast<int>(std::min<int64_t>(options_.buffer.count(), INT_MAX / 2));
  if (!set_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, buffer)) set_option(socket_, SOL_SOCKET, SO_RCVBUF, buffer);
  if (!set_option(socket_, SOL_SOCKET, SO_SNDBUFFORCE, buffer)) set_option(socket_, SOL_SOCKET, SO_SNDBUF, buffer);
  // Half of what the kernel states is for its bookkeeping.
  receive_capacity_ = Bytes(buffer_size(socket_, SO_RCVBUF) / 2);
  send_capacity_ = buffer_size(socket_, SO_SNDBUF);
  if (!options_.may_fragment) {
    set_option(socket_, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    if (family_ == AF_INET6) set_option(socket_, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  }

  // A kernel that lacks GSO would ignore the request for it, and send a batch as one datagram.
  kernel_segments_ = set_option(socket_, SOL_UDP, UDP_SEGMENT, 0);
  set_option(socket_, SOL_UDP, UDP_GRO, 1);
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket_, SOL_IP, IP_TTL, kHopLimit);
  if (family_ == AF_INET6) set_option(socket_, SOL_IPV6, IPV6_UNICAST_HOPS, kHopLimit);
  set_option(socket_, SOL_IP, IP_RECVTTL, 1);
  if (options_.reads_dscp) read_dscp();
  if (family_ == AF_INET6) set_option(socket_, SOL_IPV6, IPV6_RECVHOPLIMIT, 1);
  if (is_wildcard(listen)) {
    const auto [level, option] =
        family_ == AF_INET ? std::pair(SOL_IP, IP_PKTINFO) : std::pair(SOL_IPV6, IPV6_RECVPKTINFO);
    set_option(socket_, level, option, 1);
  }

  const std::string& device = options_.device;
  if (!device.empty() && setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, device.data(), device.size()) != 0) {
    throw errno_error("cannot use the interface " + device);
  }

  if (options_.shares_port) set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  compare_clocks(std::chrono::steady_clock::now());
  bind_to(listen);
  address_ = listen.with_port(local_address(socket_.get()).port);
}

bool UdpSocket::is_anywhere(const Address& listen) const {
  return listen == Address::ipv4(0, options_.any_family ? listen.port : 0);
}

// The search starts at a random port, so that processes do not race for one, and switches hash varied ports.
void UdpSocket::bind_to(const Address& listen) {
  const Address host = is_anywhere(listen) && family_ == AF_INET6 ? Address() : listen;
  const bool searches = listen.port == 0 && options_.ports.first != 0;
  const auto [first, last, endpoints] = searches ? options_.ports : PortRange{listen.port, listen.port};
  const uint32_t count = last - first + 1;
  const uint32_t start = searches ? std::random_device()() % count : 0;
  int failure = 0;
  for (uint32_t tried = 0; tried < count; ++tried) {
    const SocketAddress local(host.with_port(first + (start + tried) % count), family_);
    if (bind(socket_.get(), local.get(), local.length) == 0) return;
    failure = errno;
    if (failure != EADDRINUSE && failure != EACCES) break;
  }
  const std::string within = searches ? fmt::format(" at any port from {} to {}", first, last) : "";
  throw errno_error("cannot listen on " + to_string(listen) + within, ErrorCode::system, failure);
}

void UdpSocket::move_to_zone(uint32_t zone) {
  UdpSocket successor({address_.host, address_.port, zone}, options_);
  successor.join(*this);
  checked(dup3(successor.descriptor(), descriptor(), O_CLOEXEC), "cannot replace a socket");
  address_.zone = zone;
}

void UdpSocket::read_dscp() {
  options_.reads_dscp = true;
  set_option(socket_, SOL_IP, IP_RECVTOS, 1);
  if (family_ == AF_INET6) set_option(socket_, SOL_IPV6, IPV6_RECVTCLASS, 1);
}

uint32_t UdpSocket::overflows() const {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t length = sizeof memory;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
  return memory[SK_MEMINFO_DROPS];
}

Bytes UdpSocket::unsent() const {
  Bytes total = own_unsent();
  for (const auto& [way, outlet] : outlets_) total += outlet->own_unsent();
  return total;
}

Bytes UdpSocket::own_unsent() const {
  int bytes = 0;
  ioctl(socket_.get(), SIOCOUTQ, &bytes);
  return Bytes(bytes);
}

double UdpSocket::send_buffer_use(Time now) {
  if (--sends_before_measuring_ < 0 || now >= measure_again_) {
    send_buffer_use_ = own_unsent() / send_capacity();
    sends_before_measuring_ = 16;
    measure_again_ = now + std::chrono::milliseconds(10);
    if (backlog_ == Backlog::none) backlog_since_ = now;
    if (backlog_ != Backlog::lasting) {
      backlog_ = send_buffer_use_ < kBacklogPart       ? Backlog::none
                 : now < backlog_since_ + kBacklogTime ? Backlog::recent
                                                       : Backlog::lasting;
    }
  }
  return send_buffer_use_;
}

std::shared_ptr<UdpSocket> UdpSocket::outlet(uint32_t interface, bool is_ipv4) {
  if (const auto known = outlets_.find({interface, is_ipv4}); known != outlets_.end()) return known->second;
  const Time now = std::chrono::steady_clock::now();
  if (now < open_outlets_again_) return nullptr;
  if (outlets_.size() == kMaxOutlets) outlets_.clear();
  std::shared_ptr<UdpSocket> opened;
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  despite_exceptions([&] {
    Options options = options_;
    options.shares_port = true;
    options.is_optional = options.has_optional_outlets;
    opened = std::make_shared<UdpSocket>(unused_group(is_ipv4, address_.port), std::move(options));
    outlets_[{interface, is_ipv4}] = opened;
  });
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 0);
  if (!opened) open_outlets_again_ = now + kBacklogTime;
  return opened;
}

Origin UdpSocket::origin_for(const Address& to, const TxOptions& tx) const {
  return {.source = tx.interface != 0 ? &address_.host : reply_sources_.find(to),
          .interface = tx.interface,
          .dscp = tx.dscp};
}

bool UdpSocket::send(const Address& to, ByteSpan datagrams, size_t stride, const TxOptions& tx) {
  const iovec piece{const_cast<std::byte*>(datagrams.data()), datagrams.size()};
  return send(to, {&piece, 1}, stride, tx);
}

bool UdpSocket::send(const Address& to, std::span<const iovec> pieces, size_t stride, const TxOptions& tx) {
  PreparedSend prepared = prepare(to, tx);
  send_prepared(prepared, pieces, stride);
  finish(prepared);
  return prepared.failure == 0;
}

UdpSocket::PreparedSend UdpSocket::prepare(const Address& to, TxOptions tx) const {
  if (tx.outlet && !tx.source && !is_wildcard(address_)) tx.source = address_.host;
  if (tx.source) return {to, tx.source, tx};
  const Origin origin = origin_for(to, tx);
  return {to, origin.source != nullptr ? std::optional(*origin.source) : std::nullopt, tx};
}

void UdpSocket::send_prepared(PreparedSend& prepared, std::span<const iovec> pieces, size_t stride) const {
  const auto& [interface, dscp, named_source, outlet] = prepared.tx;
  const UdpSocket& sender = outlet ? *outlet : *this;
  const Origin origin{.source = prepared.source ? &*prepared.source : nullptr, .interface = interface, .dscp = dscp};
  prepared.failure = sender.send_batch(origin, prepared.to, pieces, stride);
  prepared.lost_source =
      prepared.source && !named_source && (prepared.failure == ENETUNREACH || prepared.failure == EINVAL);
  if (prepared.lost_source) prepared.failure = sender.send_batch({.dscp = dscp}, prepared.to, pieces, stride);
}

void UdpSocket::finish(const PreparedSend& prepared) {
  if (prepared.lost_source) reply_sources_.forget(prepared.to);
  exceeded_mtu_ = prepared.failure == EMSGSIZE;
}

int UdpSocket::send_batch(Origin origin, const Address& to, std::span<const iovec> pieces, size_t stride) const {
  if (is_one_datagram(pieces, stride)) return send_once(origin, to, pieces, 0);
  if (kernel_segments_) {
    // These errors come from a route or device that cannot segment, or whose MTU is below the stride. Both can change
    // and differ between peers, and retrying costs little beside sending singly, so the failure is not remembered.
    const int failure = send_once(origin, to, pieces, stride);
    if (failure != EIO && failure != EINVAL && failure != EMSGSIZE) return failure;
  }
  return send_singly(origin, to, pieces, stride);
}

int UdpSocket::send_singly(Origin origin, const Address& to, std::span<const iovec> pieces, size_t stride) const {
  iovec only{};
  std::vector<iovec> several(pieces.size() > 1 ? pieces.size() : 0);
  iovec* const datagram = several.empty() ? &only : several.data();
  size_t count = 0;
  size_t length = 0;
  for (iovec rest : pieces) {
    while (rest.iov_len > 0) {
      const size_t taken = std::min(rest.iov_len, stride - length);
      datagram[count++] = {rest.iov_base, taken};
      rest = {static_cast<char*>(rest.iov_base) + taken, rest.iov_len - taken};
      length += taken;
      if (length < stride) continue;
      if (const int failure = send_once(origin, to, {datagram, count}, 0)) return failure;
      count = length = 0;
    }
  }
  return length > 0 ? send_once(origin, to, {datagram, count}, 0) : 0;
}

int UdpSocket::send_once(Origin origin, const Address& to, std::span<const iovec> pieces, size_t segment) const {
  MessageParts parts;
  const msghdr message = parts.for_sending(family_, origin, to, pieces, segment);
  const auto attempt = [&] {
    return TEMP_FAILURE_RETRY(options_.send_message(socket_.get(), &message, 0)) >= 0 ? 0 : errno;
  };
  const int failure = attempt();
  if (failure == 0 || !errors_->are_reported) return failure;
  errors_->may_wait = true;
  return attempt();  // The failure may be a queued error about an earlier datagram to any peer.
}

void UdpSocket::on_refusal(std::function<void(const Address&)> action) {
  on_refusal_ = std::move(action);
  errors_->are_reported = true;
  set_option(socket_, SOL_IP, IP_RECVERR, 1);
  if (family_ == AF_INET6) set_option(socket_, SOL_IPV6, IPV6_RECVERR, 1);
}

// The socket keeps waking its poller until all queued errors are read.
void UdpSocket::read_errors() {
  for (int left = 64; left > 0 && errors_->may_wait && on_refusal_; --left) {
    MessageParts parts;
    msghdr message = parts.for_receiving({});
    errors_->may_wait = false;  // Cleared first, so that an error that a lane meets meanwhile is not forgotten.
    if (recvmsg(socket_.get(), &message, MSG_ERRQUEUE) < 0) return;
    errors_->may_wait = true;
    if (is_refusal(message, family_)) on_refusal_(peer_of(message));
  }
}

std::optional<ReceivedBatch> UdpSocket::receive(std::span<std::byte> buffer) {
  // A flood of useless datagrams must not keep the caller here.
  for (int tries_left = 64; tries_left > 0; --tries_left) {
    read_errors();
    Reading reading;
    read(buffer, reading);
    if (reading.failure == EAGAIN) return std::nullopt;
    if (const auto batch = finish(reading)) return batch;
  }
  return std::nullopt;
}

void UdpSocket::read(std::span<std::byte> buffer, Reading& reading) const {
  reading.message = reading.parts.for_receiving(buffer);
  reading.length = recvmsg(socket_.get(), &reading.message, 0);
  reading.failure = reading.length < 0 ? errno : 0;
}

std::optional<ReceivedBatch> UdpSocket::finish(Reading& reading) {
  if (reading.failure != 0) {
    if (reading.failure != EAGAIN) errors_->may_wait = true;
    read_errors();
    return std::nullopt;
  }
  compare_clocks(std::chrono::steady_clock::now());
  return describe(reading.message, reading.length);
}

void UdpSocket::compare_clocks(Time asked) {
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  arrivals_->compare_clocks(asked, wall, std::chrono::steady_clock::now());
}

std::optional<ReceivedBatch> UdpSocket::describe(msghdr& message, size_t length) {
  if (length == 0 || (message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) return std::nullopt;
  const auto local = destination_of(message);
  const auto stamp = stamp_of(message);
  const ReceivedBatch batch{.from = peer_of(message),
                            .to = local.value_or(address_.host),
                            .datagrams = {static_cast<std::byte*>(message.msg_iov->iov_base), length},
                            .stride = stride_of(message).value_or(length),
                            .arrived = stamp ? arrivals_->arrival_of(*stamp) : arrivals_->now(),
                            .routers = routers_of(message),
                            .dscp = options_.reads_dscp ? dscp_of(message) : 0};
  if (local && options_.remember_reply_sources) reply_sources_.note(batch.from, *local);
  return batch;
}

}  // namespace taketurns
