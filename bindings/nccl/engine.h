#pragma once

#include <future>
#include <map>
#include <set>
#include <thread>

#include "nccl/config.h"
#include "nccl/peer_watch.h"
#include "taketurns/event_loop.h"

namespace taketurns::nccl {

class Connection;

/// A process's endpoint on one device, and the thread that serves it while NCCL's proxy sleeps. All channels and
/// communicators share it, so their traffic is one burst.
class Engine {
 public:
  Engine(const Config& config, const Device& device);
  Engine(const Engine&) = delete;
  /// Drains first.
  ~Engine();

  const Config& config() const { return config_; }
  const Address& address() const { return address_; }
  /// For a new listener.
  Handle make_handle() const;
  /// The key with which to dial the handle's listener.
  const Key& key_for(const Handle& handle) const { return config_.shared_key ? key_ : handle.key; }

  /// Runs `action` on the engine's thread, which then polls for a moment before it sleeps.
  void post(std::function<void()> action);
  /// Runs `action` there and waits for its result or exception. Any other thread may call it.
  auto call(auto action) {
    const auto task = std::make_shared<std::packaged_task<decltype(action())()>>(std::move(action));
    auto result = task->get_future();
    loop_.post([task] { (*task)(); });
    return result.get();
  }
  /// Waits until `condition`, which is called there, no longer holds.
  void wait_while(const std::function<bool()>& condition);
  /// Waits until no connection is lingering.
  void drain();

  /// The rest is for the engine's thread.
  Transport& transport() { return transport_; }
  /// Whether the host at `peer` has said, since then, that nothing listens there.
  bool was_refused(const Address& peer, Time since) const;
  /// The one watch for all connections to a peer, and the one for all from it.
  std::shared_ptr<PeerWatch> watch_for(const Handle& handle) { return find_watch(handle.endpoint, handle); }
  std::shared_ptr<PeerWatch> watch_for(const Introduction& sender) { return find_watch(sender.watch, sender); }
  /// From add() until remove(), the connection's check() is called every kCheckInterval.
  void add(Connection& connection) { connections_.insert(&connection); }
  void remove(Connection& connection) { connections_.erase(&connection); }

 private:
  void serve();
  void check();
  std::shared_ptr<PeerWatch> find_watch(const Token& name, const auto& peer) {
    auto known = watches_.find(name);
    if (known == watches_.end()) known = watches_.emplace(name, std::make_shared<PeerWatch>(*this, peer)).first;
    return known->second;
  }

  const Config config_;
  const Key key_;
  const Token token_ = random_token();
  std::set<Connection*> connections_;
  std::map<Address, Time> refusals_;
  EventLoop loop_;
  // A watch outlasts its connections, so that its two ends need not agree on when the last one closed.
  std::map<Token, std::shared_ptr<PeerWatch>> watches_;
  Transport& transport_;
  const Address address_;
  std::jthread thread_;
};

}  // namespace taketurns::nccl
