#include "trial/tcp_links.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <list>
#include <thread>

#include "sockets/socket_address.h"

namespace taketurns::trial {
namespace {

constexpr size_t kMaxCallers = 2 * kMaxJobs * kMaxConnections;

Descriptor tcp_socket(int family) {
  return Descriptor(checked(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot make a TCP socket"));
}

/// Its port lies in the range, if there is one, since a firewall may pass no others.
Descriptor socket_within(const Address& local, const PortRange& ports) {
  Descriptor socket = tcp_socket(SocketAddress(local).family());
  const int on = 1;
  const linger reset{.l_onoff = 1};  // Closing ends the load at once, and frees the port.
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset), "SO_LINGER");
  checked(setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  for (int port = ports.last; port >= ports.first; --port) {
    const SocketAddress address(local.with_port(port));
    if (bind(socket.get(), address.get(), address.length) == 0) return socket;
  }
  throw errno_error(ports.first == 0 ? "cannot bind a TCP socket" : "the range of ports has too few for TCP");
}

}  // namespace

std::string default_congestion_control() {
  constexpr socklen_t kMaxName = 16;
  std::array<char, kMaxName + 1> name{};
  socklen_t length = kMaxName;
  checked(getsockopt(tcp_socket(AF_INET).get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length), "TCP_CONGESTION");
  return name.data();
}

TcpLinks::TcpLinks(Team& team)
    : team_(team), local_(team.place().listen), listener_(socket_within(local_, team.options().job.settings.ports)) {
  treat_alike(listener_, team.way_to((team.rank() + team.size() - 1) % team.size()));
  checked(listen(listener_.get(), kMaxCallers), "cannot listen for TCP");
  const auto ports = team.gather<uint16_t>({local_address(listener_.get()).port});
  const int next = (team.rank() + 1) % team.size();
  next_ = team.way_to(next).with_port(ports[next].front());
  // The groups' own TCP connections need ports of the range too.
  const PortRange& range = team.options().job.settings.ports;
  room_ =
      std::ranges::min(team.gather<int>({range.first == 0 ? UINT16_MAX : (range.last - range.first + 1) / 2})).front();
}

void TcpLinks::treat_alike(const Descriptor& socket, const Address& peer) const {
  if (const std::string nic = nic_to_name(peer, local_);
      !nic.empty() && setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, nic.data(), nic.size()) != 0) {
    throw errno_error(fmt::format("cannot tie TCP to {}, which needs Linux 5.7 or root", nic));
  }
  const int traffic_class = team_.options().job.settings.dscp << 2;
  checked(setsockopt(socket.get(), IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class), "IP_TOS");
  if (SocketAddress(local_).family() == AF_INET6)
    checked(setsockopt(socket.get(), IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class), "IPV6_TCLASS");
}

Descriptor TcpLinks::dial(const std::string& congestion) const {
  Descriptor socket = socket_within(local_, team_.options().job.settings.ports);
  treat_alike(socket, next_);
  if (!congestion.empty() &&
      setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, congestion.data(), congestion.size()) != 0) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("the congestion control \"{}\" is not in net.ipv4.tcp_{}_congestion_control", congestion,
                            errno == EPERM ? "allowed" : "available"));
  }
  // The team notices a silent host sooner, so this fails only a connection that is cut while UDP passes.
  const int patience = 2 * team_.options().silence / std::chrono::milliseconds(1);
  checked(setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience, sizeof patience), "TCP_USER_TIMEOUT");
  const SocketAddress to(next_, SocketAddress(local_).family());
  if (::connect(socket.get(), to.get(), to.length) != 0 && errno != EINPROGRESS)
    throw errno_error("cannot connect by TCP to " + to_string(next_));
  return socket;
}

bool TcpLinks::greet(const Descriptor& socket, uint64_t token) const {
  if (send(socket.get(), &token, sizeof token, MSG_NOSIGNAL) == sizeof token) return true;
  const int cause = errno;
  if (cause == EAGAIN) return false;
  throw errno_error(fmt::format("cannot connect by TCP to {}, perhaps for a firewall", to_string(next_)),
                    cause == ECONNRESET || cause == EPIPE ? ErrorCode::aborted : ErrorCode::peer_silent, cause);
}

std::vector<TcpLink> TcpLinks::connect(int count, const std::string& congestion) {
  std::vector<TcpLink> links(count);
  for (TcpLink& link : links) link.to_next = dial(congestion);
  // A connection begins with a token, so that a stray one is not taken for it.
  const uint64_t first_token = team_.draw_seed();
  std::list<Descriptor> callers;
  int accepted = 0;
  const auto is_settled = [&](Descriptor& caller) {
    uint64_t token = 0;
    const ssize_t size = recv(caller.get(), &token, sizeof token, 0);
    if (const uint64_t index = token - first_token; size == sizeof token && index < links.size()) {
      links[index].from_previous = std::move(caller);
      ++accepted;
    }
    return size >= 0 || errno != EAGAIN;
  };
  const Duration patience = team_.options().silence;
  const Time began = std::chrono::steady_clock::now();
  for (int greeted = 0; greeted < count || accepted < count;) {
    team_.watch();
    // The host that dials knows more about a failure, so it speaks first.
    const Duration waited = std::chrono::steady_clock::now() - began;
    if (greeted < count && waited > patience) {
      throw Error(ErrorCode::deadline, fmt::format("TCP to {} had no answer for {}, so a firewall may block it",
                                                   to_string(next_), to_string(patience)));
    }
    if (waited > 2 * patience) throw Error(ErrorCode::deadline, "no TCP connection came from the previous host");
    while (greeted < count && greet(links[greeted].to_next, first_token + greeted)) ++greeted;
    while (Descriptor caller{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      callers.push_back(std::move(caller));
      if (callers.size() > kMaxCallers) callers.pop_front();
    }
    if (errno == EMFILE || errno == ENFILE) throw errno_error("cannot accept a TCP connection");
    callers.remove_if(is_settled);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return links;
}

// The first handshake may wait for the neighbour's hardware address, and any may meet noise.
Duration TcpLinks::measure_round_trip() {
  Duration least = kForever;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::vector<TcpLink> links = connect(1, "");
    tcp_info state{};
    socklen_t size = sizeof state;
    checked(getsockopt(links.front().to_next.get(), IPPROTO_TCP, TCP_INFO, &state, &size), "TCP_INFO");
    least = std::min<Duration>(least, std::chrono::microseconds(state.tcpi_rtt));
    team_.barrier();
  }
  return team_.longest(least);
}

}  // namespace taketurns::trial
