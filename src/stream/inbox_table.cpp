#include "stream/inbox_table.h"

#include "stream/inbox.h"

namespace taketurns {
namespace {

/// An Offer that is forgotten is still repeated.
constexpr size_t kMaxEarlyOffers = 1024;

}  // namespace

InboxTable::~InboxTable() {
  context_.offer_rounds.erase(this);
  std::erase_if(context_.early_offers, [this](const auto& offer) { return offer.second == this; });
  context_.notes.forget(*this);
  for (const Slot& slot : slots_) {
    if (slot.inbox != nullptr) slot.inbox->on_detached();
  }
}

void InboxTable::on_stream_frame(const Frame& frame) {
  if (const auto* offer = std::get_if<Offer>(&frame)) {
    on_offer(*offer);
  } else if (const auto* progress = std::get_if<Progress>(&frame)) {
    Inbox* inbox = attached(progress->binding);
    inbox != nullptr ? inbox->on_progress(*progress) : send_detached(progress->binding);
  } else if (const auto* reset = std::get_if<Reset>(&frame)) {
    Inbox* inbox = attached(reset->binding);
    inbox != nullptr ? inbox->on_reset(*reset) : send_detached(reset->binding);
  } else if (const auto* confirmation = std::get_if<Confirmation>(&frame)) {
    // A receiver that is not open may yet be opened, so the sender is left to repeat this.
    const auto inbox = context_.inboxes.find(confirmation->name);
    if (inbox == context_.inboxes.end()) return;
    inbox->second->on_confirmation(*confirmation);
    send(Detached{confirmation->binding});
  } else if (const auto* note = std::get_if<Note>(&frame)) {
    context_.notes.on_request(*this, peer_, note->bytes);
    reply_.set(context_.clock.now());  // It now comes after the note's handler, so that they share a packet.
  }
}

void InboxTable::on_offer(const Offer& offer) {
  if (offer.round > Duration{}) context_.offer_rounds[this] = std::max(context_.offer_rounds[this], offer.round);
  if (Inbox* inbox = attached(offer.binding)) return inbox->on_offer_repeated();
  if (offer.binding.slot >= slots_.size()) slots_.resize(offer.binding.slot + size_t{1});
  Slot& slot = slots_[offer.binding.slot];
  // A binding is attached at most once, because data that arrived for it while it was detached has been dropped.
  const bool was_postponed = slot.is_postponed && slot.binding == offer.binding.number;
  if (!was_postponed && !offer.binding.follows(slot.binding)) return send_detached(offer.binding);
  slot.is_postponed = false;
  if (slot.inbox != nullptr) slot.inbox->on_detached();
  slot.binding = offer.binding.number;
  slot.cause = Detached::Cause::closed;
  slot.committed.reset();
  slot.inbox = nullptr;
  const auto inbox = context_.inboxes.find(offer.name);
  if (inbox != context_.inboxes.end()) return inbox->second->on_offer(*this, offer);
  if (context_.early_offers.size() == kMaxEarlyOffers) context_.early_offers.clear();
  context_.early_offers.insert_or_assign(std::string(offer.name), this);
  const std::optional<Reset> failure = context_.closed_receivers.reply_to(offer, context_.clock.now());
  failure ? send(*failure) : send(Detached{offer.binding});
}

bool InboxTable::has_news_of_an_end() const {
  const auto is_ending = [](const Slot& slot) {
    return slot.inbox != nullptr && (slot.inbox->is_ending() || slot.inbox->is_asleep());
  };
  return context_.clock.awake() < kept_until_ || std::ranges::any_of(slots_, is_ending);
}

Inbox* InboxTable::attached(const Binding& binding) {
  const bool current = binding.slot < slots_.size() && slots_[binding.slot].binding == binding.number;
  return current ? slots_[binding.slot].inbox : nullptr;
}

void InboxTable::detach(const Detached& detached) {
  Slot& slot = slots_[detached.binding.slot];
  slot.inbox = nullptr;
  slot.cause = detached.cause;
  slot.committed = detached.committed;
  send(detached);
}

void InboxTable::postpone(const Status& keepalive) {
  slots_[keepalive.binding.slot].is_postponed = true;
  send(keepalive);
}

void InboxTable::send_detached(const Binding& binding) {
  const bool current = binding.slot < slots_.size() && slots_[binding.slot].binding == binding.number;
  if (current && slots_[binding.slot].is_postponed) return;
  send(current ? Detached{binding, slots_[binding.slot].cause, 0, slots_[binding.slot].committed} : Detached{binding});
}

void InboxTable::send(const Frame& frame) {
  append(frame);
  reply_.set_now();
}

void InboxTable::owe_status(const Binding& binding, Duration within) {
  if (!std::exchange(slots_[binding.slot].owes_status, true)) slots_owing_.push_back(binding.slot);
  reply_within(within);
}

void InboxTable::flush() {
  reply_.cancel();
  append_session_frames();
  for (const uint16_t owing : slots_owing_) {
    Slot& slot = slots_[owing];
    slot.owes_status = false;
    if (slot.inbox == nullptr) continue;
    if (const std::optional<Status> status = slot.inbox->take_status()) append(*status);
  }
  slots_owing_.clear();
  transmit_gathered();
}

void InboxTable::append(const Frame& frame) {
  if (frames_.add(frame)) return;
  transmit_gathered();
  frames_.add(frame);
}

void InboxTable::transmit_gathered() {
  if (!frames_.bytes().empty()) transmit_reply(frames_.bytes());
  frames_.clear();
}

}  // namespace taketurns
