#include "model.h"

#include <deque>
#include <limits>
#include <random>

namespace taketurns::nccl::classes {
namespace {

constexpr double kBytesPerSecond = 25e9;
constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kRounding = 1e-11;
constexpr size_t kMaxLinks = 8;

Time at(double seconds) { return Time(from_seconds(seconds)); }

/// A flow's connection in one class.
struct Queue {
  const std::vector<int>* links;
  Class traffic_class;
  std::deque<int> slices;  // Their numbers.
  double sent = 0;         // Of the first.
  double rate = 0;
};

// Progressive filling. Capacity that one class cannot use goes to the other in the next pass.
void share(std::vector<Queue*> hungry) {
  std::array<double, kMaxLinks> spare{};
  spare.fill(1);
  for (Queue* queue : hungry) queue->rate = 0;
  while (!hungry.empty()) {
    for (std::vector<Queue*> open = hungry; !open.empty();) {
      std::array<ByClass<int>, kMaxLinks> users{};
      for (const Queue* queue : open) {
        for (const int link : *queue->links) ++users[link][queue->traffic_class];
      }
      const auto offer = [&users, spare](const Queue* queue) {
        const double weight = queue->traffic_class == low ? kLowShare : 1 - kLowShare;
        double least = kInfinity;
        for (const int link : *queue->links) {
          const bool has_both = users[link][low] > 0 && users[link][high] > 0;
          least = std::min(least, spare[link] * (has_both ? weight : 1) / users[link][queue->traffic_class]);
        }
        return least;
      };
      const double level = offer(std::ranges::min(open, {}, offer));
      std::erase_if(open, [&](Queue* queue) {
        if (offer(queue) > level) return false;
        queue->rate += level;
        for (const int link : *queue->links) spare[link] -= level;
        return true;
      });
    }
    std::erase_if(hungry, [&](const Queue* queue) {
      return std::ranges::any_of(*queue->links, [&](int link) { return spare[link] < 1e-4; });
    });
  }
}

struct Flow {
  explicit Flow(const std::vector<int>& links) : queues{{{&links, high}, {&links, low}}} {}

  /// Slices complete in order, so a slow one holds up the window.
  int completed() const {
    int oldest = started;
    for (const Queue& queue : queues) oldest = std::min(oldest, queue.slices.empty() ? started : queue.slices.front());
    return oldest;
  }

  bool is_held() const { return is_held_back(schedule.next_class(), queues[low].slices.size()); }

  void start_slice(double size, double now) {
    if (schedule.next_begins_head()) schedule.limit_head(policy.confirm(Bytes(1) * (size * kBytesPerSecond), at(now)));
    if (schedule.next_announces()) schedule.add(yields ? policy.choose(schedule.known_blocks()) : 0);
    low_slices += schedule.next_class() == low ? 1 : 0;
    queues[schedule.next_class()].slices.push_back(started++);
    schedule.advance();
    policy.on_slice(Bytes(1) * (size * kBytesPerSecond), at(now));
  }

  ByClass<Queue> queues;
  bool yields = true;
  BurstPolicy policy;
  Schedule schedule;
  int started = 0;
  int low_slices = 0;
};

class Job {
 public:
  Job(const ModelJob& spec, const std::array<int, kMaxLinks>& all_flows, uint64_t seed) : spec_(spec), random_(seed) {
    std::array<int, kMaxLinks> own_flows{};
    for (const std::vector<int>& links : spec.flows) {
      flows_.emplace_back(links).yields = spec.yields;
      for (const int link : links) {
        solo_slice_ = std::max(solo_slice_, ++own_flows[link] * spec.slice_size);
        fair_slice_ = std::max(fair_slice_, all_flows[link] * spec.slice_size);
      }
    }
    compute_from(spec.start);
  }

  void add_busy_queues(std::vector<Queue*>& busy) {
    for (Flow& flow : flows_) {
      for (Queue& queue : flow.queues) {
        if (!queue.slices.empty()) busy.push_back(&queue);
      }
    }
  }

  double next_event(double now) const {
    double next = computed_at_;
    for (const Flow& flow : flows_) {
      for (const Queue& queue : flow.queues) {
        if (!queue.slices.empty()) next = std::min(next, now + (spec_.slice_size - queue.sent) / queue.rate);
      }
    }
    return next;
  }

