#include "path/destination.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/host_and_port.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// Each of these starts at the first value, and doubles up to the second.
constexpr std::pair<Duration, Duration> kPollInterval{250us, 50ms};
constexpr std::pair<Duration, Duration> kLookupInterval{250ms, 1s};
// It doubles each time that all addresses have been tried.
constexpr std::pair<Duration, Duration> kAttemptTime{250ms, 1s};
// An address that has worked is kept through a silence of this length, because a busy host can cause one.
constexpr Duration kKeepAddressFor = 1s;
// A responder that the name has already led to is doubted only for this long.
constexpr Duration kPatienceWithKnownResponder = 1s;
// A visit to the other addresses takes at most this long for each.
constexpr Duration kMaxVisit = 2s;
// A host may have several addresses, so the one in use gets this long to answer before an invitation is followed.
constexpr Duration kInvitationDelay = 150ms;

}  // namespace

Destination::Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved)
    : clock_(clock), network_(network), on_moved_(std::move(on_moved)), search_(clock, [this] { search(); }) {
  if (const auto* address = std::get_if<Address>(&peer)) {
    address_ = given_ = *address;
  } else {
    name_ = std::get<std::string>(peer);
  }
}

std::string Destination::describe() const {
  if (name_.empty()) return to_string(*address_);
  if (candidates_.empty() || is_unknown_name_) {
    return fmt::format("{} ({})", name_, lookup_failure_.empty() ? "its lookup has not ended" : lookup_failure_);
  }
  std::vector<std::string> addresses(candidates_.size());
  std::ranges::transform(candidates_, addresses.begin(), [](const Address& address) { return to_string(address); });
  return fmt::format("{} ({})", name_, fmt::join(addresses, ", "));
}

void Destination::on_unanswered() {
  if (name_.empty() || silent_since_) return;
  silent_since_ = clock_.now();
  lookup_interval_ = kLookupInterval.first;
  attempt_time_ = kAttemptTime.first;
  next_lookup_ = next_move_ = clock_.now() + (address_ ? kKeepAddressFor : Duration{});
  search_.set_by(next_lookup_);
}

void Destination::on_challenged() {
  next_move_ = std::max(next_move_, clock_.now() + kAttemptTime.second);
  if (clock_.now() < seeks_standby_until_ && address_ != answered_) seeks_standby_until_ = next_move_;
}

void Destination::on_answered(const Address& address) {
  invited_to_.reset();
  if (!silent_since_ && answered_ == address && (!given_ || address_ == address)) return;
  // Whatever silenced the peer may have taken the query too, and a resolver repeats that only after seconds.
  if (silent_since_ && lookup_began_ >= *silent_since_) lookup_ = {};
  silent_since_.reset();
  if (const std::optional<Address> left = std::exchange(answered_, address); left != address) {
    if (clock_.now() < seeks_standby_until_) {
      visited_from_ = left;
      visit_ends_ = clock_.now() + kMaxVisit * std::ssize(candidates_);
    }
    if (visited_from_ == address) visit_ends_ = Time::min();
    tries_others_until_ = seeks_standby_until_ = Time::min();
    owes_visits_ = false;
  }
  if (!is_searching() && std::exchange(address_, address) != address) on_moved_();
}

// The flow's first lookup has only just ended, unless there was time for a second.
void Destination::on_new_responder() {
  aliases_.clear();
  if (answered_ || lookups_ > 1) responder_since_ = clock_.now();
}

bool Destination::vouches(Time opened, Duration patience) {
  if (name_.empty()) return true;
  const Time now = clock_.now();
  const Duration interval = is_confirmed() ? kLookupInterval.second : kLookupInterval.first;
  if (!lookup_.valid() && (lookup_began_ < std::max(responder_since_, doubted_at_) || lookup_ended_ < opened ||
                           lookup_ended_ <= now - interval)) {
    next_lookup_ = now;
    take_lookup(now);
    search_.set_now();
  }
  if (!lists(answered_)) {
    if (std::exchange(stream_waits_until_, now + kLookupInterval.second) <= now) search_.set_now();
    return false;
  }
  if (asked_as_of_ < doubted_at_ && now - doubted_at_ < patience) return false;
  if (seeks_standby()) return false;
  if (!is_confirmed()) return !is_unknown_name_ && now - responder_since_ >= patience;
  return lookup_ended_ >= opened || now - lookup_began_ >= std::min(patience, kPatienceWithKnownResponder);
}

