// A collective as one rank sees it: lists of steps that move bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

#include "base/streaming_copy.h"
#include "plan/reduce_kernel.h"
#include "plan/signature.h"

namespace taketurns::collective {

/// Up to this size, data is copied and sent at once, and fewer hops matter more than fewer bytes.
inline constexpr size_t kMaxEagerBytes = 32 << 10;

/// Larger transfers are divided into size classes, each with streams of its own. The transfers of one class run one
/// after another, so none but the very largest waits for one that is more than 32 times its size.
inline constexpr std::array<size_t, 2> kSizeClassLimits{1 << 20, 32 << 20};
inline constexpr size_t kSizeClasses = kSizeClassLimits.size() + 1;

/// A local copy of this size would not stay in the core's cache, so it bypasses the cache.
inline constexpr size_t kMinStreamedBytes = 512 << 10;

/// A bulk reduction with no `to` makes a partial result. That stays in its staging buffers until a send with no `from`
/// has forwarded it. Partial results are forwarded in the order in which they are made.
struct Step {
  enum class Kind : uint8_t {
    send,     // `from` goes to the peer.
    receive,  // The peer's bytes go to `to`.
    reduce,   // The peer's bytes are combined with `from`, and the result goes to `to`.
    copy,     // `from` goes to `to`.
  };
  static constexpr int kNone = -1;

  bool is_inbound() const { return kind == Kind::receive || kind == Kind::reduce; }

  Kind kind;
  int peer;
  size_t size;
  const std::byte* from = nullptr;
  std::byte* to = nullptr;
  int forwards = kNone;    // In a bulk send, the earlier step that produces its bytes.
  bool own_first = false;  // The order of a reduction's operands, which can change the result's bits.
  Operands operands;
};

using Steps = std::vector<Step>;

/// Does the local work of a step that is not a send, for the bytes from `offset` on. `source` holds those that arrived,
/// or those to be copied. The result goes to `out`, which may be the source itself in a reduction.
inline void apply(const Step& step, ReduceKernel kernel, size_t offset, Input source, std::byte* out) {
  if (step.kind != Step::Kind::reduce) {
    step.size >= kMinStreamedBytes ? streaming_copy(source, out) : void(std::memcpy(out, source.data(), source.size()));
    return;
  }
  const std::byte* own = step.from + offset;
  kernel(out, step.own_first ? own : source.data(), step.own_first ? source.data() : own, source.size(), step.operands);
}

struct Plan {
  /// The list for a transfer of this size. The two ends of a link must choose by the same size.
  Steps& steps_for(size_t size) {
    if (size <= kMaxEagerBytes) return eager;
    return bulk[std::ranges::lower_bound(kSizeClassLimits, size) - kSizeClassLimits.begin()];
  }

  template <class Action>
  void for_each_step(Action action) const {
    std::ranges::for_each(eager, action);
    for (const Steps& steps : bulk) std::ranges::for_each(steps, action);
  }

  Signature call;
  ReduceKernel kernel = nullptr;
  /// Small steps, which run strictly in this order. They pass bulk data at the sender and count toward no burst.
  Steps eager;
  /// Large steps by size class. They are sent from where they lie, and keep their order only on each stream.
  std::array<Steps, kSizeClasses> bulk;
  std::unique_ptr<std::byte[]> scratch;
};

}  // namespace taketurns::collective
