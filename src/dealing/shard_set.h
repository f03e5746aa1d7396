#pragma once

#include <functional>

#include "taketurns/transport.h"

namespace taketurns {

/// An endpoint's shards, as the dealing of messages needs them. A real host and the tests' simulator each provide one.
class ShardSet {
 public:
  using Action = std::function<void(Transport&)>;
  static constexpr int kHome = 0;

  virtual ~ShardSet() = default;
  /// Any shard may call this. Actions run in order, as callbacks of the shard's transport, unless that has stopped.
  virtual void post(int shard, Action action) = 0;

  /// Only the home makes the other calls. The count includes it.
  virtual int count() const = 0;
  /// Starts the shard if need be, and returns where it listens. Nothing if it cannot start.
  virtual std::optional<uint16_t> start(int shard) = 0;
  /// Returns once the action has run and the shard has sent what that made due. It may pass posted actions.
  virtual void call(int shard, const std::function<void()>& action) = 0;
  /// Whether the endpoint has sent so fast that the home alone may be its limit.
  virtual bool is_fast() const = 0;
  /// Where a shard of a peer listens.
  virtual Peer address_of(const Address& peers_home, uint16_t port) const { return peers_home.with_port(port); }
};

}  // namespace taketurns
