// Whether two senders share a link.
#pragma once

#include "status/samples.h"

namespace taketurns::status {

/// From the closest to the farthest.
enum class Relation : uint8_t { one_queue, slow_together, unknown, apart };

struct Sender {
  explicit Sender(const History& job) : all(job, job.all), pace(job, job.pace), history(job) {}

  Samples all;
  Samples pace;
  const History& history;
};

/// These compare at most so many samples. `a` must have the longer ones.
Relation relate(const Samples& a, const Samples& b, size_t most);
/// The same for two jobs, in any order.
Relation relate(const Sender& a, const Sender& b, size_t most);

}  // namespace taketurns::status
