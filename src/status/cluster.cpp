#include "status/cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace taketurns::status {
namespace {

// A host whose clock is out by more than this has no time service, so its file's time says nothing.
constexpr double kMaxClockError = 0.5;

double seconds(Time time) { return to_seconds(time.time_since_epoch()); }
double count(Bytes size) { return static_cast<double>(size.count()); }

double from_now(const Snapshot& snapshot, Duration unix_time, Duration now) {
  return to_seconds(unix_time - now) + to_seconds(snapshot.folder_clock_lead);
}

/// What to add to an endpoint's times, if its host's clock is right.
double origin_of(const Snapshot& snapshot, const EndpointActivity& endpoint, Duration now) {
  return from_now(snapshot, endpoint.sampled_unix, now) - seconds(endpoint.sampled);
}

struct Place {
  size_t process;
  const EndpointActivity* endpoint;
};

std::map<uint64_t, Place> places_of_endpoints(const std::vector<Rank>& ranks) {
  std::map<uint64_t, Place> places;
  for (size_t index = 0; index < ranks.size(); ++index) {
    for (const EndpointActivity& endpoint : ranks[index].snapshot->endpoints)
      places.try_emplace(endpoint.id, Place{index, &endpoint});
  }
  return places;
}

/// Calls `visit(from, to, peer)` for each flow between two of the ranks.
void each_flow(const std::vector<Rank>& ranks, const auto& visit) {
  const std::map<uint64_t, Place> places = places_of_endpoints(ranks);
  for (size_t index = 0; index < ranks.size(); ++index) {
    for (const EndpointActivity& endpoint : ranks[index].snapshot->endpoints) {
      for (const PeerActivity& peer : endpoint.peers) {
        const auto to = places.find(peer.endpoint);
        if (to != places.end() && to->second.process != index) visit(Place{index, &endpoint}, to->second, peer);
      }
    }
  }
}

/// Returns what to add to each rank's times. Flows measure the offsets between their ends' clocks.
std::vector<double> clock_corrections(const std::vector<Rank>& ranks, Duration now) {
  const double period = to_seconds(kClockPeriod);
  std::vector<std::vector<std::pair<size_t, double>>> steps(ranks.size());
  each_flow(ranks, [&](const Place& from, const Place& to, const PeerActivity& peer) {
    if (peer.clock_offset < Duration()) return;
    const Rank &sender = ranks[from.process], &receiver = ranks[to.process];
    const double expected =
        origin_of(*sender.snapshot, *from.endpoint, now) - origin_of(*receiver.snapshot, *to.endpoint, now);
    double step = std::remainder(expected - to_seconds(peer.clock_offset), period);
    if (std::abs(step) > kMaxClockError)
      step += period * std::round((sender.written - receiver.written - step) / period);
    steps[from.process].emplace_back(to.process, step);
    steps[to.process].emplace_back(from.process, -step);
  });
  std::vector<double> corrections(ranks.size());
  std::vector<bool> is_reached(ranks.size());
  for (size_t first = 0; first < ranks.size(); ++first) {
    if (is_reached[first]) continue;
    is_reached[first] = true;
    std::vector<size_t> reached{first};
    for (size_t next = 0; next < reached.size(); ++next) {
      for (const auto& [other, step] : steps[reached[next]]) {
        if (is_reached[other]) continue;
        is_reached[other] = true;
        corrections[other] = corrections[reached[next]] + step;
        reached.push_back(other);
      }
    }
    // The clocks by which a file is fresh are the ones to believe.
    std::vector<double> all, fresh;
    for (const size_t rank : reached) {
      all.push_back(corrections[rank]);
      if (ranks[rank].written > -kStaleAfter && ranks[rank].written < kMaxClockError)
        fresh.push_back(corrections[rank]);
    }
    const double common = quantile(fresh.empty() ? all : fresh, 0.5);
    for (const size_t rank : reached) corrections[rank] -= common;
  }
  return corrections;
}

void append(std::vector<Span>& spans, const std::vector<Segment>& segments, double origin) {
  for (const Segment& each : segments) {
    spans.push_back({origin + seconds(each.start), origin + seconds(each.end), to_seconds(each.busy),
                     count(each.delivered), to_seconds(each.queue), to_seconds(each.overlapped)});
  }
}

void read_endpoints(Rank& rank, double correction, Duration now) {
  rank.written += correction;
  rank.sampled = rank.started += correction;
  std::set<uint64_t> of_groups;  // A group always expects its own messages.
  for (const EndpointActivity& endpoint : rank.snapshot->endpoints) {
    if (!endpoint.groups.empty()) of_groups.insert(endpoint.id);
  }
  rank.expects_data = !rank.snapshot->outside_waits.empty();
  const GroupActivity* main = telemetry::main_group(*rank.snapshot);
  for (const EndpointActivity& endpoint : rank.snapshot->endpoints) {
    const double origin = origin_of(*rank.snapshot, endpoint, now) + correction;
    if (rank.address.empty()) rank.address = endpoint.address;
    rank.site = std::max(rank.site, endpoint.site);
    rank.sampled = std::max(rank.sampled, origin + seconds(endpoint.sampled));
    append(rank.sending, endpoint.sending, origin);
    append(rank.waiting, endpoint.waiting, origin);
    rank.groups.insert(rank.groups.end(), endpoint.groups.begin(), endpoint.groups.end());
    for (const GroupActivity& group : endpoint.groups) {
      if (&group == main && group.is_successor && !group.has_job_ranks) rank.regrouped = origin + seconds(group.opened);
    }
    rank.expects_data |= endpoint.expects_data && !endpoint.is_closed && !of_groups.contains(endpoint.id);
    rank.has_failed_call |= endpoint.has_failed_call;
    if (!endpoint.failure.empty() && (rank.failure.empty() || origin + seconds(endpoint.failed) > rank.failed)) {
      rank.failure = endpoint.failure;
      rank.failed = origin + seconds(endpoint.failed);
    }
  }
  std::ranges::stable_sort(rank.sending, {}, &Span::start);
  std::ranges::stable_sort(rank.waiting, {}, &Span::start);
}

void read_flows(Job& job) {
  std::map<std::pair<size_t, size_t>, Flow> flows;
  each_flow(job.ranks, [&](const Place& from, const Place& to, const PeerActivity& peer) {
    Flow& flow = flows.try_emplace({from.process, to.process}, Flow{from.process, to.process}).first->second;
    flow.bytes += count(peer.recent.delivered);
    // A few of an overflow's losses pass for stray ones by chance.
    if (peer.recent.lost_without_queue * 3 >= peer.recent.retransmitted)
      flow.lost += count(peer.recent.lost_without_queue);
    flow.busy = std::max(flow.busy, to_seconds(peer.recent.busy));  // Shards send side by side.
    flow.contested = std::max(flow.contested, to_seconds(peer.recent.contested));
    flow.queue_there = std::max(flow.queue_there, to_seconds(peer.recent.queue_there));
    flow.queue_back = std::max(flow.queue_back, to_seconds(peer.recent.queue_back));
    flow.round_trip = std::max(flow.round_trip, to_seconds(peer.round_trip));
    flow.noise = std::max(flow.noise, to_seconds(peer.noise));
    flow.is_silent |= peer.is_silent;
    flow.has_unread |= peer.has_unread;
    flow.is_delivering |= peer.is_delivering;
    Rank& sender = job.ranks[from.process];
    sender.nic_rate = std::max(sender.nic_rate, peer.nic_rate.bytes_per_second());
    job.ranks[to.process].address = peer.address;  // Its own may be a wildcard.
  });
  for (const auto& [ends, flow] : flows) job.flows.push_back(flow);
}

/// Shrinking or growing renumbers a job, so a number from another generation would name the wrong process.
void keep_last_generation(std::vector<Rank>& ranks) {
  const Rank& newest = *std::ranges::max_element(ranks, {}, &Rank::regrouped);
  const double began = newest.regrouped;
  if (std::isinf(began)) return;
  const GroupActivity& last = *telemetry::main_group(*newest.snapshot);
  const auto is_member = [&last](const Rank& rank) { return rank.group(last.id) != nullptr; };
  // Until every member has said that it is one, any other process may be a member whose file is out of date.
  if (std::ranges::count_if(ranks, is_member) >= last.size) {
    std::erase_if(ranks, [&](const Rank& rank) {
      return !is_member(rank) &&
             (!rank.is_running() || std::ranges::all_of(rank.groups, &GroupActivity::is_over) || rank.written < began);
    });
  }
  for (Rank& rank : ranks) {
    if (!is_member(rank)) rank.number = -1;
  }
}

/// A process has been replaced if another with its rank, or else its address, has started since it last wrote.
void drop_replaced(std::vector<Rank>& ranks) {
  const auto seat = [](const Rank& rank) {
    const auto& endpoints = rank.snapshot->endpoints;
    if (rank.number >= 0) return fmt::format("{} {}", rank.snapshot->process.job, rank.number);
    if (endpoints.empty()) return std::to_string(rank.snapshot->process.instance);
    return fmt::format("{} {}", rank.snapshot->process.network, endpoints.front().address);
  };
  std::map<std::string, double> last_starts;
  for (const Rank& rank : ranks) {
    double& last = last_starts.try_emplace(seat(rank), rank.started).first->second;
    last = std::max(last, rank.started);
  }
  std::erase_if(ranks,
                [&](const Rank& rank) { return last_starts[seat(rank)] > std::max(rank.written, rank.started); });
}

/// Whether a flow leads between a job with groups and a process of another name without any, such as a checkpoint
/// server.
bool is_service(const Snapshot& one, const Snapshot& other) {
  const auto has_groups = [](const Snapshot& each) {
    return std::ranges::any_of(each.endpoints,
                               [](const EndpointActivity& endpoint) { return !endpoint.groups.empty(); });
  };
  return one.process.job != other.process.job && has_groups(one) != has_groups(other) && one.process.is_job_named &&
         other.process.is_job_named;
}

/// Processes form a job if one sends to another, or they share a group. Such sets form one job if a launcher has given
/// them one name, and their ranks differ. Neither a group nor a name joins processes that never ran together.
std::vector<std::vector<Rank>> sort_into_jobs(std::vector<Rank> ranks) {
  std::ranges::stable_sort(ranks, {}, &Rank::started);
  Partition jobs(ranks.size());
  each_flow(ranks, [&](const Place& from, const Place& to, const PeerActivity&) {
    if (!is_service(*ranks[from.process].snapshot, *ranks[to.process].snapshot)) jobs.join(from.process, to.process);
  });
  const auto lived_until = [](const Rank& rank) {
    return rank.written + (rank.snapshot->has_ended ? 0 : to_seconds(telemetry::kIdleInterval));
  };
  std::map<std::pair<uint64_t, std::string>, size_t> last_members;  // Jobs on other hosts may have the same addresses.
  for (size_t index = 0; index < ranks.size(); ++index) {
    for (const EndpointActivity& endpoint : ranks[index].snapshot->endpoints) {
      for (const GroupActivity& group : endpoint.groups) {
        const telemetry::ProcessIdentity& process = ranks[index].snapshot->process;
        const std::pair key(group.id, process.is_job_named ? process.job : "");
        const size_t last = std::exchange(last_members.try_emplace(key, index).first->second, index);
        if (ranks[index].started <= lived_until(ranks[last])) jobs.join(last, index);
      }
    }
  }
  std::map<size_t, size_t> places;
  std::vector<std::vector<Rank>> sets;
  for (size_t index = 0; index < ranks.size(); ++index) {
    const auto [place, is_new] = places.try_emplace(jobs.root(index), sets.size());
    (is_new ? sets.emplace_back() : sets[place->second]).push_back(ranks[index]);
  }

  struct Run {
    size_t job;
    double until;
    std::set<int> numbers;
  };
  std::map<std::string, Run> last_runs;
  std::vector<std::vector<Rank>> merged;
  for (const std::vector<Rank>& set : sets) {
    const telemetry::ProcessIdentity& first = set.front().snapshot->process;
    const auto [entry, is_new] = last_runs.try_emplace(first.job);
    Run& run = entry->second;
    const auto is_taken = [&run](const Rank& rank) { return rank.number >= 0 && run.numbers.contains(rank.number); };
    if (is_new || !first.is_job_named || set.front().started > run.until || std::ranges::any_of(set, is_taken)) {
      run = {merged.size(), set.front().started};
      merged.emplace_back();
    }
    for (const Rank& rank : set) {
      run.until = std::max(run.until, lived_until(rank));
      run.numbers.insert(rank.number);
      merged[run.job].push_back(rank);
    }
  }
  return merged;
}

void drop_earlier_runs(std::vector<Job>& jobs) {
  const auto started = [](const Job& job) { return std::ranges::min_element(job.ranks, {}, &Rank::started)->started; };
  // A transfer inherits its job's name, but is no later run of it. Nor is a namesake of a program on other hosts.
  const auto series = [](const Job& job) {
    const Rank& first = job.ranks.front();
    const bool has_ranks = !first.groups.empty() || (job.ranks.size() > 1 && job.ranks.back().number > 0);
    const telemetry::ProcessIdentity& process = first.snapshot->process;
    return std::tuple(job.name, has_ranks,
                      process.is_job_named && !telemetry::has_local_name(process) ? "" : process.host);
  };
  std::map<std::tuple<std::string, bool, std::string>, double> last_starts;
  for (const Job& job : jobs) {
    double& last = last_starts.try_emplace(series(job), started(job)).first->second;
    last = std::max(last, started(job));
  }
  std::erase_if(jobs, [&](const Job& job) {
    return !job.is_running() && last_starts[series(job)] > std::max(job.written(), started(job));
  });
}

std::vector<Job> jobs_of_one_user(std::vector<Rank> all, Duration now) {
  constexpr size_t kMaxName = 256;
  std::vector<Job> jobs;
  for (std::vector<Rank>& ranks : sort_into_jobs(std::move(all))) {
    const std::vector<double> corrections = clock_corrections(ranks, now);
    for (size_t index = 0; index < ranks.size(); ++index) read_endpoints(ranks[index], corrections[index], now);
    keep_last_generation(ranks);
    drop_replaced(ranks);
    std::ranges::stable_sort(ranks, {}, &Rank::number);
    std::string name = printable(ranks.front().snapshot->process.job.substr(0, kMaxName));
    read_flows(jobs.emplace_back(Job{std::move(name), std::move(ranks)}));
  }
  drop_earlier_runs(jobs);
  return jobs;
}

}  // namespace

