#pragma once

#include <map>

#include "telemetry/snapshot.h"

namespace taketurns::telemetry {

/// Compares what the host's NICs have lately carried with what this process has.
class NicLoadMeter {
 public:
  NicLoad read(const Snapshot& snapshot, Time now);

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
