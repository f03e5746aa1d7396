#pragma once

#include <algorithm>
#include <deque>

#include "taketurns/stream.h"

namespace taketurns {

/// A receiver's latest commits, kept in memory. When a restarted sender queues old messages again, it compares its
/// digests with these and can acknowledge each commit as it reaches it. Older commits can only be verified at the
/// receiver's current position.
class CommitHistory {
 public:
  static constexpr size_t kMaxCommits = 8192;

  void add(const Cursor& commit) {
    if (commits_.size() == kMaxCommits) commits_.pop_front();
    commits_.push_back(commit);
  }

  std::optional<Cursor> find(uint64_t messages) const {
    const auto found = std::ranges::lower_bound(commits_, messages, {}, &Cursor::messages);
    return found != commits_.end() && found->messages == messages ? std::optional(*found) : std::nullopt;
  }

 private:
  std::deque<Cursor> commits_;
};

}  // namespace taketurns
