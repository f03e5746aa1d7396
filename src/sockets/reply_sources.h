#pragma once

#include <array>
#include <map>
#include <utility>

#include "taketurns/address.h"

namespace taketurns {

/// Remembers which of this host's addresses each recent peer sent to. A wildcard socket must reply from that address,
/// since the route back may prefer one that the peer and its firewall do not know. Unauthenticated senders get entries
/// too, so the table is bounded and drops the least recently heard.
///
/// A peer sends from many ports, so there is one entry for its host. A port has its own entry only if it differs.
class ReplySources {
 public:
  using Host = decltype(Address::host);

  void note(const Address& peer, const Host& local) {
    const Address whole{.host = peer.host};
    const Host* known = find_exactly(whole);
    const Host usual = known != nullptr ? *known : local;
    if (usual != local || find_exactly(peer) != nullptr) recent_[peer] = local;
    recent_[whole] = usual;
    if (recent_.size() >= kGeneration) older_ = std::exchange(recent_, {});
  }

  const Host* find(const Address& peer) const {
    const Host* own = find_exactly(peer);
    return own != nullptr ? own : find_exactly({.host = peer.host});
  }

  void forget(const Address& peer) {
    const Address key = find_exactly(peer) != nullptr ? peer : Address{.host = peer.host};
    recent_.erase(key);
    older_.erase(key);
  }

 private:
  const Host* find_exactly(const Address& key) const {
    for (const auto* generation : {&recent_, &older_}) {
      if (const auto entry = generation->find(key); entry != generation->end()) return &entry->second;
    }
    return nullptr;
  }

  static constexpr size_t kGeneration = 4096;
  std::map<Address, Host> recent_;
  std::map<Address, Host> older_;
};

}  // namespace taketurns
