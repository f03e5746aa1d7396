#include "taketurns/statistics.h"

namespace taketurns {

Duration Histogram::bound(size_t bucket) {
  // Round numbers that lie 20% to 33% apart, so that a burst at 1.5 times its usual length falls in another bucket.
  constexpr int kSteps[] = {10, 12, 15, 20, 25, 30, 40, 50, 60, 80};
  Duration bound = std::chrono::microseconds(100) * kSteps[bucket % std::size(kSteps)];
  for (size_t decade = bucket / std::size(kSteps); decade > 0; --decade) bound *= 10;
  return bound;
}

void Histogram::add(Duration time) {
  size_t bucket = 0;
  while (bucket < kBounds && time > bound(bucket)) ++bucket;
  ++counts[bucket];
  sum += time;
}

}  // namespace taketurns
