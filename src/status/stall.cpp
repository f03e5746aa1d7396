// Whom a job waits for now.
#include <fmt/format.h>

#include <map>
#include <set>

#include "status/standstill.h"

namespace taketurns::status {
namespace {

using Kind = Finding::Kind;

/// Ranks that their peers do not hear. If both ends of a cut say so, it is those with the fewest peers left.
Ranks unheard_ranks(const Job& job, double since) {
  std::vector<int> silent(job.ranks.size()), deaf(job.ranks.size());
  for (const Flow& flow : job.flows) {
    const Rank& sender = job.ranks[flow.from];
    if (!sender.is_running() || sender.sampled <= since + kMinWait || !flow.is_silent) continue;
    ++silent[flow.to];
    ++deaf[flow.from];
  }
  // A file that went stale long before the job stood still shows only a bad disk.
  Ranks frozen = ranks_where(job, [&](const Rank& rank, size_t index) {
    return rank.is_stale() && (silent[index] > 0 || rank.written > since - kStaleAfter);
  });
  if (!frozen.empty()) return frozen;
  for (size_t index = 0; index < silent.size(); ++index) silent[index] += silent[index] > 0 ? deaf[index] : 0;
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
                    std::ranges::any_of(group.message_waits, [&](const MessageWait& wait) {
                      return to_seconds(wait.length) >= kHungAfter && wait.peer == absent;
                    });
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

/// Whether any of them shares its host with another rank. NCCL passes data between such ranks without the plugin.
bool have_neighbours(const Job& job, const Ranks& ranks) {
  std::map<std::pair<std::string_view, uint64_t>, int> counts;
  for (const Rank& rank : job.ranks) ++counts[rank.host()];
  return counts.size() > 1 && std::ranges::any_of(ranks, [&](size_t at) { return counts[job.ranks[at].host()] > 1; });
}

std::optional<Finding> explain(const Job& job, const Standstill& still) {
  const Ranks& awaited = still.awaited;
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
  if (still.is_inferred && have_neighbours(job, awaited)) {
    return Finding{Kind::stalled,
                   {},
                   fmt::format("{}, waiting for {}. The files do not show which ranks only wait for another on their "
                               "own host, so any rank there may be the stuck one.",
                               opening, name_ranks(job, awaited))};
  }
  if (!awaited.empty()) {
    const bool has_ended = job.ranks[awaited.front()].snapshot->has_ended;
    return Finding{has_ended ? Kind::dead : Kind::stuck, awaited,
                   fmt::format("{}, waiting for {}. That process {}, and {}.", opening, name_ranks(job, awaited),
                               has_ended ? "has ended" : "answers, but is stuck in the application", still.missed)};
  }
  if (still.is_inferred) return std::nullopt;  // It may only be idle.
  if (!still.in_cycles.empty()) {
    return Finding{
        Kind::deadlock, still.in_cycles,
        fmt::format("{}, since {} wait for each other in different calls.", opening, name_ranks(job, still.in_cycles))};
  }
  if (std::optional<Finding> found = blame_absent_rank(job, opening)) return found;
  return Finding{Kind::stalled,
                 {},
                 fmt::format("{}. No rank with a status file here is to blame, and those waiting are {}.", opening,
                             name_ranks(job, still.waiting))};
}

}  // namespace

Stall find_stall(const Job& job) {
  if (std::optional<Finding> failure = find_failure(job)) return {.hang = std::move(failure)};
  const bool has_groups = std::ranges::any_of(job.ranks, [](const Rank& rank) { return !rank.groups.empty(); });
  std::optional<Standstill> still = has_groups ? standstill_of_groups(job) : std::nullopt;
  if (!has_groups || job.has_both_backends()) {
    // A rank that a group waits for may itself be waiting in NCCL, and the other way round.
    std::optional<Standstill> inferred = standstill_of_flows(job);
    if (inferred && still)
      std::erase_if(inferred->awaited, [&](size_t rank) { return std::ranges::binary_search(still->waiting, rank); });
    if (inferred && (!still || !inferred->awaited.empty())) still = std::move(inferred);
  }
  if (!still) return {};
  // A file that went stale long before shows nothing of the calls since, so a better suspect comes first.
  const auto is_unknown = [&](size_t index) {
    return job.ranks[index].is_stale() && job.ranks[index].written < still->since - kStaleAfter;
  };
  if (!std::ranges::all_of(still->awaited, is_unknown)) std::erase_if(still->awaited, is_unknown);
  Stall stall{.awaited = still->awaited, .waited = -still->since};
  if (Ranks unheard = unheard_ranks(job, still->since); !unheard.empty()) stall.awaited = std::move(unheard);
  if (still->length >= kHungAfter && !still->may_end) stall.hang = explain(job, *still);
  if (stall.hang) stall.awaited = stall.hang->ranks;
  return stall;
}

}  // namespace taketurns::status
