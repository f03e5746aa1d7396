// Hosts whose flows are slower, or lose more, than the rest of their job's.
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "status/findings.h"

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

struct Path {
  double rate() const { return bytes / busy; }

  size_t from;  // Each host is known by its first rank.
  size_t to;
  double bytes = 0;
  double lost = 0;
  double busy = 0;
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

  std::vector<Path> busy_paths() const {
    std::map<std::pair<size_t, size_t>, Path> by_ends;
    double largest = 0;
    for (const Flow& flow : job_.flows) {
      const size_t from = hosts_[flow.from], to = hosts_[flow.to];
      if (from == to || flow.busy <= 0 || !job_.ranks[flow.from].is_running()) continue;
      Path& path = by_ends.try_emplace({from, to}, Path{from, to}).first->second;
      largest = std::max(largest, path.bytes += flow.bytes);
      path.lost += flow.lost;
      path.busy = std::max(path.busy, flow.busy);
    }
    std::vector<Path> paths;
    for (const auto& [ends, path] : by_ends) {
      if (path.bytes >= std::max(kMinBytes, kMinPartOfLargest * largest)) paths.push_back(path);
    }
    return paths;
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

std::optional<Finding> find_lossy(const Job& job, const Hosts& hosts, std::vector<Path> paths, size_t most_ends) {
  const auto loss = [](const Path& path) { return path.lost >= kMinLostBytes ? path.lost / path.bytes : 0; };
  std::ranges::sort(paths, std::greater(), loss);
  const double worst = paths.empty() ? 0 : loss(paths.front());
  if (worst < kMinLoss) return std::nullopt;
  // Healthy paths lose a little too, so only the worst are asked for their common host.
  std::vector<Path> lossy;
  std::vector<size_t> ends;
  for (const Path& path : paths) {
    lossy.push_back(path);
    if (loss(path) < worst / 4 || common_ends(lossy).empty()) break;
    ends = common_ends(lossy);
  }
  Path rest{};
  for (const Path& path : paths) {
    if (std::ranges::all_of(ends, [&](size_t end) { return end == path.from || end == path.to; })) continue;
    rest.bytes += path.bytes;
    rest.lost += path.lost;
  }
  if (ends.size() > most_ends || rest.lost > worst / 4 * rest.bytes) return std::nullopt;
  return blame(job, hosts, Kind::lossy_nic, ends,
               fmt::format("loses {:.1f}% of its packets", 100 * worst / (1 + worst)));
}

std::string rate_text(double bytes_per_second) { return to_string(Rate::bytes_per_second(bytes_per_second)) + "/s"; }

std::optional<Finding> find_slow(const Job& job, const Hosts& hosts, const std::vector<Path>& paths, size_t most_ends) {
  std::vector<Path> sorted = paths;
  std::ranges::sort(sorted, {}, &Path::rate);
  // The slow paths are those below the widest gap between two rates.
  size_t count = 0;
  double narrowest = kMaxRatePart;
  for (size_t index = 1; index < sorted.size(); ++index) {
    const double part = sorted[index - 1].rate() / sorted[index].rate();
    if (part < narrowest) std::tie(narrowest, count) = std::pair(part, index);
  }
  const std::vector<Path> slow(sorted.begin(), sorted.begin() + static_cast<ptrdiff_t>(count));
  const std::vector<size_t> ends = common_ends(slow);
  if (ends.empty() || ends.size() > most_ends) return std::nullopt;
  // A host with many peers divides its rate among them, so the sums at a path's busier end must differ too.
  std::map<size_t, Path> sent, received;
  for (const Path& path : paths) {
    for (Path* sum : {&sent[path.from], &received[path.to]}) {
      sum->bytes += path.bytes;
      sum->busy = std::max(sum->busy, path.busy);
    }
  }
  std::vector<double> own, others;
  for (const Path& path : sorted) {
    const bool is_slow = own.size() < count;
    const double rate = !is_slow               ? std::max(path.rate(), sent[path.from].rate())
                        : path.from == ends[0] ? sent[ends[0]].rate()
                                               : received[ends[0]].rate();
    (is_slow ? own : others).push_back(rate);
  }
  if (median(own) > kMaxRatePart * median(others)) return std::nullopt;
  return blame(job, hosts, Kind::slow_nic, ends,
               fmt::format("is slow: it carries {}, and the job's others {}", rate_text(median(own)),
                           rate_text(median(others))));
}

/// A link that has negotiated a low rate says so itself.
std::optional<Finding> find_stated_slow(const Job& job, const Hosts& hosts, const std::vector<Path>& paths) {
  std::set<std::pair<double, size_t>> rates;
  for (const Path& path : paths) {
    if (job.ranks[path.from].nic_rate > 0) rates.emplace(job.ranks[path.from].nic_rate, path.from);
  }
  if (rates.size() < 2) return std::nullopt;
  const auto [least, host] = *rates.begin();
  const double next = std::next(rates.begin())->first;
  if (least > kMaxRatePart * next) return std::nullopt;
  return blame(
      job, hosts, Kind::slow_nic, {host},
      fmt::format("is slow: its rate is {}, and that of the job's others {}", rate_text(least), rate_text(next)));
}

}  // namespace

std::vector<Finding> find_bad_nics(const Job& job, bool meets_others) {
  const Hosts hosts(job);
  const std::vector<Path> paths = hosts.busy_paths();
  std::vector<Finding> findings;
  const std::optional<Finding> lossy = find_lossy(job, hosts, paths, meets_others ? 1 : 2);
  std::optional<Finding> slow = find_stated_slow(job, hosts, paths);
  if (!slow && !meets_others) slow = find_slow(job, hosts, paths, 2);
  if (lossy) findings.push_back(*lossy);
  if (slow) findings.push_back(*slow);
  return findings;
}

}  // namespace taketurns::status
