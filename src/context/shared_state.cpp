#include "context/shared_state.h"

#include <utility>

namespace taketurns {

uint64_t SharedState::identity_for(uint64_t drawn) {
  const std::lock_guard lock(mutex_);
  if (identities_ == 0) first_identity_ = drawn;
  return first_identity_ ^ (identities_++ % kMaxShards);
}

bool SharedState::note_silence(const Address& host, bool is_silent) {
  const std::lock_guard lock(mutex_);
  if (silent_hosts_.size() >= kMaxSilentHosts) silent_hosts_.clear();
  return is_silent ? silent_hosts_.insert(host).second : silent_hosts_.erase(host) > 0;
}

FlowPart::FlowPart(SharedState& shared, uint64_t receivers_identity) : shared_(shared) {
  const std::lock_guard lock(shared_.mutex_);
  whole_ = shared_.flows_.try_emplace(SharedState::endpoint_of(receivers_identity)).first;
  ++whole_->second.parts;
}

FlowPart::~FlowPart() {
  set_busy(false);
  const std::lock_guard lock(shared_.mutex_);
  if (--whole_->second.parts == 0) shared_.flows_.erase(whole_);
}

void FlowPart::set_busy(bool busy) {
  if (std::exchange(is_busy_, busy) == busy) return;
  SharedState::WholeFlow& whole = whole_->second;
  counted_ = whole.received;
  if (busy ? whole.busy_parts++ == 0 : --whole.busy_parts == 0) shared_.bursts.on_flow_busy(busy);
}

Bytes FlowPart::on_received(Bytes size) {
  const int64_t total = whole_->second.received += size.count();
  return is_busy_ ? Bytes(total - std::exchange(counted_, total)) : size;
}

}  // namespace taketurns
