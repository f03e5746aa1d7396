#pragma once

#include <deque>
#include <set>

#include "platform/platform.h"
#include "shared_memory/ring_link.h"

namespace taketurns {

/// Finds the endpoints on this host through Unix sockets, and passes them shared memory. Each listens under a name that
/// is a digest of its key and its UDP address. So only an endpoint's own address in this network namespace finds it,
/// and the address of a relay or a software switch does not.
class UnixLocalPeers final : public LocalPeers {
 public:
  /// `bound` is the address of the endpoint's listening socket, as the kernel gives it. Throws Error(system).
  UnixLocalPeers(Crypto& crypto, const Key& key, const Address& bound);

  /// Readable when the core should be polled, if may_sleep() has returned true since it last was.
  int descriptor() const { return group_.epoll.get(); }
  /// Call it before sleeping on descriptor(). Until the next poll, each local peer then pays a system call to wake this
  /// endpoint. Returns false if the core should be polled now.
  bool may_sleep();
  /// Has connect() call `action` when it finds that a former local peer no longer listens.
  void on_refusal(std::function<void(const Address&)> action) { on_refusal_ = std::move(action); }

  bool includes(const Address& peer, const Key& key) override;
  bool is_bound_to(const Address& peer, const Key& key) override;
  std::unique_ptr<LocalLink> connect(const Address& peer, const Key& key) override;
  void refresh() override;
  std::unique_ptr<LocalLink> accept() override;
  void warn(std::string_view cause) override;
  std::optional<std::string> warning() const override { return warning_; }

 private:
  /// Runs a step of setting up. Its failure is only a warning, since UDP carries on.
  void attempt(const std::function<void()>& step);
  std::string name_for(const Address& bound, const Key& key) const;
  bool is_on_this_host(const Address& peer);
  /// The addresses that a socket which receives at `peer` may be bound to. None if `peer` is on another host.
  std::vector<Address> bindings_for(const Address& peer);
  /// Null if no local peer listens at `peer`.
  std::unique_ptr<UnixSocket> reach(const Address& peer, const Key& key);
  bool is_self(const Address& peer);
  void check_room(const UnixSocket& socket, RingLink::Side side) const;
  void on_readable(UnixSocket& socket);
  void accept_sockets();
  void read_introduction(std::unique_ptr<UnixSocket> socket);

  Crypto& crypto_;
  const Address bound_;
  UnixSocket::Group group_;
  std::vector<RingLink*> links_;
  std::unique_ptr<UnixSocket> listening_;                  // Null if that failed.
  std::vector<std::unique_ptr<UnixSocket>> unintroduced_;  // These are accepted, but their memory has yet to arrive.
  std::deque<std::unique_ptr<LocalLink>> accepted_;
  std::set<std::string> known_;  // The name of each address and key at which a local peer has been found.
  std::function<void(const Address&)> on_refusal_;
  std::vector<Address> host_addresses_;
  Time list_addresses_again_{};
  Time read_sockets_again_{};
  bool announced_sleep_ = false;
  std::optional<std::string> warning_;
};

}  // namespace taketurns
