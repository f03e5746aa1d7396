// Whom a job waits for now.
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "status/findings.h"

namespace taketurns::status {
namespace {

using Kind = Finding::Kind;
using Ranks = std::vector<size_t>;

// A shorter wait is over before the files could show it.
constexpr double kMinWait = 2;
constexpr double kClockSlack = 0.5;

Ranks ranks_where(const Job& job, const auto& holds) {
  Ranks found;
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    if (holds(job.ranks[index], index)) found.push_back(index);
  }
  return found;
}

double last_end(const std::vector<Span>& spans) {
  return spans.empty() ? -HUGE_VAL : std::ranges::max_element(spans, {}, &Span::end)->end;
}

double wait_of(const Rank& rank) {
  Duration longest{};
  for (const GroupActivity& group : rank.groups)
    longest = std::max({longest, group.collective_wait, group.message_wait});
  return rank.is_running() ? to_seconds(longest) : 0;
}

/// The job's state while some of its ranks wait.
struct Standstill {
  double since = HUGE_VAL;
  double length = 0;  // As far as a file has confirmed it.
  Ranks waiting;
  Ranks behind;        // They have not done what the others wait for.
  std::string missed;  // What that is.
};

std::optional<Standstill> standstill_of_groups(const Job& job) {
  Standstill found{.missed = "has not made the send or receive that another waits for"};
  std::map<uint64_t, uint64_t> awaited_calls;  // By group.
  std::set<int> awaited_peers;
  found.waiting = ranks_where(job, [](const Rank& rank, size_t) { return wait_of(rank) >= kMinWait; });
  if (found.waiting.empty()) return std::nullopt;
  for (const size_t index : found.waiting) {
    const Rank& rank = job.ranks[index];
    found.since = std::min(found.since, rank.sampled - wait_of(rank));
    found.length = std::max(found.length, wait_of(rank));
    for (const GroupActivity& group : rank.groups) {
      if (to_seconds(group.message_wait) >= kMinWait && group.message_peer >= 0)
        awaited_peers.insert(group.message_peer);
      if (to_seconds(group.collective_wait) >= kMinWait)
        awaited_calls[group.id] = std::max(awaited_calls[group.id], group.finished + 1);
    }
  }
  found.behind = ranks_where(job, [&](const Rank& rank, size_t) {
    // An older sample may precede the call.
    if (rank.is_running() && rank.sampled < found.since + kClockSlack && found.length < kHungAfter) return false;
    for (const GroupActivity& group : rank.groups) {
      const auto awaited = awaited_calls.find(group.id);
      if (awaited == awaited_calls.end() || group.called >= awaited->second) continue;
      if (wait_of(rank) < kMinWait) found.missed = fmt::format("has not called collective {}", group.called);
      return true;
    }
    if (!rank.groups.empty() || std::ranges::count(awaited_calls, 1, &decltype(awaited_calls)::value_type::second) == 0)
      return awaited_peers.contains(rank.number);
    found.missed = "has not joined the group";
    return true;
  });
  return found;
}

std::optional<Standstill> standstill_of_flows(const Job& job) {
  Standstill found{.since = -HUGE_VAL, .missed = "has not begun the burst that the others have"};
  std::vector<double> last_deliveries(job.ranks.size(), -HUGE_VAL);
  std::optional<Pause> last_pause;  // The latest, of any rank, that was long enough to be its computing.
  for (size_t index = 0; index < job.ranks.size(); ++index) {
    const Rank& rank = job.ranks[index];
    for (const Span& span : rank.sending) {
      if (span.bytes > 0) found.since = std::max(found.since, last_deliveries[index] = span.end);
    }
    const std::vector<Pause> pauses = long_pauses(rank);
    if (!pauses.empty() && (!last_pause || pauses.back().end > last_pause->end)) last_pause = pauses.back();
  }
  std::set<size_t> blocked, unread;
  for (const Flow& flow : job.flows) {
    if (!flow.has_unread || !job.ranks[flow.from].is_running()) continue;
    blocked.insert(flow.from);
    unread.insert(flow.to);
  }
  found.waiting = ranks_where(job, [&](const Rank& rank, size_t index) {
    return rank.is_running() && (rank.expects_data || blocked.contains(index)) &&
           rank.sampled >= found.since + kMinWait;
  });
  if (found.waiting.empty() || std::isinf(found.since)) return std::nullopt;
  for (const size_t index : found.waiting)
    found.length = std::max(found.length, job.ranks[index].sampled - found.since);
  // A rank has missed the last burst if it sent in the one before, and so stopped when the others did.
  found.behind = ranks_where(job, [&](const Rank&, size_t index) {
    return last_pause && std::abs(last_deliveries[index] - last_pause->start) < last_pause->length() / 2;
  });
  if (!found.behind.empty()) return found;
  found.missed = "has stopped sending and receiving";
  found.behind =
      ranks_where(job, [&](const Rank& rank, size_t index) { return unread.contains(index) && !rank.expects_data; });
  return found;
}

/// A rank has died if it never said that it had ended, and another's operation has failed since it last wrote.
std::optional<Finding> find_death(const Job& job) {
  const Rank* first_to_fail = nullptr;
  std::set<int> named;
  double last_work = -HUGE_VAL;
  for (const Rank& rank : job.ranks) {
    last_work =
        std::max({last_work, last_end(rank.sending), rank.waiting.empty() ? last_work : rank.waiting.back().start});
    if (rank.failure.empty()) continue;
    if (first_to_fail == nullptr || rank.failed < first_to_fail->failed) first_to_fail = &rank;
    for (const GroupActivity& group : rank.groups) {
      if (!group.dead.empty()) named.insert(group.dead.front());
    }
  }
  // A job that has gone on without it is not held up.
  if (first_to_fail == nullptr || last_work > first_to_fail->failed + 2 * kHungAfter) return std::nullopt;
  const Ranks dead = ranks_where(job, [&](const Rank& rank, size_t) {
    if (rank.written > first_to_fail->failed + kClockSlack || !rank.failure.empty()) return false;
    return named.empty() || rank.number < 0 ? rank.is_stale() : named.contains(rank.number);
  });
  if (dead.empty()) return std::nullopt;
  return Finding{
      Kind::dead, dead,
      fmt::format("{} died, or stopped answering. The first error, {} ago, was: {}", capitalized(name_ranks(job, dead)),
                  time_text(-first_to_fail->failed), printable(first_to_fail->failure))};
}

/// Ranks that their peers do not hear. If both ends of a cut say so, it is those with the fewest peers left.
Ranks unheard_ranks(const Job& job, double since) {
  std::vector<int> silent(job.ranks.size());
  for (const Flow& flow : job.flows) {
    const Rank& sender = job.ranks[flow.from];
    if (sender.is_running() && sender.sampled > since + kMinWait && flow.is_silent) ++silent[flow.to];
  }
  // A file that went stale long before the job stood still shows only a bad disk.
  Ranks frozen = ranks_where(job, [&](const Rank& rank, size_t index) {
    return rank.is_stale() && (silent[index] > 0 || rank.written > since - kStaleAfter);
  });
  if (!frozen.empty()) return frozen;
  const int most = std::ranges::max(silent);
  return ranks_where(
      job, [&](const Rank& rank, size_t index) { return most > 0 && silent[index] == most && rank.is_running(); });
}

/// Whether a call has waited long that needs the absent rank, and no other absent one.
bool waits_only_for(const Job& job, int absent) {
  std::map<uint64_t, int> members;  // By group.
  for (const Rank& rank : job.ranks) {
    for (const GroupActivity& group : rank.groups) ++members[group.id];
  }
  return std::ranges::any_of(job.ranks, [&](const Rank& rank) {
    const GroupActivity* main = telemetry::main_group(*rank.snapshot);
    const auto lacks_one = [&](const GroupActivity& group) { return members[group.id] + 1 == group.size; };
    return rank.is_running() && main != nullptr && lacks_one(*main) &&
           std::ranges::any_of(rank.groups, [&](const GroupActivity& group) {
             return (to_seconds(group.collective_wait) >= kHungAfter && lacks_one(group)) ||
                    (to_seconds(group.message_wait) >= kHungAfter && group.message_peer == absent);
           });
  });
}

/// Call it once no rank with a file is to blame. The absent one may write to another folder, or as another user.
std::optional<Finding> blame_absent_rank(const Job& job, const std::string& opening) {
  std::set<int> present;
  for (const Rank& rank : job.ranks) present.insert(rank.number);
  const PeerActivity* absent = nullptr;
  for (const Rank& rank : job.ranks) {
    for (const EndpointActivity& endpoint : rank.snapshot->endpoints) {
      for (const PeerActivity& peer : endpoint.peers) {
        if (!rank.is_running() || endpoint.is_closed || peer.rank < 0 || present.contains(peer.rank)) continue;
        if (absent != nullptr && absent->rank != peer.rank) return std::nullopt;
        if (absent == nullptr || peer.is_silent) absent = &peer;
      }
    }
  }
  if (absent == nullptr || !waits_only_for(job, absent->rank)) return std::nullopt;
  return Finding{absent->is_silent ? Kind::silent : Kind::stuck,
                 {},
                 fmt::format("{}, waiting for rank {} at {}. That process {}. Its status file is missing, or is "
                             "another user's.",
                             opening, absent->rank, printable(absent->address),
                             absent->is_silent ? "does not answer" : "has not done its part of the call"),
                 absent};
}

std::optional<Finding> explain(const Job& job, const Standstill& still, const Ranks& awaited) {
  const std::string opening = fmt::format("The job has been hung for {}", time_text(-still.since));
  if (const Ranks unheard = unheard_ranks(job, still.since); !unheard.empty()) {
    const Rank& first = job.ranks[unheard.front()];
    const bool is_unserved = first.is_running() && first.sampled < first.written - kMinWait;
    const char* cause = first.is_stale() ? "neither answers nor writes its status. It is frozen or dead, or its host is"
                        : is_unserved    ? "runs, but its application has stopped serving its event loop"
                                         : "runs, but cannot be reached over the network";
    return Finding{is_unserved ? Kind::stuck : Kind::silent, unheard,
                   fmt::format("{}, waiting for {}. That process {}.", opening, name_ranks(job, unheard), cause)};
  }
  if (!awaited.empty()) {
    const bool has_ended = job.ranks[awaited.front()].snapshot->has_ended;
    return Finding{has_ended ? Kind::dead : Kind::stuck, awaited,
                   fmt::format("{}, waiting for {}. That process {}, and {}.", opening, name_ranks(job, awaited),
                               has_ended ? "has ended" : "answers, but is stuck in the application", still.missed)};
  }
  if (job.ranks[still.waiting.front()].groups.empty()) return std::nullopt;  // It may only be idle.
  if (!still.behind.empty()) {
    return Finding{
        Kind::deadlock, still.behind,
        fmt::format("{}, since {} wait for each other in different calls.", opening, name_ranks(job, still.behind))};
  }
  if (std::optional<Finding> found = blame_absent_rank(job, opening)) return found;
  return Finding{Kind::stalled,
                 {},
                 fmt::format("{}. No rank with a status file here is to blame, and those waiting are {}.", opening,
                             name_ranks(job, still.waiting))};
}

}  // namespace

