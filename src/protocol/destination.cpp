#include "protocol/destination.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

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

}  // namespace

Destination::Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved)
    : clock_(clock), network_(network), on_moved_(std::move(on_moved)), search_(clock, [this] { search(); }) {
  if (const auto* address = std::get_if<Address>(&peer)) {
    address_ = *address;
  } else {
    name_ = std::get<std::string>(peer);
  }
}

std::string Destination::describe() const {
  if (name_.empty()) return to_string(*address_);
  if (candidates_.empty()) {
    return fmt::format("{} ({})", name_, lookup_failure_.empty() ? "its lookup has not ended" : lookup_failure_);
  }
  std::vector<std::string> addresses(candidates_.size());
  std::ranges::transform(candidates_, addresses.begin(), [](const Address& address) { return to_string(address); });
  return fmt::format("{} ({})", name_, fmt::join(addresses, ", "));
}

void Destination::on_unanswered() {
  if (name_.empty() || search_.due() != kNever) return;
  lookup_interval_ = kLookupInterval.first;
  attempt_time_ = kAttemptTime.first;
  next_lookup_ = next_move_ = clock_.now() + (address_ ? kKeepAddressFor : Duration{});
  search_.set(next_lookup_);
}

void Destination::on_challenged() { next_move_ = std::max(next_move_, clock_.now() + kAttemptTime.second); }

void Destination::on_answered(const Address& address) {
  if (search_.due() == kNever) return;
  search_.cancel();
  lookup_ = {};
  if (std::exchange(address_, address) != address) on_moved_();
}

void Destination::search() {
  const Time now = clock_.now();
  const std::optional<Address> before = address_;
  take_lookup(now);
  if (now >= next_move_ && !candidates_.empty()) try_next_address(now);
  poll_interval_ = std::min(2 * poll_interval_, kPollInterval.second);
  search_.set(
      std::min(lookup_.valid() ? now + poll_interval_ : next_lookup_, candidates_.empty() ? kNever : next_move_));
  if (address_ != before) on_moved_();
}

// If a lookup fails, the earlier addresses are kept, because name servers have outages too.
void Destination::take_lookup(Time now) {
  try {
    if (!lookup_.valid()) {
      if (now < next_lookup_) return;
      lookup_ = network_.look_up(name_);
      poll_interval_ = kPollInterval.first;
    }
    if (lookup_.wait_for(0s) != std::future_status::ready) return;
    std::vector<Address> found = lookup_.get();
    // Name servers rotate their answers. Adopting each new order could skip an address for ever.
    if (!std::ranges::is_permutation(found, candidates_)) candidates_ = std::move(found);
    if (std::ranges::find(candidates_, address_) == candidates_.end()) next_move_ = now;
  } catch (const std::runtime_error& error) {
    lookup_failure_ = error.what();
  }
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
