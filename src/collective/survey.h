#pragma once

#include "collective/eager_exchange.h"
#include "plan/layout.h"
#include "plan/site_finder.h"

namespace taketurns::collective {

/// Finds out, as part of a group's join, where its ranks are and what the paths between them are like.
class Survey {
 public:
  Survey(const Environment& environment, Membership& membership);

  /// The survey must outlive the plan's steps.
  void add_steps(Plan& join);
  /// Call this before those steps run on. They take this rank's latest figures, once it has heard from every rank.
  void measure();
  /// Once they have run, and the seats are known. If there may be sites that nobody has stated, it times more pairs of
  /// ranks. Returns whether it has finished. Throws Error(incompatible) if the stated sites contradict each other.
  bool conclude(const Plan& join, EagerExchange& exchange);
  /// Once it has finished.
  Layout result() const;

 private:
  static constexpr size_t kMaxTimed = 16;
  /// The least round trips to some ranks, in tens of microseconds. Zero means that there is none.
  using Delays = std::array<uint16_t, kMaxTimed>;

  struct Entry {
    Location location;
    NicList nics{};
    Delays to_neighbours{};  // Those that are 1, 2, 4 and so on before the rank.
  };

  /// The second part of the join. Some ranks exchange a few messages with the first of them, which are the landmarks.
  struct Retiming {
    std::vector<int> ranks;
    Plan plan;
    EagerExchange::Call call;
    std::byte ping{};
    Delays own{};
    std::vector<Delays> to_landmarks;  // In the order of the entries.
  };

  int rank_at(size_t entry) const { return static_cast<int>((roster_.rank + entry) % roster_.size()); }
  /// The rank that is 2 to the power of `index` before this one, if the group is that large.
  std::optional<int> neighbour(int rank, size_t index) const;
  std::optional<UdpPath> path_to(int rank) const;
  std::vector<Location> locations() const;
  std::vector<RoundTrip> round_trips() const;
  void check_stated_sites(const Topology& topology, const std::vector<Location>& locations) const;
  void begin_retiming(std::vector<int> ranks, const Plan& join, EagerExchange& exchange);

  const Membership& membership_;
  const Roster& roster_;
  Duration queue_budget_;
  Entry own_;
  std::vector<Entry> entries_;  // From this rank's on, and round by number.
  bool has_entries_ = false;
  std::optional<Retiming> retiming_;
};

}  // namespace taketurns::collective
