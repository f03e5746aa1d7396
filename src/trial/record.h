// What a trial has measured. It is the same on all hosts. Times are in seconds.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "taketurns/settings.h"

namespace taketurns::trial {

struct Contender {
  std::string name;
  std::optional<Policy> policy;  ///< TCP has none.
  std::string congestion;        ///< TCP's. It is empty for each host's default.
  int connections = 1;
  Rate rate;         ///< At which each host sent a lone job's payload, while the path was measured.
  Rate single_rate;  ///< The same over one connection, if more were chosen.
};

/// One all-reduce.
struct Burst {
  double began = 0;  ///< These two are by the first host's clock, from the run's start.
  double ended = 0;
  double time = 0;  ///< The mean over the hosts, so one that leaves a call early is charged for it in the next.
};

/// Where one host's time went.
struct Usage {
  double cores = 0;  ///< Those that the trial may run on.
  double quota = 0;  ///< The same, or less if a control group says so.
  double elapsed = 0;
  double user = 0;  ///< These three are the trial's own processor time.
  double system = 0;
  double checking = 0;  ///< The part of it in which the jobs made and checked their numbers.
  double busy = 0;      ///< These three are those cores' time, for any process. The first includes the other two.
  double interrupts = 0;
  double stolen = 0;
  double paused = 0;  ///< The long stretches in which the trial did not run at all.
};

inline constexpr std::pair<const char*, double Usage::*> kTimesOfUsage[] = {
    {"elapsed", &Usage::elapsed},   {"user", &Usage::user},    {"system", &Usage::system},
    {"checking", &Usage::checking}, {"busy", &Usage::busy},    {"interrupts", &Usage::interrupts},
    {"stolen", &Usage::stolen},     {"paused", &Usage::paused}};

struct Run {
  /// Each job ends with its first burst that begins after this.
  double length = 0;
  std::vector<std::vector<Burst>> jobs;
  std::vector<Usage> hosts;
};

struct Round {
  Run alone;
  Run shared;
};

struct Plan {
  int jobs = 0;
  Bytes size;
  Duration compute{};
  int rounds = 0;
  Duration alone_length{};
  Duration alone_compute{};  ///< It is shorter, which saves time.
  Duration shared_length{};
};

struct Record {
  std::vector<std::string> hosts;  ///< They are safe to print.
  Duration round_trip{};           ///< The longest between neighbours in the ring.
  Duration queue_budget{};
  std::vector<std::string> notes;  ///< On where the contenders played.
  Plan plan;
  std::vector<Contender> contenders;       ///< The first is Taketurns, and the last is a TCP.
  std::vector<std::vector<Round>> rounds;  ///< By contender.
};

}  // namespace taketurns::trial
