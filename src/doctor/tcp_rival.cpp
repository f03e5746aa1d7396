#include "doctor/tcp_rival.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "sockets/socket_address.h"

namespace taketurns::doctor {
namespace {

constexpr int kConnections = 4;
constexpr size_t kBlockSize = 1 << 20;
constexpr int kStopWithinMs = 20;
// Every user may choose it, and it fills a buffer, which BBR need not.
constexpr std::string_view kCongestionControl = "reno";

Descriptor bound_socket(const SocketAddress& local) {
  Descriptor socket(checked(::socket(local.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  const int on = 1;
  const linger reset{.l_onoff = 1};  // Closing ends the load at once.
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "SO_REUSEADDR");
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset), "SO_LINGER");
  checked(bind(socket.get(), local.get(), local.length), "cannot bind a TCP socket");
  return socket;
}

/// Returns false if it is stopped first.
bool await(const Descriptor& socket, int16_t events, const std::stop_token& stop) {
  for (pollfd entry{socket.get(), events, 0}; !stop.stop_requested();) {
    if (poll(&entry, 1, kStopWithinMs) > 0) return true;
  }
  return false;
}

bool goes_on(ssize_t result) { return result > 0 || (result < 0 && errno == EAGAIN); }

}  // namespace

TcpSink::TcpSink(const Address& local, const Address& peer) : listener_(bound_socket(SocketAddress(local))) {
  checked(listen(listener_.get(), kConnections), "cannot listen for TCP");
  const auto drain = [this, peer](const std::stop_token& stop) {
    while (await(listener_, POLLIN, stop)) {
      SocketAddress from;
      const Descriptor socket(accept4(listener_.get(), from.get(), &from.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket || to_address(from.get()).host != peer.host) continue;
      std::vector<std::byte> block(kBlockSize);
      while (await(socket, POLLIN, stop) && goes_on(recv(socket.get(), block.data(), block.size(), MSG_TRUNC))) {
      }
    }
  };
  for (int i = 0; i < kConnections; ++i) threads_.emplace_back(drain);
}

TcpSource::TcpSource(const Address& local, const PortRange& ports, const Address& peer) {
  const auto flood = [this](const std::stop_token& stop, const Descriptor& socket) {
    const std::vector<std::byte> block(kBlockSize);
    for (ssize_t sent = 1; goes_on(sent) && await(socket, POLLOUT, stop);) {
      sent = send(socket.get(), block.data(), block.size(), MSG_NOSIGNAL);
      if (sent > 0) is_sending_ = true;
    }
  };
  const int tries = ports.first == 0 ? kConnections : ports.last - ports.first + 1;
  for (int i = 0; i < tries && std::ssize(threads_) < kConnections; ++i) {
    const SocketAddress from(local.with_port(ports.first == 0 ? 0 : ports.last - i));
    const SocketAddress to(peer, from.family());
    Descriptor socket;
    try {
      socket = bound_socket(from);
    } catch (const Error&) {
      continue;  // Another program has that port.
    }
    checked(setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size()),
            "TCP_CONGESTION");
    if (connect(socket.get(), to.get(), to.length) == 0 || errno == EINPROGRESS)
      threads_.emplace_back(flood, std::move(socket));
  }
}

}  // namespace taketurns::doctor
