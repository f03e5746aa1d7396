#pragma once

#include "control/controller.h"
#include "protocol/arrivals.h"
#include "protocol/batch_sizer.h"
#include "protocol/batch_writer.h"
#include "protocol/context.h"
#include "protocol/loss_recovery.h"
#include "protocol/pacer.h"
#include "protocol/packet_size.h"
#include "protocol/probe_schedule.h"
#include "protocol/session_keys.h"

namespace taketurns {

/// The stream, of those listed by slot, that is still under this binding. Else null.
Outbox* bound_outbox(const std::vector<Outbox*>& outboxes, const Binding& binding);

/// The dialler's side of a session: it decides when the streams' fragments go out, and learns their fate.
class OutboundSession final : private Nic::User, private LossRecovery::Observer {
 public:
  OutboundSession(Context& context, const Address& peer, const Greeting& welcome, const std::vector<Outbox*>& outboxes,
                  const BurstPart& part, FlowStatistics& totals);
  ~OutboundSession() override;

  /// Returns a reply's frames, which lie in `room`, if it is genuine and new.
  std::optional<ByteSpan> open_reply(ByteSpan packet, FrameBuffer& room);
  void on_ack(const Ack& ack, Time arrived);
  void request(ByteSpan frames);
  /// Works out what to do next, and when. Call it after anything that may change that.
  void plan();

  Duration reply_time() const { return probes_.reply_time(); }
  Duration unanswered_for() const { return probes_.unanswered_for(); }
  void describe(FlowStatistics& statistics) const;

 private:
  void take_turn() override;
  void on_received(const SentPacket& packet) override;
  void on_lost(const SentPacket& packet) override;
  void on_found(const SentPacket& packet) override;

  void survey();
  void on_timer();
  Outbox* next_sender(bool urgent) const;
  Bytes window() const;
  BatchSizer::Room room() const {
    return {packet_size_.current(), window(), unpaced_ ? nic_rate_ : allowance_.rate, has_turn_};
  }
  bool needs_no_pacing() const;
  Time bulk_allowed_at() const;
  Time probe_due() const;
  Time urgent_due() const;
  void send_batch(Outbox& outbox, Bytes budget);
  void on_transmitted(Time sent, Bytes on_wire, bool urgent);

  Context& context_;
  const Address peer_;
  const std::vector<Outbox*>& outboxes_;
  const SessionId listener_session_;
  const Rate nic_rate_;
  PacketKeys sealer_;
  PacketKeys opener_;
  Arrivals replies_;
  LossRecovery recovery_;
  BatchWriter writer_;
  PacketSize packet_size_;
  PathDelay path_;
  const FlowView view_;
  std::unique_ptr<Controller> controller_;
  Allowance allowance_;
  Pacer pacer_;
  ProbeSchedule probes_;
  BatchSizer sizer_;
  Timer timer_;
  Timer survey_;

  Bytes receiver_window_;
  Bytes urgent_in_flight_;
  size_t next_slot_ = 0;
  bool has_bulk_ = false;
  bool unpaced_ = false;
  bool is_busy_ = false;
  bool held_back_ = false;  // The receiver has said to wait,
  bool has_turn_ = false;   // or has just ended that wait.
  Time last_active_;        // When bulk data was last waiting or in flight.
  Time loss_check_ = kNever;
};

}  // namespace taketurns
