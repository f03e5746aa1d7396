#pragma once

#include <memory>
#include <optional>

#include "os/descriptor.h"
#include "taketurns/address.h"

namespace taketurns {

/// A stream socket in Linux's abstract namespace, where a name belongs to one network namespace and vanishes with its
/// socket. It never blocks, and only ever connects processes of one user.
class UnixSocket {
 public:
  /// What all of an endpoint's Unix sockets share.
  struct Group {
    Descriptor epoll;  ///< Each event's pointer is its UnixSocket.
  };

  /// The first thing that an initiator sends.
  struct Introduction {
    Address initiator;
    Descriptor memory;
  };

  /// Throws Error(system), as all that follow do.
  explicit UnixSocket(const Group& group);
  UnixSocket(const Group& group, Descriptor socket) : group_(group), socket_(std::move(socket)) {}
  UnixSocket(const UnixSocket&) = delete;
  ~UnixSocket();

  void listen(std::string_view name);
  /// Null if no connection waits.
  std::unique_ptr<UnixSocket> accept();
  /// Returns false if nothing listens under the name.
  bool connect(std::string_view name);
  bool peer_is_same_user() const;
  bool is_spare() const { return socket_.is_spare(); }
  /// Adds a listening or connected socket to the group's epoll.
  void watch();

  void introduce(const Introduction& introduction);
  /// Nothing if it has yet to come, or if the peer has hung up.
  std::optional<Introduction> read_introduction();
  /// Wakes the peer. This and the next two do not throw.
  void wake_peer();
  /// Discards the peer's wake-ups, and finds out whether it has hung up.
  void drain();
  bool has_hung_up() const { return has_hung_up_; }

 private:
  const Group& group_;
  const Descriptor socket_;
  bool has_hung_up_ = false;
};

}  // namespace taketurns
