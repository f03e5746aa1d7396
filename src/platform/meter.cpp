#include "platform/meter.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// With kMaxSegments, this keeps at least ten seconds of the busiest endpoint, in a file of some 30 KB.
constexpr Duration kMinSegment = 10ms;
// Long bursts are cut into about this many segments, so that the log holds several of them.
constexpr int kSegmentsInARun = 24;
constexpr Duration kMaxSegment = 100ms;
constexpr Duration kHistory = 120s;
constexpr Duration kHalfWindow = 15s;
// A loss is noticed and repaired within this long of the queue that caused it.
constexpr Duration kQueueMemory = 50ms;
// A longer time without an ack is a pause of either end, and says nothing of the path's rate.
constexpr Duration kMaxAckGap = 100ms;
constexpr size_t kMaxClosedGroups = 4;

}  // namespace

SegmentLog::SegmentLog() {
  while (segments_.size() < kMaxSegments) segments_.push_back({});
  segments_.clear();
}

void SegmentLog::update(Time now, int change, Bytes delivered, Duration queue, bool is_overlapped) {
  queue_ = queue;
  if (under_way_ > 0) extend(now, delivered);
  if (under_way_ == 0) busy_since_ = now;
  is_overlapped_ = is_overlapped;
  updated_ = now;
  under_way_ += change;
  assert(under_way_ >= 0);
}

void SegmentLog::add_past(Time now, Duration length) {
  if (under_way_ > 0 || length <= Duration()) return;
  update(std::max(updated_, now - length), 1);
  update(now, -1);
}

void SegmentLog::extend(Time now, Bytes delivered) {
  longest_run_ = std::max(longest_run_, now - busy_since_);
  const Duration length = std::clamp(longest_run_ / kSegmentsInARun, kMinSegment, kMaxSegment);
  const Duration elapsed = now - updated_;
  if (segments_.empty() || updated_ - segments_.back().start >= length || elapsed >= length) {
    if (segments_.size() == kMaxSegments) segments_.pop_front();
    segments_.push_back({.start = updated_});
    longest_run_ -= longest_run_ / 256;
  }
  Segment& last = segments_.back();
  last.end = now;
  last.busy += elapsed;
  last.delivered += delivered;
  if (is_overlapped_) last.overlapped += elapsed;
  if (elapsed > Duration())
    last.queue += from_seconds(to_seconds(queue_ - last.queue) * to_seconds(elapsed) / to_seconds(last.busy));
  total_ += elapsed;
}

std::vector<Segment> SegmentLog::recent(Time now) {
  if (under_way_ > 0) update(now, 0, {}, queue_, is_overlapped_);
  // The history ends with the last segment, so that it still shows how a long stall began.
  while (!segments_.empty() && segments_.front().end < segments_.back().end - kHistory) segments_.pop_front();
  std::vector<Segment> all(segments_.size());
  for (size_t index = 0; index < all.size(); ++index) all[index] = segments_[index];
  return all;
}

void Meter::on_flow(Flow& flow, const FlowReading& reading) {
  const Time now = clock_.now();
  if (flow.busy_streams > 0) flow.without_ack += now - flow.updated;
  const Duration queue = flow.without_ack > kMaxAckGap ? flow.without_ack : reading.queue;
  if (queue >= flow.high_queue || now - flow.high_queue_seen > kQueueMemory) {
    flow.high_queue = queue;
    flow.high_queue_seen = now;
  }
  const Bytes repeated = reading.retransmitted - std::exchange(flow.retransmitted, reading.retransmitted);
  const Duration gap = reading.delivered > Bytes() ? std::exchange(flow.without_ack, {}) : Duration();
  const Bytes stray =
      flow.stray_loss.update(reading.delivered > Bytes(), repeated, flow.high_queue >= queue_budget_ / 2);
  const Duration busy = gap <= kMaxAckGap ? gap : Duration();
  const TrafficCounts counts{.delivered = reading.delivered,
                             .retransmitted = repeated,
                             .lost_without_queue = stray,
                             .busy = busy,
                             .contested = reading.is_contested ? busy : Duration(),
                             .queue_there = from_seconds(to_seconds(reading.queue) * to_seconds(busy)),
                             .queue_back = from_seconds(to_seconds(reading.queue_back) * to_seconds(busy))};
  flow.unreported += counts;
  flow.updated = now;
  flow.busy_streams += reading.change;
  flow.has_paused |= flow.busy_streams == 0;
  total_ += counts;
  sending_.update(now, reading.change, reading.delivered, reading.queue, reading.is_overlapped);
}

