#include "central/central_order.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <list>

#include "central/fluid_links.h"
#include "taketurns/error.h"

namespace taketurns::central {
namespace {

using namespace std::chrono_literals;

/// A burst goes first once it could not otherwise end within this many fair-share times.
constexpr double kPatience = 1.3;
/// Bursts with less time left than this count as alike.
constexpr Duration kNegligibleTime = 100us;

constexpr int kMaxSteps = 4'000'000;

/// Steps must stay short beside every job's iterations.
Duration longest_step(const Scenario& scenario) {
  constexpr int kStepsPerIteration = 100;
  const Job& quickest = *std::ranges::min_element(scenario.jobs, {}, &Job::solo_iteration);
  return std::max<Duration>(quickest.solo_iteration() / kStepsPerIteration, 1us);
}

/// A burst keeps its links to the end of a step, so steps should be short beside most bursts. A long scenario gets
/// longer ones.
Duration step_length(const Scenario& scenario) {
  constexpr int kStepsPerBurst = 200;
  constexpr int kUsualSteps = 200'000;
  const Duration longest = longest_step(scenario);
  if (!is_playable(scenario)) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("with iterations this short, the central order can be played for at most {}. Shorten the "
                            "duration",
                            to_string(longest * kMaxSteps)));
  }
  Duration length = 500us;
  for (const Job& job : scenario.jobs) {
    for (const Step& step : job.steps) length = std::min(length, step.solo / kStepsPerBurst);
  }
  return std::clamp<Duration>(std::max(length, scenario.duration / kUsualSteps), 1us, longest);
}

/// Plays a copy of each burst under fair sharing as the run goes, so that the scheduler starves none.
class FairReplay {
 public:
  explicit FairReplay(size_t jobs) : latest_(jobs) {}

  void add(const FluidJob& job) {
    latest_[job.id()] = &copies_.emplace_back(Copy{&job, job.record().size(), job.transfers()});
  }

  void play(FluidLinks& links, TimeStep step) {
    copies_.remove_if([&](const Copy& copy) { return copy.has_expired(step.from); });
    active_.clear();
    for (Copy& copy : copies_) {
      for (size_t flow = 0; flow < copy.transfers.size(); ++flow) {
        // As in the audit's replay, a flow goes on taking its share for as long as it really sends.
        const bool really_sends = !copy.is_over() && copy.job->transfers()[flow].is_active(step);
        if (really_sends || copy.transfers[flow].is_active(step)) active_.push_back(&copy.transfers[flow]);
      }
    }
    if (active_.empty()) return;
    for (Transfer* transfer : active_) transfer->rate = {};
    links.free();
    links.share_fairly(active_);
    for (Transfer* transfer : active_) transfer->drain(step);
  }

  /// The least that the fair-share time of the job's present burst can still be, in seconds.
  double least_time(const FluidJob& job, Duration now) const {
    const std::vector<Transfer>& transfers = latest_[job.id()]->transfers;
    const double left = part_left(transfers);
    if (left == 0) return to_seconds(last_end(transfers) - job.computed_at());
    return to_seconds(now - job.computed_at()) + left * to_seconds(job.present_step().solo);
  }

 private:
  struct Copy {
    const FluidJob* job;
    size_t row;  // The real burst's, in the job's record.
    std::vector<Transfer> transfers;

    bool is_over() const { return row < job->record().size(); }

    /// A job that is served first gains on its copies with each burst, so an old copy gets only so much longer.
    bool has_expired(Duration now) const {
      if (!is_over()) return false;
      const Burst& burst = job->record()[row];
      return !burst.ok || now > burst.end + 2 * (burst.end - burst.start) || part_left(transfers) == 0;
    }
  };

  std::list<Copy> copies_;
  std::vector<const Copy*> latest_;  // By JobId. Valid while the job's burst is under way.
  std::vector<Transfer*> active_;
};

class Scheduler {
 public:
  Scheduler(const Scenario& scenario, Order order)
      : scenario_(scenario), order_(order), links_(scenario), replay_(scenario.jobs.size()) {
    IdealRouting routing(scenario);
    for (JobId id = 0; id < scenario.jobs.size(); ++id) jobs_.emplace_back(scenario, id, routing);
  }