double Job::unawaited_part() const {
  double all = 0, unawaited = 0;
  for (const Rank& rank : ranks) {
    for (const EndpointActivity& endpoint : rank.snapshot->endpoints) {
      all += static_cast<double>(endpoint.collectives);
      unawaited += static_cast<double>(endpoint.unawaited);
    }
  }
  return unawaited / std::max(all, 1.0);
}

std::string printable(std::string_view text) {
  const std::string quoted = fmt::format("{:?}", text);
  std::string plain;
  for (size_t at = 1; at + 1 < quoted.size(); ++at) {
    if (quoted[at] == '\\' && (quoted[at + 1] == '"' || quoted[at + 1] == '\\')) ++at;
    plain += quoted[at];
  }
  return plain;
}

std::vector<Job> find_jobs(std::span<const Snapshot> snapshots, Duration now) {
  std::map<uint32_t, std::vector<Rank>> by_user;
  for (const Snapshot& snapshot : snapshots) {
    by_user[snapshot.user].push_back({.snapshot = &snapshot,
                                      .number = telemetry::rank_of(snapshot),
                                      .started = from_now(snapshot, snapshot.started, now),
                                      .written = from_now(snapshot, snapshot.written, now)});
  }
  std::vector<Job> jobs;
  for (auto& [user, ranks] : by_user)
    std::ranges::move(jobs_of_one_user(std::move(ranks), now), std::back_inserter(jobs));
  // Of jobs with one name, the first keeps it. So the reader's own come first, and then those that run.
  std::ranges::stable_sort(jobs, {}, [reader = ::geteuid()](const Job& job) {
    return std::tuple(std::string_view(job.name), job.user() != reader, !job.is_running());
  });
  std::map<std::string, int> uses;
  for (Job& job : jobs) {
    while (++uses[job.name] > 1) job.name += fmt::format("#{}", uses[job.name]);
  }
  return jobs;
}

}  // namespace taketurns::status
