// The barrier that ends every collective.
#pragma once

#include <optional>

#include "plan/signature.h"

namespace taketurns::collective {

/// A rank enters it once it holds its result, so passing it proves that all data was delivered. An acknowledgement
/// could not: a lost one does not tell a rank that has finished and exited from one that was killed.
///
/// It is a dissemination barrier by the ranks' numbers. Its tokens also tell every rank what any rank has stated.
class ClosingBarrier {
 public:
  struct Token {
    ElementType element;
    int32_t stated_by = 0;  // The rank whose type that is.
  };

  ClosingBarrier(int rank, int size, const Signature& call);

  const Token& known() const { return known_; }
  /// Returns false if the token does not go with what is known, or is not due from this peer.
  bool take(int peer, const Token& token);
  /// The next peer that must be sent known(), if there is one now.
  std::optional<int> next_to_tell();
  /// The peer has passed the barrier, so every rank has entered it. Its token is no longer needed.
  void excuse(int peer) { heard_ |= distance_from(peer); }
  bool is_passed() const { return told_ == all_ && heard_ == all_; }
  bool awaits(int peer) const { return (distance_from(peer) & ~heard_) != 0; }

 private:
  /// Zero for a peer that sends no token.
  unsigned distance_from(int peer) const;

  int rank_;
  int size_;
  // Each round has its distance as a bit in these.
  unsigned all_;
  unsigned told_ = 0;
  unsigned heard_ = 0;
  Token known_;
};

}  // namespace taketurns::collective