  Record play() {
    const Duration length = step_length(scenario_);
    const Duration deadline = scenario_.duration + kGracePeriod;
    for (Duration now{}; now < scenario_.duration || (now < deadline && has_bursts()); now += length) {
      play({now, now + length});
    }
    Record record;
    for (FluidJob& job : jobs_) {
      job.give_up(deadline);
      record.insert(record.end(), job.record().begin(), job.record().end());
    }
    return record;
  }

 private:
  /// The lowest goes first: bursts that cannot wait, by their deadlines, and then the others, by the order.
  using Priority = std::pair<bool, double>;

  Priority priority_of(const FluidJob& job, Duration now) const {
    const Step& step = job.present_step();
    const double left = part_left(job.transfers()) * to_seconds(step.solo);
    const double deadline = to_seconds(job.computed_at()) + kPatience * replay_.least_time(job, now);
    if (to_seconds(now) + left > deadline) return {false, deadline};
    const double period = order_ == Order::least_time_left_by_period ? to_seconds(step.compute + step.solo) : 1;
    return {true, (left + to_seconds(kNegligibleTime)) * period / job.job().worker_count};
  }

  void play(TimeStep step) {
    links_.set_time(step.from);
    order_ == Order::none ? share_equally(step) : serve_in_order(step);
  }

  void share_equally(TimeStep step) {
    active_.clear();
    for (FluidJob& job : jobs_) {
      job.begin(step);
      for (Transfer& transfer : job.transfers()) transfer.rate = {};
      add_active(job, step);
    }
    links_.free();
    if (!active_.empty()) links_.share_fairly(active_);
    for (FluidJob& job : jobs_) {
      if (!job.transfers().empty()) job.end(step);
    }
  }

  void add_active(FluidJob& job, TimeStep step) {
    for (Transfer& transfer : job.transfers()) {
      if (transfer.is_active(step)) active_.push_back(&transfer);
    }
  }

  bool has_bursts() const {
    return std::ranges::any_of(jobs_, [](const FluidJob& job) { return !job.transfers().empty(); });
  }

  void serve_in_order(TimeStep step) {
    for (FluidJob& job : jobs_) {
      if (job.begin(step)) replay_.add(job);
    }
    replay_.play(links_, step);
    queue_.clear();
    for (const FluidJob& job : jobs_) {
      if (!job.transfers().empty()) queue_.emplace_back(priority_of(job, step.from), job.id());
    }
    if (queue_.empty()) return;
    std::ranges::sort(queue_);

    // Each burst in turn takes what its slowest flow makes useful, and then each in turn takes what is still spare.
    links_.free();
    for (const auto& [priority, id] : queue_) links_.end_together(jobs_[id].transfers(), step);
    for (const auto& [priority, id] : queue_) {
      active_.clear();
      add_active(jobs_[id], step);
      links_.share_fairly(active_);
      jobs_[id].end(step);
    }
  }

  const Scenario& scenario_;
  const Order order_;
  FluidLinks links_;
  FairReplay replay_;
  std::deque<FluidJob> jobs_;
  std::vector<std::pair<Priority, JobId>> queue_;  // The bursts under way.
  std::vector<Transfer*> active_;
};

}  // namespace

bool is_playable(const Scenario& scenario) { return scenario.duration / kMaxSteps <= longest_step(scenario); }

Record play(const Scenario& scenario, Order order) { return Scheduler(scenario, order).play(); }

Reference figures_of(const Scenario& scenario, Order order) {
  const Record record = play(scenario, order);
  return {compute_whole_run(scenario, record), compute_steady_state(scenario, record)};
}

Reference best_order(const Scenario& scenario) {
  const Reference plain = figures_of(scenario, Order::least_time_left);
  const Reference by_period = figures_of(scenario, Order::least_time_left_by_period);
  return by_period.whole_run.all.slowdown() < plain.whole_run.all.slowdown() ? by_period : plain;
}

}  // namespace taketurns::central
