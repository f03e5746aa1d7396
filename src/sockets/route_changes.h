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

 private:
  Descriptor notices_;
  Time read_again_{};
};

}  // namespace taketurns
