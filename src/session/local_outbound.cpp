#include "session/local_outbound.h"

#include "stream/outbox.h"

namespace taketurns {

LocalOutbound::LocalOutbound(Context& context, std::unique_ptr<LocalLink> link, const Key& key, OutboxTable& outboxes,
                             FlowStatistics& totals, Callbacks callbacks)
    : LocalSession(context, std::move(link), key, Role::initiator),
      clock_(context.clock),
      outboxes_(outboxes),
      totals_(totals),
      on_reply_(std::move(callbacks.on_reply)),
      // The copy keeps the callback alive while it destroys this session.
      state_changed_(context.clock,
                     [action = std::move(callbacks.on_state_changed)] { std::function<void()>{action}(); }) {}

// A fragment counts as received once it is in the link. If the link ends first, the stream attaches to the next
// session and goes on from where its receiver stands.
bool LocalOutbound::transmit(size_t budget) {
  if (!write_held_frames() || !may_have_data_ || !is_started_ || state() != State::established) return false;
  for (size_t spent = 0; spent < budget;) {
    Outbox* outbox = outboxes_.next_ready(true);
    if (outbox == nullptr) outbox = outboxes_.next_ready(false);
    const std::optional<Fragment> fragment = outbox != nullptr ? outbox->peek(LinkRecord::kMaxPayload) : std::nullopt;
    may_have_data_ = fragment.has_value();
    if (!fragment) return false;
    SendQueue& queue = outbox->queue();
    const ByteSpan message = queue.bytes_of(fragment->message);
    const LinkRecord record{{.kind = LinkRecord::Kind::data,
                             .is_end = queue.is_end(fragment->message),
                             .slot = outbox->binding().slot,
                             .binding = outbox->binding().number,
                             .message = fragment->message,
                             .message_length = static_cast<uint32_t>(message.size()),
                             .offset = fragment->offset},
                            message.subspan(fragment->offset, fragment->length)};
    if (!link().write(record)) return false;
    spent += cost_of(record);
    totals_.sent += Bytes(fragment->length);
    queue.take(*fragment);
    queue.on_received(*fragment);
    outboxes_.rotate(outbox->urgent());
    outbox->on_queue_changed();
  }
  return true;
}

void LocalOutbound::request(ByteSpan frames) {
  if (!unanswered_since_) unanswered_since_ = clock_.awake();
  write_frames(frames);
}

// A reply is not lost unless the link is full, so this need only cover a local peer that waits for a core.
Duration LocalOutbound::reply_time() const { return std::chrono::milliseconds(5); }

Duration LocalOutbound::unanswered_for() const {
  return unanswered_since_ ? clock_.awake() - *unanswered_since_ : Duration{};
}

void LocalOutbound::describe(FlowStatistics& statistics) const {
  bool has_data = false;
  bool lacks_credit = false;
  outboxes_.for_each([&](Outbox& outbox) {
    has_data |= outbox.peek(1).has_value();
    lacks_credit |= outbox.waits_for_credit();
  });
  if (lacks_credit) statistics.activity = FlowActivity::receiver_limited;
  if (has_data) statistics.activity = FlowActivity::sending;
}

void LocalOutbound::on_frames(ByteSpan frames) {
  if (!is_started_) return;
  if (unanswered_since_) totals_.round_trip = std::max(unanswered_for(), Duration(1));
  unanswered_since_.reset();
  on_reply_(frames);
}

void LocalOutbound::abort_streams(std::string_view cause) {
  if (is_started_) outboxes_.for_each([&](Outbox& outbox) { outbox.abort(cause); });
}

}  // namespace taketurns
