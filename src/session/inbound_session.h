#pragma once

#include "session/ack_tracker.h"
#include "session/window_allocator.h"
#include "stream/inbox_table.h"
#include "wire/session_keys.h"

namespace taketurns {

/// The responder's side of a session: it opens packets, hands them to inboxes, and replies. Lanes may open packets in
/// any order, but they are acknowledged in the order of their arrival, so that a slow lane does not look like loss.
class InboundSession final : public InboxTable, private OpenTask::Owner {
 public:
  /// `on_expired` is called when the initiator has long been silent, and should destroy the session.
  InboundSession(Context& context, WindowAllocator& windows, const Rail& peer, const HandshakePacket& welcome,
                 const Secret& secret, std::function<void()> on_expired);
  ~InboundSession() override;

  const HandshakePacket& welcome() const { return welcome_; }
  SessionId id() const { return welcome_.header.responder_session; }

  /// Returns false if the packet is known to be malformed, forged or replayed.
  bool on_packet(const Rail& from, ByteSpan packet, Time arrived, const BatchLoan& loan);
  /// Call this after the last packet of a received batch.
  void end_batch() {
    if (!openings_.empty()) submit_gathered();
  }
  /// Sends the endpoint's addresses by each of its NICs. The initiator may know none that still works, and then cannot
  /// ask for them.
  void announce_addresses();

 private:
  void send_grant(Duration repeat_after);
  void note_arrival(const Rail& from, PacketNumber number);
  bool on_data(const Rail& from, PacketNumber number, ByteSpan packet, Time arrived, const BatchLoan& loan);
  bool on_request(const Rail& from, PacketNumber number, ByteSpan packet, Time arrived);
  /// Returns the task that collects this batch's packets, and starts one if there is none.
  OpenTask& gathering(const Rail& from, Time arrived);
  void submit_gathered();
  void on_opened() override;
  void take_in(const OpenTask& task);
  void acknowledge_run(const OpenTask& task, std::span<const Arrival> run);
  void acknowledge_in_order(const Rail& from, Time arrived, const Arrival& packet);
  void acknowledge(const Rail& from, Time arrived, const Arrival& packet);
  void on_frame(const Frame& frame);
  void on_mark_trial(const MarkTrial& trial);
  void append_session_frames() override;
  void transmit_reply(ByteSpan frames) override { transmit(frames, reply_to_, reply_dscp_); }
  void transmit(ByteSpan frames, const Rail& to, int dscp);
  void check_expiry();
  void earn_polling(Bytes received);

  WindowAllocator::Share share_;
  bool window_owed_ = false;
  Duration grant_interval_{};
  Time reorders_until_ = Time::min();
  Rail reply_to_;
  int reply_dscp_ = context_.settings.ack_dscp;
  bool has_rails_ = false;  // The initiator sends from several addresses at once.
  Time list_addresses_at_ = Time::min();
  HandshakePacket welcome_;
  PacketKeys opener_;
  PacketKeys sealer_;
  LaneKeys lane_keys_{opener_};
  Ring<OpenTask*> openings_;
  std::vector<PacketNumber> waiting_requests_;  // These were handled, but are acknowledged after `openings_`.
  AckTracker acks_;
  PacketNumber next_reply_ = 0;
  const Time opened_;
  Time fast_until_;  // When a bucket that holds the bytes received, and leaks at a fast flow's least rate, is empty.
  Time last_heard_;
  bool is_closed_ = false;  // The initiator has sent a Close.
  Timer repeat_grant_;
  std::function<void()> on_expired_;
  Timer expiry_;
};

}  // namespace taketurns
