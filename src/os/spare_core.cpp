#include "os/spare_core.h"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "base/despite_exceptions.h"
#include "base/real_now.h"
#include "os/cpu_quota.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A thread that returns the core sooner is one of this process, or polls too. Two that poll on one core must stay
// runnable, or the scheduler would never part them.
constexpr Duration kMaxYield = 300us;
constexpr int kRestPerLoss = 30;
// A core that is always busy then costs one time slice in about a thousand.
constexpr Duration kMaxRest = 3s;
// A loss this soon after a rest shows that the core is still wanted.
constexpr Duration kTrial = 10ms;

constexpr double kMinQuota = 2;
constexpr Duration kRestAfterThrottling = 30s;
constexpr Duration kQuotaPeriod = 100ms;
constexpr Duration kTimeBetweenSearchesForQuota = 10s;

thread_local CoreContention contention;

// The hypervisor and interrupts delay a thread too, but they would do so whether or not it polled.
bool has_been_switched_out() {
  thread_local long switches = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(switches, usage.ru_nivcsw) != usage.ru_nivcsw;
}

// One thread at a time reads the files. It takes no mutex, which a fork could leave locked.
bool quota_is_spare(Time now) {
  static QuotaPressure pressure;
  static std::atomic<Time> next_reading;
  static std::atomic<bool> is_spare;
  if (Time due = next_reading; now >= due && next_reading.compare_exchange_strong(due, kNever)) {
    std::optional<double> quota;
    despite_exceptions([&] {
      quota = cpu_quota();
      is_spare = pressure.allows_polling(quota, quota ? times_throttled() : 0, now);
    });
    next_reading = now + (quota && is_spare ? kQuotaPeriod : kTimeBetweenSearchesForQuota);
  }
  return is_spare;
}

}  // namespace

void CoreContention::on_loss(Duration lost, Time now) {
  const Time began = now - lost;
  const Duration repeated = began - resting_until_ < std::min(kTrial, rest_ / 4) ? 4 * rest_ : Duration{};
  rest_ = std::min(std::max(kRestPerLoss * lost, repeated), kMaxRest);
  resting_until_ = now + rest_;
}

bool QuotaPressure::allows_polling(std::optional<double> quota, uint64_t throttled, Time now) {
  if (!quota) return true;
  if (std::exchange(throttled_, throttled).value_or(throttled) != throttled)
    resting_until_ = now + kRestAfterThrottling;
  return *quota >= kMinQuota && now >= resting_until_;
}

bool may_poll() {
  const Time now = real_now();
  return contention.allows_polling(now) && quota_is_spare(now);
}

void offer_core() {
  const Time before = real_now();
  std::this_thread::yield();
  const Time after = real_now();
  if (after - before > kMaxYield && has_been_switched_out()) contention.on_loss(after - before, after);
}

}  // namespace taketurns
