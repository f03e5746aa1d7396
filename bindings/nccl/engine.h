#pragma once

#include <map>
#include <set>

#include "engine/shared_reactor.h"
#include "nccl/config.h"
#include "nccl/peer_watch.h"
#include "peers/peer_monitor.h"

namespace taketurns::nccl {

class Connection;

/// A process's endpoint on one device. All channels and communicators share it, so their traffic is one burst.
/// NCCL's proxy serves it through poll(), and the endpoint's own thread does while the proxy is idle.
class Engine {
 public:
  Engine(const Config& config, const Device& device);
  Engine(const Engine&) = delete;
  /// Calls drain() first.
  ~Engine();

  const Config& config() const { return config_; }
  const Address& address() const { return address_; }
  const Identity& identity() const { return identity_; }
  /// Null if deaths are to show only as silence. Any thread may use it.
  Witness* witness() const { return monitor_->witness(); }
  /// Returns the handle for a new listener.
  Handle make_handle() const;
  /// Returns the key for connecting to the handle's listener.
  Key key_for(const Handle& handle) const { return handle.listeners_key(config_.user_key); }
  Key key_for(const KeyNonce& nonce) const { return nonce.key_under(config_.user_key.key); }
  const KeyNonce& nonce() const { return nonce_; }

  /// Runs `action` on this thread, with the transport to itself.
  void with_transport(const std::function<void(Transport&)>& action);
  /// Serves the transport for one pass, unless another thread is doing so.
  void poll() { endpoint_.poll(); }
  /// Serves the transport until `condition` no longer holds, or the endpoint has failed.
  void wait_while(const std::function<bool()>& condition);
  /// Waits until no connection is lingering.
  void drain();

  /// Use the calls below only inside with_transport() and the transport's callbacks.
  Transport& transport() { return *transport_; }
  PeerMonitor& monitor() { return *monitor_; }
  /// Connections to one peer that open together share a watch, whose other end their receivers share.
  std::shared_ptr<PeerWatch> watch_for(const Handle& handle);
  std::shared_ptr<PeerWatch> watch_for(const Introduction& sender);
  /// Keeps the connection, and calls its check() every kCheckInterval, until it is over.
  void add(std::shared_ptr<Connection> connection) { connections_.insert(std::move(connection)); }
  void remove(const std::shared_ptr<Connection>& connection) { connections_.erase(connection); }

 private:
  void start_monitor();
  void check();

  const Config config_;
  const KeyNonce nonce_ = KeyNonce::draw();
  Identity identity_;
  std::optional<PeerMonitor> monitor_;  // It goes last, so that the endpoint's last words arrive before its end shows.
  Transport* transport_ = nullptr;
  std::set<std::shared_ptr<Connection>> connections_;
  // By the peer's endpoint for a sender, and by their own token for a receiver. The newest comes last.
  std::multimap<Token, std::shared_ptr<PeerWatch>> watches_;
  // The plugin's callbacks are the library's own code, so they run on the serving thread, as a group's do. This comes
  // after the members that its thread uses, so that it stops before they go.
  SharedReactor endpoint_;
  const Address address_;
};

}  // namespace taketurns::nccl
