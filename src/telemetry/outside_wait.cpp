#include "telemetry/outside_wait.h"

#include <map>
#include <mutex>

#include "base/despite_exceptions.h"
#include "base/per_process.h"
#include "telemetry/waits.h"

namespace taketurns {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<const OutsideWait*, std::pair<Time, std::vector<int>>> waits;
};

}  // namespace

OutsideWait::OutsideWait(std::vector<int> ranks) {
  despite_exceptions([&] {
    auto& registry = per_process<Registry>();
    const std::lock_guard lock(registry.mutex);
    registry.waits.try_emplace(this, std::chrono::steady_clock::now(), std::move(ranks));
  });
}

OutsideWait::~OutsideWait() {
  despite_exceptions([this] {
    auto& registry = per_process<Registry>();
    const std::lock_guard lock(registry.mutex);
    registry.waits.erase(this);
  });
}

std::vector<telemetry::RanksWait> telemetry::outside_waits() {
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  const Time now = std::chrono::steady_clock::now();
  std::map<std::vector<int>, Duration> longest;
  for (const auto& [owner, wait] : registry.waits) {
    Duration& length = longest[wait.second];
    length = std::max(length, now - wait.first);
  }
  std::vector<RanksWait> waits;
  waits.reserve(longest.size());
  for (const auto& [ranks, length] : longest) waits.push_back({ranks, length});
  return waits;
}

}  // namespace taketurns
