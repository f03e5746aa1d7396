#pragma once

#include "context/context.h"
#include "stream/session_watch.h"
#include "wire/frames.h"

namespace taketurns {

/// The part of a responder's session that is the same over UDP and shared memory. It attaches inboxes to slots, hands
/// them their frames, and gathers their replies.
class InboxTable : private NoteQueue::Replier {
 public:
  InboxTable(const InboxTable&) = delete;
  virtual ~InboxTable();

  const Address& peer() const { return peer_; }

  SessionWatch& watch() { return watch_; }

  void attach(const Binding& binding, Inbox& inbox) { slots_[binding.slot].inbox = &inbox; }
  void detach(const Detached& detached);
  /// A closed stream's slot has a commit that its sender may still ask for.
  void keep_for(Duration time) { kept_until_ = std::max(kept_until_, context_.clock.awake() + time); }
  void send(const Frame& frame);
  /// The Offer of this Status's binding can be neither taken nor refused yet, so it may come again.
  void postpone(const Status& keepalive);
  /// The inbox under this binding has a Status to give.
  void owe_status(const Binding& binding, Duration within);
  /// Sends all that is owed now.
  void flush();
  /// Calls flush() if a delayed reply has already waited half of its delay.
  void flush_if_nearly_due() {
    if (reply_.due() <= context_.clock.now() + kMaxAckDelay / 2) flush();
  }

 protected:
  struct Slot {
    uint32_t binding = 0;
    bool owes_status = false;
    bool is_postponed = false;
    Inbox* inbox = nullptr;
    Detached::Cause cause = Detached::Cause::closed;  // These two are repeated from the inbox's own Detached.
    std::optional<Cursor> committed;
  };

  InboxTable(Context& context, const Address& peer)
      : context_(context), peer_(peer), reply_(context.clock, [this] { flush(); }) {}

  /// Ignores a frame that is neither a note nor about a stream.
  void on_stream_frame(const Frame& frame);
  /// An end that has closed cannot attach again, so the last news of a stream's end can pass only in this session.
  /// A stream that sleeps counts too, since its next message would be late if the session had expired.
  bool has_news_of_an_end() const;
  void reply_within(Duration delay) { reply_.set_by(context_.clock.now() + delay); }
  /// Adds a frame to the next reply.
  void append(const Frame& frame);

  Context& context_;
  Address peer_;  // This is for display, and keeps its port while the initiator changes ports.
  std::vector<Slot> slots_;
  Timer reply_;

 private:
  /// Lets the session append() what it owes, ahead of the streams' statuses.
  virtual void append_session_frames() {}
  virtual void transmit_reply(ByteSpan frames) = 0;

  void reply_with_note(ByteSpan note) override { send(Note{note}); }
  void on_offer(const Offer& offer);
  Inbox* attached(const Binding& binding);
  void send_detached(const Binding& binding);
  void transmit_gathered();

  std::vector<uint16_t> slots_owing_;
  Time kept_until_ = Time::min();  // This is measured by Clock::awake().
  FrameWriter frames_;
  SessionWatch watch_{context_.clock};
};

}  // namespace taketurns
