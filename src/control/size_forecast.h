#pragma once

#include <deque>
#include <optional>

#include "control/burst_learner.h"

namespace taketurns {

/// Expects the sizes of a job's bursts to repeat in a cycle, as they do if it trains several models by turns.
class SizeForecast {
 public:
  /// Returns the size that the new burst is expected to have.
  std::optional<Bytes> begin_burst() {
    if (queued_ > Bytes()) sizes_.push_front(*queued_);
    if (sizes_.size() > kRemembered) sizes_.pop_back();
    queued_ = Bytes();
    return next();
  }

  void on_queued(Bytes size) {
    if (queued_) *queued_ += size;
  }

 private:
  static constexpr size_t kRemembered = 32;

  // The size that followed when the job last sent most like it has now. Without such a time it is the lesser of the
  // last two, since a burst that is expected to be too large would be late.
  std::optional<Bytes> next() const {
    if (sizes_.empty()) return std::nullopt;
    const auto is_same = [](Bytes a, Bytes b) { return is_near(a, b, b); };
    auto best = sizes_.size() > 1 && sizes_[1] < sizes_[0] ? sizes_.begin() + 1 : sizes_.begin();
    ptrdiff_t longest = 0;
    for (auto then = sizes_.begin() + 1; then != sizes_.end(); ++then) {
      const ptrdiff_t alike = std::mismatch(then, sizes_.end(), sizes_.begin(), is_same).first - then;
      if (alike <= longest) continue;
      longest = alike;
      best = then - 1;
    }
    return *best;
  }

  std::optional<Bytes> queued_;  // In the present burst.
  std::deque<Bytes> sizes_;      // The latest comes first.
};

}  // namespace taketurns
