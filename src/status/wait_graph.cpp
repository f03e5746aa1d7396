// The graph of the waits that a job's ranks have recorded.
#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "status/standstill.h"
#include "telemetry/waits.h"

namespace taketurns::status {
namespace {

using telemetry::Wait;

/// What some ranks wait for. All who wait for the same share one, so the graph of a large job stays small.
struct Need {
  Ranks waiting;
  Ranks awaited;
  std::string missed;
  double since = HUGE_VAL;
  double length = 0;
};

bool is_working(const Rank& rank) {
  return rank.is_running() && to_seconds(telemetry::time_without_work(*rank.snapshot)) - rank.sampled < kStaleAfter;
}

class WaitGraph {
 public:
  explicit WaitGraph(const Job& job) : job_(job) {
    for (const Flow& flow : job.flows) {
      if (flow.is_delivering && job.ranks[flow.from].is_running()) delivering_.insert(std::minmax(flow.from, flow.to));
    }
    for (const Rank& rank : job.ranks) is_working_.push_back(is_working(rank));
    for (const auto& [one, other] : delivering_) is_working_[one] = is_working_[other] = true;
    add_waits([](const Wait& wait) { return !wait.is_spare; });
    // A program may start a collective long before it needs the result.
    if (needs_.empty() && std::ranges::count(is_working_, true) == 0)
      add_waits([](const Wait& wait) { return wait.kind == Wait::Kind::collective; });
  }

  std::optional<Standstill> standstill() const {
    std::vector<const Need*> all, hopeless;
    for (const auto& [key, need] : needs_) {
      all.push_back(&need);
      if (!may_be_met(key.group, need)) hopeless.push_back(&need);
    }
    if (all.empty()) return std::nullopt;
    Standstill found{.may_end = hopeless.empty()};
    std::set<size_t> waiting, awaited;
    for (const Need* need : all) waiting.insert(need->waiting.begin(), need->waiting.end());
    for (const Need* need : found.may_end ? all : hopeless) {
      found.since = std::min(found.since, need->since);
      found.length = std::max(found.length, need->length);
      for (const size_t rank : need->awaited) {
        if (!waiting.contains(rank) && awaited.insert(rank).second) found.missed = need->missed;
      }
    }
    found.waiting.assign(waiting.begin(), waiting.end());
    found.awaited.assign(awaited.begin(), awaited.end());
    found.in_cycles = ranks_in_cycles(hopeless);
    // Otherwise each of these waits leads to one that may end.
    const auto has_no_culprit = [](const Need* need) { return need->awaited.empty(); };
    found.may_end |= awaited.empty() && found.in_cycles.empty() && std::ranges::none_of(hopeless, has_no_culprit);
    return found;
  }

 private:
  struct Key {
    uint64_t group;
    uint64_t collective;  // It is zero for a message.
    int peer;
    std::optional<std::vector<int>> outside;  // The ranks of an outside wait, which has none of the above.
    auto operator<=>(const Key&) const = default;
  };

  void add_waits(bool (*counts)(const Wait&)) {
    for (size_t index = 0; index < job_.ranks.size(); ++index) {
      if (!job_.ranks[index].is_running()) continue;
      for (const Wait& wait : telemetry::waits_of(*job_.ranks[index].snapshot)) {
        if (to_seconds(wait.length) >= kMinWait && counts(wait)) add(index, wait);
      }
    }
    std::erase_if(needs_, [](const auto& entry) { return entry.second.waiting.empty(); });
    // An older sample may precede the call.
    for (auto& [key, need] : needs_) {
      std::erase_if(need.awaited, [&, &need = need](size_t index) {
        const Rank& rank = job_.ranks[index];
        return rank.is_running() && rank.sampled < need.since + kClockSlack && need.length < kHungAfter;
      });
    }
  }

