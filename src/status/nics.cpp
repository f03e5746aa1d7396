// Hosts whose flows are slower, or lose more, than the rest of their job's.
#include <fmt/format.h>

#include <map>
#include <set>

#include "status/findings.h"
#include "status/relation.h"

namespace taketurns::status {
namespace {

using Kind = Finding::Kind;

// A flow that has carried less, or so small a part of the largest, has measured neither a rate nor its loss.
constexpr double kMinBytes = 1e6;
constexpr double kMinPartOfLargest = 0.2;
constexpr double kMinLoss = 0.003;
constexpr double kMinLostBytes = 30e3;
// A slow flow has at most this part of the rate of the job's faster ones.
constexpr double kMaxRatePart = 0.65;
// In less time, in seconds, one hiccup of a host can make a path look slow.
constexpr double kMinBusyOfSlow = 0.5;
// More faulty hosts than this point to a link that they share.
constexpr size_t kMaxFaultyHosts = 8;
// A path leaves the site if its round trip is longer than the job's shortest by this factor, and by these seconds.
constexpr double kFarFactor = 3;
constexpr double kFarExcess = 0.003;
// With headers and acks, a NIC carries at most this many times its job's payload.
constexpr double kMaxTrafficOfItsOwn = 1.35;
// A path that has competed with TCP for this part of its time has a neighbour.
constexpr double kContestedPart = 0.5;

struct Path {
  double rate() const { return bytes / busy; }

  size_t from;  // Each host is known by its first rank.
  size_t to;
  double bytes = 0;
  double lost = 0;
  double busy = 0;
  double contested = 0;  // This is a part of `busy`, and the next two are means over it.
  double queue_there = 0;
  double queue_back = 0;
};

class Hosts {
 public:
  explicit Hosts(const Job& job) : job_(job) {
    std::map<std::pair<std::string, uint64_t>, size_t> firsts;
    for (const Rank& rank : job.ranks) {
      const telemetry::ProcessIdentity& process = rank.snapshot->process;
      hosts_.push_back(firsts.try_emplace({process.host, process.network}, hosts_.size()).first->second);
    }
    // Ranks that use the network within one host stand for hosts themselves, as in the lab.
    for (size_t index = 0; firsts.size() == 1 && index < hosts_.size(); ++index) hosts_[index] = index;
  }

  /// The paths within each site. The way between sites is slower or loses more with no NIC at fault.
  std::map<uint64_t, std::vector<Path>> busy_paths() const {
    double shortest = HUGE_VAL;
    for (const Flow& flow : job_.flows) {
      if (hosts_[flow.from] != hosts_[flow.to] && flow.round_trip > 0) shortest = std::min(shortest, flow.round_trip);
    }
    std::map<std::pair<size_t, size_t>, Path> by_ends;
    double largest = 0;
    for (const Flow& flow : job_.flows) {
      const size_t from = hosts_[flow.from], to = hosts_[flow.to];
      if (from == to || flow.busy <= 0 || !job_.ranks[flow.from].is_running()) continue;
      const bool is_far = flow.round_trip > std::max(kFarFactor * shortest, shortest + kFarExcess);
      if (is_far || job_.ranks[from].site != job_.ranks[to].site) continue;
      Path& path = by_ends.try_emplace({from, to}, Path{from, to}).first->second;
      largest = std::max(largest, path.bytes += flow.bytes);
      path.lost += flow.lost;
      if (flow.busy <= path.busy) continue;
      path.busy = flow.busy;
      path.contested = flow.contested / flow.busy;
      path.queue_there = flow.queue_there / flow.busy;
      path.queue_back = flow.queue_back / flow.busy;
    }
    std::map<uint64_t, std::vector<Path>> by_site;
    for (const auto& [ends, path] : by_ends) {
      if (path.bytes >= std::max(kMinBytes, kMinPartOfLargest * largest))
        by_site[job_.ranks[path.from].site].push_back(path);
    }
    return by_site;
  }

  /// The rate that the host's ranks have lately reached in a tenth of their sending.
  double good_rate(size_t host) const {
    std::vector<std::pair<double, double>> rates;
    for (const size_t rank : ranks_on({host})) {
      for (const Span& span : job_.ranks[rank].sending) {
        if (span.busy > 0 && span.end > -kJudged) rates.emplace_back(span.bytes / span.busy, span.busy);
      }
    }
    return weighted_quantile(rates, 0.9);
  }

  /// Whether the host's NIC carries much more than the job's ranks there do.
  bool has_other_traffic(size_t host) const {
    Rate own;
    for (const size_t rank : ranks_on({host})) own = own + job_.ranks[rank].snapshot->nic_load.own;
    return job_.ranks[host].snapshot->nic_load.busiest > own * kMaxTrafficOfItsOwn;
  }

  /// Whether what the two send meets one queue, which then lies beyond their own links.
  bool share_a_queue(size_t host, size_t other, const History& history) const {
    const Sending first({&job_.ranks[host]}, 1), second({&job_.ranks[other]}, 1);
    return relate(Samples(history, first), Samples(history, second), SIZE_MAX) == Relation::one_queue;
  }

