#pragma once

#include <deque>
#include <set>

#include "membership/channels.h"
#include "membership/words.h"

namespace taketurns::collective {

/// Copies the receipts for messages into words, so that a receive can end before its receipt is acknowledged.
///
/// The first receipt with a copy says so, and is still waited for. From then on its reader knows that words may follow
/// this rank's end or goodbye, and fails no send before the last of them.
class ReceiptWords {
 public:
  ReceiptWords(Words& words, const Channels& control) : words_(words), control_(control) {}

  /// Call it just before the receipt is sent. Returns whether a copy was made.
  bool copy(int peer, uint64_t send);
  bool are_expected_by(int peer) const { return control_.is_done_with(peer, readers_.at(peer).first); }
  /// This rank is about to say goodbye.
  void end();

  void expect_from(int peer) { writers_.insert(peer); }
  /// For a peer that has gone. Call it before read(), since more words may come until it returns false.
  bool may_come(int peer);
  /// The numbers of the latest sends that the peer has received.
  std::vector<uint64_t> read(int peer) const;

 private:
  /// A receipt is known by the control stream's count after it.
  struct Reader {
    uint64_t first = 0;
    uint64_t copies = 0;
    std::deque<uint64_t> unacknowledged;
  };

  Words& words_;
  const Channels& control_;
  std::map<int, Reader> readers_;
  std::set<int> writers_;
};

}  // namespace taketurns::collective
