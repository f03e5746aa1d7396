#include "shared_memory/unix_local_peers.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/epoll.h>

#include <algorithm>

#include "base/real_now.h"
#include "sockets/host_interfaces.h"
#include "sockets/socket_address.h"

namespace taketurns {
namespace {

constexpr Duration kAddressMemory = std::chrono::seconds(1);
// An endpoint that never sleeps looks this often for links that have opened or closed.
constexpr Duration kSocketInterval = std::chrono::milliseconds(1);
// Without a limit, a host's memory for links would grow with the square of its ranks. It holds each way.
constexpr int kMaxLinks = 64;

bool is_ipv4_loopback(const Address& address) { return address.is_ipv4() && address.host[12] == 127; }

}  // namespace

UnixLocalPeers::UnixLocalPeers(Crypto& crypto, const Key& key, const Address& bound)
    : crypto_(crypto),
      bound_(bound),
      group_{Descriptor(checked(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll"))} {
  attempt([&] {
    auto socket = std::make_unique<UnixSocket>(group_);
    socket->listen(name_for(bound, key));
    socket->watch();
    listening_ = std::move(socket);
  });
}

void UnixLocalPeers::attempt(const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    warn(error.what());
  }
}

void UnixLocalPeers::warn(std::string_view cause) {
  warning_ = fmt::format("some traffic within this host uses UDP, which is slower than shared memory: {}", cause);
}

std::string UnixLocalPeers::name_for(const Address& bound, const Key& key) const {
  const std::string subject = fmt::format("taketurns neighbour {} at {}", LinkMemory::kVersion, to_string(bound));
  const Secret digest = crypto_.authenticate(key.bytes, std::as_bytes(std::span(subject)));
  return fmt::format("taketurns/{:02x}", fmt::join(std::span(digest).first(16), ""));
}

bool UnixLocalPeers::is_on_this_host(const Address& peer) {
  if (is_ipv4_loopback(peer)) return true;
  if (const auto all = real_now() >= list_addresses_again_ ? list_interfaces() : std::nullopt) {
    list_addresses_again_ = real_now() + kAddressMemory;
    host_addresses_.clear();
    for (const ListedInterface& interface : *all) {
      for (const ListedInterface::Subnet& subnet : interface.subnets) host_addresses_.push_back(subnet.address);
    }
  }
  return std::ranges::count(host_addresses_, peer.with_port(0)) > 0;
}

std::vector<Address> UnixLocalPeers::bindings_for(const Address& peer) {
  if (!is_on_this_host(peer)) return {};
  std::vector<Address> bindings{peer, Address().with_port(peer.port)};
  if (peer.is_ipv4()) bindings.push_back(Address::ipv4(0, peer.port));
  return bindings;
}

bool UnixLocalPeers::is_self(const Address& peer) { return std::ranges::count(bindings_for(peer), bound_) > 0; }

std::unique_ptr<UnixSocket> UnixLocalPeers::reach(const Address& peer, const Key& key) {
  for (const Address& bound : bindings_for(peer)) {
    auto socket = std::make_unique<UnixSocket>(group_);
    if (!socket->connect(name_for(bound, key))) continue;
    if (!socket->peer_is_same_user()) throw Error(ErrorCode::system, to_string(peer) + " belongs to another user");
    return socket;
  }
  return nullptr;
}

bool UnixLocalPeers::includes(const Address& peer, const Key& key) {
  bool found = false;
  attempt([&] { found = is_self(peer) || reach(peer, key) != nullptr; });
  return found;
}

bool UnixLocalPeers::is_bound_to(const Address& peer, const Key& key) {
  bool found = false;
  attempt([&] { found = UnixSocket(group_).connect(name_for(peer, key)); });
  return found;
}

// A link that is refused ends with its socket, and its initiator goes on over UDP.
void UnixLocalPeers::check_room(const UnixSocket& socket, RingLink::Side side) const {
  if (std::ranges::count(links_, side, &RingLink::side) >= kMaxLinks)
    throw Error(ErrorCode::system, fmt::format("an endpoint has links to at most {} neighbours", kMaxLinks));
  if (!socket.is_spare()) throw Error(ErrorCode::system, "the process has few descriptors left");
}

// An endpoint connects to itself only to test this host's firewall, so that flow must stay on UDP.
std::unique_ptr<LocalLink> UnixLocalPeers::connect(const Address& peer, const Key& key) {
  std::unique_ptr<LocalLink> link;
  attempt([&] {
    if (is_self(peer)) return;
    std::unique_ptr<UnixSocket> socket = reach(peer, key);
    if (!socket) {
      if (on_refusal_ && !known_.empty() && known_.contains(name_for(peer, key))) on_refusal_(peer);
      return;
    }
    check_room(*socket, RingLink::Side::initiator);
    const UnixSocket::Introduction introduction{is_wildcard(bound_) ? peer.with_port(bound_.port) : bound_,
                                                LinkMemory::create()};
    LinkMemory::Mapping memory = LinkMemory::map(introduction.memory);
    socket->introduce(introduction);
    socket->watch();
    known_.insert(name_for(peer, key));
    link = std::make_unique<RingLink>(std::move(socket), std::move(memory), RingLink::Side::initiator, peer, links_);
  });
  return link;
}

bool UnixLocalPeers::may_sleep() {
  announced_sleep_ = true;
  return std::ranges::all_of(links_, &RingLink::announce_sleep);
}

void UnixLocalPeers::refresh() {
  const bool has_slept = std::exchange(announced_sleep_, false);
  const Time now = real_now();
  if (!has_slept && now < read_sockets_again_) return;
  read_sockets_again_ = now + kSocketInterval;
  if (has_slept) std::ranges::for_each(links_, &RingLink::announce_waking);
  epoll_event events[64];
  const int count = epoll_wait(descriptor(), events, std::size(events), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    on_readable(*static_cast<UnixSocket*>(event.data.ptr));
  }
}

void UnixLocalPeers::on_readable(UnixSocket& socket) {
  const auto waiting = std::ranges::find(unintroduced_, &socket, &std::unique_ptr<UnixSocket>::get);
  if (&socket == listening_.get()) {
    attempt([this] { accept_sockets(); });
  } else if (waiting != unintroduced_.end()) {
    std::unique_ptr<UnixSocket> owned = std::move(*waiting);
    unintroduced_.erase(waiting);
    attempt([&] { read_introduction(std::move(owned)); });
  } else {
    socket.drain();
  }
}

void UnixLocalPeers::accept_sockets() {
  while (std::unique_ptr<UnixSocket> socket = listening_->accept()) {
    if (!socket->peer_is_same_user()) continue;
    socket->watch();
    attempt([&] { read_introduction(std::move(socket)); });
  }
}

void UnixLocalPeers::read_introduction(std::unique_ptr<UnixSocket> socket) {
  if (const std::optional<UnixSocket::Introduction> introduction = socket->read_introduction()) {
    check_room(*socket, RingLink::Side::responder);
    LinkMemory::Mapping memory = LinkMemory::map(introduction->memory);
    socket->drain();  // The peer may have hung up already, and that edge will not come again.
    accepted_.push_back(std::make_unique<RingLink>(std::move(socket), std::move(memory), RingLink::Side::responder,
                                                   introduction->initiator, links_));
  } else if (!socket->has_hung_up() && socket->is_spare()) {
    unintroduced_.push_back(std::move(socket));
  }
}

std::unique_ptr<LocalLink> UnixLocalPeers::accept() {
  if (accepted_.empty()) return nullptr;
  std::unique_ptr<LocalLink> link = std::move(accepted_.front());
  accepted_.pop_front();
  return link;
}

}  // namespace taketurns
