#include "path/destination.h"

#include <algorithm>
#include <utility>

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
// A responder that the name still lists gets this long to answer before another is taken: two of its heartbeats.
constexpr Duration kHeadStart = 250ms;
// A host may have several addresses, so the one in use gets this long to answer before an invitation is followed.
constexpr Duration kInvitationDelay = 150ms;

}  // namespace

Destination::Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved)
    : clock_(clock),
      name_(network, std::holds_alternative<std::string>(peer) ? std::get<std::string>(peer) : std::string()),
      on_moved_(std::move(on_moved)),
      search_(clock, [this] { search(); }) {
  if (const auto* address = std::get_if<Address>(&peer)) address_ = given_ = *address;
}

std::string Destination::describe() const { return given_ ? to_string(address_.value()) : name_.describe(); }

void Destination::on_unanswered() {
  if (name_.empty() || silent_since_) return;
  silent_since_ = clock_.now();
  lookup_interval_ = kLookupInterval.first;
  attempt_time_ = kAttemptTime.first;
  next_lookup_ = next_move_ = clock_.now() + (address_ ? kKeepAddressFor : Duration{});
  search_.set_by(next_lookup_);
}

void Destination::on_challenged() { next_move_ = std::max(next_move_, clock_.now() + kAttemptTime.second); }

bool Destination::holds_back_stranger() {
  if (given_ || !fallback()) return false;
  stranger_since_ = stranger_since_.value_or(clock_.now());
  return clock_.now() < *stranger_since_ + kHeadStart;
}

void Destination::on_answered(const Address& address) {
  invited_to_.reset();
  if (!silent_since_ && answered_ == address && (!given_ || address_ == address)) return;
  // Whatever silenced the peer may have taken the query too, and a resolver repeats that only after seconds.
  if (silent_since_ && name_.last_began() >= *silent_since_) name_.drop_lookup();
  silent_since_.reset();
  if (std::exchange(answered_, address) != address) tries_others_until_ = Time::min();
  if (!is_searching() && std::exchange(address_, address) != address) on_moved_();
}

// The flow's first lookup has only just ended, unless there was time for a second.
void Destination::on_new_responder(const Address& address, uint64_t identity) {
  aliases_.clear();
  if (answered_ || name_.lookups() > 1) responder_since_ = clock_.now();
  std::erase_if(sightings_, [&](const Sighting& seen) {
    if (seen.address == address && seen.responder == identity) responder_since_ = seen.since;
    return seen.address == address || !name_.lists(seen.address);
  });
  if (!name_.empty()) sightings_.push_back({address, identity, responder_since_});
}

bool Destination::vouches(Time opened, Duration patience) {
  if (name_.empty()) return true;
  const Time now = clock_.now();
  const Duration interval = is_confirmed() ? kLookupInterval.second : kLookupInterval.first;
  if (!name_.is_being_looked_up() &&
      (name_.last_began() < responder_since_ || name_.last_ended() < opened || name_.last_ended() <= now - interval)) {
    next_lookup_ = now;
    take_lookup(now);
    search_.set_now();
  }
  if (!name_.lists(answered_)) {
    if (std::exchange(stream_waits_until_, now + kLookupInterval.second) <= now) search_.set_now();
    return false;
  }
  if (!is_confirmed()) return !name_.is_unknown() && now - responder_since_ >= patience;
  return name_.last_ended() >= opened || now - name_.last_began() >= std::min(patience, kPatienceWithKnownResponder);
}

// A lookup from before may have been lost in the outage, or have waited for this process with an old answer.
void Destination::doubt(Duration uptime) {
  if (doubted_at_uptime_ && uptime - *doubted_at_uptime_ < kLookupInterval.first) return;
  doubted_at_uptime_ = uptime;
  doubted_at_ = clock_.now();
  if (name_.last_began() < doubted_at_) name_.drop_lookup();
}

Destination::Listing Destination::listing() {
  const Time now = clock_.now();
  if (name_.addresses_as_of() < doubted_at_) {
    const bool is_due = name_.last_ended() < doubted_at_ || name_.last_ended() <= now - kLookupInterval.second;
    if (is_due) next_lookup_ = now;
    if (is_due || name_.is_being_looked_up()) take_lookup(now);
  }
  if (name_.addresses_as_of() >= doubted_at_) return name_.lists(answered_) ? Listing::listed : Listing::moved;
  return name_.is_being_looked_up() ? Listing::awaited : Listing::failed;
}

void Destination::on_same_responder(const Address& address) {
  if (may_lead_to_another(address)) aliases_.push_back(address);
}

bool Destination::may_lead_to_another(const Address& address) const {
  return name_.lists(address) && address != answered_ && std::ranges::find(aliases_, address) == aliases_.end();
}

void Destination::try_others(Duration time) {
  if (!has_others()) return;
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
  return silent_since_ && address_ != answered_ && name_.lists(answered_) ? answered_ : std::nullopt;
}

void Destination::return_to_fallback() {
  const std::optional<Address> other = fallback();
  if (!other) return;
  address_ = other;
  on_challenged();
  on_moved_();
}

bool Destination::is_searching() const {
  return silent_since_ || clock_.now() < (name_.lists(answered_) ? tries_others_until_ : stream_waits_until_);
}

void Destination::search() {
  const Time now = clock_.now();
  const std::optional<Address> before = address_;
  if (name_.is_being_looked_up() || is_searching()) take_lookup(now);
  poll_interval_ = std::min(2 * poll_interval_, kPollInterval.second);
  if (name_.is_being_looked_up()) search_.set(now + poll_interval_);
  if (is_searching()) {
    if (!name_.addresses().empty() && (now >= next_move_ || !name_.lists(address_))) try_next_address(now);
    search_.set_by(
        std::min(name_.is_being_looked_up() ? kNever : next_lookup_, name_.addresses().empty() ? kNever : next_move_));
  } else {
    address_ = answered_;
  }
  if (address_ != before) on_moved_();
}

void Destination::take_lookup(Time now) {
  if (!name_.is_being_looked_up() && now >= next_lookup_) {
    name_.begin_lookup(now);
    poll_interval_ = kPollInterval.first;
  }
  if (!name_.take_result(now)) return;
  next_lookup_ = now + lookup_interval_;
  lookup_interval_ = std::min(2 * lookup_interval_, kLookupInterval.second);
}

void Destination::try_next_address(Time now) {
  auto next = std::ranges::find(name_.addresses(), address_);
  if (next != name_.addresses().end() && ++next == name_.addresses().end()) {
    attempt_time_ = std::min(2 * attempt_time_, kAttemptTime.second);
  }
  address_ = next != name_.addresses().end() ? *next : name_.addresses().front();
  next_move_ = now + attempt_time_;
  stranger_since_.reset();
}

}  // namespace taketurns
