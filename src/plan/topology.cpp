#include "plan/topology.h"

#include <algorithm>
#include <cassert>
#include <map>
#include <utility>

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

uint32_t median(std::vector<uint32_t> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[(values.size() - 1) / 2];
}

uint32_t median_of_known(std::span<const Location> locations, uint32_t Location::*field) {
  std::vector<uint32_t> values;
  for (const Location& location : locations) {
    if (location.*field != 0) values.push_back(location.*field);
  }
  return median(std::move(values));
}

/// The hosts of each site, with the sites in the order of their lowest ranks.
std::vector<Hosts> sort_into_sites(const Hosts& hosts, std::span<const Location> locations) {
  std::map<uint64_t, size_t> numbers;
  std::vector<Hosts> sites;
  for (const std::vector<int>& host : hosts) {
    const auto [entry, is_new] = numbers.try_emplace(locations[host[0]].site, sites.size());
    (is_new ? sites.emplace_back() : sites[entry->second]).push_back(host);
  }
  return sites.size() == hosts.size() ? std::vector<Hosts>{hosts} : sites;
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
    const Key nic = identifier_or_address(locations[member].nic, members[member]);
    gateway_of_.push_back(gateways.try_emplace({entry->second, nic}, member).first->second);
  }
  host_of_.resize(locations.size());
  for (const Hosts& site : sort_into_sites(std::exchange(hosts_, {}), locations)) {
    for (const std::vector<int>& host : site) {
      for (const int member : host) host_of_[member] = host_count();
      hosts_.push_back(host);
      site_of_host_.push_back(site_count());
      order_.insert(order_.end(), host.begin(), host.end());
      most_on_a_host_ = std::max(most_on_a_host_, static_cast<int>(host.size()));
    }
    first_hosts_.push_back(host_count());
    if (std::ssize(site) > most_in_a_site()) largest_site_ = site_count() - 1;
  }
  place_ = static_cast<int>(std::ranges::find(order_, rank) - order_.begin());
  ranks_on_nic_ = static_cast<int>(std::ranges::count(gateway_of_, gateway_of(rank)));
}

void Topology::take_round_trips(std::span<const RoundTrip> trips) {
  if (!has_sites()) return;
  std::vector<uint32_t> within;
  std::vector<uint32_t> between;
  for (const auto& [microseconds, one, other] : trips) {
    if (host_of(one) != host_of(other)) (site_of(one) == site_of(other) ? within : between).push_back(microseconds);
  }
  round_trip_ = within.empty() ? kNominalPath.round_trip : std::chrono::microseconds(median(within));
  crossing_ = std::max(round_trip_, std::chrono::microseconds(median(between)));
}

PathModel Topology::model_of(std::chrono::microseconds round_trip, uint32_t measured_megabits) const {
  PathModel path{round_trip, measured_megabits};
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
