#include "protocol/outbound_session.h"

#include "protocol/outbox.h"

namespace taketurns {
namespace {

// Urgent data beyond this much in flight waits, since it escapes congestion control.
constexpr Bytes kUrgentWindow{16 << 10};

template <class Quantity>
Quantity chosen_or(Quantity chosen, auto ask) {
  return chosen > Quantity() ? chosen : ask();
}

}  // namespace

Outbox* bound_outbox(const std::vector<Outbox*>& outboxes, const Binding& binding) {
  Outbox* outbox = binding.slot < outboxes.size() ? outboxes[binding.slot] : nullptr;
  return outbox != nullptr && outbox->binding() == binding ? outbox : nullptr;
}

OutboundSession::OutboundSession(Context& context, const Address& peer, const Greeting& welcome,
                                 const std::vector<Outbox*>& outboxes, const BurstPart& part, FlowStatistics& totals)
    : context_(context),
      peer_(peer),
      outboxes_(outboxes),
      listener_session_(welcome.listener_session),
      nic_rate_(chosen_or(context.settings.nic_rate, [&] { return context.platform.network.nic_rate_toward(peer); })),
      sealer_(context.platform.crypto, context.handshake.session_secret(welcome), kind::kRequest),
      opener_(context.platform.crypto, context.handshake.session_secret(welcome), kind::kReply),
      recovery_(*this),
      writer_(context.platform, peer, welcome, sealer_, recovery_, totals),
      packet_size_(std::min(chosen_or(context.settings.mtu, [&] { return context.platform.network.mtu_toward(peer); }),
                            Bytes(kMaxBatchBytes + 28))),
      path_(nic_rate_, packet_size_.current()),
      view_{context.settings, nic_rate_, packet_size_.current(),      path_,
            context.bursts,   part,      routers_to_listener(welcome)},
      controller_(make_controller(view_)),
      probes_(context.clock, path_, context.settings.queue_budget),
      sizer_(context.clock, context.settings.queue_budget),
      timer_(context.clock, [this] { on_timer(); }),
      survey_(context.clock, [this] { survey(); }),
      last_active_(context.clock.now()) {
  survey_.set(probes_.plan_survey());
}

OutboundSession::~OutboundSession() {
  context_.nic.withdraw(*this);
  if (is_busy_) context_.bursts.on_flow_busy(false);
}

std::optional<ByteSpan> OutboundSession::open_reply(ByteSpan packet, FrameBuffer& room) {
  const PacketNumber number = replies_.number_of(read_header<PacketHeader>(packet));
  const std::optional<ByteSpan> frames =
      replies_.has(number) ? std::nullopt : opener_.open_frames(number, packet, room);
  if (!frames) return std::nullopt;
  replies_.add(number);
  probes_.on_reply();
  return frames;
}

void OutboundSession::on_ack(const Ack& ack, Time arrived) {
  const Time now = context_.clock.now();
  // A turn that comes when there is nothing to send is not kept for later.
  const bool forgoes_turn = held_back_ && !has_bulk_;
  has_turn_ = held_back_ && ack.window > 0;
  held_back_ = ack.window == 0;
  receiver_window_ = Bytes((forgoes_turn ? std::min(ack.window, 1U) : ack.window) * Ack::kWindowUnit);
  if (ack.has_rumour) context_.bursts.hear(this, ack.rumour, now);
  if (const SentPacket* timed = ack.timed_distance > 0 ? recovery_.find(ack.next - ack.timed_distance) : nullptr) {
    const auto sent = static_cast<uint32_t>(duration_cast<Tick>(timed->sent.time_since_epoch()).count());
    path_.add({.sent = timed->sent,
               .batch = Bytes(timed->batch_size),
               .one_way = Tick(static_cast<uint32_t>(ack.timed_arrival - sent)),
               .one_way_period = Tick(int64_t{1} << 32),
               .in_network = std::max<Duration>(arrived - timed->sent - Tick(ack.timed_hold), {}),
               .round_trip = now - timed->sent,
               .nic_wait = timed->nic_wait});
    controller_->on_delay(timed->sent, now);
    if (has_bulk_) context_.bursts.on_path_alive(now);
    if (!timed->urgent) context_.bursts.on_round_trip(now - timed->sent);
  }
  recovery_.on_ack(ack, now);
  loss_check_ = recovery_.detect_losses(now);
  for (Outbox* outbox : outboxes_) {
    if (outbox != nullptr) outbox->on_queue_changed();
  }
}

void OutboundSession::on_received(const SentPacket& packet) {
  packet_size_.on_received(Bytes(packet.datagram_size), context_.clock.now());
  packet.urgent ? void(urgent_in_flight_ -= Bytes(packet.size))
                : controller_->on_received(Bytes(packet.size), packet.sent);
  if (Outbox* outbox = bound_outbox(outboxes_, packet.binding)) outbox->queue().on_received(packet.fragment);
}

void OutboundSession::on_lost(const SentPacket& packet) {
  const Time now = context_.clock.now();
  Outbox* outbox = bound_outbox(outboxes_, packet.binding);
  if (packet.urgent) urgent_in_flight_ -= Bytes(packet.size);
  if (outbox == nullptr) return;  // The receiver drops what belongs to no stream, which says nothing of the path.
  outbox->queue().on_lost(packet.fragment);
  if (!packet.urgent) controller_->on_lost(packet.sent, now);
  if (!probes_.path_is_silent()) packet_size_.on_lost(Bytes(packet.datagram_size), packet.sent, now);
}

void OutboundSession::on_found(const SentPacket& packet) { controller_->on_found(packet.sent); }

void OutboundSession::request(ByteSpan frames) {
  const size_t length =
      sealer_.seal_frames(listener_session_, recovery_.next_number(), frames, context_.platform.network.batch_buffer());
  const auto size = static_cast<uint32_t>(length + network_overhead(peer_));
  const Time sent = context_.platform.network.transmit(peer_, length, length);
  recovery_.on_sent({.sent = sent, .size = size, .batch_size = size});
  on_transmitted(sent, Bytes(size), false);
  loss_check_ = recovery_.detect_losses(context_.clock.now());
}

void OutboundSession::on_transmitted(Time sent, Bytes on_wire, bool urgent) {
  context_.clock.advance(sent);
  recovery_.latest().nic_wait = context_.nic.backlog();
  context_.nic.on_sent(on_wire / nic_rate_, sent);
  probes_.on_sent(sent, urgent);
}

void OutboundSession::survey() {
  if (!has_bulk_ && !probes_.awaits_reply()) {
    FrameBuffer padding;
    padding.fill(std::byte{0xff});  // No frame starts so, and the listener reads no further.
    request(probes_.survey_is_large() ? ByteSpan(padding) : ByteSpan());
    probes_.on_surveyed();
  }
  survey_.set(probes_.plan_survey());
}

void OutboundSession::on_timer() {
  const Time now = context_.clock.now();
  if (now >= loss_check_) loss_check_ = recovery_.detect_losses(now);
  if (now >= urgent_due()) recovery_.give_up_urgent();
  if (now >= probe_due()) request({});
  plan();
}

void OutboundSession::plan() {
  writer_.give_back_settled();
  const Time now = context_.clock.now();
  const bool was_active = has_bulk_ || recovery_.in_flight() > urgent_in_flight_;
  has_bulk_ = next_sender(false) != nullptr;
  const bool busy = has_bulk_ || recovery_.in_flight() > urgent_in_flight_;
  if (std::exchange(is_busy_, busy) != busy) context_.bursts.on_flow_busy(busy);
  if (has_bulk_ && !was_active && now - last_active_ > reply_time()) {
    sizer_.on_resume();
    controller_->on_resume(now, now - last_active_);
  }
  if (was_active || has_bulk_) last_active_ = now;
  if (has_bulk_) {
    allowance_ = controller_->allowance(now);
    pacer_.set_rate(allowance_.rate, now);
    unpaced_ = needs_no_pacing();
  }
  const Time bulk = bulk_allowed_at();
  if (const bool urgent = next_sender(true) != nullptr; urgent || bulk <= now) {
    context_.nic.request_turn(*this, urgent);
    timer_.cancel();
  } else {
    context_.nic.expect_turn(bulk);
    timer_.set(std::min({bulk, loss_check_, probe_due(), urgent_due()}));
  }
}

// A rate that nobody stated is learned from what gets through, and short messages show little more than their round
// trip. So they would pace themselves ever after. What fits one window goes at once, unless the flow is yielding. So
// does a turn, for which the receiver has set its buffer aside.
bool OutboundSession::needs_no_pacing() const {
  if (context_.settings.nic_rate > Rate() || allowance_.rate < view_.full_rate()) return false;
  return has_turn_ || view_.part.backlog <= window();
}

Time OutboundSession::bulk_allowed_at() const {
  if (!has_bulk_ || recovery_.in_flight() - urgent_in_flight_ >= window()) return kNever;
  return unpaced_ ? context_.clock.now() : pacer_.free_at() - context_.nic.lead();
}

Time OutboundSession::urgent_due() const { return urgent_in_flight_ > Bytes() ? probes_.urgent_resend_due() : kNever; }

Time OutboundSession::probe_due() const {
  if (recovery_.in_flight() > Bytes()) return probes_.tail_probe_due(has_bulk_, sizer_.ack_is_lazy());
  return has_bulk_ && !held_back_ ? probes_.queue_probe_due(allowance_.probe_interval, bulk_allowed_at()) : kNever;
}

void OutboundSession::take_turn() {
  if (Outbox* urgent = next_sender(true)) {
    send_batch(*urgent, kUrgentWindow - urgent_in_flight_);
  } else if (Outbox* bulk = next_sender(false); bulk != nullptr && bulk_allowed_at() <= context_.clock.now()) {
    next_slot_ = bulk->binding().slot + size_t{1};
    send_batch(*bulk, sizer_.next_batch(room()));
  }
  plan();
}

Outbox* OutboundSession::next_sender(bool urgent) const {
  if (urgent && urgent_in_flight_ >= kUrgentWindow) return nullptr;
  const size_t slots = outboxes_.size();
  for (size_t step = 0, slot = next_slot_; step < slots; ++step, ++slot) {
    if (slot >= slots) slot = 0;
    Outbox* outbox = outboxes_[slot];
    if (outbox != nullptr && outbox->urgent() == urgent && outbox->peek(1)) return outbox;
  }
  return nullptr;
}

Bytes OutboundSession::window() const {
  if (held_back_) return {};
  return std::min(allowance_.window, std::max(receiver_window_, packet_size_.current() * 2));
}

void OutboundSession::send_batch(Outbox& outbox, Bytes budget) {
  const auto [sent, on_wire] = writer_.send(outbox, packet_size_.current(), budget, [&](Bytes batch, bool has_more) {
    return outbox.urgent() ? sizer_.asks_for_urgent_ack(batch, kUrgentWindow)
                           : sizer_.asks_for_ack(batch, has_more, room());
  });
  on_transmitted(sent, on_wire, outbox.urgent());
  if (outbox.urgent()) {
    urgent_in_flight_ += on_wire;
  } else if (!unpaced_) {
    pacer_.on_sent(on_wire, sent);
  }
  outbox.on_queue_changed();
}

void OutboundSession::describe(FlowStatistics& statistics) const {
  statistics.rate = allowance_.rate;
  statistics.weight = controller_->weight();
  statistics.queueing_delay = path_.queueing();
  statistics.round_trip = path_.round_trip();
  statistics.routers = view_.routers;
  const bool lacks_credit = std::any_of(outboxes_.begin(), outboxes_.end(),
                                        [](Outbox* outbox) { return outbox != nullptr && outbox->waits_for_credit(); });
  if (has_bulk_ ? recovery_.in_flight() >= receiver_window_ : lacks_credit) {
    statistics.activity = FlowActivity::receiver_limited;
  } else if (has_bulk_) {
    statistics.activity = allowance_.rate < nic_rate_ * 0.9 ? FlowActivity::yielding : FlowActivity::sending;
  }
}

}  // namespace taketurns
