#include "collective/survey.h"

#include <fmt/format.h>

#include "base/nic_rate.h"
#include "membership/control_message.h"
#include "plan/site_finder.h"
#include "plan/small_steps.h"

namespace taketurns::collective {
namespace {

constexpr uint32_t kMicrosecondsInDelay = 10;

uint32_t microseconds_in(Duration time) {
  return static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(time).count());
}

uint16_t delay_of(const std::optional<UdpPath>& path) {
  if (!path) return 0;
  return static_cast<uint16_t>(
      std::min<uint32_t>(1 + microseconds_in(path->least_round_trip) / kMicrosecondsInDelay, UINT16_MAX));
}

}  // namespace

Survey::Survey(const Environment& environment, Membership& membership)
    : membership_(membership),
      roster_(membership.roster()),
      queue_budget_(environment.queue_budget),
      own_{{environment.host_id, environment.nic_id, environment.site_id}, own_nics(roster_.transport)},
      entries_(roster_.size()) {}

// The entries follow the seats, by when some round trips have been timed.
void Survey::add_steps(Plan& join) {
  const Output entries = std::as_writable_bytes(std::span(entries_));
  add_join_steps(join.eager, roster_.rank, roster_.size(), join.outputs[0]);
  join.copy_own_block(bytes_of(own_), entries.first(sizeof own_));
  add_join_steps(join.eager, roster_.rank, roster_.size(), entries);
}

std::optional<int> Survey::neighbour(int rank, size_t index) const {
  if (1 << index >= roster_.size()) return std::nullopt;
  return (rank + roster_.size() - (1 << index)) % roster_.size();
}

std::optional<UdpPath> Survey::path_to(int rank) const {
  if (roster_.members[rank].host == roster_.members[roster_.rank].host) return std::nullopt;
  const std::optional<Address> address = roster_.directory.dialled(rank);
  return address ? roster_.transport.path_to(*address) : std::nullopt;
}

// Queues and busy hosts only ever add to a round trip, so the least one is the best.
void Survey::measure() {
  for (size_t index = 0; index < kMaxTimed && neighbour(roster_.rank, index); ++index) {
    const std::optional<UdpPath> path = path_to(neighbour(roster_.rank, index).value());
    own_.to_neighbours[index] = delay_of(path);
    Location& location = own_.location;
    if (!path || (location.round_trip_us != 0 && location.round_trip_us <= microseconds_in(path->round_trip))) continue;
    location.round_trip_us = microseconds_in(path->round_trip);
    if (path->nic_rate != kUnknownNicRate)
      location.megabits_per_second = static_cast<uint32_t>(path->nic_rate / Rate::bits_per_second(1e6));
  }
}

std::vector<Location> Survey::locations() const {
  std::vector<Location> by_rank(entries_.size());
  for (size_t entry = 0; entry < entries_.size(); ++entry) by_rank[rank_at(entry)] = entries_[entry].location;
  return by_rank;
}

// Every rank must list them in the same order.
std::vector<RoundTrip> Survey::round_trips() const {
  std::vector<RoundTrip> trips;
  for (int rank = 0; rank < roster_.size(); ++rank) {
    const size_t entry = (rank + roster_.size() - roster_.rank) % roster_.size();
    for (size_t index = 0; index < kMaxTimed; ++index) {
      const std::optional<int> peer = neighbour(rank, index);
      if (const uint16_t delay = entries_[entry].to_neighbours[index]; delay != 0 && peer)
        trips.push_back({delay * kMicrosecondsInDelay, rank, *peer});
    }
  }
  return trips;
}

void Survey::check_stated_sites(const Topology& topology, const std::vector<Location>& locations) const {
  for (int rank = 1; rank < roster_.size(); ++rank) {
    const bool is_stated = locations[rank].site != 0;
    if (is_stated != (locations[0].site != 0)) {
      throw Error(ErrorCode::incompatible,
                  fmt::format("{} states a site, but {} does not. Set `site` on every rank or on none",
                              membership_.name(is_stated ? rank : 0), membership_.name(is_stated ? 0 : rank)));
    }
    if (const int first = topology.hosts()[topology.host_of(rank)][0]; locations[rank].site != locations[first].site) {
      throw Error(ErrorCode::incompatible, fmt::format("{} and {} are on one host, but state different sites",
                                                       membership_.name(first), membership_.name(rank)));
    }
  }
}

void Survey::conclude() {
  if (std::exchange(has_concluded_, true)) return;
  for (size_t entry = 0; entry < entries_.size(); ++entry)
    roster_.directory.on_nics(rank_at(entry), entries_[entry].nics);
  const std::vector<Location> all = locations();
  const Topology topology(roster_.rank, all, roster_.members);
  // A newcomer's mistake must not end a running job. Its application has been refused, or else its site is its own.
  if (!membership_.has_charter()) check_stated_sites(topology, all);
  if (std::ranges::count(all, uint64_t{0}, &Location::site) < roster_.size()) return;
  for (const RoundTrip& trip : apparent_crossings(topology, round_trips())) {
    if (trip.one == roster_.rank) far_rank_ = trip.other;
  }
}

Layout Survey::result() const {
  Topology topology(roster_.rank, locations(), roster_.members);
  topology.take_round_trips(round_trips());
  return {std::move(topology), queue_budget_};
}

void Survey::warn_of_unstated_sites() {
  const std::optional<int> rank = std::exchange(far_rank_, std::nullopt);
  const std::optional<UdpPath> path = rank ? path_to(*rank) : std::nullopt;
  if (!rank || !path || path->least_round_trip < kLeastCrossing) return;
  roster_.transport.record_event(
      LogLevel::warning, EventKind::paths,
      fmt::format("the group \"{}\" seems to span several sites, since {} is {} away. Set TAKETURNS_SITE or `site` on "
                  "every rank, so that its collectives cross between them only once",
                  roster_.name, membership_.name(*rank), to_string(path->least_round_trip)));
}

}  // namespace taketurns::collective
