#pragma once

#include <optional>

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
    const size_t found = commits_.partition_point([&](const Cursor& commit) { return commit.messages < messages; });
    if (found == commits_.size() || commits_[found].messages != messages) return std::nullopt;
    return commits_[found];
  }

 private:
  Ring<Cursor> commits_;
};

}  // namespace taketurns
