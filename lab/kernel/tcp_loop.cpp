#include "kernel/tcp_loop.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>

#include "kernel/tcp_streams.h"
#include "sockets/socket_address.h"

namespace taketurns::kernel {
namespace {

constexpr uint64_t kListenerToken = 0;
/// Enough to outlast a late wake-up, yet copied quickly enough not to hold up the worker's other streams.
constexpr int kUnsentBytes = 1 << 20;

void set_option(const Descriptor& socket, int level, int name, int value) {
  checked(setsockopt(socket.get(), level, name, &value, sizeof value), "cannot set a TCP socket's option");
}

void refuse_durable(const StreamOptions& options) {
  if (options.durable) throw Error(ErrorCode::invalid_argument, "streams over TCP cannot be durable");
}

}  // namespace

TcpLoop::TcpLoop(TcpOptions options)
    : options_(std::move(options)),
      clock_(options_.slow_motion),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll")),
      listener_(make_socket()),
      poller_(epoll_.get()) {
  const SocketAddress address(options_.listen);
  set_option(listener_, SOL_SOCKET, SO_REUSEADDR, 1);
  checked(bind(listener_.get(), address.get(), address.length), "cannot bind a TCP socket");
  checked(listen(listener_.get(), SOMAXCONN), "cannot listen on a TCP socket");
  watch(listener_, kListenerToken);
}

Address TcpLoop::address() const { return local_address(listener_.get()); }

Descriptor TcpLoop::make_socket() const {
  Descriptor socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot make a socket"));
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
  set_option(socket, IPPROTO_IP, IP_TOS, options_.dscp << 2);
  const std::string& name = options_.congestion_control;
  if (setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) != 0) {
    throw errno_error("this kernel does not offer the TCP congestion control " + name);
  }
  return socket;
}

void TcpLoop::watch(const Descriptor& socket, Token token) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = token}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event), "cannot watch a socket");
}

std::unique_ptr<SendStream> TcpLoop::open_sender(const Peer& peer, std::string name, SenderOptions options) {
  refuse_durable(options);
  return std::make_unique<TcpSender>(*this, std::move(name), std::move(options.on_change), std::get<Address>(peer),
                                     options.urgent ? 1 : options_.connections);
}

std::unique_ptr<ReceiveStream> TcpLoop::open_receiver(std::string name, ReceiverOptions options) {
  refuse_durable(options);
  auto receiver = std::make_unique<TcpReceiver>(*this, name, std::move(options));
  receivers_[name] = receiver.get();
  attach_if_complete(name);
  return receiver;
}

void TcpLoop::run() {
  while (!stopped_) {
    if (ready_.empty()) {
      if (!timers_.empty()) poller_.wake_by(clock_.to_real(timers_.begin()->first));
      poller_.wait();
    }
    take_events();
    for (const Token token : std::exchange(ready_, {})) {
      if (const auto end = ends_.find(token); end != ends_.end()) end->second->serve();
    }
    run_timers();
  }
  stopped_ = false;
}

void TcpLoop::stop() {
  stopped_ = true;
  poller_.wake();
}

void TcpLoop::take_events() {
  std::array<epoll_event, 64> events{};
  const int count = std::max(epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0);
  for (const epoll_event& event : std::span(events).first(count)) {
    const Token token = event.data.u64;
    if (token == kListenerToken) {
      accept_all();
    } else if (awaiting_preamble_.contains(token)) {
      read_preamble(token);
    } else {
      ready_.insert(token);
    }
  }
}

void TcpLoop::run_timers() {
  while (!timers_.empty() && timers_.begin()->first <= now()) {
    const auto timer = timers_.extract(timers_.begin());
    timer_lateness_ += (now() - timer.key() - timer_lateness_) / 16;
    timer.mapped()();
  }
}

void TcpLoop::accept_all() {
  while (Descriptor socket{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    watch(socket, ++last_token_);
    awaiting_preamble_[last_token_] = std::move(socket);
  }
}

void TcpLoop::read_preamble(Token token) {
  const int socket = awaiting_preamble_[token].get();
  Preamble preamble{};
  constexpr ssize_t kLength = sizeof preamble;
  const ssize_t length = recv(socket, &preamble, kLength, MSG_PEEK);
  if (length < 0 ? errno == EAGAIN : length > 0 && length < kLength) return;
  Descriptor connection = std::move(awaiting_preamble_.extract(token).mapped());
  if (recv(socket, &preamble, kLength, 0) != kLength || preamble.index >= preamble.count) return;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
  const std::string name(preamble.name.data(), strnlen(preamble.name.data(), preamble.name.size()));
  unattached_[name].resize(preamble.count);
  unattached_[name][preamble.index] = std::move(connection);
  attach_if_complete(name);
}

void TcpLoop::attach_if_complete(const std::string& name) {
  if (!receivers_.contains(name) || !unattached_.contains(name)) return;
  if (!std::ranges::all_of(unattached_[name], [](const Descriptor& socket) { return bool{socket}; })) return;
  receivers_.extract(name).mapped()->adopt(std::move(unattached_.extract(name).mapped()));
}

}  // namespace taketurns::kernel
