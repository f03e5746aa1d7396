#pragma once

#include "control/job_standing.h"
#include "control/params.h"
#include "control/sprint.h"
#include "taketurns/settings.h"

namespace taketurns {

/// What the endpoint needs to know of a flow to give it its share.
struct FlowFacts {
  Time now;
  int trunks = 1;  ///< The links between routers, where the flow may meet other jobs.
  Rate stated;     ///< Its NIC's rate, or zero if nobody states it.
  Seconds round_trip{};
  Duration noise{};      ///< Of its path's delay.
  bool has_room = true;  ///< Its queue is short beside the buffer, and it has lost nothing lately.
};

/// One flow's part of its job's claim on the network. Flows on a link share it in the ratio of their weights.
struct Share {
  double part = 1;     ///< Of one bid. It makes up for the flow's siblings and its trunks, and not for its progress.
  double urgency = 0;  ///< The logarithm of the weight of a whole bid.
  /// The flow's part of the burst. Nothing while the burst's size is unknown.
  std::optional<BurstProgress> burst;
  uint64_t burst_number = 0;
  int trunks = 1;      ///< See FlowFacts.
  int busy_flows = 1;  ///< How many of the endpoint's flows are sharing its NIC.
};

/// Decides which job goes first: the one that is furthest into its burst, the shorter one, and one that has waited.
/// Each endpoint has one. It knows nothing of queues, and the RateLaw knows nothing of turns.
class TurnPolicy {
 public:
  TurnPolicy(Policy policy, const BurstTracker& bursts, const JobStanding& job)
      : is_flat_(policy == Policy::fair), bursts_(bursts), job_(job) {}

  Share share_of(const Params& params, const BurstPart& part, const FlowFacts& flow);

 private:
  /// What a burst has shown so far, in the solo times that the endpoint has measured.
  struct Record {
    uint64_t number = 0;
    Duration age{};
    double lost = 0;
    double lead = 0;
    double spent = 0;  ///< The integral of its weight. It is the sum of all weights, if the best rate is the link's.
  };

  double rate_over_best(double done, const FlowFacts& flow) const;
  double room_in_nic(const FlowFacts& flow) const;
  bool sprints(double done, double lost, double trip, const FlowFacts& flow);
  double job_position(double own, const FlowSplit& split, Time now);

  const bool is_flat_;
  const BurstTracker& bursts_;
  const JobStanding& job_;
  double usual_lead_ = 0;
  bool leads_in_vain_ = false;
  Sprint sprint_;
  uint64_t weighed_ = 0;  // How many bursts have had a size and a solo time.
  Record present_;
  Record last_;
};

}  // namespace taketurns
