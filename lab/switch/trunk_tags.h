// Authenticates the bundles that travel by UDP, with a key for each direction between two switch processes.
//
// A bundle's number is the real time since the run's start. So a restarted sender repeats none, and a restarted
// receiver can refuse those that its predecessor may have taken, with no handshake to lose packets in.
#pragma once

#include <map>

#include "switch/forwarder.h"
#include "switch/tagged_channel.h"

namespace taketurns {

/// Two hosts' clocks drift apart by less than one part in this.
inline constexpr int kTimePerDrift = 10'000;

class TrunkTags {
 public:
  /// `key` is for this run alone. Times are real ones since its start, and negative before that.
  TrunkTags(const Key& key, PartId own, Duration now);

  /// Each result is valid until the next such call.
  ByteSpan tag(PartId to, ByteSpan bundle, Duration now);
  std::optional<ByteSpan> accept(PartId from, ByteSpan datagram);

 private:
  TaggedChannel& channel(PartId from, PartId to);

  const Key key_;
  const PartId own_;
  const uint64_t lowest_;
  uint64_t last_sent_ = 0;
  std::map<std::pair<PartId, PartId>, TaggedChannel> channels_;
  std::vector<std::byte> tagged_;
  std::vector<std::byte> accepted_;
};

}  // namespace taketurns
