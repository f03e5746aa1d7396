#pragma once

#include "protocol/local_outbound.h"

namespace taketurns {

/// Gets a flow a session through shared memory if its peer is a local peer, and owns that session. It gives up where
/// that does not work, so that the flow goes on to UDP.
class LocalConnector {
 public:
  struct Callbacks {
    std::function<void(ByteSpan frames)> on_reply;
    /// With a new session, or with null if there is none and the flow should dial again.
    std::function<void(LocalOutbound*)> on_session_changed;
  };

  LocalConnector(Context& context, const Key& key, OutboxTable& outboxes, FlowStatistics& totals, Callbacks callbacks)
      : context_(context), key_(key), outboxes_(outboxes), totals_(totals), callbacks_(std::move(callbacks)) {}

  /// Returns whether this call has begun an attempt.
  bool start(const Address& peer);
  /// The peer has answered a Hello, so it is running and has no session with this flow. Returns whether to wait for
  /// shared memory, and leave the UDP handshake unfinished.
  bool on_challenged(const Address& peer);
  /// Drops the attempt that is under way.
  void stop() { attempt_.reset(); }
  /// The flow has a session over UDP.
  void reset();

 private:
  void on_state_changed();

  Context& context_;
  const Key key_;
  OutboxTable& outboxes_;
  FlowStatistics& totals_;
  const Callbacks callbacks_;
  std::unique_ptr<LocalOutbound> attempt_;
  std::unique_ptr<LocalOutbound> session_;
  Time attempt_deadline_ = kNever;  // On the attempt, by the time that this process has been awake.
  int failures_ = 0;                // Since the flow last got a session.
};

}  // namespace taketurns
