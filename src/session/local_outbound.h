#pragma once

#include "session/flow_session.h"
#include "session/local_session.h"
#include "stream/outbox_table.h"

namespace taketurns {

/// The initiator's side of a session through shared memory. It copies its streams' messages into the link as fast as
/// their credit and the link's room allow.
class LocalOutbound final : public LocalSession, public FlowSession {
 public:
  struct Callbacks {
    std::function<void(ByteSpan frames)> on_reply;
    /// Called from a timer after state() has changed. It may destroy any session.
    std::function<void()> on_state_changed;
  };

  LocalOutbound(Context& context, std::unique_ptr<LocalLink> link, const Key& key, OutboxTable& outboxes,
                FlowStatistics& totals, Callbacks callbacks);

  /// Call this once the flow has adopted the session, so that the streams' bindings refer to it.
  void start() { is_started_ = true; }
  /// The identity of the responder's endpoint, with which its token begins.
  uint64_t responder() const { return read_header<uint64_t>(responder_token()); }
  bool transmit(size_t budget) override;

  const Address& peer() const override { return link().peer(); }
  void request(ByteSpan frames) override;
  Duration reply_time() const override;
  Duration unanswered_for() const override;
  void reschedule() override { may_have_data_ = true; }
  void describe(FlowStatistics& statistics) const override;

 private:
  void on_frames(ByteSpan frames) override;
  void on_state_changed() override { state_changed_.set_now(); }
  void abort_streams(std::string_view cause) override;

  Clock& clock_;
  OutboxTable& outboxes_;
  FlowStatistics& totals_;
  const std::function<void(ByteSpan)> on_reply_;
  Timer state_changed_;
  bool is_started_ = false;
  bool may_have_data_ = false;
  std::optional<Time> unanswered_since_;
};

}  // namespace taketurns
