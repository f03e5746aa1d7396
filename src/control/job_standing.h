#pragma once

#include <optional>

#include "control/burst_tracker.h"
#include "control/job_progress.h"

namespace taketurns {

/// A report, with what shows whether it is of the same burst. A pipeline's stages, for one, each have their own.
struct BurstNews {
  ProgressReport report{};
  Duration since_start{};
  uint64_t size = 0;

  static void fields(auto& self, auto& codec) { codec(self.report, self.since_start, self.size); }
};

/// Where the slowest flow of an endpoint's job stands in the present burst. A job ends with that flow, so one that runs
/// ahead gains nothing, and only takes a link from another job.
class JobStanding {
 public:
  /// Peers' reports count for at most `lifetime`.
  JobStanding(const BurstTracker& bursts, Duration lifetime) : bursts_(bursts), peers_(lifetime) {}

  /// The tracker has changed this flow's part.
  void follow(const BurstPart& part);
  void on_round_trip(Duration time) { peers_.on_round_trip(time); }
  void on_report(const void* source, const ProgressReport& report, Time now);
  /// Returns the report to send with Acks, or nothing if the last burst ended long ago.
  std::optional<ProgressReport> report(Time now) const;

  /// These are for endpoints of the job that exchange no data with this one.
  std::optional<BurstNews> news(Time now) const;
  void on_news(const BurstNews& news, Time now);
  Duration news_interval() const;
  bool needs_news() const;

  /// The least fraction that a flow of this endpoint, or of a nearby one, has delivered.
  double slowest(Time now) const;

 private:
  bool is_current() const { return burst_ == bursts_.begun(); }
  void catch_up();
  double position() const;

  const BurstTracker& bursts_;
  uint64_t burst_ = 0;  // The number of the burst that the rest belongs to.
  JobProgress peers_;
  bool has_reports_ = false;
  const BurstPart* laggard_ = nullptr;  // The flow that is furthest behind. It is only compared, so it may be gone.
  double laggard_fraction_ = 1;
};

}  // namespace taketurns