  void add(size_t index, const Wait& wait) {
    const bool is_collective = wait.kind == Wait::Kind::collective;
    const Key key = wait.outside != nullptr
                        ? Key{.outside = wait.outside->ranks}
                        : Key{wait.group->id, is_collective ? wait.group->finished + 1 : 0, wait.peer};
    const auto [entry, is_new] = needs_.try_emplace(key);
    Need& need = entry->second;
    if (is_new)
      need = key.outside     ? absent_from(*key.outside)
             : is_collective ? callers_of(key, wait.group->size)
                             : peers_of(key);
    if (wait.peer >= 0 && !need.awaited.empty() && delivering_.contains(std::minmax(index, need.awaited.front())))
      return;
    need.waiting.push_back(index);
    need.since = std::min(need.since, job_.ranks[index].sampled - to_seconds(wait.length));
    need.length = std::max(need.length, to_seconds(wait.length));
  }

  Need callers_of(const Key& key, int size) const {
    const bool is_join = key.collective == 1;
    const bool has_every_rank = std::cmp_greater_equal(size, job_.ranks.size());
    return {.awaited = ranks_where(job_,
                                   [&](const Rank& rank, size_t) {
                                     const GroupActivity* own = rank.group(key.group);
                                     if (own != nullptr) return own->called < key.collective;
                                     return is_join && (has_every_rank || rank.groups.empty());
                                   }),
            .missed =
                is_join ? "has not joined the group" : fmt::format("has not called collective {}", key.collective - 1)};
  }

  Need absent_from(const std::vector<int>& numbers) const {
    const std::set<int> needed(numbers.begin(), numbers.end());
    const auto is_absent = [&](const Rank& rank, size_t) {
      return (needed.empty() ? rank.number >= 0 : needed.contains(rank.number)) &&
             std::ranges::count(rank.snapshot->outside_waits, numbers, &telemetry::RanksWait::ranks) == 0;
    };
    return {.awaited = ranks_where(job_, is_absent), .missed = "has not come to make the group"};
  }

  Need peers_of(const Key& key) const {
    return {.awaited = ranks_where(job_,
                                   [&](const Rank& rank, size_t) {
                                     const GroupActivity* own = rank.group(key.group);
                                     return own != nullptr && (key.peer < 0 ? !own->is_over : own->rank == key.peer);
                                   }),
            .missed = "has not made the send or receive that another waits for"};
  }

  // A collective that all have called goes on for as long as its ranks deliver data to each other.
  bool may_be_met(uint64_t group, const Need& need) const {
    if (!need.awaited.empty())
      return std::ranges::any_of(need.awaited, [this](size_t rank) { return is_working_[rank]; });
    return std::ranges::any_of(delivering_, [&](const std::pair<size_t, size_t>& ends) {
      return job_.ranks[ends.first].group(group) != nullptr && job_.ranks[ends.second].group(group) != nullptr;
    });
  }

  // Ranks that wait for none of the rest, or for which none of the rest waits, are dropped until no such rank is left.
  Ranks ranks_in_cycles(const std::vector<const Need*>& needs) const {
    std::vector<bool> is_left(job_.ranks.size(), true);
    const auto has_another = [&](const Ranks& ranks, size_t own) {
      return std::ranges::any_of(ranks, [&](size_t rank) { return rank != own && is_left[rank]; });
    };
    for (std::vector<bool> before; before != is_left;) {
      before = is_left;
      std::vector<bool> waits(is_left.size()), is_awaited(is_left.size());
      for (const Need* need : needs) {
        for (const size_t rank : need->waiting) waits[rank] = waits[rank] || has_another(need->awaited, rank);
        for (const size_t rank : need->awaited) is_awaited[rank] = is_awaited[rank] || has_another(need->waiting, rank);
      }
      for (size_t rank = 0; rank < is_left.size(); ++rank)
        is_left[rank] = is_left[rank] && waits[rank] && is_awaited[rank];
    }
    return ranks_where(job_, [&](const Rank&, size_t index) { return bool(is_left[index]); });
  }

  const Job& job_;
  std::set<std::pair<size_t, size_t>> delivering_;  // The lower index comes first.
  std::vector<bool> is_working_;
  std::map<Key, Need> needs_;
};

}  // namespace

std::optional<Standstill> standstill_of_groups(const Job& job) { return WaitGraph(job).standstill(); }

}  // namespace taketurns::status
