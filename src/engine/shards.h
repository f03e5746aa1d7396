// Several cores that act as one endpoint, for rates beyond what one serving thread can plan and acknowledge.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "context/shared_state.h"
#include "engine/shard_layout.h"
#include "engine/shared_reactor.h"

namespace taketurns {

/// Each shard has its own thread, lanes and ports, and a stream lives on one of them. They have one key, and share
/// their bursts, their bids and the NIC through a SharedState. Any thread may make any call.
///
/// The first shard is the home. A thread that holds it may enter another shard, but the others reach it only by post().
class Shards {
 public:
  /// See choose_shards(). Throws as Reactor's constructor does.
  explicit Shards(const EndpointOptions& options, int wanted = 0, HomeRole role = HomeRole::carries_its_part);
  ~Shards() { close(); }

  int count() const { return layout_.shards; }
  SharedReactor& home() { return home_; }
  /// Starts a shard at its first use. If it cannot start, the home takes its place for good.
  SharedReactor& at(int index);
  const SharedState& shared() const { return *shared_; }
  /// From now on, an exception that stops any shard stops the home too.
  void fail_together() { fails_together_ = true; }

  /// The flows of all shards to one endpoint count as one.
  Statistics statistics();
  void close();

 private:
  std::unique_ptr<SharedReactor> start_shard();
  void stop_home() noexcept;
  void record_at_home(const LogEvent& event);
  std::vector<SharedReactor*> started_others();

  const ShardLayout layout_;
  const EndpointOptions options_;  // Those of the other shards.
  const std::shared_ptr<SharedState> shared_;
  SharedReactor home_;
  std::vector<std::atomic<SharedReactor*>> by_index_;
  std::atomic<bool> fails_together_ = false;
  std::mutex mutex_;  // It guards the rest.
  std::vector<std::unique_ptr<SharedReactor>> others_;
  bool is_closed_ = false;
};

}  // namespace taketurns
