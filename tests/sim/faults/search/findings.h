#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

#include "sim/event_queue.h"

namespace taketurns::faults {

/// How often each rare situation was reached.
using Counts = std::map<std::string, uint64_t, std::less<>>;

/// What one trial has seen.
class Findings {
 public:
  Findings(sim::EventQueue& queue, bool traced) : queue_(queue), traced_(traced) {}

  const Counts& counts() const { return counts_; }
  /// The first one. Empty if there was none.
  const std::string& violation() const { return violation_; }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!traced_) return;
    fmt::print("{:10.6f} {}\n", to_seconds(queue_.now().time_since_epoch()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void reach(const std::string& situation) {
    ++counts_[situation];
    trace("  reached: {}", situation);
  }

  void require(bool condition, std::string_view who, std::string_view promise) {
    if (condition || !violation_.empty()) return;
    violation_ = fmt::format("{}: {}", who, promise);
    trace("VIOLATION {}", violation_);
    queue_.stop();
  }

 private:
  sim::EventQueue& queue_;
  bool traced_;
  Counts counts_;
  std::string violation_;
};

}  // namespace taketurns::faults
