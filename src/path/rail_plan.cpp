#include "path/rail_plan.h"

#include <algorithm>

#include "base/wildcard.h"

namespace taketurns {
namespace {

// Using every pair finds the capacity of any unequal NICs, but leaves each rail few timings. Beyond this many, each NIC
// gets two rails. They form a cycle, in which all NICs still have a partner after each end has lost one.
// Both ends order their NICs by rate, so like ones are paired.
constexpr size_t kMaxFullMesh = 16;
constexpr int kRailsPerNic = 2;

using RemoteNics = std::vector<std::vector<Address>>;

// The dialled family is known to work. A peer lists a link-local address first only if it needs that one used.
RemoteNics group_by_nic(const Address& dialled, AddressList addresses) {
  const AddressList listed = addresses;
  std::ranges::stable_sort(addresses, {}, [&](const NicAddress& each) {
    return std::pair(std::ranges::find(listed, each.nic, &NicAddress::nic),
                     !is_link_local(each.address) && each.address.is_ipv4() != dialled.is_ipv4());
  });
  RemoteNics nics;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (index == 0 || addresses[index].nic != addresses[index - 1].nic) nics.emplace_back();
    nics.back().push_back(addresses[index].address);
  }
  if (nics.empty()) nics.push_back({dialled});
  return nics;
}

class Planner {
 public:
  explicit Planner(Network& network) : network_(network), own_(fastest_first(network.nics())) {
    if (own_.empty()) own_.push_back(kAnyNic);
  }

  void pair_with(const RemoteNics& theirs) {
    const size_t fewer = std::min(own_.size(), theirs.size());
    const bool is_sparse = own_.size() * theirs.size() > kMaxFullMesh;
    std::vector<int> own_rails(own_.size());
    std::vector<int> their_rails(theirs.size());
    for (size_t shift = 0; shift < fewer; ++shift) {
      for (size_t step = 0; step < std::max(own_.size(), theirs.size()); ++step) {
        const size_t shifted = (step + shift) % fewer;
        const auto [own, their] = own_.size() < theirs.size() ? std::pair(shifted, step) : std::pair(step, shifted);
        bool is_wanted = !is_sparse || std::min(own_rails[own], their_rails[their]) < kRailsPerNic;
        for (const Address& address : theirs[their]) {
          if (add({address, own_[own]}, is_wanted ? Reach::direct : Reach::standby) != Reach::direct) continue;
          is_wanted = false;
          ++own_rails[own];
          ++their_rails[their];
        }
      }
    }
  }

  /// The peer does not list the dialled address if that is a NAT's, and none of the NICs may have the route to it.
  void add_spares(const Address& dialled) {
    bool is_reached = false;
    for (const NicIndex nic : own_) {
      Rail rail(dialled, nic);
      is_reached |= network_.reach_of(rail) == Reach::direct;
      add(rail, Reach::indirect);
    }
    if (!is_reached) add(dialled, Reach::indirect);
  }

  std::vector<PlannedRail> take(size_t turn) {
    std::ranges::stable_sort(plan_, std::greater(), &PlannedRail::reach);
    const auto direct = static_cast<size_t>(std::ranges::count(plan_, Reach::direct, &PlannedRail::reach));
    if (plan_.size() > kMaxPlannedRails && direct < kMaxPlannedRails) {
      const std::span spares = std::span(plan_).subspan(direct);
      std::rotate(spares.begin(),
                  spares.begin() + static_cast<ptrdiff_t>(turn * (kMaxPlannedRails - direct) % spares.size()),
                  spares.end());
    }
    plan_.resize(std::min(plan_.size(), kMaxPlannedRails));
    return std::move(plan_);
  }

 private:
  Reach add(Rail rail, Reach at_best) {
    const Reach reach = std::min(network_.reach_of(rail), at_best);
    const auto is_same = [&](const PlannedRail& known) { return known.rail.is(rail); };
    if (reach == Reach::none || std::ranges::any_of(plan_, is_same)) return Reach::none;
    plan_.push_back({rail, reach});
    return reach;
  }

  Network& network_;
  std::vector<NicIndex> own_;
  std::vector<PlannedRail> plan_;
};

}  // namespace

std::vector<PlannedRail> plan_rails(Network& network, const Address& dialled, AddressList addresses, size_t turn) {
  Planner planner(network);
  planner.pair_with(group_by_nic(dialled, std::move(addresses)));
  planner.add_spares(dialled);
  return planner.take(turn);
}

std::vector<NamedRail> covering_rails(const Network& network, const std::vector<Rail>& rails) {
  std::vector<NamedRail> covering;
  for (const Rail& rail : rails) {
    NamedRail named{rail.peer(), rail.nic != kAnyNic ? network.nics()[rail.nic].name : ""};
    if (std::ranges::count(covering, named.peer, &NamedRail::peer) == 0 ||
        std::ranges::count(covering, named.interface, &NamedRail::interface) == 0) {
      covering.push_back(std::move(named));
    }
  }
  return covering;
}

}  // namespace taketurns