  void advance(double elapsed, double now, Outcome& outcome) {
    if (now >= computed_at_) hand_over(now);
    for (Flow& flow : flows_) advance(flow, elapsed, now);
    const auto is_done = [&](const Flow& flow) { return flow.completed() == ready_; };
    if (computed_at_ < kInfinity || !std::ranges::all_of(flows_, is_done)) return;
    ++outcome.bursts;
    outcome.worst_burst = std::max(outcome.worst_burst, (now - burst_start_) / (fair_end_ - burst_start_));
    lost_ += now - solo_end_;
    if (step_ == 0) iterations_.push_back({now, lost_});
    compute_from(now);
  }

  int iterations() const { return static_cast<int>(iterations_.size()); }
  double slowdown() const {
    const auto [from, lost_before] = iterations_[iterations_.size() / 2];
    const auto [until, lost] = iterations_.back();
    return (until - from) / (until - from - (lost - lost_before));
  }
  double low_part() const { return 1.0 * flows_[0].low_slices / flows_[0].started; }

 private:
  struct IterationEnd {
    double time;
    double lost;
  };

  void compute_from(double now) {
    computed_at_ = now + spec_.steps[step_].compute * (1 + spec_.jitter * std::normal_distribution()(random_));
  }

  void hand_over(double now) {
    if (step_ == 0 || !spec_.overlaps) burst_start_ = solo_end_ = fair_end_ = now;
    const int slices = spec_.steps[step_].slices;
    ready_ += slices;
    solo_end_ = std::max(solo_end_, now) + slices * solo_slice_;
    fair_end_ = std::max(fair_end_, now) + slices * fair_slice_;
    step_ = (step_ + 1) % spec_.steps.size();
    computed_at_ = kInfinity;
    if (step_ > 0 && spec_.overlaps) compute_from(now);
  }

  void advance(Flow& flow, double elapsed, double now) const {
    for (Queue& queue : flow.queues) {
      if (queue.slices.empty()) continue;
      queue.sent += queue.rate * elapsed;
      if (queue.sent < spec_.slice_size - kRounding) continue;
      queue.sent = 0;
      queue.slices.pop_front();
      if (flow.completed() == flow.started) flow.policy.on_drained(at(now));
    }
    while (flow.started < std::min(ready_, flow.completed() + static_cast<int>(spec_.window)) && !flow.is_held())
      flow.start_slice(spec_.slice_size, now);
  }

  const ModelJob& spec_;
  std::mt19937_64 random_;
  std::deque<Flow> flows_;
  double solo_slice_ = 0;  // The time for one slice of every flow, alone and with equal shares.
  double fair_slice_ = 0;
  size_t step_ = 0;
  int ready_ = 0;
  double computed_at_ = 0;
  double burst_start_ = 0;
  double solo_end_ = 0;
  double fair_end_ = 0;
  double lost_ = 0;
  std::vector<IterationEnd> iterations_;
};

}  // namespace

Outcome play(const std::vector<ModelJob>& jobs, int iterations, uint64_t seed) {
  std::array<int, kMaxLinks> all_flows{};
  for (const ModelJob& job : jobs) {
    for (const std::vector<int>& links : job.flows) {
      for (const int link : links) ++all_flows.at(link);
    }
  }
  std::mt19937_64 seeds(seed);
  std::deque<Job> playing;
  for (const ModelJob& job : jobs) playing.emplace_back(job, all_flows, seeds());
  Outcome outcome;
  std::vector<Queue*> busy, was_busy;
  for (double now = 0; std::ranges::any_of(playing, [&](const Job& job) { return job.iterations() < iterations; });) {
    busy.swap(was_busy);
    busy.clear();
    for (Job& job : playing) job.add_busy_queues(busy);
    if (busy != was_busy) share(busy);
    double next = kInfinity;
    for (const Job& job : playing) next = std::min(next, job.next_event(now));
    for (Job& job : playing) job.advance(next - now, next, outcome);
    now = next;
  }
  for (const Job& job : playing) {
    outcome.slowdown += job.slowdown() / static_cast<double>(jobs.size());
    outcome.low_part += job.low_part() / static_cast<double>(jobs.size());
  }
  return outcome;
}

}  // namespace taketurns::nccl::classes
