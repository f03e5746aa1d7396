// A snapshot's Prometheus form. The rules and the dashboard in monitoring/ use these metrics.
#include <algorithm>
#include <map>
#include <optional>

#include "telemetry/label.h"
#include "telemetry/waits.h"

namespace taketurns::telemetry {
namespace {

constexpr size_t kMaxPeers = 6;
constexpr size_t kMaxAwaited = 2;

double number(Bytes size) { return static_cast<double>(size.count()); }
double number(Duration time) { return to_seconds(time); }
double number(std::integral auto count) { return static_cast<double>(count); }

std::string rank_text(int rank) { return rank < 0 ? "" : std::to_string(rank); }

/// An excluded process has no rank, since its old number may now be another's.
int present_rank(const Snapshot& snapshot) {
  const GroupActivity* main = main_group(snapshot);
  return main != nullptr && main->is_excluded ? -1 : rank_of(snapshot);
}

std::string without_port(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

/// Those that are silent come first, then those that lose packets, and then the busiest.
std::vector<PeerActivity> notable_peers(const Snapshot& snapshot) {
  std::map<uint64_t, PeerActivity> by_endpoint;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    for (const PeerActivity& peer : endpoint.peers) {
      const auto [known, is_new] = by_endpoint.try_emplace(peer.endpoint, peer);
      if (is_new) continue;
      known->second.total += peer.total;
      known->second.is_silent |= peer.is_silent;
      known->second.rank = std::max(known->second.rank, peer.rank);
    }
  }
  std::vector<PeerActivity> peers;
  peers.reserve(by_endpoint.size());
  for (auto& [id, peer] : by_endpoint) peers.push_back(std::move(peer));
  std::ranges::stable_sort(peers, std::greater(), [](const PeerActivity& peer) {
    return std::tuple(peer.is_silent, peer.total.retransmitted > peer.total.delivered * 0.005, peer.total.delivered);
  });
  // A peer that has restarted has the labels of its predecessor.
  std::vector<PeerActivity> chosen;
  for (const PeerActivity& peer : peers) {
    if (chosen.size() < kMaxPeers && std::ranges::count(chosen, peer.address, &PeerActivity::address) == 0)
      chosen.push_back(peer);
  }
  return chosen;
}

/// What tells the job from others of its name, if no launcher has made that unique: its host or its first large group.
std::string run_of(const Snapshot& snapshot) {
  if (snapshot.process.is_job_named) return has_local_name(snapshot.process) ? snapshot.process.host : "";
  const GroupActivity* first = nullptr;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    for (const GroupActivity& group : endpoint.groups) {
      if (first == nullptr || std::pair(-group.size, group.opened) < std::pair(-first->size, first->opened))
        first = &group;
    }
  }
  // All ranks must have the same. Without a launcher's count, a group of two may be one link of a pipeline.
  const int whole = snapshot.process.launched > 1 ? snapshot.process.launched : 3;
  return first == nullptr || first->size < whole ? "" : fmt::format("{:x}", first->id);
}

struct Gauges {
  /// By what is awaited: a rank's number, "any" rank, one of a "subgroup", or "data" that need not be due yet.
  std::map<std::string, Duration> waits;
  Duration current_wait{};
  int peers = 0;
  int silent_peers = 0;
};

Gauges gauges_of(const Snapshot& snapshot) {
  Gauges all;
  const GroupActivity* main = main_group(snapshot);
  for (const Wait& wait : waits_of(snapshot)) {
    if (wait.is_spare) continue;
    const bool names_rank = wait.peer >= 0 && (wait.group == main || wait.group->has_job_ranks);
    const bool is_in_subgroup = wait.group != nullptr && main != nullptr && wait.group->size < main->size;
    const char* const unnamed = is_in_subgroup ? "subgroup" : "any";
    Duration& length = all.waits[names_rank && all.waits.size() < kMaxAwaited ? std::to_string(wait.peer) : unnamed];
    length = std::max(length, wait.length);
  }
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    if (endpoint.is_closed || snapshot.has_ended) continue;
    const bool has_begun = !endpoint.sending.empty() || endpoint.received > Bytes();
    if (endpoint.expects_data && has_begun && is_rank_without_groups(snapshot)) all.waits["data"] = kForever;
    for (const PeerActivity& peer : endpoint.peers) {
      ++all.peers;
      all.silent_peers += peer.is_silent ? 1 : 0;
    }
  }
  for (auto& [awaited, length] : all.waits) {
    length = std::min(length, time_without_work(snapshot));
    all.current_wait = std::max(all.current_wait, length);
  }
  return all;
}

