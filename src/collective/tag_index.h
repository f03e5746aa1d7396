#pragma once

#include <algorithm>
#include <climits>
#include <cstdint>
#include <deque>
#include <set>
#include <utility>

namespace taketurns::collective {

/// Finds receives, or the messages that await them, by their peer and tag. Each has a ticket, and the earlier of two
/// has the lower one.
class TagIndex {
 public:
  using Ticket = uint64_t;
  static constexpr Ticket kNone = UINT64_MAX;

  void add(int peer, int tag, Ticket ticket) { entries_.insert({peer, tag, ticket}); }
  void remove(int peer, int tag, Ticket ticket) { entries_.erase({peer, tag, ticket}); }

  Ticket first(int peer, int tag) const {
    const auto entry = entries_.lower_bound({peer, tag, 0});
    return entry != entries_.end() && entry->peer == peer && entry->tag == tag ? entry->ticket : kNone;
  }

  bool has(int peer) const {
    const auto entry = entries_.lower_bound({peer, INT_MIN, 0});
    return entry != entries_.end() && entry->peer == peer;
  }

  std::deque<Ticket> all_of(int peer) const {
    std::deque<Ticket> tickets;
    for (auto entry = entries_.lower_bound({peer, INT_MIN, 0}); entry != entries_.end() && entry->peer == peer; ++entry)
      tickets.push_back(entry->ticket);
    std::ranges::sort(tickets);
    return tickets;
  }

  std::deque<Ticket> take_all_of(int peer) {
    std::deque<Ticket> tickets = all_of(peer);
    entries_.erase(entries_.lower_bound({peer, INT_MIN, 0}), entries_.upper_bound({peer, INT_MAX, kNone}));
    return tickets;
  }

  /// Empties it, and leaves the freeing of its memory to the caller.
  auto release() { return std::exchange(entries_, {}); }

 private:
  struct Entry {
    int peer;
    int tag;
    Ticket ticket;

    auto operator<=>(const Entry&) const = default;
  };

  std::set<Entry> entries_;
};

}  // namespace taketurns::collective
