#pragma once

#include <map>
#include <memory>
#include <set>

#include "context/shared_bursts.h"

namespace taketurns {

/// All that the shards of one endpoint share, so that the network takes them for one sender. Any thread may use it.
class SharedState {
 public:
  static constexpr int kMaxShards = 64;
  static constexpr size_t kMaxSilentHosts = 65'536;

  SharedState(const Settings& settings, int shards) : bursts(settings, shards) {}

  /// Returns the identity for a new shard, which has drawn a random one. Those of one endpoint differ only in their
  /// lowest bits.
  uint64_t identity_for(uint64_t drawn);
  /// Only for an identity that identity_for() has returned.
  bool is_first(uint64_t identity) const { return identity == first_identity_; }
  /// The same number for all the shards of an endpoint.
  static uint64_t endpoint_of(uint64_t identity) { return identity / kMaxShards; }

  /// Each shard watches the NICs by itself. These return whether a change is news, so that only the first logs it.
  bool note_nic_state(size_t nic, NicState state) { return nic_states_[nic].exchange(state) != state; }
  bool note_silence(const Address& host, bool is_silent);

  SharedBursts bursts;
  /// When each NIC will have sent all that it has been given.
  alignas(64) std::array<std::atomic<Time>, kMaxNics> nic_free_at;

 private:
  friend class FlowPart;
  struct WholeFlow {
    int parts = 0;
    std::atomic<int> busy_parts = 0;
    std::atomic<int64_t> received = 0;
  };
  using WholeFlows = std::map<uint64_t, WholeFlow>;

  std::array<std::atomic<NicState>, kMaxNics> nic_states_;
  std::mutex mutex_;  // It guards the rest.
  std::set<Address> silent_hosts_;
  uint64_t first_identity_ = 0;
  uint64_t identities_ = 0;
  WholeFlows flows_;  // By endpoint_of() their receiver.
};

/// A session's part in all that its endpoint sends to another. Shards at either end split that flow among sessions.
/// Each session's controller is told of the whole flow's deliveries, and the session takes an equal part of what that
/// allows. So under any policy the parts together take what one flow would.
class FlowPart {
 public:
  FlowPart(SharedState& shared, uint64_t receivers_identity);
  FlowPart(const FlowPart&) = delete;
  FlowPart& operator=(const FlowPart&) = delete;
  ~FlowPart();

  /// Says whether the session has bulk data waiting or in flight.
  void set_busy(bool busy);
  /// How many parts are busy, if this one is.
  int count() const { return whole_->second.busy_parts.load(std::memory_order_relaxed) + (is_busy_ ? 0 : 1); }
  /// Counts a delivery. Returns what the whole flow has delivered since the last call, while this part was busy.
  Bytes on_received(Bytes size);

 private:
  SharedState& shared_;
  SharedState::WholeFlows::iterator whole_;
  bool is_busy_ = false;
  int64_t counted_ = 0;
};

}  // namespace taketurns
