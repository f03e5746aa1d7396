#pragma once

#include <memory>
#include <optional>

#include "nccl/handle.h"
#include "taketurns/stream.h"

namespace taketurns::nccl {

class Engine;

/// How often an engine checks its peers and connections. Silence is summed over checks, so that a pause of this process
/// does not count against others.
inline constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

/// Detects a dead peer for all connections to it, or for all connections from it. It keeps an empty stream with fast
/// heartbeats, so the connections can have slow ones however many they are.
class PeerWatch {
 public:
  /// For connections to the handle's listener.
  PeerWatch(Engine& engine, const Handle& handle);
  /// For connections from the sender of this introduction.
  PeerWatch(Engine& engine, const Introduction& introduction);

  const Identity& peer() const { return peer_; }
  const Token& token() const { return token_; }
  /// Why the peer was declared dead, once it has been.
  const std::optional<Error>& verdict() const { return verdict_; }
  /// A connection was established, perhaps before this stream has opened.
  void on_answered() { has_answered_ = true; }
  /// Call it every kCheckInterval until there is a verdict. It warns of silence only if connections are `in_use`.
  void check(bool in_use);

 private:
  const Stream& stream() const { return sender_ ? static_cast<const Stream&>(*sender_) : *receiver_; }
  void judge_silence();
  void give_up(const Error& error);

  Engine& engine_;
  const Identity peer_;
  const Token token_;
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
  std::unique_ptr<SendStream> probe_;
  Duration silence_{};
  Time silent_since_{};
  bool has_answered_ = false;
  bool has_warned_ = false;
  std::optional<Error> verdict_;
};

/// The error for a peer that was silent for the whole of `limit`.
Error silent_for(Duration limit, bool has_answered);

}  // namespace taketurns::nccl
