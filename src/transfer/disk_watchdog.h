// A call on a dead file server or volume never returns, and nothing can interrupt it. So a thread watches for such
// calls.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <thread>

#include "taketurns/error.h"
#include "taketurns/units.h"

namespace taketurns::transfer {

/// Marks a call on a file as under way, on any thread, for as long as it lives.
class DiskCall {
 public:
  DiskCall(std::string_view action, std::string_view file);
  DiskCall(const DiskCall&) = delete;
  ~DiskCall();

 private:
  friend class DiskWatchdog;
  struct Record {
    std::string_view action;
    std::string_view file;
    Duration waited{};
  };
  static std::list<Record>& under_way();

  std::list<Record>::iterator record_;
};

class DiskWatchdog {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(100);

  /// `give_up` is called on the watchdog's thread, a moment after a call has lasted for `timeout`. That moment lets
  /// the stream fail and tell its peer.
  DiskWatchdog(Duration timeout, std::function<void(const Error&)> give_up);

  /// The age of the oldest call under way. Time that the process spends frozen does not count.
  Duration longest_wait() const { return longest_wait_; }

 private:
  /// Returns the error of a call that has lasted too long.
  std::optional<Error> tick(Duration timeout);

  std::atomic<Duration> longest_wait_{};
  std::jthread thread_;
};

}  // namespace taketurns::transfer