void Meter::report(Flow& flow, const Address& address, PeerActivity peer) {
  if (peer.endpoint == 0) return;
  Peer& known = peers_[peer.endpoint];
  peer.rank = known.activity.rank;
  peer.is_delivering = !std::exchange(flow.has_paused, flow.busy_streams == 0) && flow.unreported.delivered > Bytes();
  peer.total = known.activity.total + std::exchange(flow.unreported, {});
  if (peer.clock_offset < Duration()) peer.clock_offset = known.activity.clock_offset;
  if (std::exchange(known.is_current, true)) {
    peer.has_unread |= known.activity.has_unread;
    peer.is_delivering |= known.activity.is_delivering;
  }
  known.activity = std::move(peer);
  known.address = address;
  known.reported = clock_.now();
}

Meter::Groups::iterator Meter::add_group(Group group) {
  std::ranges::sort(group.ranks);
  // The job has recovered from whatever failed before.
  if (const GroupActivity activity = group.describe(); activity.is_successor) {
    last_succession_ = activity.opened;
    recover(activity.opened);
  }
  on_news_();  // Its peers name this process by its rank here, and it may die soon.
  return groups_.insert(groups_.end(), std::move(group));
}

// A closed group still tells which rank this was, and who had died.
void Meter::remove_group(Groups::iterator group) noexcept {
  despite_exceptions([&] { closed_groups_.emplace_back(group->describe(), clock_.now()).first.is_over = true; });
  if (closed_groups_.size() > kMaxClosedGroups) closed_groups_.erase(closed_groups_.begin());
  groups_.erase(group);
}

std::vector<GroupActivity> Meter::current_groups() const {
  std::vector<GroupActivity> all;
  for (const Group& group : groups_) all.push_back(group.describe());
  for (auto closed = closed_groups_.rbegin(); closed != closed_groups_.rend(); ++closed) {
    const auto& [group, time] = *closed;
    if (std::ranges::count(all, group.id, &GroupActivity::id) > 0) continue;
    all.emplace_back(group).since_success += clock_.now() - time;
    all.back().is_outlived = last_recovery_ > time;
  }
  std::erase_if(all, [this](const GroupActivity& group) { return is_superseded(group); });
  return all;
}

// The largest group with a peer names it, since a smaller one may know only its own numbers.
void Meter::name_peers() {
  std::vector<const Group*> naming;
  for (const Group& group : groups_) {
    if (!is_superseded(group.describe())) naming.push_back(&group);
  }
  if (naming.empty()) return;
  std::ranges::stable_sort(naming, std::greater(), [](const Group* group) { return group->ranks.size(); });
  for (auto& [id, peer] : peers_) {
    peer.activity.rank = -1;
    for (const Group* group : naming) {
      const auto found = std::ranges::lower_bound(group->ranks, std::pair(peer.address, 0));
      if (found == group->ranks.end() || found->first != peer.address) continue;
      peer.activity.rank = found->second;
      break;
    }
  }
}

void Meter::on_failure(const char* message, Time time) noexcept {
  if (has_failed_call_ || time <= last_recovery_ || (!failure_.empty() && time <= failed_)) return;
  despite_exceptions([&] { failure_ = message; });
  failed_ = time;
}

// The first error tells the cause, and later ones only repeat it.
void Meter::on_failed_call(const char* message) noexcept {
  if (std::exchange(has_failed_call_, true)) return;
  despite_exceptions([&] { failure_ = message; });
  failed_ = clock_.now();
  on_news_();
}

void Meter::on_successful_call(Time began) noexcept {
  if (began > failed_) recover(began);
}

void Meter::recover(Time time) noexcept {
  last_recovery_ = std::max(last_recovery_, time);
  failure_.clear();
  has_failed_call_ = false;
}

EndpointActivity Meter::sample() {
  const Time now = clock_.now();
  EndpointActivity all{.site = site_,
                       .sampled = now,
                       .total = total_,
                       .collectives = collectives_,
                       .unawaited = tells_of_computing_ ? 0 : unawaited_,
                       .failure = failure_,
                       .failed = failed_,
                       .has_failed_call = has_failed_call_,
                       .sending = sending_.recent(now),
                       .waiting = waiting_.recent(now)};
  all.total.busy = sending_.total();
  all.waited = waiting_.total();
  const bool turns = now - window_turned_ >= kHalfWindow;
  if (turns) window_turned_ = now;
  std::erase_if(peers_, [&](const auto& entry) { return now - entry.second.reported > kHistory; });
  name_peers();
  for (auto& [id, peer] : peers_) {
    if (turns) peer.older = std::exchange(peer.newer, peer.activity.total);
    if (!std::exchange(peer.is_current, false))
      peer.activity.is_silent = peer.activity.has_unread = peer.activity.is_delivering = false;
    PeerActivity& activity = all.peers.emplace_back(peer.activity);
    activity.address = to_string(peer.address);
    // The job has gone on without it.
    if (activity.rank < 0 && last_succession_ != Time()) activity.is_silent = false;
    activity.recent = activity.total - peer.older;
  }
  all.groups = current_groups();
  return all;
}

}  // namespace taketurns
