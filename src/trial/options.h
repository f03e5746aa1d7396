#pragma once

#include <functional>

#include "taketurns/environment.h"
#include "taketurns/key.h"
#include "trial/launch.h"

namespace taketurns::trial {

inline constexpr int kMaxJobs = 16;
inline constexpr Bytes kLeastSize{1000};
inline constexpr int kMaxConnections = 16;

/// What all hosts must agree on. A zero is chosen to fit the path.
struct Terms {
  int jobs = 3;
  Bytes size;
  Duration compute{};
  int rounds = 0;
  Duration duration = std::chrono::seconds(150);  ///< Of all the rounds.
  bool plays_fair = false;
  std::vector<std::string> tcps;  ///< Congestion controls. With none, each host uses its default.
  int connections = 0;            ///< From each job to the next host, over TCP.
};

struct Options {
  Launch launch;
  Terms terms;
  uint16_t port = 0;  ///< The first host's.
  Key key;
  std::string key_advice;
  JobSettings job;
  Duration timeout = std::chrono::seconds(60);  ///< How far apart the hosts may start.
  Duration silence = std::chrono::seconds(10);  ///< How long a host or a port may fail to answer after that.
  std::function<void(const std::string&)> on_progress;
  std::function<bool()> is_interrupted;
};

}  // namespace taketurns::trial
