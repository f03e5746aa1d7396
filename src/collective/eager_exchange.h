// The signatures and the small steps of a group's collectives.
#pragma once

#include <map>

#include "collective/channels.h"
#include "collective/membership.h"
#include "collective/plan.h"
#include "collective/ring.h"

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
    /// Whether a signature or small step from this peer has yet to arrive.
    bool awaits(int peer) const;

   private:
    friend class EagerExchange;

    struct Link {
      Signature signature;
      uint64_t missing = sizeof(Signature);  // Bytes yet to arrive.
      bool is_verified = false;
      std::vector<Payload> inbound;
      std::vector<std::byte> outbound;  // Steps to one peer that are ready together share a message.
      uint64_t messages_sent = 0;       // The stream's count after this call's last message.
    };

    uint64_t sequence_ = 0;
    const Plan* plan_ = nullptr;
    std::map<int, Link> links_;
    std::vector<int> unflushed_;       // Peers with outbound bytes.
    std::vector<int> unacknowledged_;  // Peers that may not yet hold all that was sent.
    size_t unverified_ = 0;
    size_t next_step_ = 0;
  };

  /// `on_change` is called when a message or an acknowledgement has come from a peer. It should call read().
  EagerExchange(Transport& transport, const GroupOptions& options, const Membership& membership,
                std::function<void()> on_progress, std::function<void(int peer)> on_change);

  /// Calls must be opened in the order of their sequence numbers. The plan must outlive the call.
  void open(Call& call, uint64_t sequence, const Plan& plan);
  void close(const Call& call) { calls_.erase(call.sequence_); }
  /// Hands the messages that have come from a peer to their calls.
  void read(int peer);
  /// Runs steps until one needs data that has not arrived. Follow it with flush().
  void run_steps(Call& call);
  /// Sends the signatures and data that the call has queued.
  void flush(Call& call);
  /// Whether the call is verified, its steps have run, and its peers hold all that it sent.
  bool is_done(Call& call) const;

  Channels& channels() { return channels_; }

 private:
  struct Header {
    uint64_t sequence;
  };

  void queue(Call& call, int peer, Input bytes);
  void deliver(uint64_t sequence, int peer, Payload message);
  bool run_step(Call& call, const Step& step);

  const Ring ring_;
  const Membership& membership_;
  std::function<void()> on_progress_;
  Channels channels_;
  uint64_t opened_ = 0;
  std::map<uint64_t, Call*> calls_;
  std::multimap<uint64_t, std::pair<int, Payload>> early_;  // Messages for calls that this rank has yet to open.
};

}  // namespace taketurns::collective
