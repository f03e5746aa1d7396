#include "shared_memory/unix_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cassert>
#include <cstring>

namespace taketurns {
namespace {

constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

struct AbstractAddress {
  explicit AbstractAddress(std::string_view name) : length(offsetof(sockaddr_un, sun_path) + 1 + name.size()) {
    assert(length <= sizeof storage);
    name.copy(storage.sun_path + 1, name.size());
  }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_un storage{.sun_family = AF_UNIX};
  socklen_t length;
};

/// An address, with room for one descriptor.
struct Envelope {
  Envelope() = default;
  Envelope(const Envelope&) = delete;

  Address address;
  iovec part{&address, sizeof address};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int))]{};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = CMSG_LEN(sizeof(int))};
};

}  // namespace

UnixSocket::UnixSocket(const Group& group)
    : UnixSocket(group, Descriptor::open_private([] { return socket(AF_UNIX, SOCK_STREAM | kFlags, 0); })) {
  checked(socket_.get(), "cannot open a Unix socket");
}

// Closing alone would leave it in the epoll while a forked child has a copy.
UnixSocket::~UnixSocket() { epoll_ctl(group_.epoll.get(), EPOLL_CTL_DEL, socket_.get(), nullptr); }

void UnixSocket::listen(std::string_view name) {
  const AbstractAddress address(name);
  checked(bind(socket_.get(), address.get(), address.length), "cannot name a Unix socket");
  checked(::listen(socket_.get(), SOMAXCONN), "cannot listen on a Unix socket");
}

std::unique_ptr<UnixSocket> UnixSocket::accept() {
  Descriptor accepted = Descriptor::open_private([this] { return accept4(socket_.get(), nullptr, nullptr, kFlags); });
  if (!accepted && errno == EAGAIN) return nullptr;
  checked(accepted.get(), "cannot accept a neighbour");
  return std::make_unique<UnixSocket>(group_, std::move(accepted));
}

bool UnixSocket::connect(std::string_view name) {
  const AbstractAddress address(name);
  const int result = ::connect(socket_.get(), address.get(), address.length);
  if (result < 0 && errno == ECONNREFUSED) return false;
  checked(result, "cannot connect to a neighbour");
  return true;
}

bool UnixSocket::peer_is_same_user() const {
  ucred peer{};
  socklen_t length = sizeof peer;
  checked(getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length), "cannot learn a neighbour's user");
  return peer.uid == geteuid();
}

// The socket is edge-triggered, so that a connection which cannot be accepted does not keep the endpoint awake.
void UnixSocket::watch() {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = this}};
  checked(epoll_ctl(group_.epoll.get(), EPOLL_CTL_ADD, socket_.get(), &event), "cannot watch a Unix socket");
}

void UnixSocket::introduce(const Introduction& introduction) {
  Envelope envelope;
  envelope.address = introduction.initiator;
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.message);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int file = introduction.memory.get();
  std::memcpy(CMSG_DATA(rights), &file, sizeof file);
  checked(sendmsg(socket_.get(), &envelope.message, MSG_NOSIGNAL), "cannot send a memfd");
}

std::optional<UnixSocket::Introduction> UnixSocket::read_introduction() {
  Envelope envelope;
  const ssize_t length = recvmsg(socket_.get(), &envelope.message, MSG_CMSG_CLOEXEC);
  has_hung_up_ = length == 0 || (length < 0 && errno != EAGAIN);
  if (length <= 0) return std::nullopt;
  int file = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.message); rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
  }
  Introduction introduction{envelope.address, Descriptor(file)};
  if (length != sizeof(Address) || file < 0) throw Error(ErrorCode::system, "cannot receive a neighbour's memfd");
  return introduction;
}

// If the socket is full, the peer has been woken already.
void UnixSocket::wake_peer() { send(socket_.get(), "", 1, MSG_NOSIGNAL); }

void UnixSocket::drain() {
  std::byte wake_ups[64];
  ssize_t length = 0;
  do {
    length = recv(socket_.get(), wake_ups, sizeof wake_ups, 0);
  } while (length > 0);
  has_hung_up_ = length == 0 || errno != EAGAIN;
}

}  // namespace taketurns
