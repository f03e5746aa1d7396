#pragma once

#include <map>
#include <set>

#include "engine/shared_reactor.h"
#include "nccl/config.h"
#include "nccl/peer_watch.h"
#include "nccl/shard_load.h"

namespace taketurns::nccl {

class Connection;
struct Request;

/// One shard of an endpoint, with the connections that live on it. The plugin's callbacks are the library's own code,
/// so they run on the serving thread, as a group's do.
///
/// NCCL's proxy spins on a core anyway, so it serves the home shard through poll(). It serves another too, unless
/// that has enough work for its own thread.
class Engine {
 public:
  /// Call drop_connections() and close the shard before destroying this.
  Engine(const Config& config, const KeyNonce& nonce, Detector& detector, SharedReactor& shard, bool is_home);
  Engine(const Engine&) = delete;
  void drop_connections();

  bool runs_on(const SharedReactor& shard) const { return &shard == &shard_; }
  const Config& config() const { return config_; }
  const Address& address() const { return address_; }
  Detector& detector() const { return detector_; }
  /// Returns the handle for a new listener.
  Handle make_handle() const;
  /// Returns the key for connecting to the handle's listener.
  Key key_for(const Handle& handle) const { return handle.listeners_key(config_.user_key); }
  Key key_for(const KeyNonce& nonce) const { return nonce.key_under(config_.user_key.key); }
  const KeyNonce& nonce() const { return nonce_; }

  /// Has the request's connection submit it, now or in the next pass. finish() must follow once it is over.
  void start(Request& request);
  void finish(Request& request);
  /// Runs `action` on this thread, with the transport to itself and all requests submitted.
  void with_transport(const std::function<void(Core&)>& action);
  /// Serves the transport for one pass, unless another thread is doing so or should, or the caller has had other work
  /// since it last tested this request.
  void poll(Request& tested);
  /// Serves the transport until `condition` no longer holds, or the endpoint has failed.
  void wait_while(const std::function<bool()>& condition);
  /// See Connection::on_exit().
  void on_exit();
  /// Waits until no connection is lingering.
  void drain();

  /// Use the calls below only inside with_transport() and the transport's callbacks.
  Core& transport() { return *transport_; }
  /// Connections to one shard in one class that open together share a watch, whose other end their receivers share.
  std::shared_ptr<PeerWatch> watch_for(const Handle& handle, TrafficClass traffic_class);
  std::shared_ptr<PeerWatch> watch_for(const Introduction& sender);
  /// The host that has warned the witness on this topic, as of the last check.
  std::optional<Address> warning_on(uint64_t topic) const;
  /// Keeps the connection, and calls its check() every kCheckInterval, until it is over.
  void add(std::shared_ptr<Connection> connection) { connections_.insert(std::move(connection)); }
  void remove(const std::shared_ptr<Connection>& connection) { connections_.erase(connection); }

 private:
  void check();
  bool is_served_by_caller() const { return !needs_own_thread_; }
  bool is_pass_due() const { return std::chrono::steady_clock::now() >= next_pass_.load(); }
  void follow_load();
  void make_pass();
  void submit_started();

  const Config& config_;
  const KeyNonce nonce_;
  Detector& detector_;
  SharedReactor& shard_;
  const bool is_home_;
  const Address address_;
  std::atomic<bool> needs_own_thread_ = false;
  std::atomic<uint64_t> steps_ = 0;  // The number of starts and finishes.
  std::atomic<Time> next_pass_;
  std::mutex started_mutex_;  // It guards the next two.
  ShardLoad load_;
  std::vector<Request*> started_;

  // The members below need the transport's lock.
  std::vector<Request*> submitting_;
  Core* transport_ = nullptr;
  std::set<std::shared_ptr<Connection>> connections_;
  std::map<uint64_t, Address> warnings_;
  // By the peer's shard for a sender, and by their own token for a receiver. The newest comes last.
  std::multimap<Token, std::shared_ptr<PeerWatch>> watches_;
};

}  // namespace taketurns::nccl
