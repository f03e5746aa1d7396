#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "nccl/detector.h"

namespace taketurns::nccl {

class Engine;

/// How often an engine checks its peers and connections. Silence is summed over checks, so that a pause of this process
/// does not count against others.
inline constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

/// Gives the connections to a peer, or those from it, the verdict of the process's detector. It also carries
/// their receipts in an urgent stream.
class PeerWatch {
 public:
  /// For connections to the handle's listener.
  PeerWatch(Engine& engine, const Handle& handle, TrafficClass traffic_class);
  /// For connections from the sender of this introduction.
  PeerWatch(Engine& engine, const Introduction& introduction);
  PeerWatch(const PeerWatch&) = delete;
  ~PeerWatch();

  std::shared_ptr<const PeerFate> fate() const { return fate_; }
  const Identity& peer() const { return peer_; }
  const Token& token() const { return token_; }
  /// Whether a new connection may share this watch. Either end may be about to give up an older one, or have done so
  /// unheard, and that verdict is not the new connection's.
  bool is_new() const;
  /// A sender's watch ends with its last connection, and a receiver's when the sender ends it.
  bool is_wanted_when_unused() const { return receiver_ || is_new(); }
  /// Why the peer was declared dead, once it has been.
  const std::optional<Error>& verdict() const { return verdict_; }
  /// How long the peer has been silent, or zero while that is under a second.
  Duration silence() const { return silence_; }
  /// A connection was established, perhaps before this stream has opened.
  void on_answered() { has_answered_ = true; }
  /// Call it every kCheckInterval until there is a verdict. It warns of silence only if connections are `in_use`.
  void check(bool in_use);

  /// Returns a number for has_delivered().
  uint64_t send(const Receipt& receipt);
  bool has_delivered(uint64_t receipt) const { return !sender_ || sender_->handed_over() >= receipt; }
  /// Calls `action` with the count in each receipt for that stream, until unsubscribe().
  void subscribe(const Token& stream, std::function<void(uint64_t)> action) {
    subscribers_[stream] = std::move(action);
  }
  void unsubscribe(const Token& stream) { subscribers_.erase(stream); }

 private:
  const Stream& stream() const { return sender_ ? static_cast<const Stream&>(*sender_) : *receiver_; }
  void read_receipts();
  void look_for_cause();
  void give_up(const Error& error);

  Engine& engine_;
  const Identity peer_;
  const Token token_;
  const Time opened_ = std::chrono::steady_clock::now();
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
  std::map<Token, std::function<void(uint64_t)>> subscribers_;
  std::shared_ptr<PeerFate> fate_;
  Duration silence_{};
  Duration closed_for_{};
  bool has_answered_ = false;
  bool has_warned_ = false;
  std::optional<Error> verdict_;
};

/// The error for a peer that was silent for the whole of `limit`.
Error silent_for(Duration limit, bool has_answered);

}  // namespace taketurns::nccl
