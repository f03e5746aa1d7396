#pragma once

#include "membership/membership.h"
#include "plan/layout.h"

namespace taketurns::collective {

/// Finds out, as part of a group's join, where its ranks are and what the paths between them are like.
class Survey {
 public:
  Survey(const Environment& environment, Membership& membership);

  /// The survey must outlive the plan's steps.
  void add_steps(Plan& join);
  /// Call this before those steps run on. They take this rank's latest figures, once it has heard from every rank.
  void measure();
  /// Once they have run, and the seats are known. Throws Error(incompatible) if the stated sites contradict each other.
  void conclude();
  /// Once it has concluded.
  Layout result() const;
  /// Warns, at most once, if this rank's way to another seemed to lead to an unstated site and is still as long. Call
  /// it after a large call, when a queue or a stall during the join has had time to pass.
  void warn_of_unstated_sites();

 private:
  static constexpr size_t kMaxTimed = 16;
  /// The least round trips to some ranks, in tens of microseconds. Zero means that there is none.
  using Delays = std::array<uint16_t, kMaxTimed>;

  struct Entry {
    Location location;
    NicList nics{};
    Delays to_neighbours{};  // Those that are 1, 2, 4 and so on before the rank.
  };

  int rank_at(size_t entry) const { return static_cast<int>((roster_.rank + entry) % roster_.size()); }
  /// The rank that is 2 to the power of `index` before this one, if the group is that large.
  std::optional<int> neighbour(int rank, size_t index) const;
  std::optional<UdpPath> path_to(int rank) const;
  std::vector<Location> locations() const;
  std::vector<RoundTrip> round_trips() const;
  void check_stated_sites(const Topology& topology, const std::vector<Location>& locations) const;

  const Membership& membership_;
  const Roster& roster_;
  Duration queue_budget_;
  Entry own_;
  std::vector<Entry> entries_;  // From this rank's on, and round by number.
  bool has_concluded_ = false;
  std::optional<int> far_rank_;  // It seems to be at another site.
};

}  // namespace taketurns::collective
