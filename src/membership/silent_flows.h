#pragma once

#include <set>

#include "taketurns/transport.h"

namespace taketurns::collective {

/// The endpoints that have been dialled and do not answer. The transport's statistics cover every stream too, so all
/// groups share one reading of them.
class SilentFlows {
 public:
  bool include(const Transport& transport, const Address& peer) {
    if (transport.now() >= stale_from_) {
      silent_.clear();
      for (const FlowStatistics& flow : transport.statistics().flows) {
        if (flow.activity == FlowActivity::stalled) silent_.insert(flow.peer);
      }
      stale_from_ = transport.now() + std::chrono::milliseconds(100);
    }
    return silent_.contains(peer);
  }

 private:
  std::set<Address> silent_;
  Time stale_from_ = Time::min();
};

}  // namespace taketurns::collective
