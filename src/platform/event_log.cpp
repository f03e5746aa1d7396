#include "platform/event_log.h"

#include <algorithm>

namespace taketurns {
namespace {

// One dead peer may fail a thousand streams. Beyond this many of one kind and level, events drop to the debug level.
constexpr int kQuota = 10;
constexpr Duration kQuotaPeriod = std::chrono::seconds(10);

}  // namespace

void EventLog::add(LogEvent event) {
  if (event.level != LogLevel::debug && !take_quota(event)) event.level = LogLevel::debug;
  std::deque<LogEvent>& ring = event.level == LogLevel::debug ? debug_ : others_;
  if (ring.size() == kRingSize) ring.pop_front();
  const LogEvent& kept = ring.emplace_back(std::move(event));
  if (options_->hook && kept.level >= options_->level) options_->hook(kept);
}

bool EventLog::take_quota(const LogEvent& event) {
  Quota& quota = quotas_[{event.kind, event.level}];
  if (event.time >= quota.renewal) quota = {event.time + kQuotaPeriod, kQuota};
  return quota.left-- > 0;
}

const LogEvent* EventLog::last_warning(EventKind kind) const {
  for (auto event = others_.rbegin(); event != others_.rend(); ++event) {
    if (event->kind == kind && event->level == LogLevel::warning) return &*event;
  }
  return nullptr;
}

std::vector<LogEvent> EventLog::after(uint64_t number) const {
  const auto newer = [&](const std::deque<LogEvent>& ring) {
    return std::ranges::upper_bound(ring, number, {}, &LogEvent::number);
  };
  std::vector<LogEvent> events;
  std::ranges::merge(newer(debug_), debug_.end(), newer(others_), others_.end(), std::back_inserter(events), {},
                     &LogEvent::number, &LogEvent::number);
  return events;
}

}  // namespace taketurns
