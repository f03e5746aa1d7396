// The queues of a port whose traffic classes share its link by weight.
#pragma once

#include <algorithm>
#include <cassert>
#include <deque>
#include <span>
#include <vector>

#include "scenario/port.h"

namespace taketurns {

/// Deficit round robin (Shreedhar and Varghese, 1996).
template <class Packet>
class RoundRobin {
 public:
  /// In each turn the lightest class may send `quantum`, and the others more in proportion.
  RoundRobin(std::span<const int> weights, Bytes quantum) {
    const double lightest = std::ranges::min(weights);
    for (const int weight : weights) classes_.push_back({.quantum = quantum * (weight / lightest)});
  }

  bool empty() const { return packets_ == 0; }
  /// What a packet with this DSCP would find in its class.
  Bytes waiting(int dscp) const { return classes_[index_of(dscp)].waiting; }

  void push(Packet& packet, int dscp, Bytes size) {
    Class& own = classes_[index_of(dscp)];
    own.queue.emplace_back(&packet, size);
    own.waiting += size;
    ++packets_;
  }

  Packet& pop() {
    assert(!empty());
    while (!classes_[turn_].may_send()) {
      turn_ = (turn_ + 1) % classes_.size();
      if (Class& next = classes_[turn_]; !next.queue.empty()) next.deficit += next.quantum;
    }
    Class& served = classes_[turn_];
    const auto [packet, size] = served.queue.front();
    served.queue.pop_front();
    served.waiting -= size;
    served.deficit = served.queue.empty() ? Bytes() : served.deficit - size;
    --packets_;
    return *packet;
  }

 private:
  struct Class {
    Bytes quantum;
    Bytes deficit;
    Bytes waiting;
    std::deque<std::pair<Packet*, Bytes>> queue;

    bool may_send() const { return !queue.empty() && queue.front().second <= deficit; }
  };

  size_t index_of(int dscp) const { return class_of(dscp, static_cast<int>(classes_.size())); }

  std::vector<Class> classes_;
  size_t turn_ = 0;
  size_t packets_ = 0;
};

}  // namespace taketurns
