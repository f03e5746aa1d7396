#pragma once

#include <map>
#include <set>

#include "taketurns/group.h"

namespace taketurns::collective {

/// Which of a group's ranks are still there, and what errors say of the others.
class Attendance {
 public:
  explicit Attendance(const GroupOptions& options)
      : rank_(options.rank), job_ranks_(options.job_ranks), states_(options.members.size()) {}

  /// Such as "rank 3".
  std::string name(int rank) const;
  /// Such as "rank 3, rank 5", or "ranks 0-4, 6, 8-19" for a long list. It must not be empty. The default is enough
  /// for any set of the first 256 ranks.
  std::string names(std::span<const int> ranks, size_t max_runs = 128) const;

  bool is_present(int rank) const { return states_[rank] == State::present; }
  bool has_left(int rank) const { return states_[rank] == State::left; }
  bool has_died(int rank) const { return states_[rank] == State::dead; }
  bool has_deaths() const { return !dead_.empty(); }
  /// Whether no other rank has left or died.
  bool is_whole() const { return others_gone_ == 0; }
  /// Whether every other rank has.
  bool is_alone() const { return others_gone_ + 1 == states_.size(); }
  /// Those that have died or been lost, in order.
  std::vector<int> failed_ranks() const { return {failed_.begin(), failed_.end()}; }

  Error death_of(int rank) const { return deaths_.at(rank); }
  /// The first death, with the names of the other dead ranks. Some of them may have finished and exited.
  Error all_deaths() const;
  /// Names the ranks that have died or left, since any of them may be the cause. Without a death it ends in `effect`.
  Error all_absences(std::string_view effect = {}) const;
  Error restart_of(int rank) const;

 protected:
  void mark_left(int rank);
  /// A second call replaces the cause.
  void mark_dead(int rank, const Error& cause);
  /// The rank is frozen or cut off. Returns whether that is news.
  bool mark_lost(int rank) { return failed_.insert(rank).second; }

 private:
  enum class State : uint8_t { present, left, dead };

  int number_of(int rank) const { return job_ranks_.empty() ? rank : job_ranks_[rank]; }

  int rank_;
  std::vector<int> job_ranks_;
  std::vector<State> states_;
  size_t others_gone_ = 0;
  std::vector<int> dead_;  // In the order of their deaths.
  std::map<int, Error> deaths_;
  std::set<int> failed_;
};

}  // namespace taketurns::collective
