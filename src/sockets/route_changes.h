#pragma once

#include "os/descriptor.h"
#include "taketurns/units.h"

namespace taketurns {

/// Tells when this host's interfaces, addresses or routes have changed.
class RouteChanges {
 public:
  RouteChanges();

  /// Whether anything may have changed since this last returned true. It asks the kernel only now and then.
  bool take(Time now);
  /// Makes take() soon report a change, since the last one could not be followed up.
  void repeat() { repeats_ = true; }

 private:
  bool repeats_ = false;
  Descriptor notices_;
  Time read_again_{};
};

}  // namespace taketurns
