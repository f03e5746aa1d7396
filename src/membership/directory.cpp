#include "membership/directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/host_and_port.h"
#include "durable/digest.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookupInterval = 500ms;
/// A silent address is tried for this long before the name's next one.
constexpr Duration kTimeForAnAddress = 1s;

}  // namespace

Address identity_of(const std::string& member) {
  const HostAndPort parts(member);
  if (parts.address) return *parts.address;
  Address identity{.host = {1}, .port = parts.port};  // No host has an address in 100::/64.
  const uint64_t checksum = extend_crc(0, std::as_bytes(std::span(parts.host)));
  std::memcpy(&identity.host[sizeof checksum], &checksum, sizeof checksum);
  return identity;
}

Address in_zone_of(const Address& own, Address address) {
  const bool is_link_local = address.host[0] == 0xfe && (address.host[1] & 0xc0) == 0x80;
  if (is_link_local && own.zone != 0) address.zone = own.zone;
  return address;
}

// All are looked up at once, so that a later outage of the name server harms no first message.
Directory::Directory(const Transport& transport, const GroupOptions& options, LookUp look_up)
    : transport_(transport), look_up_(std::move(look_up)), members_(options.members) {
  for (int rank = 0; rank < std::ssize(options.member_names); ++rank) {
    const std::string& text = options.member_names[rank];
    if (!HostAndPort(text).address) refresh(names_[rank] = {text});
  }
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
}

bool Directory::shares_memory_with(int rank) {
  if (const auto known = shares_memory_.find(rank); known != shares_memory_.end()) return known->second;
  const std::optional<Address> address = listed(rank);
  return address && shares_memory_.emplace(rank, transport_.shares_memory_with(*address)).first->second;
}

std::optional<Address> Directory::listed(int rank) {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return members_[rank];
  if (!entry->second.address) refresh(entry->second);
  return entry->second.address;
}

std::optional<Address> Directory::certain(int rank) const {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return members_[rank];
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
  refresh(name);
  if (!is_silent || name.candidates.size() < 2 || transport_.awake() < name.next_move) return;
  const auto next = std::next(std::ranges::find(name.candidates, name.address));
  move(name, next != name.candidates.end() ? *next : name.candidates.front());
}

void Directory::settle(int rank) {
  if (const auto entry = names_.find(rank); entry != names_.end()) entry->second.is_settled = true;
}

std::string Directory::describe(int rank) const {
  const auto entry = names_.find(rank);
  if (entry == names_.end()) return to_string(members_[rank]);
  const Name& name = entry->second;
  return name.address ? fmt::format("{} ({})", name.text, to_string(*name.address)) : name.text;
}

std::string Directory::failure_of(int rank) const { return names_.at(rank).failure; }

}  // namespace taketurns::collective
