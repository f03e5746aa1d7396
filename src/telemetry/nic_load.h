#pragma once

#include <map>

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

/// Compares what the host's NICs have lately carried with what this process has.
class NicLoadMeter {
 public:
  /// `own` has the process's totals.
  NicLoad read(const EndpointActivity& own, Time now);

 private:
  struct Reading {
    Time time;
    std::map<std::string, Bytes> nics;  // Each has two entries, for its directions.
    Bytes sent;
    Bytes received;
  };

  Reading older_;  // These are from the last two turns of the window.
  Reading newer_;
};

}  // namespace taketurns::telemetry
