#include "collective/receipt_words.h"

namespace taketurns::collective {
namespace {

constexpr Words::Topic kEnd = Words::kFirstOfMessages;
/// Receipts take so many topics in turn. One is used again only once its last receipt has been acknowledged.
constexpr uint64_t kTopics = 64;

Words::Topic topic_of(uint64_t copy) { return static_cast<Words::Topic>(kEnd + 1 + copy % kTopics); }

}  // namespace

bool ReceiptWords::copy(int peer, uint64_t send) {
  uint64_t copies = 0;
  if (const auto known = readers_.find(peer); known != readers_.end()) {
    std::deque<uint64_t>& unacknowledged = known->second.unacknowledged;
    while (!unacknowledged.empty() && control_.is_done_with(peer, unacknowledged.front())) unacknowledged.pop_front();
    if (unacknowledged.size() == kTopics) return false;
    copies = known->second.copies;
  }
  if (!words_.leave(peer, topic_of(copies), send)) return false;
  const uint64_t receipt = control_.messages_sent(peer) + 1;
  const auto [entry, is_new] = readers_.try_emplace(peer);
  Reader& reader = entry->second;
  if (is_new) reader.first = receipt;
  ++reader.copies;
  reader.unacknowledged.push_back(receipt);
  return true;
}

void ReceiptWords::end() {
  for (const auto& [peer, reader] : readers_) words_.leave(peer, kEnd, 0, /*is_urgent=*/true);
}

bool ReceiptWords::may_come(int peer) {
  return writers_.contains(peer) && !words_.of(peer, kEnd) && words_.may_come(peer);
}

std::vector<uint64_t> ReceiptWords::read(int peer) const {
  std::vector<uint64_t> sends;
  for (uint64_t copy = 0; copy < kTopics && writers_.contains(peer); ++copy) {
    if (const std::optional<uint64_t> send = words_.of(peer, topic_of(copy))) sends.push_back(*send);
  }
  return sends;
}

}  // namespace taketurns::collective
