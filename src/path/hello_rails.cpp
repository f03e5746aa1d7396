#include "path/hello_rails.h"

#include "base/wildcard.h"
#include "path/rail_plan.h"
#include "wire/address_list.h"

namespace taketurns {
namespace {

constexpr size_t kRailsPerAttempt = 3;

bool has_host(const AddressList& list, const Address& address) {
  return std::ranges::any_of(list, [&](const NicAddress& each) { return each.address.host == address.host; });
}

bool contradicts(const AddressList& list, const NicAddress& claim) {
  return std::ranges::any_of(list, [&](const NicAddress& each) {
    return each.nic == claim.nic && each.address.is_ipv4() == claim.address.is_ipv4() && !is_link_local(each.address);
  });
}

}  // namespace

std::vector<HelloRails::Greeting> HelloRails::next(const Address& dialled) {
  const auto& [introduced, listed, is_partial] = context_.peers.find(dialled);
  if (context_.nics.size() == 0 && introduced.empty() && listed.empty()) return {};
  if (greetings_.size() == kMaxPlannedRails && turn_ >= kMaxPlannedRails) {
    greetings_.clear();
    turn_ = 0;
    ++plan_turn_;
  }
  if (std::exchange(generation_, context_.nics.generation()) != context_.nics.generation() || greetings_.empty()) {
    AddressList known = listed;
    std::ranges::copy_if(introduced, std::back_inserter(known),
                         [&](const NicAddress& each) { return !has_host(known, each.address); });
    greetings_.clear();
    for (const PlannedRail& planned : plan_rails(context_.platform.network, dialled, std::move(known), plan_turn_))
      greetings_.push_back({planned.rail, context_.handshake.fresh_nonce()});
  }
  std::vector<Greeting> some(std::min(kRailsPerAttempt, greetings_.size()));
  for (Greeting& greeting : some) greeting = greetings_[turn_++ % greetings_.size()];
  return some;
}

// The application vouches for the addresses that it gave. At one that only the peer has listed, the responder must have
// the dialled address too, or none but the peer's. That is so if it has restarted while a NIC had no address, or
// only a link-local one.
std::optional<Rail> HelloRails::answered_by(const HandshakePacket& challenge, const Address& dialled) const {
  const auto greeting = std::ranges::find(greetings_, challenge.header.initiator_nonce, &Greeting::nonce);
  if (greeting == greetings_.end()) return std::nullopt;
  const AddressBook::Entry& known = context_.peers.find(dialled);
  const AddressList claimed = decode_addresses(challenge.addresses, dialled.port);
  const auto is_known = [&](const NicAddress& each) {
    return has_host(known.listed, each.address) || is_link_local(each.address) ||
           (known.is_partial && !contradicts(known.listed, each));
  };
  const bool is_peer = greeting->rail.host == dialled.host || has_host(known.introduced, greeting->rail) ||
                       has_host(claimed, dialled) || (!claimed.empty() && std::ranges::all_of(claimed, is_known));
  return is_peer ? std::optional(greeting->rail) : std::nullopt;
}

}  // namespace taketurns
