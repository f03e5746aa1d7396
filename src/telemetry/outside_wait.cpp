#include "taketurns/outside_wait.h"

#include <map>
#include <mutex>

#include "base/despite_exceptions.h"
#include "base/per_process.h"
#include "telemetry/waits.h"

namespace taketurns {
namespace {

constexpr Duration kLapseAfter = std::chrono::seconds(3);

struct Entry {
  Time began;
  std::vector<int> ranks;
  Time lapses = kNever;
};

struct Registry {
  std::mutex mutex;
  std::map<const OutsideWait*, Entry> waits;
};

}  // namespace

OutsideWait::OutsideWait(std::vector<int> ranks) {
  despite_exceptions([&] {
    auto& registry = per_process<Registry>();
    const std::lock_guard lock(registry.mutex);
    registry.waits.try_emplace(this, Entry{std::chrono::steady_clock::now(), std::move(ranks)});
  });
}

OutsideWait::~OutsideWait() {
  despite_exceptions([this] {
    auto& registry = per_process<Registry>();
    const std::lock_guard lock(registry.mutex);
    registry.waits.erase(this);
  });
}

void OutsideWait::renew() {
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  if (const auto found = registry.waits.find(this); found != registry.waits.end())
    found->second.lapses = std::chrono::steady_clock::now() + kLapseAfter;
}

std::vector<telemetry::RanksWait> telemetry::outside_waits() {
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  const Time now = std::chrono::steady_clock::now();
  std::map<std::vector<int>, Duration> longest;
  for (const auto& [owner, wait] : registry.waits) {
    if (now > wait.lapses) continue;
    Duration& length = longest[wait.ranks];
    length = std::max(length, now - wait.began);
  }
  std::vector<RanksWait> waits;
  waits.reserve(longest.size());
  for (const auto& [ranks, length] : longest) waits.push_back({ranks, length});
  return waits;
}

}  // namespace taketurns
