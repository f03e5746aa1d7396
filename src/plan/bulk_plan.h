// The large steps of a collective, as a graph. Each step handles one chunk, and waits for the steps that it needs.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "plan/chunk_pool.h"
#include "plan/reduce_kernel.h"
#include "taketurns/stream.h"

namespace taketurns::collective {

inline constexpr int kNoStep = -1;

/// Some bytes in the caller's memory, or else in the scratch buffer of the step that makes them.
struct Piece {
  static Piece of(Input bytes) { return {.size = bytes.size(), .memory = const_cast<std::byte*>(bytes.data())}; }
  bool is_scratch() const { return memory == nullptr; }

  size_t size = 0;
  std::byte* memory = nullptr;
  int maker = kNoStep;  // The step that writes them.
  size_t offset = 0;    // In the scratch buffer.
};
using Pieces = std::vector<Piece>;

/// The chunk of a buffer that begins at `offset`.
inline Pieces chunk_at(Input buffer, size_t offset, size_t limit = kChunkSize) {
  return {Piece::of(buffer.subspan(offset, std::min(limit, buffer.size() - offset)))};
}

struct BulkStep {
  enum class Kind : uint8_t {
    send,     // `from` is one piece.
    receive,  // `to` is at most one.
    reduce,   // The scratch buffer of step `left` is combined with `from`. Without `to`, this step takes that over.
    copy,
  };

  bool takes_new_buffer() const { return to.empty() && (kind == Kind::receive || kind == Kind::copy); }

  Kind kind;
  int peer = -1;
  size_t size = 0;
  Pieces from;
  Pieces to;  // Without any, the result stays in a scratch buffer for as long as other steps need it.
  int left = kNoStep;
  Operands operands;
  std::vector<int> needs;  // Earlier steps.
  /// Rounds never fall along the list, and the two ends of a message have the same. So a rank that lacks scratch memory
  /// may hold back all but its earliest unfinished round, and no deadlock follows.
  size_t round = 0;
  uint64_t loads = 0;  // Unless it is zero, the step waits until Staging::loaded() has reached this.
};

/// Steps that send to one peer keep their order, and so do those that receive from one.
struct BulkPlan {
  static constexpr size_t kNoBudget = std::numeric_limits<size_t>::max();

  // These add steps for one chunk, which may lie in many pieces. They add none for an empty one.
  void send(int peer, const Pieces& from);
  /// These return where the result is, cut as the pieces that they were given. Without `to`, that is a scratch buffer.
  Pieces receive(int peer, const Pieces& to);
  Pieces receive_like(int peer, const Pieces& model);
  /// `left` must be the whole result of receive_like() or reduce(), and nothing else may use it.
  Pieces reduce(const Pieces& left, const Pieces& right, Operands operands, const Pieces& to = {});
  Pieces copy(const Pieces& from, const Pieces& to = {});
  /// Copies the pieces together, unless they are already.
  Pieces packed(const Pieces& from);
  /// A copy of any size.
  void copy_block(Input from, Output to);

  std::vector<BulkStep> steps;
  size_t round = 0;  // That of the steps that are added next.
  /// Sends to other hosts begin in the order of the list, while less than this is unacknowledged.
  size_t budget = kNoBudget;
  /// Of this rank's flows to other hosts together. On no link should the job bid more than a ring's one flow would.
  FlowSplit split;
  /// Unless it is zero, the flows to other sites have this part of that, so that a site's hosts together bid for one.
  double crossing_part = 0;
  /// The flows that begin in one round divide a whole bid, since the levels of a grid send one after another.
  bool has_bid_for_each_level = false;
  /// Those flows all send throughout the call. Otherwise each may need the whole NIC for a while.
  bool sends_side_by_side = false;

 private:
  Pieces add(BulkStep step, Pieces result);
};

}  // namespace taketurns::collective
