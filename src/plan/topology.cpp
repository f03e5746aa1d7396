#include "plan/topology.h"

#include <algorithm>
#include <cassert>
#include <map>

namespace taketurns::collective {
namespace {

/// What a hop costs in the two hosts.
constexpr std::chrono::microseconds kTimeToPassOn(10);
/// Virtual machines state no rate, and clouds commonly give one flow this much.
constexpr uint32_t kUnstatedMegabits = 5000;

auto identifier_or_address(uint64_t identifier, const Address& address) {
  return std::pair(identifier, identifier != 0 ? decltype(address.host){} : address.host);
}

uint32_t median_of_known(std::span<const Site> sites, uint32_t Site::*field, uint32_t otherwise) {
  std::vector<uint32_t> values;
  for (const Site& site : sites) {
    if (site.*field != 0) values.push_back(site.*field);
  }
  std::ranges::sort(values);
  return values.empty() ? otherwise : values[(values.size() - 1) / 2];
}

}  // namespace

std::set<int> first_neighbours(int rank, int size) {
  std::set<int> ranks;
  for (int distance = 1; distance < size; distance *= 2)
    ranks.insert({(rank + distance) % size, (rank + size - distance) % size});
  return ranks;
}

uint64_t PathModel::bytes_per_hop() const {
  const uint64_t bits_in_two_hops = uint64_t{megabits_per_second} * (round_trip + 2 * kTimeToPassOn).count();
  return bits_in_two_hops / 16;
}

Topology::Topology(int rank, std::span<const Site> sites, std::span<const Address> members)
    : rank_(rank),
      measured_path_{std::chrono::microseconds(median_of_known(sites, &Site::round_trip_us, 0)),
                     median_of_known(sites, &Site::megabits_per_second, kUnstatedMegabits),
                     median_of_known(sites, &Site::megabits_per_second, 0) > 0} {
  assert(sites.size() == members.size() && rank >= 0 && rank < std::ssize(sites));
  using Key = decltype(identifier_or_address(0, {}));
  std::map<Key, int> numbers;
  std::map<std::pair<int, Key>, int> gateways;
  for (int member = 0; member < std::ssize(sites); ++member) {
    const auto [entry, is_new] =
        numbers.try_emplace(identifier_or_address(sites[member].host, members[member]), host_count());
    if (is_new) hosts_.emplace_back();
    hosts_[entry->second].push_back(member);
    host_of_.push_back(entry->second);
    const Key nic = identifier_or_address(sites[member].nic, members[member]);
    gateway_of_.push_back(gateways.try_emplace({entry->second, nic}, member).first->second);
  }
  for (const std::vector<int>& host : hosts_) {
    order_.insert(order_.end(), host.begin(), host.end());
    most_on_a_host_ = std::max(most_on_a_host_, static_cast<int>(host.size()));
  }
  place_ = static_cast<int>(std::ranges::find(order_, rank) - order_.begin());
  ranks_on_nic_ = static_cast<int>(std::ranges::count(gateway_of_, gateway_of(rank)));
}

}  // namespace taketurns::collective
