// Where a group's ranks are, and what the network between them is like. All ranks know the same.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "plan/path_model.h"
#include "taketurns/address.h"
#include "taketurns/units.h"

namespace taketurns::collective {

/// What a rank tells the others when it joins. It travels as it lies in memory, and zero means that it does not know.
struct Location {
  uint64_t host = 0;  // Equal for ranks that can share memory.
  uint64_t nic = 0;   // Equal for the ranks of a host that send through one interface.
  uint64_t site = 0;  // Equal for the ranks of one site. That of a host's first rank counts.
  uint32_t round_trip_us = 0;
  uint32_t megabits_per_second = 0;
};
static_assert(std::has_unique_object_representations_v<Location>);

/// The least that was measured between two ranks.
struct RoundTrip {
  uint32_t microseconds;
  int one;
  int other;
};

/// The ranks whose numbers are a power of two away, in either direction round the group. A join needs only these.
std::set<int> first_neighbours(int rank, int size);

/// Lists of ranks.
using Hosts = std::vector<std::vector<int>>;

class Topology {
 public:
  /// Both lists are by rank. A rank's address stands in for an identifier that its location lacks.
  Topology(int rank, std::span<const Location> locations, std::span<const Address> members);
  /// As far as the addresses tell.
  Topology(int rank, std::span<const Address> members)
      : Topology(rank, std::vector<Location>(members.size()), members) {}

  int rank() const { return rank_; }
  int size() const { return static_cast<int>(host_of_.size()); }
  /// They go site by site, and otherwise in the order of their lowest ranks, which is taken to follow the racks.
  const Hosts& hosts() const { return hosts_; }
  int host_count() const { return static_cast<int>(hosts_.size()); }
  int host_of(int rank) const { return host_of_[rank]; }
  const std::vector<int>& own_host() const { return hosts_[host_of(rank_)]; }
  bool is_remote(int rank) const { return host_of(rank) != host_of(rank_); }
  /// If every host has a site of its own, they count as one.
  int site_count() const { return static_cast<int>(first_hosts_.size()) - 1; }
  bool has_sites() const { return site_count() > 1; }
  int site_of(int rank) const { return site_of_host_[host_of(rank)]; }
  std::span<const std::vector<int>> hosts_in_site(int site) const {
    return std::span(hosts_).subspan(first_hosts_[site], first_hosts_[site + 1] - first_hosts_[site]);
  }
  std::span<const std::vector<int>> own_site() const { return hosts_in_site(site_of(rank_)); }
  bool is_at_other_site(int rank) const { return site_of(rank) != site_of(rank_); }
  /// The first of those with the most hosts.
  int largest_site() const { return largest_site_; }
  int most_in_a_site() const { return static_cast<int>(hosts_in_site(largest_site_).size()); }
  /// Every rank, host after host.
  const std::vector<int>& order() const { return order_; }
  /// This rank's index in that order.
  int place() const { return place_; }
  /// The rank that is `distance` places further round that order. The distance must not be below -size().
  int ahead(int distance) const { return order_[(place_ + distance + size()) % size()]; }
  int most_on_a_host() const { return most_on_a_host_; }
  /// The first of the ranks that send through the same NIC as this one.
  int gateway_of(int rank) const { return gateway_of_[rank]; }
  /// How many ranks send through this rank's NIC, itself included.
  int ranks_on_nic() const { return ranks_on_nic_; }

  // The rest may differ from run to run.
  /// In a group with sites, this tells the round trips within them from those between them.
  void take_round_trips(std::span<const RoundTrip> trips);
  /// The way between two hosts of a site, at the rate that calls have measured. For zero, it is one at which a large
  /// call takes the ring. The round trip is the median of those at the join.
  PathModel path(uint32_t measured_megabits = 0) const { return model_of(round_trip_, measured_megabits); }
  /// The same between two sites. Without any, it is the same path.
  PathModel crossing(uint32_t measured_megabits = 0) const { return model_of(crossing_, measured_megabits); }
  Duration round_trip_to(int rank) const { return is_at_other_site(rank) ? crossing_ : round_trip_; }
  /// The median of what the drivers or the settings state, or zero. It is only believed as an upper limit.
  uint32_t stated_megabits() const { return stated_megabits_; }
  /// Whether the first of the ranks that share a NIC can send for them all.
  bool suits_gateways(uint32_t measured_megabits) const;
  /// Whether a measured rate could change any plan.
  bool depends_on_rate() const { return host_count() > 2 || (host_count() == 2 && !suits_gateways(0)); }

 private:
  PathModel model_of(std::chrono::microseconds round_trip, uint32_t measured_megabits) const;

  int rank_;
  Hosts hosts_;
  std::vector<int> host_of_;
  std::vector<int> first_hosts_{0};  // By site, with one more at the end.
  std::vector<int> site_of_host_;
  int largest_site_ = 0;
  std::vector<int> gateway_of_;
  std::vector<int> order_;
  int place_ = 0;
  int most_on_a_host_ = 0;
  int ranks_on_nic_ = 0;
  std::chrono::microseconds round_trip_;
  std::chrono::microseconds crossing_ = round_trip_;
  uint32_t stated_megabits_;
};

}  // namespace taketurns::collective