  std::string name(size_t host) const {
    const Rank& rank = job_.ranks[host];
    return printable(
        fmt::format("{} ({})", rank.snapshot->process.host, rank.address.substr(0, rank.address.rfind(':'))));
  }

  std::vector<size_t> ranks_on(const std::vector<size_t>& hosts) const {
    std::vector<size_t> ranks;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      if (std::ranges::count(hosts, hosts_[index]) > 0) ranks.push_back(index);
    }
    return ranks;
  }

 private:
  const Job& job_;
  std::vector<size_t> hosts_;  // By rank.
};

/// The hosts that are at one end of every path. There are two if the paths all join the same pair.
std::vector<size_t> common_ends(const std::vector<Path>& paths) {
  if (paths.empty()) return {};
  std::vector<size_t> ends{paths.front().from, paths.front().to};
  for (const Path& path : paths) std::erase_if(ends, [&](size_t end) { return end != path.from && end != path.to; });
  return ends;
}

/// Parts the paths into few sets, each of which has a host at one end of all its paths.
std::vector<std::vector<Path>> by_common_host(std::vector<Path> paths) {
  std::vector<std::vector<Path>> sets;
  while (!paths.empty()) {
    if (sets.size() == kMaxFaultyHosts) return {};
    std::map<size_t, std::vector<Path>> by_end;
    for (const Path& path : paths) {
      for (const size_t end : {path.from, path.to}) by_end[end].push_back(path);
    }
    const auto most = std::ranges::max_element(by_end, {}, [](const auto& entry) { return entry.second.size(); });
    sets.push_back(most->second);
    std::erase_if(paths, [&](const Path& path) { return path.from == most->first || path.to == most->first; });
  }
  return sets;
}

Finding blame(const Job& job, const Hosts& hosts, Kind kind, const std::vector<size_t>& ends,
              const std::string& fault) {
  const std::vector<size_t> ranks = hosts.ranks_on(ends);
  if (ends.size() == 1) {
    return {kind, ranks,
            fmt::format("The NIC or link of {} {}. It serves {}.", hosts.name(ends[0]), fault, name_ranks(job, ranks))};
  }
  return {kind, ranks,
          fmt::format("The path from {} to {} {}. The fault is in the NIC of either host, or between them.",
                      hosts.name(ends[0]), hosts.name(ends[1]), fault)};
}

std::vector<Finding> find_lossy(const Job& job, const Hosts& hosts, std::vector<Path> paths, size_t most_ends) {
  const auto loss = [](const Path& path) { return path.lost >= kMinLostBytes ? path.lost / path.bytes : 0; };
  std::ranges::sort(paths, std::greater(), loss);
  const double worst = paths.empty() ? 0 : loss(paths.front());
  if (worst < kMinLoss) return {};
  // Healthy paths lose a little too, so only the worst are asked for their common hosts.
  const auto mild = std::ranges::find_if(paths, [&](const Path& path) { return loss(path) < worst / 4; });
  std::vector<Finding> findings;
  for (const std::vector<Path>& lossy : by_common_host({paths.begin(), mild})) {
    const std::vector<size_t> ends = common_ends(lossy);
    const double own = loss(lossy.front());
    if (ends.size() > most_ends || own < std::max(kMinLoss, worst / 2)) continue;
    findings.push_back(blame(job, hosts, Kind::lossy_nic, ends,
                             fmt::format("loses at least {:.1f}% of its packets", 100 * own / (1 + own))));
    std::erase_if(paths, [&](const Path& path) {
      return std::ranges::all_of(ends, [&](size_t end) { return end == path.from || end == path.to; });
    });
  }
  Path rest{};
  for (const Path& path : paths) {
    rest.bytes += path.bytes;
    rest.lost += path.lost;
  }
  if (rest.lost > worst / 4 * rest.bytes || (paths.empty() && findings.size() > 1)) findings.clear();
  return findings;
}

std::string rate_text(double bytes_per_second) { return to_string(Rate::bytes_per_second(bytes_per_second)) + "/s"; }

/// The host at which a slow path has its queue, if that shows: the acks of its fast paths then wait there too. A link
/// between racks slows the same paths of a ring, and delays no fast path's acks.
std::optional<size_t> host_with_queue(const Path& slow, std::span<const Path> fast) {
  constexpr double kPartOfQueue = 0.4, kTimesUsual = 2;
  const auto shares_the_port = [&](const Path& path) { return path.to == slow.from || path.from == slow.to; };
  double usual = HUGE_VAL;
  const Path* worst = nullptr;
  for (const Path& path : fast) {
    usual = std::min(usual, path.queue_back);
    if (shares_the_port(path) && (worst == nullptr || path.queue_back > worst->queue_back)) worst = &path;
  }
  if (worst == nullptr || worst->queue_back <= kTimesUsual * usual + kPartOfQueue * slow.queue_there)
    return std::nullopt;
  return worst->to == slow.from ? slow.from : slow.to;
}

/// The host whose own link explains these slow paths, which have an end in common.
std::optional<size_t> slow_host(const std::vector<Path>& slow, std::span<const Path> fast) {
  const std::vector<size_t> ends = common_ends(slow);
  const std::optional<size_t> host = ends.size() == 1 ? ends.front() : host_with_queue(slow.front(), fast);
  for (const Path& path : slow) {
    const auto runs_beside = [&](const Path& other) {
      return path.from == host ? other.from == host : other.to == host;
    };
    if (path.contested > kContestedPart || std::ranges::any_of(fast, runs_beside)) return std::nullopt;
  }
  return host;
}

std::vector<Finding> find_slow(const Job& job, const History& history, const Hosts& hosts,
                               const std::vector<Path>& paths) {
  std::vector<Path> sorted = paths;
  std::ranges::sort(sorted, {}, &Path::rate);
  // The slow paths are those below the widest gap between two rates.
  size_t count = 0;
  double narrowest = kMaxRatePart;
  for (size_t index = 1; index < sorted.size(); ++index) {
    const double part = sorted[index - 1].rate() / sorted[index].rate();
    if (part < narrowest) std::tie(narrowest, count) = std::pair(part, index);
  }
  // A host with many peers divides its rate among them, so the sums at a path's busier end must differ too.
  std::map<size_t, Path> sent, received;
  for (const Path& path : paths) {
    for (Path* sum : {&sent[path.from], &received[path.to]}) {
      sum->bytes += path.bytes;
      sum->busy = std::max(sum->busy, path.busy);
    }
  }
  const std::span<const Path> fast = std::span(sorted).subspan(count);
  if (count == 0) return {};
  std::vector<double> others, good_rates;
  std::set<size_t> fast_senders;
  for (const Path& path : fast) {
    others.push_back(std::max(path.rate(), sent[path.from].rate()));
    if (fast_senders.insert(path.from).second) good_rates.push_back(hosts.good_rate(path.from));
  }
  std::vector<Finding> findings;
  const std::vector<std::vector<Path>> sets = by_common_host({sorted.begin(), sorted.end() - std::ssize(fast)});
  for (const std::vector<Path>& slow : sets) {
    const std::optional<size_t> host = slow_host(slow, fast);
    if (!host || hosts.has_other_traffic(*host)) continue;
    const auto shares_its_queue = [&](const std::vector<Path>& rest) {
      const std::optional<size_t> other = slow_host(rest, fast);
      return other && other != host && hosts.share_a_queue(*host, *other, history);
    };
    const double limit = kMaxRatePart * median(others);
    std::vector<double> own(slow.size());
    std::ranges::transform(slow, own.begin(),
                           [&](const Path& path) { return (path.from == host ? sent : received)[*host].rate(); });
    // A slow NIC is never fast. Traffic that writes no files here lets a path be fast now and then.
    const auto is_fast_at_times = [&](const Path& path) {
      return path.bytes == sent[path.from].bytes &&
             hosts.good_rate(path.from) > std::max(limit, kMaxRatePart * median(good_rates));
    };
    const double busy = std::ranges::max(slow, {}, &Path::busy).busy;
    if (median(own) > limit || busy < kMinBusyOfSlow || std::ranges::any_of(slow, is_fast_at_times)) continue;
    if (std::ranges::any_of(sets, shares_its_queue)) continue;
    findings.push_back(blame(job, hosts, Kind::slow_nic, {*host},
                             fmt::format("is slow: it carries {}, and the job's others {}", rate_text(median(own)),
                                         rate_text(median(others)))));
  }
  return findings;
}

/// A link that has negotiated a low rate says so itself.
std::vector<Finding> find_stated_slow(const Job& job, const Hosts& hosts, const std::vector<Path>& paths) {
  std::set<std::pair<double, size_t>> rates;
  for (const Path& path : paths) {
    if (job.ranks[path.from].nic_rate > 0) rates.emplace(job.ranks[path.from].nic_rate, path.from);
  }
  if (rates.empty()) return {};
  const double usual = std::next(rates.begin(), std::ssize(rates) / 2)->first;
  std::vector<Finding> findings;
  for (const auto& [rate, host] : rates) {
    if (rate > kMaxRatePart * usual) break;
    findings.push_back(blame(
        job, hosts, Kind::slow_nic, {host},
        fmt::format("is slow: its rate is {}, and that of the job's others {}", rate_text(rate), rate_text(usual))));
  }
  return findings;
}

}  // namespace

std::vector<Finding> find_bad_nics(const Job& job, const Traffic& traffic) {
  const Hosts hosts(job);
  std::vector<Finding> findings;
  for (const auto& [site, paths] : hosts.busy_paths()) {
    std::ranges::move(find_lossy(job, hosts, paths, traffic.may_be_slowed ? 1 : 2), std::back_inserter(findings));
    std::vector<Finding> slow = find_stated_slow(job, hosts, paths);
    if (slow.empty() && !traffic.may_be_slowed) slow = find_slow(job, traffic.history, hosts, paths);
    std::ranges::move(slow, std::back_inserter(findings));
  }
  return findings;
}

}  // namespace taketurns::status
