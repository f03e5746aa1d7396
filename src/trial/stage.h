#pragma once

#include <memory>

#include "trial/periodic_job.h"
#include "trial/record.h"
#include "trial/tcp_links.h"

namespace taketurns::trial {

/// Some jobs of one contender, each with a new endpoint or new connections. All hosts must make the same calls.
class Stage {
 public:
  Stage(Team& team, TcpLinks& tcp, const Contender& contender, int jobs);

  /// Starts all the jobs at once, and returns the same on every host.
  Run play(const Load& load);

 private:
  void open_groups(Policy policy, int jobs);
  /// Gives each job a thread, and watches the team until all have returned. Returns Usage::paused.
  Duration run_jobs(const std::function<void(size_t job, const std::stop_token&)>& body);

  Team& team_;
  std::string name_;
  std::vector<std::unique_ptr<JobTransport>> transports_;
};

}  // namespace taketurns::trial
