#include "membership/directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/host_and_port.h"
#include "base/wildcard.h"
#include "durable/digest.h"
#include "membership/public_member.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookupInterval = 500ms;
/// A silent address is tried for this long before the name's next one.
constexpr Duration kTimeForAnAddress = 1s;

Address identity_of_name(std::string_view host, uint16_t port) {
  Address identity{.host = {1}, .port = port};  // No host has an address in 100::/64.
  const uint64_t checksum = crc_of(host);
  std::memcpy(&identity.host[sizeof checksum], &checksum, sizeof checksum);
  return identity;
}

}  // namespace

Address identity_of(const std::string& member) {
  if (const std::optional<PublicMember> both = PublicMember::in(member))
    return identity_of_name(both->host, both->inside.port);
  const HostAndPort parts(member);
  return parts.address ? *parts.address : identity_of_name(parts.host, parts.port);
}

// All are looked up at once, so that a later outage of the name server harms no first message.
Directory::Directory(Core& transport, const GroupOptions& options, const Charter* charter, LookUp look_up)
    : transport_(transport), look_up_(std::move(look_up)), members_(options.members) {
  for (int rank = 0; rank < std::ssize(options.member_names); ++rank) {
    const std::string& text = options.member_names[rank];
    if (PublicMember::in(text) || !HostAndPort(text).address) names_[rank] = {rank, text};
  }
  for (int rank = 0; charter != nullptr && rank < std::ssize(members_); ++rank)
    inherit(rank, charter->members[rank].profile);
  for (const auto& [rank, name] : names_) listed(rank);
}

void Directory::inherit(int rank, const Profile& profile) {
  if (is_named(rank) && !profile.routes.empty()) {
    Name& name = names_.at(rank);
    name.candidates = name.inherited = profile.routes;
    move(name, profile.route());
  } else if (!is_named(rank)) {
    if (!profile.routes.empty() && profile.route() != members_[rank]) routes_[rank] = profile.route();
    transport_.introduce(listed(rank).value(), profile.introduced);
  }
  on_nics(rank, profile.nics);
}

// The rank is running by now, so a name that had no address is looked up again.
void Directory::on_nics(int rank, const NicList& nics) {
  const std::optional<Address> address = dialled(rank);
  if (std::ranges::equal(nics, NicList())) return;
  nics_[rank] = nics;
  if (address) transport_.on_relayed_list(*address, nics);
}

Profile Directory::profile_of(int rank, const PeerCard& card) {
  Profile profile{.card = card, .listed = members_[rank], .nics = nics_.contains(rank) ? nics_.at(rank) : NicList()};
  const std::optional<Address> address = listed(rank);
  if (address) profile.routes = {is_wildcard(*address) ? loopback_like(*address) : *address};
  if (!is_named(rank)) {
    profile.introduced = transport_.introduced_with(address.value());
    return profile;
  }
  const Name& name = names_.at(rank);
  profile.name = name.text;
  for (const Address& other : name.candidates) {
    if (!name.is_settled && other != address && profile.routes.size() < Profile::kMaxRoutes)
      profile.routes.push_back(other);
  }
  return profile;
}

// If a lookup fails, the earlier addresses are kept, because name servers have outages too.
void Directory::refresh(Name& name) {
  try {
    if (!name.lookup.valid()) {
      if (transport_.now() < name.next_lookup) return;
      name.next_lookup = transport_.now() + kLookupInterval;
      name.lookup = look_up_(name.text);
    }
    if (name.lookup.wait_for(0s) != std::future_status::ready) return;
    std::vector<Address> found = name.lookup.get();
    for (const Address& known : name.inherited) {
      if (std::ranges::count(found, known) == 0) found.push_back(known);
    }
    // Name servers rotate their answers. Adopting each new order could skip an address for ever.
    if (!std::ranges::is_permutation(found, name.candidates)) name.candidates = std::move(found);
    if (std::ranges::count(name.candidates, name.address) == 0) move(name, name.candidates.front());
  } catch (const std::runtime_error& error) {
    name.failure = error.what();
  }
}

void Directory::move(Name& name, const Address& address) {
  name.address = address;
  name.next_move = transport_.awake() + kTimeForAnAddress;
  if (nics_.contains(name.rank)) transport_.on_relayed_list(address, nics_.at(name.rank));
}

bool Directory::shares_memory_with(int rank) {
  if (const auto known = shares_memory_.find(rank); known != shares_memory_.end()) return known->second;
  const std::optional<Address> address = listed(rank);
  return address && shares_memory_.emplace(rank, transport_.shares_memory_with(*address)).first->second;
}

std::optional<Address> Directory::listed(int rank) {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return certain(rank);
  if (!entry->second.address) refresh(entry->second);
  return entry->second.address;
}

std::optional<Address> Directory::certain(int rank) const {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return routes_.contains(rank) ? routes_.at(rank) : members_[rank];
  return entry->second.is_settled ? entry->second.address : std::nullopt;
}

std::optional<Address> Directory::dialled(int rank) {
  const auto entry = diverted_.find(rank);
  return entry != diverted_.end() ? entry->second : listed(rank);
}

std::optional<PeerRoute> Directory::route_to(int rank) {
  const std::optional<Address> address = dialled(rank);
  if (!address) return std::nullopt;
  return PeerRoute{*address, address == certain(rank)};
}

void Directory::review(int rank, bool is_silent) {
  const auto entry = names_.find(rank);
  if (entry == names_.end() || entry->second.is_settled) return;
  Name& name = entry->second;
  if (is_silent || name.inherited.empty()) refresh(name);
  if (!is_silent || name.candidates.size() < 2 || transport_.awake() < name.next_move) return;
  const auto next = std::next(std::ranges::find(name.candidates, name.address));
  move(name, next != name.candidates.end() ? *next : name.candidates.front());
}

void Directory::settle(int rank) {
  if (const auto entry = names_.find(rank); entry != names_.end()) entry->second.is_settled = true;
}

std::string Directory::describe(int rank) const {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return to_string(certain(rank).value());
  const Name& name = entry->second;
  return name.address ? fmt::format("{} ({})", name.text, to_string(*name.address)) : name.text;
}

std::string Directory::failure_of(int rank) const { return names_.at(rank).failure; }

}  // namespace taketurns::collective
