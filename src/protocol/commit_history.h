#pragma once

#include <algorithm>
#include <deque>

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
    const auto found = std::ranges::lower_bound(commits_, messages, {}, &Cursor::messages);
    return found != commits_.end() && found->messages == messages ? std::optional(*found) : std::nullopt;
  }

 private:
  std::deque<Cursor> commits_;
};

}  // namespace taketurns
