#pragma once

#include "membership/channels.h"
#include "membership/gossip.h"

namespace taketurns::collective {

/// Finds out, during a change, which ranks this one can work with now. The monitor's probes are small, so data is tried
/// too: each end sends the other a message of many full packets, on a stream like those of large collectives.
class CutProbes {
 public:
  /// What a rank must do to pass. A later one replaces an earlier one.
  enum class Test : uint8_t {
    answer,
    data_if_it_answers,  // For a rank that nobody suspects, and that may only be paused.
    data,
  };

  /// `on_change` is called when failures() may have an answer.
  CutProbes(Environment& environment, const Roster& roster, const Charter& charter, Gossip& gossip,
            std::function<void()> on_change);

  void add(int rank, Test test);
  /// The rank is trying data with this one.
  void on_request(int rank);
  /// Those of these ranks that have failed, once none of them is still being tried.
  std::optional<RankSet> failures(const RankSet& ranks);
  void close() { channels_.close_all(); }

 private:
  enum class Verdict : uint8_t { open, passed, failed };

  struct Trial {
    Test test;
    Time began;
    Time answering_since = kNever;
    uint64_t request = 0;  // The monitor's number for the last one.
    Verdict verdict = Verdict::open;
  };

  void read(int rank);
  Verdict judge(int rank, Trial& trial);

  Environment& environment_;
  Roster roster_;
  const Charter& charter_;
  Gossip& gossip_;
  Channels channels_;
  DeadlineTimer timer_;
  std::map<int, Trial> trials_;
  RankSet sent_;
  RankSet received_;
};

}  // namespace taketurns::collective
