#pragma once

#include <algorithm>
#include <ranges>

#include "protocol/ring.h"
#include "taketurns/stream.h"

namespace taketurns {

/// A receiver's latest commits, in memory. A sender that queues old messages again can have each step acknowledged by
/// comparing digests with these. Beyond them, it can only be judged where the receiver now stands.
class CommitHistory {
 public:
  static constexpr size_t kMaxCommits = 8192;

  void add(const Cursor& commit) {
    if (commits_.size() == kMaxCommits) commits_.pop_front();
    commits_.push_back(commit);
  }

  std::optional<Cursor> find(uint64_t messages) const {
    const auto indexes = std::views::iota(size_t{0}, commits_.size());
    const auto found = std::ranges::partition_point(indexes, [&](size_t i) { return commits_[i].messages < messages; });
    if (found == indexes.end() || commits_[*found].messages != messages) return std::nullopt;
    return commits_[*found];
  }

 private:
  Ring<Cursor> commits_;
};

}  // namespace taketurns
