#include "switch/trunk_tags.h"

#include <fmt/core.h>

namespace taketurns {
namespace {

constexpr Duration kMaxErrorOfStart = std::chrono::milliseconds(10);

uint64_t number_at(Duration time) { return (uint64_t{1} << 62) + time.count(); }

}  // namespace

TrunkTags::TrunkTags(const Key& key, PartId own, Duration now)
    : key_(key), own_(own), lowest_(number_at(now - kMaxErrorOfStart - abs(now) / kTimePerDrift)) {}

ByteSpan TrunkTags::tag(PartId to, ByteSpan bundle, Duration now) {
  last_sent_ = std::max(last_sent_ + 1, number_at(now));
  return channel(own_, to).tag(last_sent_, bundle, tagged_);
}

std::optional<ByteSpan> TrunkTags::accept(PartId from, ByteSpan datagram) {
  return channel(from, own_).accept(datagram, accepted_, lowest_);
}

TaggedChannel& TrunkTags::channel(PartId from, PartId to) {
  if (const auto known = channels_.find({from, to}); known != channels_.end()) return known->second;
  return channels_.try_emplace({from, to}, key_.derive(fmt::format("trunk {} {}", from, to)), 0).first->second;
}

}  // namespace taketurns
