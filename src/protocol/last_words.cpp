#include "protocol/last_words.h"

namespace taketurns {
namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(200);

}  // namespace

void ClosedSenders::add(const std::string& name, const Binding& binding, const FrameWriter& request, Time until,
                        bool addressed) {
  forget(name, !addressed);
  timer_.set_by(clock_.now() + kRepeatInterval);
  Senders added{{binding.slot, {name, binding, request, until, addressed}}};
  slots_[addressed].emplace(name, binding.slot);
  senders_.merge(added);  // This needs no memory, so the two maps always agree.
}

void ClosedSenders::on_reply(const Binding& binding) {
  const auto sender = senders_.find(binding.slot);
  if (sender != senders_.end() && sender->second.binding == binding) remove(sender);
}

void ClosedSenders::forget(std::string_view name, bool keeps_addressed) {
  for (const auto& slots : std::span(slots_).first(keeps_addressed ? 1 : 2)) {
    if (const auto slot = slots.find(name); slot != slots.end()) remove(senders_.find(slot->second));
  }
}

void ClosedSenders::repeat(std::string_view name) {
  const auto& slots = slots_[1];
  if (const auto slot = slots.find(name); slot != slots.end()) hooks_.send(senders_.at(slot->second).request);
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
  slots_[sender->second.is_addressed].erase(sender->second.name);
  return senders_.erase(sender);
}

void ClosedReceivers::add(const std::string& name, Failure failure, Time now) {
  const auto size = [this] { return failures_[0].size() + failures_[1].size(); };
  if (size() > 2 * size_after_sweep_) {
    for (auto& failures : failures_)
      std::erase_if(failures, [&](const auto& entry) { return entry.second.until <= now; });
    size_after_sweep_ = size();
  }
  auto& failures = failures_[failure.sender != 0];
  failures.insert_or_assign(name, std::move(failure));
}

std::unique_ptr<ClosedReceivers::Failure> ClosedReceivers::take(const std::string& name) {
  failures_[0].erase(name);
  const auto entry = failures_[1].extract(name);
  return entry ? std::make_unique<Failure>(std::move(entry.mapped())) : nullptr;
}

std::optional<Reset> ClosedReceivers::reply_to(const Offer& offer, Time now) const {
  for (const bool has_sender : {true, false}) {
    const auto found = failures_[has_sender].find(offer.name);
    if (found == failures_[has_sender].end() || now >= found->second.until) continue;
    const Failure& failure = found->second;
    if (has_sender ? offer.credentials.incarnation == failure.sender : offer.credentials.age >= now - failure.closed)
      return Reset{offer.binding, failure.code, failure.reason};
  }
  return std::nullopt;
}

}  // namespace taketurns
