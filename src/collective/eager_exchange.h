// The signatures, the small steps and the closing barriers of a group's collectives.
#pragma once

#include <map>

#include "collective/closing_barrier.h"
#include "membership/channels.h"
#include "membership/membership.h"
#include "plan/plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

/// All collectives share one urgent stream to each peer, and every message carries its collective's sequence number, so
/// any number of them can be under way. The first message on each link begins with a signature. Neighbours on the ring
/// exchange signatures too, so calls that differ are noticed even if their plans have no link in common.
///
/// Calls throw Error(incompatible) if the ranks differ.
class EagerExchange {
 public:
  /// One collective's part in the exchange. It must be closed before it is destroyed, unless the exchange has stopped.
  class Call {
   public:
    /// Whether every peer that the plan involves has made the same call.
    bool is_verified() const { return unverified_ == 0; }
    bool has_verified(int peer) const { return links_.at(peer).is_verified; }
    size_t unverified() const { return unverified_; }
    const ClosingBarrier& barrier() const { return *barrier_; }
    ClosingBarrier& barrier() { return *barrier_; }

   private:
    friend class EagerExchange;

    struct Link {
      Signature signature;
      uint64_t missing = sizeof(Signature);  // Bytes yet to arrive.
      bool is_verified = false;
      std::vector<Payload> inbound;
      std::vector<std::byte> outbound;  // Steps to one peer that are ready together share a message.
    };

    uint64_t sequence_ = 0;
    const Plan* plan_ = nullptr;
    std::map<int, Link> links_;
    std::vector<int> unflushed_;  // Peers with outbound bytes.
    std::optional<ClosingBarrier> barrier_;
    std::vector<std::pair<int, uint64_t>> tokens_sent_;  // Each has its peer, and that stream's count after it.
    size_t unverified_ = 0;
    size_t next_step_ = 0;
  };

  /// `on_change` is called when a message or an acknowledgement has come from a peer. It should call read().
  EagerExchange(Membership& membership, std::function<void(int peer)> on_change);

  /// Call it once, between the join and the next call.
  void set_topology(const Topology& topology);
  /// Calls must be opened in the order of their sequence numbers. The plan must outlive the call.
  void open(Call& call, uint64_t sequence, const Plan& plan);
  void close(const Call& call) { calls_.erase(call.sequence_); }
  /// Hands the messages that have come from a peer to their calls.
  void read(int peer);
  /// Runs steps until one needs data that has not arrived. Follow it with flush().
  void run_steps(Call& call);
  /// Sends the signatures and data that the call has queued.
  void flush(Call& call);
  bool has_run_steps(const Call& call) const { return call.next_step_ == call.plan_->eager.size(); }
  /// Takes a call that holds its whole result through its closing barrier, as far as it can go now. Returns whether
  /// every rank holds its result.
  bool pass_barrier(Call& call);
  /// For a call that has passed. Returns whether its peers will too, even if this process ends now.
  bool has_delivered_tokens(const Call& call) const;
  /// As Channels::remind(), for those that may yet send to this rank in the call. Many take turns.
  void remind(const Call& call);

  Channels& channels() { return channels_; }

 private:
  struct Header {
    uint64_t sequence;
    uint64_t is_token = 0;
  };

  struct TokenMessage {
    Header header;
    ClosingBarrier::Token token;
  };

  void queue(Call& call, int peer, Input bytes);
  void deliver(int peer, Payload message);
  bool run_step(Call& call, const Step& step);

  const int rank_;
  const int size_;
  const BarrierPattern join_pattern_;
  BarrierPattern pattern_;
  std::vector<int> ring_neighbours_;
  Membership& membership_;
  Channels channels_;
  int last_reminded_ = -1;
  uint64_t opened_ = 0;
  std::map<uint64_t, Call*> calls_;
  std::multimap<uint64_t, std::pair<int, Payload>> early_;  // Messages for calls that this rank has yet to open.
};

}  // namespace taketurns::collective
