#include "path/peer_name.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/host_and_port.h"

namespace taketurns {

std::string PeerName::describe() const {
  if (addresses_.empty() || is_unknown_)
    return fmt::format("{} ({})", name_, failure_.empty() ? "its lookup has not ended" : failure_);
  std::vector<std::string> addresses(addresses_.size());
  std::ranges::transform(addresses_, addresses.begin(), [](const Address& address) { return to_string(address); });
  return fmt::format("{} ({})", name_, fmt::join(addresses, ", "));
}

void PeerName::begin_lookup(Time now) {
  ++lookups_;
  last_began_ = now;
  try {
    lookup_ = network_.look_up(name_);
  } catch (const std::runtime_error&) {
    std::promise<std::vector<Address>> failure;
    failure.set_exception(std::current_exception());
    lookup_ = failure.get_future();
  }
}

bool PeerName::take_result(Time now) {
  if (!lookup_.valid() || lookup_.wait_for(Duration{}) != std::future_status::ready) return false;
  try {
    std::vector<Address> found = lookup_.get();
    // Name servers rotate their answers. Adopting each new order could skip an address for ever.
    if (!std::ranges::is_permutation(found, addresses_)) addresses_ = std::move(found);
    addresses_as_of_ = last_began_;
    is_unknown_ = false;
  } catch (const std::runtime_error& error) {
    failure_ = error.what();
    is_unknown_ |= dynamic_cast<const UnknownName*>(&error) != nullptr;
  }
  last_ended_ = now;
  return true;
}

}  // namespace taketurns
