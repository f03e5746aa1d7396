// What a sender asks when it fixes a block's classes.
#pragma once

#include <memory>

#include "nccl_classes/schedule.h"
#include "taketurns/units.h"

namespace taketurns::nccl::classes {

/// One stream's choice of classes. Data arrives intact whatever it chooses.
class ClassPolicy {
 public:
  virtual ~ClassPolicy() = default;

  /// The stream's next slice has been started.
  virtual void on_slice(Bytes size, Time now) = 0;
  /// All of its slices have completed.
  virtual void on_drained(Time now) = 0;
  virtual BlockClasses choose(uint64_t block) = 0;
  /// The next slice has this size, and begins a run that was chosen to be low. Returns how many of that run may be.
  virtual uint64_t confirm(Bytes /*size*/, Time /*now*/) { return UINT32_MAX; }
};

/// A sender lets no slice pass its low ones. Otherwise a window of fast slices would make up for a short head.
constexpr bool is_held_back(Class next, size_t low_slices_in_flight) {
  return next == high && low_slices_in_flight > 0;
}

/// The plugin links the definition in burst_policy.cpp. Tests link one that chooses at random.
std::unique_ptr<ClassPolicy> make_policy();

}  // namespace taketurns::nccl::classes
