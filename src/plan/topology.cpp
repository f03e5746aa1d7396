#include "plan/topology.h"

#include <algorithm>
#include <cassert>
#include <map>

namespace taketurns::collective {
namespace {

/// One rank sends for all that share its NIC, since flows from many endpoints hardly fall into turns with other jobs.
/// But one rank could not fill a NIC that is faster than this,
constexpr uint32_t kMostMegabitsOfGateway = 40'000;
/// unless all of them together turn out to be as slow as this.
constexpr uint32_t kMegabitsOfAnyRank = 2000;
/// No path is taken to be slower than this until it has been measured.
constexpr uint64_t kLeastGuessedMegabits = 200;

auto identifier_or_address(uint64_t identifier, const Address& address) {
  return std::pair(identifier, identifier != 0 ? decltype(address.host){} : address.host);
}

uint32_t median_of_known(std::span<const Location> locations, uint32_t Location::*field) {
  std::vector<uint32_t> values;
  for (const Location& location : locations) {
    if (location.*field != 0) values.push_back(location.*field);
  }
  std::ranges::sort(values);
  return values.empty() ? 0 : values[(values.size() - 1) / 2];
}

}  // namespace

std::set<int> first_neighbours(int rank, int size) {
  std::set<int> ranks;
  for (int distance = 1; distance < size; distance *= 2)
    ranks.insert({(rank + distance) % size, (rank + size - distance) % size});
  return ranks;
}

Topology::Topology(int rank, std::span<const Location> locations, std::span<const Address> members)
    : rank_(rank),
      round_trip_(median_of_known(locations, &Location::round_trip_us)),
      stated_megabits_(median_of_known(locations, &Location::megabits_per_second)) {
  assert(locations.size() == members.size() && rank >= 0 && rank < std::ssize(locations));
  using Key = decltype(identifier_or_address(0, {}));
  std::map<Key, int> numbers;
  std::map<std::pair<int, Key>, int> gateways;
  for (int member = 0; member < std::ssize(locations); ++member) {
    const auto [entry, is_new] =
        numbers.try_emplace(identifier_or_address(locations[member].host, members[member]), host_count());
    if (is_new) hosts_.emplace_back();
    hosts_[entry->second].push_back(member);
    host_of_.push_back(entry->second);
    const Key nic = identifier_or_address(locations[member].nic, members[member]);
    gateway_of_.push_back(gateways.try_emplace({entry->second, nic}, member).first->second);
  }
  for (const std::vector<int>& host : hosts_) {
    order_.insert(order_.end(), host.begin(), host.end());
    most_on_a_host_ = std::max(most_on_a_host_, static_cast<int>(host.size()));
  }
  place_ = static_cast<int>(std::ranges::find(order_, rank) - order_.begin());
  ranks_on_nic_ = static_cast<int>(std::ranges::count(gateway_of_, gateway_of(rank)));
}

PathModel Topology::path(uint32_t measured_megabits) const {
  PathModel path{round_trip_, measured_megabits};
  if (measured_megabits == 0) {
    path.megabits_per_second =
        static_cast<uint32_t>(std::max(16 * kNominalPath.bytes_per_hop() / path.two_hops_us(), kLeastGuessedMegabits));
  }
  if (stated_megabits_ > 0) path.megabits_per_second = std::min(path.megabits_per_second, stated_megabits_);
  return path;
}

bool Topology::suits_gateways(uint32_t measured_megabits) const {
  return most_on_a_host_ == 1 || stated_megabits_ <= kMostMegabitsOfGateway ||
         (measured_megabits > 0 && measured_megabits <= kMegabitsOfAnyRank);
}

}  // namespace taketurns::collective