// The first that answers gets the Offers. If it takes none, try_others() leads on through the rest, and back.
bool Destination::seeks_standby() {
  if (!silent_since_ && std::exchange(owes_visits_, false) && has_other_addresses()) {
    aliases_.clear();
    attempt_time_ = kAttemptTime.first;
    next_move_ = clock_.now();
    seeks_standby_until_ = next_move_ + 2 * attempt_time_ * (std::ssize(candidates_) - 1);
    search_.set_now();
  }
  return (owes_visits_ && has_other_addresses()) || clock_.now() < seeks_standby_until_;
}

void Destination::on_same_responder(const Address& address) {
  if (!may_lead_to_another(address)) return;
  aliases_.push_back(address);
  if (clock_.now() >= seeks_standby_until_) return;
  if (std::ranges::none_of(candidates_, [this](const Address& other) { return may_lead_to_another(other); }))
    seeks_standby_until_ = Time::min();
  if (address_ == address) next_move_ = clock_.now();
  search_.set_now();
}

bool Destination::may_lead_to_another(const Address& address) const {
  return lists(address) && address != answered_ && std::ranges::find(aliases_, address) == aliases_.end();
}

void Destination::try_others(Duration time) {
  if (candidates_.size() < 2) return;
  tries_others_until_ = clock_.now() + time;
  search_.set_now();
}

void Destination::stay() {
  if (std::exchange(tries_others_until_, Time::min()) == Time::min() || is_searching()) return;
  if (std::exchange(address_, answered_) != answered_) on_moved_();
}

void Destination::on_invitation(const Address& from) {
  if (!std::exchange(invited_to_, from)) invited_since_ = clock_.now();
}

std::optional<Address> Destination::fallback() const {
  if (given_) {
    const bool follows = invited_to_ && invited_to_ != address_ && clock_.now() >= invited_since_ + kInvitationDelay;
    const std::optional<Address>& other = follows ? invited_to_ : given_;
    return other != address_ && clock_.now() >= next_move_ ? other : std::nullopt;
  }
  return silent_since_ && address_ != answered_ && lists(answered_) ? answered_ : std::nullopt;
}

void Destination::return_to_fallback() {
  const std::optional<Address> other = fallback();
  if (!other) return;
  address_ = other;
  on_challenged();
  on_moved_();
}

bool Destination::lists(const std::optional<Address>& address) const {
  return std::ranges::find(candidates_, address) != candidates_.end();
}

bool Destination::is_searching() const {
  return silent_since_ || clock_.now() < seeks_standby_until_ ||
         clock_.now() < (lists(answered_) ? tries_others_until_ : stream_waits_until_);
}

void Destination::search() {
  const Time now = clock_.now();
  const std::optional<Address> before = address_;
  if (lookup_.valid() || is_searching()) take_lookup(now);
  poll_interval_ = std::min(2 * poll_interval_, kPollInterval.second);
  if (lookup_.valid()) search_.set(now + poll_interval_);
  if (is_searching()) {
    if (!candidates_.empty() && (now >= next_move_ || !lists(address_))) try_next_address(now);
    search_.set_by(std::min(lookup_.valid() ? kNever : next_lookup_, candidates_.empty() ? kNever : next_move_));
  } else {
    address_ = answered_;
  }
  if (address_ != before) on_moved_();
}

// If a lookup fails, the earlier addresses are kept, because name servers have outages too.
void Destination::take_lookup(Time now) {
  try {
    if (!lookup_.valid()) {
      if (now < next_lookup_) return;
      ++lookups_;
      lookup_began_ = now;
      lookup_ = network_.look_up(name_);
      poll_interval_ = kPollInterval.first;
    }
    if (lookup_.wait_for(0s) != std::future_status::ready) return;
    std::vector<Address> found = lookup_.get();
    // Name servers rotate their answers. Adopting each new order could skip an address for ever.
    if (!std::ranges::is_permutation(found, candidates_)) candidates_ = std::move(found);
    candidates_as_of_ = lookup_began_;
    is_unknown_name_ = false;
  } catch (const std::runtime_error& error) {
    lookup_failure_ = error.what();
    is_unknown_name_ |= dynamic_cast<const UnknownName*>(&error) != nullptr;
  }
  lookup_ended_ = now;
  asked_as_of_ = lookup_began_;
  next_lookup_ = now + lookup_interval_;
  lookup_interval_ = std::min(2 * lookup_interval_, kLookupInterval.second);
}

void Destination::try_next_address(Time now) {
  auto next = std::ranges::find(candidates_, address_);
  if (next != candidates_.end() && ++next == candidates_.end()) {
    attempt_time_ = std::min(2 * attempt_time_, kAttemptTime.second);
  }
  address_ = next != candidates_.end() ? *next : candidates_.front();
  next_move_ = now + attempt_time_;
}

}  // namespace taketurns
