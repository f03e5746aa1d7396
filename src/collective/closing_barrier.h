// The barrier that ends every collective.
#pragma once

#include <optional>

#include "plan/topology.h"

namespace taketurns::collective {

/// Whom one rank exchanges a barrier's tokens with. Every rank hears from every other, directly or through others.
struct BarrierPattern {
  struct Recipient {
    int rank;
    size_t after;  // It is told once so many of the sources, from the first on, have been heard.
  };

  /// Dissemination with a radix of up to four, or eight on a long path. In a group of over eight, one rank speaks for
  /// up to eight of its host, or for its whole site if the others are far.
  static BarrierPattern for_calls(const Topology& topology);
  /// Dissemination among first_neighbours(), since no other seats are known yet, and nor are the hosts.
  static BarrierPattern for_join(int rank, int size);

  std::vector<int> sources;
  std::vector<Recipient> recipients;
};

/// A rank enters it once it holds its result, so passing it proves that all data was delivered. An acknowledgement
/// could not: a lost one does not tell a rank that has finished and exited from one that was killed.
///
/// Its tokens also tell every rank the rate that any rank has stated.
class ClosingBarrier {
 public:
  struct Token {
    uint32_t megabits = 0;  // The greatest rate that any rank has measured in this call.
    uint32_t padding = 0;
  };

  /// The pattern must outlive it.
  explicit ClosingBarrier(const BarrierPattern& pattern);

  const Token& known() const { return known_; }
  /// Call it before any peer is told.
  void state_rate(uint32_t megabits) { known_.megabits = std::max(known_.megabits, megabits); }
  /// Returns false if the token is not due from this peer.
  bool take(int peer, const Token& token);
  /// The next peer that must be sent known(), if there is one now.
  std::optional<int> next_to_tell();
  /// Another rank has passed the barrier, so every rank has entered it, and no token is needed any more.
  void excuse_all();
  bool is_passed() const { return told_ == pattern_.recipients.size() && has_heard(pattern_.sources.size()); }
  bool awaits(int peer) const { return !is_excused_ && (bit_of(peer) & ~heard_) != 0; }

 private:
  /// Zero for a peer that sends no token.
  uint64_t bit_of(int peer) const;
  bool has_heard(size_t sources) const;

  const BarrierPattern& pattern_;
  size_t told_ = 0;
  uint64_t heard_ = 0;  // It has a bit for each source.
  bool is_excused_ = false;
  Token known_;
};

}  // namespace taketurns::collective
