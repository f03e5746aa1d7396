// A collective as one rank sees it: the call, its buffers, and the steps that move its bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "plan/bulk_plan.h"
#include "plan/signature.h"

namespace taketurns::collective {

/// Up to this size, data is copied and sent at once, and fewer hops matter more than fewer bytes.
inline constexpr size_t kMaxEagerBytes = 32 << 10;

/// Larger transfers are divided into size classes, each with streams of its own. The transfers of one class run one
/// after another, so none but the very largest waits for one that is more than 32 times its size.
inline constexpr std::array<size_t, 2> kSizeClassLimits{1 << 20, 32 << 20};
inline constexpr size_t kSizeClasses = kSizeClassLimits.size() + 1;

/// A small step.
struct Step {
  enum class Kind : uint8_t {
    send,     // `from` goes to the peer.
    receive,  // The peer's bytes go to `to`.
    reduce,   // `from` is combined with the peer's bytes, in that order, and the result goes to `to`.
    copy,     // `from` goes to `to`.
    combine,  // As reduce, with `left` in place of `from`, and `from` in place of the peer's bytes.
  };

  bool is_inbound() const { return kind == Kind::receive || kind == Kind::reduce; }

  Kind kind;
  int peer;
  size_t size;
  const std::byte* from = nullptr;
  std::byte* to = nullptr;
  Operands operands;
  const std::byte* left = nullptr;
};

using Steps = std::vector<Step>;

/// Does the work of a step that is not a send. `source` holds the bytes that arrived, or else those at `from`.
inline void apply(const Step& step, ReduceKernel kernel, Input source) {
  if (step.kind == Step::Kind::reduce || step.kind == Step::Kind::combine) {
    kernel(step.to, step.is_inbound() ? step.from : step.left, source.data(), source.size(), step.operands);
  } else {
    std::memcpy(step.to, source.data(), source.size());
  }
}

/// One of `count` parts of whole elements, whose sizes differ by one element at most.
template <class Buffer>
Buffer part_of(Buffer data, size_t element_size, size_t part, size_t count) {
  const auto edge = [&](size_t index) { return data.size() / element_size * index / count * element_size; };
  return data.subspan(edge(part), edge(part + 1) - edge(part));
}

/// Planner fills in the call and its buffers. Layout adds the steps, once the group knows where its ranks are.
struct Plan {
  /// The two ends of a link must choose by the same size.
  BulkPlan& bulk_for(size_t size) {
    return bulk[std::ranges::lower_bound(kSizeClassLimits, size) - kSizeClassLimits.begin()];
  }

  void copy_own_block(Input from, Output to) {
    if (from.size() > kMaxEagerBytes) return bulk_for(from.size()).copy_block(from, to);
    if (from.data() != to.data()) eager.push_back({Step::Kind::copy, -1, from.size(), from.data(), to.data()});
  }

  /// Of a large step, the action sees only the kind, the peer and the size, and only if it has a peer.
  template <class Action>
  void for_each_step(Action action) const {
    std::ranges::for_each(eager, action);
    for (const BulkPlan& part : bulk) {
      for (const BulkStep& step : part.steps) {
        if (step.kind == BulkStep::Kind::send) action(Step{Step::Kind::send, step.peer, step.size});
        if (step.kind == BulkStep::Kind::receive) action(Step{Step::Kind::receive, step.peer, step.size});
      }
    }
  }

  /// Asks for all that the steps read.
  void load_from(Staging& staging) {
    eager_loads = staging.load({});
    for (const Step& step : eager) {
      for (const std::byte* operand : {step.from, step.left}) {
        if (operand != nullptr) eager_loads = staging.load({operand, step.size});
      }
    }
    for (BulkPlan& part : bulk) {
      for (BulkStep& step : part.steps) {
        for (const Piece& piece : step.from) {
          if (!piece.is_scratch()) step.loads = staging.load({piece.memory, piece.size});
        }
      }
    }
  }

  /// Call it once the small steps have all run.
  void store_eager_results(Staging& staging) const {
    for (const Step& step : eager) {
      if (step.to != nullptr) staging.store({step.to, step.size});
    }
  }

  Signature call;
  ReduceKernel kernel = nullptr;
  uint32_t megabits = 0;  // The measured rate that its steps are chosen for, if there is one.
  /// What this rank reads and writes. Each list is empty, or has one buffer, or a block for each rank.
  std::vector<Input> inputs;
  std::vector<Output> outputs;

  /// Small steps, which run strictly in this order. They pass bulk data at the sender and count toward no burst.
  Steps eager;
  std::unique_ptr<std::byte[]> scratch;  // For those.
  uint64_t eager_loads = 0;              // No step runs before Staging::loaded() has reached this.
  /// Large steps by size class.
  std::array<BulkPlan, kSizeClasses> bulk;
};

}  // namespace taketurns::collective
