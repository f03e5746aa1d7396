// Whether a job has failed, and through whom.
#include <fmt/format.h>

#include <set>

#include "status/standstill.h"

namespace taketurns::status {
namespace {

using Kind = Finding::Kind;

// A call that fails may still send, so only a success shows that a job with groups works.
double last_work_of(const Job& job) {
  double last = -HUGE_VAL;
  const bool has_numbers = std::ranges::any_of(job.ranks, [](const Rank& rank) { return rank.number >= 0; });
  for (const Rank& rank : job.ranks) {
    if (has_numbers && rank.number < 0 && rank.groups.empty()) continue;  // It is only a transfer beside the job.
    for (const GroupActivity& group : rank.groups) {
      if (group.successes > 0) last = std::max(last, rank.sampled - to_seconds(group.since_success));
    }
    for (const Span& span : rank.sending) {
      if (span.bytes > 0 && (rank.groups.empty() || rank.snapshot->is_merged)) last = std::max(last, span.end);
    }
  }
  return last;
}

/// Whether its files stop without a word of its exit, although it is a launcher's own process. Workers that a program
/// has forked end so after a success too.
bool was_stopped(const Rank& rank) {
  const telemetry::ProcessIdentity& process = rank.snapshot->process;
  const auto is_larger = [&](const GroupActivity& group) {
    return !group.is_successor && group.size > process.launched;
  };
  return rank.is_stale() && process.is_supervised && std::ranges::none_of(rank.groups, is_larger);
}

/// The ranks whose numbers `pick` gives for the groups of the others. A negative number names nobody.
Ranks named_in_groups(const Job& job, const auto& pick) {
  std::set<std::pair<uint64_t, int>> named;
  for (const Rank& rank : job.ranks) {
    for (const GroupActivity& group : rank.groups) named.emplace(group.id, pick(rank, group));
  }
  return ranks_where(job, [&](const Rank& rank, size_t) {
    return std::ranges::any_of(rank.groups, [&](const GroupActivity& own) {
      return named.contains({own.id, own.rank});
    });
  });
}

int first_death(const GroupActivity& group) { return group.dead.empty() ? -1 : group.dead.front(); }

std::vector<int> seen_to_go(const Rank& rank) {
  const GroupActivity* main = telemetry::main_group(*rank.snapshot);
  return main != nullptr ? main->gone : std::vector<int>();
}

/// A launcher stops the other ranks sooner than they can confirm a death. So this takes the ranks that they saw go just
/// before, and that had seen none go themselves.
Ranks first_to_go(const Job& job) {
  std::set<int> named;
  for (const Rank& rank : job.ranks) {
    const std::vector<int> gone = seen_to_go(rank);
    if (was_stopped(rank)) named.insert(gone.begin(), gone.end());
  }
  // It stops them all at once. Ranks that were seen to go one after another may all have been cancelled.
  if (named.size() > 1) return {};
  return ranks_where(job, [&](const Rank& rank, size_t) {
    return rank.is_stale() && rank.number >= 0 && named.contains(rank.number) && seen_to_go(rank).empty() &&
           rank.written > job.written() - kStaleAfter;
  });
}

/// A cancellation reaches hosts one after another, but all the ranks of one host at once.
bool was_outlived_on_its_host(const Job& job, const Rank& gone) {
  return std::ranges::any_of(job.ranks, [&](const Rank& rank) {
    return rank.host() == gone.host() && std::ranges::count(seen_to_go(rank), gone.number) > 0;
  });
}

/// A launcher may stop the other ranks before any call of theirs has failed.
std::optional<Finding> find_death_before_a_stop(const Job& job) {
  if (job.is_running()) return std::nullopt;
  Ranks dead = named_in_groups(job, [](const Rank& rank, const GroupActivity& group) {
    const bool has_gone_on = std::ranges::any_of(rank.groups, [&](const GroupActivity& other) {
      return other.opened > group.opened && other.dead.empty() &&
             to_seconds(group.since_success - other.since_success) > kMinWait;
    });
    return was_stopped(rank) && !has_gone_on ? first_death(group) : -1;
  });
  const bool is_confirmed = !dead.empty();
  if (!is_confirmed) dead = first_to_go(job);
  if (dead.empty()) return std::nullopt;
  const std::string name = capitalized(name_ranks(job, dead));
  if (is_confirmed || was_outlived_on_its_host(job, job.ranks[dead.front()]))
    return Finding{Kind::dead, dead, name + " died first, and the other ranks were then stopped."};
  return Finding{Kind::went_first, dead, name + " went just before the others. It died, or the job was cancelled."};
}

/// Whether `other` made one of the rank's calls fail, by leaving or aborting their group.
bool has_let_down(const Rank& other, const Rank& rank) {
  return std::ranges::any_of(rank.groups, [&](const GroupActivity& group) {
    const GroupActivity* theirs = other.group(group.id);
    // A group that either has closed before going on with its work explains no later failure.
    if (theirs == nullptr || group.is_outlived || (theirs->is_outlived && !rank.has_failed_call)) return false;
    return std::ranges::count(group.missed, theirs->rank) > 0 || (theirs->has_aborted && !group.has_aborted);
  });
}

/// Follows a rank's failure back to the first rank that gave up. One that has exited with 0 had only finished, and
/// one with a failed call on record is a later victim.
size_t origin_of_failure(const Job& job, size_t victim) {
  for (std::set<size_t> seen{victim};; seen.insert(victim)) {
    const Ranks causes = ranks_where(job, [&](const Rank& rank, size_t index) {
      return !seen.contains(index) && rank.snapshot->exit_code != 0 && !rank.has_failed_call &&
             has_let_down(rank, job.ranks[victim]);
    });
    if (causes.empty()) return victim;
    victim = *std::ranges::max_element(causes, {}, [&](size_t at) { return job.ranks[at].snapshot->exit_code > 0; });
  }
}

/// The first rank to exit with an error, or the one that made it, unless the job has worked since.
std::optional<Finding> find_bad_exit(const Job& job) {
  const double last_work = last_work_of(job);
  const Ranks failed = ranks_where(job, [&](const Rank& rank, size_t) {
    return rank.snapshot->exit_code > 0 && last_work < rank.written + kMinWait;
  });
  if (job.is_running() || failed.empty()) return std::nullopt;
  const Ranks first{*std::ranges::min_element(failed, {}, [&](size_t index) { return job.ranks[index].written; })};
  if (const Ranks origin{origin_of_failure(job, first.front())}; origin != first) {
    return Finding{Kind::dead, origin,
                   fmt::format("{} left or aborted its group, and {} then exited with an error.",
                               capitalized(name_ranks(job, origin)), name_ranks(job, first))};
  }
  return Finding{Kind::dead, first,
                 fmt::format("{} was the first to exit with an error, with code {}.",
                             capitalized(name_ranks(job, first)), job.ranks[first.front()].snapshot->exit_code)};
}

/// A listener's receive fails when its peer leaves at the end, and the job succeeds all the same.
bool has_succeeded(const Job& job) {
  return std::ranges::all_of(job.ranks, [](const Rank& rank) {
    const auto is_sound = [](const GroupActivity& group) { return group.failed_collective == 0 && group.dead.empty(); };
    return rank.snapshot->exit_code == 0 && !rank.groups.empty() && std::ranges::all_of(rank.groups, is_sound);
  });
}

Ranks dead_before(const Job& job, double failed) {
  Ranks dead = named_in_groups(
      job, [](const Rank& rank, const GroupActivity& group) { return rank.failure.empty() ? -1 : first_death(group); });
  if (dead.empty()) dead = ranks_where(job, [](const Rank& rank, size_t) { return rank.is_stale(); });
  std::erase_if(dead, [&](size_t index) {
    return job.ranks[index].written > failed + kClockSlack || !job.ranks[index].failure.empty();
  });
  return dead;
}

/// The ranks that had not done their part of a call which failed on `failing`.
Ranks missing_from_calls(const Job& job, const Rank& failing) {
  return ranks_where(job, [&](const Rank& rank, size_t) {
    return std::ranges::any_of(failing.groups, [&](const GroupActivity& failed) {
      const GroupActivity* own = rank.group(failed.id);
      return own != nullptr &&
             (own->called < failed.failed_collective || (own->rank == failed.failed_peer && !rank.has_failed_call));
    });
  });
}

std::optional<Finding> find_recorded_failure(const Job& job) {
  const Rank* first = nullptr;
  for (const Rank& rank : job.ranks) {
    // A group replaces a stream that has failed, unless its peer has died.
    const bool saw_death = std::ranges::any_of(rank.groups, [](const GroupActivity& own) { return !own.dead.empty(); });
    const bool has_failed = !rank.failure.empty() && (rank.groups.empty() || rank.has_failed_call || saw_death);
    if (has_failed && (first == nullptr || rank.failed < first->failed)) first = &rank;
  }
  if (first == nullptr) return find_death_before_a_stop(job);
  if (last_work_of(job) > first->failed + 2 * kHungAfter) return std::nullopt;  // It has gone on.
  const std::string error =
      fmt::format("The first error, {} ago, was: {}", time_text(-first->failed), printable(first->failure));
  const auto blame = [&](Kind kind, const Ranks& ranks, std::string_view fault) {
    return Finding{kind, ranks, fmt::format("{} {}. {}", capitalized(name_ranks(job, ranks)), fault, error)};
  };
  if (const Ranks dead = dead_before(job, first->failed); !dead.empty())
    return blame(Kind::dead, dead, "died, or stopped answering");
  if (std::ranges::none_of(job.ranks, &Rank::has_failed_call)) return std::nullopt;
  const Ranks missing = missing_from_calls(job, *first);
  Ranks ended = missing;
  std::erase_if(ended, [&](size_t index) { return !job.ranks[index].snapshot->has_ended; });
  if (missing.empty() || ended.size() == 1) {
    const size_t victim = ended.empty() ? static_cast<size_t>(first - job.ranks.data()) : ended.front();
    if (const size_t origin = origin_of_failure(job, victim); origin != victim)
      return blame(job.ranks[origin].is_running() ? Kind::failed : Kind::dead, {origin}, "left or aborted its group");
  }
  if (!ended.empty()) return blame(Kind::dead, ended, "ended too early");
  return Finding{Kind::failed, missing, "A call has failed. " + error};
}

}  // namespace

std::optional<Finding> find_failure(const Job& job) {
  if (has_succeeded(job)) return std::nullopt;
  std::optional<Finding> found = find_recorded_failure(job);
  return found ? found : find_bad_exit(job);
}

}  // namespace taketurns::status
