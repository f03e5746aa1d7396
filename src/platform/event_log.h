#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/despite_exceptions.h"
#include "platform/timer.h"
#include "taketurns/events.h"

namespace taketurns {

/// An endpoint's latest events. It does nothing until it is started, so a simulation of thousands pays nothing.
class EventLog {
 public:
  /// Debug events are kept apart from the others, so that they cannot push those out. This is the size of each ring.
  static constexpr size_t kRingSize = 512;

  explicit EventLog(const Clock& clock) : clock_(clock) {}

  void start(LogOptions options) { options_ = std::move(options); }
  bool is_started() const { return options_.has_value(); }

  /// `describe` returns the message. An event that there is no memory for is dropped.
  template <typename Describe>
  void record(LogLevel level, EventKind kind, const std::optional<Address>& peer, const Describe& describe) noexcept {
    if (is_started()) despite_exceptions([&] { add({++count_, clock_.now(), level, kind, peer, describe()}); });
  }

  /// Returns the kept events that are numbered above `number`, in order.
  std::vector<LogEvent> after(uint64_t number) const;
  /// Null if none of this kind is kept.
  const LogEvent* last_warning(EventKind kind) const;

 private:
  struct Quota {
    Time renewal = Time::min();
    int left = 0;
  };

  void add(LogEvent event);
  bool take_quota(const LogEvent& event);

  const Clock& clock_;
  std::optional<LogOptions> options_;
  uint64_t count_ = 0;
  std::deque<LogEvent> debug_;
  std::deque<LogEvent> others_;
  std::map<std::pair<EventKind, LogLevel>, Quota> quotas_;
};

}  // namespace taketurns