Duration time_since_sending(const Snapshot& snapshot) {
  std::optional<Duration> least;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    if (endpoint.sending.empty()) continue;
    const Duration time = endpoint.sampled - endpoint.sending.back().end + snapshot.written - endpoint.sampled_unix;
    least = std::min(least.value_or(time), time);
  }
  return std::max(least.value_or(Duration()), Duration());
}

}  // namespace

std::string to_textfile(const Snapshot& snapshot) {
  const ProcessIdentity& process = snapshot.process;
  // Prometheus keeps the label `job` for the target that it scrapes.
  const std::string labels =
      fmt::format("{},{},{},{},{},{}", label("training_job", process.job), label("run", run_of(snapshot)),
                  label("rank", rank_text(present_rank(snapshot))), label("host", process.host),
                  label("pid", std::to_string(process.pid)),
                  label("process", fmt::format("{}-{:08x}", process.pid, process.instance)));
  std::string text;
  // Never change a help text. node_exporter drops the series of all files whose text differs from the first one's.
  const auto begin_family = [&text](std::string_view name, std::string_view help) {
    text += fmt::format("# HELP taketurns_{0} {1}\n# TYPE taketurns_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  };
  const auto add = [&](std::string_view name, auto value, std::string_view help) {
    begin_family(name, help);
    text += fmt::format("taketurns_{}{{{}}} {}\n", name, labels, number(value));
  };

  EndpointActivity sum = snapshot.retired;
  for (const EndpointActivity& endpoint : snapshot.endpoints) add_counters(sum, endpoint);
  const Gauges now = gauges_of(snapshot);
  add("rank_running", !snapshot.has_ended, "0 once the process has closed its endpoints or exited.");
  add("rank_written_timestamp_seconds", snapshot.written + snapshot.folder_clock_lead, "When this file was written.");
  add("rank_sent_bytes_total", sum.total.delivered, "Payload delivered over the network.");
  add("rank_received_bytes_total", sum.received, "Payload handed to the application.");
  add("rank_retransmitted_bytes_total", sum.total.retransmitted, "Payload sent again.");
  add("rank_sending_seconds_total", sum.total.busy, "Time with data on its way over the network.");
  add("rank_idle_seconds", time_since_sending(snapshot), "Time since it last had any.");
  add("rank_bursts_total", sum.bursts, "Bursts completed.");
  add("rank_lost_seconds_total", sum.time_lost, "Time that bursts took beyond their time at the best rate.");
  add("rank_collectives_total", sum.collectives, "Collectives completed.");
  add("rank_unawaited_collectives_total", sum.unawaited, "Those that the application mostly did not wait for.");
  add("rank_waiting_seconds_total", sum.waited, "Time in the operations of groups. A straggler has the least.");
  add("rank_current_wait_seconds", now.current_wait, "Age of the operation that it waits for now.");
  add("rank_inactive_seconds", time_without_work(snapshot), "Time since a call succeeded or data was delivered.");
  add("rank_peers", now.peers, "Endpoints that it has lately sent to.");
  add("rank_silent_peers", now.silent_peers, "Those that do not answer.");
  add("rank_nics_down", sum.nics_down, "Named interfaces that do not work.");
  add("rank_timer_lateness_seconds", sum.timer_lateness, "How late timers have lately run.");
  add("rank_rejected_packets_total", sum.packets_rejected, "Packets that were malformed, replayed or had another key.");

  if (!now.waits.empty()) begin_family("rank_awaiting_seconds", "For how long it has been held up by that rank.");
  for (const auto& [awaited, length] : now.waits) {
    text +=
        fmt::format("taketurns_rank_awaiting_seconds{{{},{}}} {}\n", labels, label("awaited", awaited), number(length));
  }

  const std::vector<PeerActivity> peers = notable_peers(snapshot);
  const auto add_for_peers = [&](std::string_view name, const auto& value_of, std::string_view help) {
    if (!peers.empty()) begin_family(name, help);
    for (const PeerActivity& peer : peers) {
      text += fmt::format("taketurns_{}{{{},{},{},{}}} {}\n", name, labels, label("peer_rank", rank_text(peer.rank)),
                          label("peer_host", without_port(peer.address)), label("peer", peer.address),
                          number(value_of(peer)));
    }
  };
  using Peer = const PeerActivity&;
  add_for_peers(
      "peer_sent_bytes_total", [](Peer peer) { return peer.total.delivered; }, "Payload delivered to it.");
  add_for_peers(
      "peer_lost_bytes_total", [](Peer peer) { return peer.total.lost_without_queue; },
      "Payload lost on the way to it, other than behind a full queue.");
  add_for_peers(
      "peer_sending_seconds_total", [](Peer peer) { return peer.total.busy; }, "Time with data on its way to it.");
  add_for_peers(
      "peer_silent", [](Peer peer) { return peer.is_silent; }, "1 while it does not answer.");
  return text;
}

}  // namespace taketurns::telemetry
