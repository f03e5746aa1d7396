#include "transfer/disk_watchdog.h"

#include <fmt/format.h>

#include <mutex>

#include "base/steady_condition.h"

namespace taketurns::transfer {
namespace {

constexpr Duration kTimeToNotifyPeer = std::chrono::seconds(1);

std::mutex calls_mutex;

}  // namespace

std::list<DiskCall::Record>& DiskCall::under_way() {
  static std::list<Record> records;
  return records;
}

DiskCall::DiskCall(std::string_view action, std::string_view file) {
  const std::lock_guard lock(calls_mutex);
  record_ = under_way().insert(under_way().end(), {action, file});
}

DiskCall::~DiskCall() {
  const std::lock_guard lock(calls_mutex);
  under_way().erase(record_);
}

DiskWatchdog::DiskWatchdog(Duration timeout, std::function<void(const Error&)> give_up)
    : thread_([this, timeout, give_up = std::move(give_up)](const std::stop_token& stop) {
        SteadyCondition stopped;
        const auto interrupt = stopped.wake_on(stop, calls_mutex);
        std::unique_lock lock(calls_mutex);
        while (!stopped.wait_for(lock, kInterval, [&] { return stop.stop_requested(); })) {
          try {
            if (const std::optional<Error> error = tick(timeout)) return give_up(*error);
          } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next tick tries again.
          }
        }
      }) {}

std::optional<Error> DiskWatchdog::tick(Duration timeout) {
  std::list<DiskCall::Record>& calls = DiskCall::under_way();
  longest_wait_ = calls.empty() ? Duration{} : calls.front().waited;
  for (DiskCall::Record& call : calls) call.waited += kInterval;
  if (longest_wait() - kTimeToNotifyPeer < timeout) return std::nullopt;
  return Error(ErrorCode::storage, fmt::format("cannot {} {}: the disk has not answered for {}", calls.front().action,
                                               calls.front().file, to_string(longest_wait())));
}

}  // namespace taketurns::transfer