Stall find_stall(const Job& job) {
  if (std::optional<Finding> death = find_death(job)) return {.hang = std::move(death)};
  const bool has_groups = std::ranges::any_of(job.ranks, [](const Rank& rank) { return !rank.groups.empty(); });
  const std::optional<Standstill> still = has_groups ? standstill_of_groups(job) : standstill_of_flows(job);
  if (!still) return {};
  Stall stall{.awaited = still->behind, .waited = -still->since};
  // A rank that waits in another call is not the end of the chain.
  std::erase_if(stall.awaited, [&](size_t index) { return wait_of(job.ranks[index]) >= kMinWait; });
  // A file that went stale long before shows nothing of the calls since, so a better suspect comes first.
  const auto is_unknown = [&](size_t index) {
    return job.ranks[index].is_stale() && job.ranks[index].written < still->since - kStaleAfter;
  };
  if (!std::ranges::all_of(stall.awaited, is_unknown)) std::erase_if(stall.awaited, is_unknown);
  if (Ranks unheard = unheard_ranks(job, still->since); !unheard.empty()) stall.awaited = std::move(unheard);
  // One that goes on working with others is awaited by a spare thread or a spare rank, which holds nothing up.
  const auto is_working = [&](size_t index) {
    const Rank& rank = job.ranks[index];
    return rank.is_running() && last_end(rank.waiting) > std::max(rank.sampled - kStaleAfter, still->since + kMinWait);
  };
  if (still->length >= kHungAfter && std::ranges::none_of(stall.awaited, is_working))
    stall.hang = explain(job, *still, stall.awaited);
  if (stall.hang) stall.awaited = stall.hang->ranks;
  return stall;
}

}  // namespace taketurns::status
