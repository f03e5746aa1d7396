#pragma once

#include <climits>
#include <cstdint>
#include <set>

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

  std::set<Ticket> all_of(int peer) const {
    std::set<Ticket> tickets;
    for (auto entry = entries_.lower_bound({peer, INT_MIN, 0}); entry != entries_.end() && entry->peer == peer; ++entry)
      tickets.insert(entry->ticket);
    return tickets;
  }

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
