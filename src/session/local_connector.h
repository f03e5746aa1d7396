#pragma once

#include "session/local_outbound.h"

namespace taketurns {

/// Opens and owns a flow's shared-memory session if the peer is on this host. If that fails, the flow falls back to
/// UDP. The peer's port may be forwarded elsewhere, so a Hello decides whether the link leads to the peer.
class LocalConnector {
 public:
  struct Callbacks {
    std::function<void(ByteSpan frames)> on_reply;
    /// Called with the new session, or with null if there is none and the flow should connect again.
    std::function<void(LocalOutbound*)> on_session_changed;
  };

  LocalConnector(Context& context, const Key& key, OutboxTable& outboxes, FlowStatistics& totals, Callbacks callbacks)
      : context_(context), key_(key), outboxes_(outboxes), totals_(totals), callbacks_(std::move(callbacks)) {}

  /// Returns whether this call has begun an attempt.
  bool start(const Address& peer);
  /// No Hello has been answered, as behind a firewall. A link is then used if its endpoint is bound to the peer's very
  /// address. Returns whether that has begun a session.
  bool on_unanswered(const Address& peer);
  /// The peer has answered a Hello, so it is running and has no session with this flow. Returns whether to wait for
  /// shared memory, and leave the UDP handshake unfinished.
  bool on_challenged(const Address& peer, uint64_t responder);
  /// Ends the attempt that is under way. It may be called while the sessions are being served.
  void stop();
  /// Call this when the flow gets a session over UDP.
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
  bool attempt_was_stopped_ = false;
  uint64_t responder_ = 0;  // The identity of the endpoint that has answered a Hello during this attempt, if any.
  Time attempt_deadline_ = kNever;  // This is measured by Clock::awake().
  int failures_ = 0;                // Failed attempts since the flow last got a session.
};

}  // namespace taketurns
