#pragma once

#include <vector>

#include "plan/plan.h"

namespace taketurns::collective {

/// The memory that a collective reads and writes.
class Footprint {
 public:
  explicit Footprint(const Plan& plan);

  /// Whether either collective writes memory that the other uses, so that they must run in the order of their calls.
  bool conflicts_with(const Footprint& other) const;

 private:
  struct Range {
    uintptr_t begin;
    uintptr_t end;
  };
  using Ranges = std::vector<Range>;

  /// Sorts the ranges, and joins those that touch.
  static void merge(Ranges& ranges);
  static bool intersect(const Ranges& one, const Ranges& other);

  Ranges read_;
  Ranges written_;
};

}  // namespace taketurns::collective
