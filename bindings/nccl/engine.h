#pragma once

#include <map>
#include <set>

#include "nccl/config.h"
#include "nccl/peer_watch.h"
#include "runtime/shared_reactor.h"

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
  /// Returns the handle for a new listener.
  Handle make_handle() const;
  /// Returns the key for connecting to the handle's listener.
  const Key& key_for(const Handle& handle) const { return config_.shared_key ? key_ : handle.key; }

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
  /// Whether the host at `peer` has said, since then, that nothing listens there.
  bool was_refused(const Address& peer, Time since) const;
  /// All connections to one peer share a watch, and all connections from it share another.
  std::shared_ptr<PeerWatch> watch_for(const Handle& handle) { return find_watch(handle.endpoint, handle); }
  std::shared_ptr<PeerWatch> watch_for(const Introduction& sender) { return find_watch(sender.watch, sender); }
  /// Keeps the connection, and calls its check() every kCheckInterval, until it is over.
  void add(std::shared_ptr<Connection> connection) { connections_.insert(std::move(connection)); }
  void remove(const std::shared_ptr<Connection>& connection) { connections_.erase(connection); }

 private:
  void check();
  std::shared_ptr<PeerWatch> find_watch(const Token& name, const auto& peer) {
    auto known = watches_.find(name);
    if (known == watches_.end()) known = watches_.emplace(name, std::make_shared<PeerWatch>(*this, peer)).first;
    return known->second;
  }

  const Config config_;
  const Key key_;
  const Token token_ = random_token();
  Transport* transport_ = nullptr;
  std::map<Address, Time> refusals_;
  std::set<std::shared_ptr<Connection>> connections_;
  // A watch outlasts its connections, so that its two ends need not agree on when the last one closed.
  std::map<Token, std::shared_ptr<PeerWatch>> watches_;
  // The plugin's callbacks are the library's own code, so they run on the serving thread, as a group's do. This comes
  // after the members that its thread uses, so that it stops before they go.
  SharedReactor endpoint_;
  const Address address_;
};

}  // namespace taketurns::nccl
