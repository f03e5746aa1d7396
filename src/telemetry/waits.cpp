#include "telemetry/waits.h"

#include <algorithm>

namespace taketurns::telemetry {
namespace {

constexpr int kFarBusier = 16;

std::vector<const GroupActivity*> groups_of(const Snapshot& snapshot) {
  std::vector<const GroupActivity*> groups;
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    if (endpoint.is_closed || snapshot.has_ended) continue;
    for (const GroupActivity& group : endpoint.groups) groups.push_back(&group);
  }
  return groups;
}

Duration time_without_calls(const std::vector<const GroupActivity*>& groups) {
  Bytes most;
  for (const GroupActivity* group : groups) most = std::max(most, group->is_over ? Bytes() : group->carried);
  Duration least = kForever;
  for (const GroupActivity* group : groups) {
    const bool is_light = static_cast<uint64_t>(group->carried.count() / kMaxHeartbeat.count()) <= group->successes;
    const bool is_aside = is_light && group->carried.count() < most.count() / kFarBusier;
    if (group->successes > 0 && !is_aside) least = std::min(least, group->since_success);
  }
  return least;
}

}  // namespace

std::vector<Wait> waits_of(const Snapshot& snapshot) {
  const std::vector<const GroupActivity*> groups = groups_of(snapshot);
  const Duration without_calls = time_without_calls(groups);
  std::vector<Wait> waits;
  const auto add = [&](Wait wait) {
    wait.is_spare |= without_calls < wait.length - kInterval;
    if (wait.length > Duration()) waits.push_back(wait);
  };
  for (const GroupActivity* group : groups) {
    add({group, Wait::Kind::collective, -1, group->collective_wait});
    for (const MessageWait& message : group->message_waits)
      add({group, Wait::Kind::message, message.peer, message.length, message.is_listening});
  }
  for (const RanksWait& wait : snapshot.outside_waits) {
    if (!snapshot.has_ended) add({.kind = Wait::Kind::outside, .length = wait.length, .outside = &wait});
  }
  return waits;
}

Duration time_without_work(const Snapshot& snapshot) {
  const std::vector<const GroupActivity*> groups = groups_of(snapshot);
  Duration least = std::min(time_without_calls(groups), snapshot.written - snapshot.started);
  if (groups.empty()) least = std::min(least, snapshot.without_traffic);
  for (const EndpointActivity& endpoint : snapshot.endpoints) {
    if (endpoint.is_closed) continue;
    if (std::ranges::any_of(endpoint.peers, &PeerActivity::is_delivering)) return {};
    const bool has_no_calls = groups.empty() || (snapshot.is_merged && endpoint.groups.empty());
    for (const Segment& segment : endpoint.sending) {
      if (has_no_calls && segment.delivered > Bytes()) least = std::min(least, endpoint.sampled - segment.end);
    }
  }
  return std::max(least, Duration());
}

bool is_rank_without_groups(const Snapshot& snapshot) {
  return snapshot.process.rank >= 0 && snapshot.process.launched > 1 &&
         (snapshot.is_merged || groups_of(snapshot).empty());
}

}  // namespace taketurns::telemetry
