#include "protocol/last_words.h"

namespace taketurns {
namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(200);

}  // namespace

void ClosedSenders::add(const std::string& name, const Binding& binding, const FrameWriter& request, Time until,
                        bool addressed) {
  forget(name);
  timer_.set_by(clock_.now() + kRepeatInterval);
  Senders added{{binding.slot, {name, binding, request, until, addressed}}};
  slots_.emplace(name, binding.slot);
  senders_.merge(added);  // This needs no memory, so the two maps always agree.
}

void ClosedSenders::on_reply(const Binding& binding) {
  const auto sender = senders_.find(binding.slot);
  if (sender != senders_.end() && sender->second.binding == binding) remove(sender);
}

void ClosedSenders::forget(std::string_view name, bool keeps_addressed) {
  const auto slot = slots_.find(name);
  if (slot == slots_.end()) return;
  if (const auto sender = senders_.find(slot->second); !keeps_addressed || !sender->second.is_addressed) remove(sender);
}

void ClosedSenders::repeat(std::string_view name) {
  if (const auto slot = slots_.find(name); slot != slots_.end()) hooks_.send(senders_.at(slot->second).request);
}

void ClosedSenders::forget_one() {
  if (!senders_.empty()) remove(senders_.begin());
}

void ClosedSenders::repeat_soon() {
  if (!senders_.empty()) timer_.set_now();
}

void ClosedSenders::repeat() {
  for (auto sender = senders_.begin(); sender != senders_.end();) {
    if (clock_.awake() < sender->second.until) {
      hooks_.send(sender++->second.request);
    } else {
      sender = remove(sender);
    }
  }
  if (!senders_.empty()) timer_.set(clock_.now() + kRepeatInterval);
}

ClosedSenders::Senders::iterator ClosedSenders::remove(Senders::iterator sender) {
  hooks_.free_slot(sender->first);
  slots_.erase(sender->second.name);
  return senders_.erase(sender);
}

void ClosedReceivers::add(const std::string& name, Failure failure) {
  if (failures_.size() > 2 * size_after_sweep_) {
    std::erase_if(failures_, [&](const auto& entry) { return entry.second.until <= failure.closed; });
    size_after_sweep_ = failures_.size();
  }
  failures_.insert_or_assign(name, std::move(failure));
}

std::unique_ptr<ClosedReceivers::Failure> ClosedReceivers::take(const std::string& name) {
  const auto entry = failures_.extract(name);
  return entry ? std::make_unique<Failure>(std::move(entry.mapped())) : nullptr;
}

std::optional<Reset> ClosedReceivers::reply_to(const Offer& offer, Time now) const {
  const auto found = failures_.find(offer.name);
  if (found == failures_.end() || now >= found->second.until) return std::nullopt;
  const Failure& failure = found->second;
  const bool is_its_sender = failure.sender != 0 ? offer.credentials.incarnation == failure.sender
                                                 : offer.credentials.age >= now - failure.closed;
  return is_its_sender ? std::optional(Reset{offer.binding, failure.code, failure.reason}) : std::nullopt;
}

}  // namespace taketurns
