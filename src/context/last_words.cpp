#include "context/last_words.h"

namespace taketurns {
namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(200);
// A silent peer gets the words of only so many streams in each round, and of the others by turns.
constexpr size_t kRepeatedInSilence = 16;

}  // namespace

void ClosedSenders::add(const std::string& name, const Binding& binding, const FrameWriter& request, Time until,
                        bool addressed) {
  forget(name, !addressed);
  timer_.set_by(clock_.now() + kRepeatInterval);
  Senders added{{binding.slot, {name, binding, request, until, addressed}}};
  (addressed ? addressed_ : unaddressed_).emplace(name, binding.slot);
  senders_.merge(added);  // This needs no memory, so the two maps always agree.
}

void ClosedSenders::on_reply(const Binding& binding) {
  const auto sender = senders_.find(binding.slot);
  if (sender != senders_.end() && sender->second.binding == binding) remove(sender);
}

void ClosedSenders::forget(std::string_view name, bool keeps_addressed) {
  forget_in(unaddressed_, name);
  if (!keeps_addressed) forget_in(addressed_, name);
}

void ClosedSenders::forget_in(const Slots& slots, std::string_view name) {
  if (const auto slot = slots.find(name); slot != slots.end()) remove(senders_.find(slot->second));
}

void ClosedSenders::repeat(std::string_view name) {
  if (const auto slot = addressed_.find(name); slot != addressed_.end()) hooks_.send(senders_.at(slot->second).request);
}

void ClosedSenders::forget_one() {
  if (!senders_.empty()) remove(senders_.begin());
}

void ClosedSenders::repeat_soon() {
  if (!senders_.empty()) timer_.set_now();
}

void ClosedSenders::repeat() {
  for (auto sender = senders_.begin(); sender != senders_.end();)
    sender = clock_.awake() < sender->second.until ? std::next(sender) : remove(sender);
  const size_t count = hooks_.is_answered() ? senders_.size() : std::min(senders_.size(), kRepeatedInSilence);
  auto sender = count < senders_.size() ? senders_.lower_bound(next_slot_) : senders_.begin();
  for (size_t sent = 0; sent < count; ++sent, ++sender) {
    if (sender == senders_.end()) sender = senders_.begin();
    hooks_.send(sender->second.request);
    next_slot_ = sender->first + 1;
  }
  if (!senders_.empty()) timer_.set(clock_.now() + kRepeatInterval + hooks_.patience());
}

ClosedSenders::Senders::iterator ClosedSenders::remove(Senders::iterator sender) {
  hooks_.free_slot(sender->first);
  (sender->second.is_addressed ? addressed_ : unaddressed_).erase(sender->second.name);
  return senders_.erase(sender);
}

void ClosedReceivers::add(const std::string& name, Failure failure, Time now) {
  const auto size = [this] { return with_sender_.size() + without_sender_.size(); };
  if (size() > 2 * size_after_sweep_) {
    for (Failures* failures : {&with_sender_, &without_sender_})
      std::erase_if(*failures, [&](const auto& entry) { return entry.second.until <= now; });
    size_after_sweep_ = size();
  }
  Failures& failures = failure.sender != 0 ? with_sender_ : without_sender_;
  failures.insert_or_assign(name, std::move(failure));
}

std::unique_ptr<ClosedReceivers::Failure> ClosedReceivers::take(const std::string& name) {
  without_sender_.erase(name);
  const auto entry = with_sender_.extract(name);
  return entry ? std::make_unique<Failure>(std::move(entry.mapped())) : nullptr;
}

const ClosedReceivers::Failure* ClosedReceivers::lasting(const Failures& failures, std::string_view name, Time now) {
  const auto found = failures.find(name);
  return found != failures.end() && now < found->second.until ? &found->second : nullptr;
}

std::optional<Reset> ClosedReceivers::reply_to(const Offer& offer, Time now) const {
  const Failure* const own = lasting(with_sender_, offer.name, now);
  if (own != nullptr && offer.credentials.incarnation == own->sender)
    return Reset{offer.binding, own->code, own->reason};
  const Failure* const any = lasting(without_sender_, offer.name, now);
  if (any != nullptr && offer.age >= now - any->closed) return Reset{offer.binding, any->code, any->reason};
  return std::nullopt;
}

}  // namespace taketurns
