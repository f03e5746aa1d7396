#include "audit/fair_share.h"

#include <algorithm>
#include <numeric>

#include "audit/outages.h"
#include "scenario/max_min.h"
#include "scenario/shares.h"

namespace taketurns {
namespace {

/// Degraded cables that still carry something. Both directions count as reduced.
class Degradations {
 public:
  explicit Degradations(const Scenario& scenario) : scenario_(scenario) {
    for (const Event& event : scenario.events) {
      if (event.action == Action::degrade && spoiled_share(event) < 1) events_.push_back(&event);
    }
  }

  const std::vector<const Event*>& events() const { return events_; }

  /// The least that the link could carry under the events that `counts`.
  template <typename Filter>
  Rate rate(LinkId link, Filter counts) const {
    const Rate own = scenario_.links[link].rate;
    Rate least = own;
    for (const Event* event : events_) {
      if (event->links.front() / 2 != link / 2 || !counts(*event)) continue;
      least = std::min(least, event->impairment.rate.value_or(own) * (1 - spoiled_share(*event)));
    }
    return least;
  }

 private:
  const Scenario& scenario_;
  std::vector<const Event*> events_;
};

Duration equal_share_time(const Job& job, const Burst& burst, const Degradations& degradations,
                          std::span<const uint32_t> crossings) {
  const Step& step = job.steps[burst.step];
  const auto overlaps = [&](const Event& event) { return event.at < burst.end && burst.start < end_of(event); };
  const auto& events = degradations.events();
  Duration time = step.equal_share;
  if (std::none_of(events.begin(), events.end(), [&](const Event* event) { return overlaps(*event); })) return time;
  for (const Flow& flow : job.flows) {
    for (const LinkId link : flow.route) {
      time = std::max(time, step.burst / (degradations.rate(link, overlaps) / (flow.part * crossings[link])));
    }
  }
  return time;
}

/// Plays the recorded bursts, from their recorded starts, through ideal fair sharing among flows. A flow keeps its
/// share until its burst has ended in the record too; else the replay, which carries no headers, would run ahead of any
/// transport on a full link. No burst is given longer than its equal-share time.
class Replay {
 public:
  Replay(const Scenario& scenario, const Record& record, const Degradations& degradations,
         std::span<BurstFigures> figures)
      : scenario_(scenario),
        record_(record),
        degradations_(degradations),
        figures_(figures),
        arrivals_(record.size()),
        max_min_(scenario.links) {
    std::iota(arrivals_.begin(), arrivals_.end(), 0);
    std::sort(arrivals_.begin(), arrivals_.end(),
              [&](size_t a, size_t b) { return record[a].start > record[b].start; });
    for (const Event* event : degradations.events()) {
      rate_changes_.emplace_back(event->at, event->links.front());
      if (event->until) rate_changes_.emplace_back(*event->until, event->links.front());
    }
    std::sort(rate_changes_.rbegin(), rate_changes_.rend());
  }

  void run() {
    while (!arrivals_.empty() || !transfers_.empty()) {
      admit();
      if (std::exchange(is_stale_, false)) reshare();
      advance(next_step());
    }
  }

 private:
  /// Events closer than this are taken together.
  static constexpr double kResolution = 1e-4;

  /// Times are in seconds and sizes in bytes, as plain numbers for the inner loops.
  struct Transfer {
    const Route* route;
    BurstFigures* figures;
    double start;
    double recorded_end;
    double allowed;
    double left;
    double rate = 0;
  };

  void admit() {
    for (; !arrivals_.empty() && to_seconds(record_[arrivals_.back()].start) <= now_; arrivals_.pop_back()) {
      const Burst& burst = record_[arrivals_.back()];
      BurstFigures& figures = figures_[arrivals_.back()];
      const Job& job = scenario_.jobs[burst.job];
      for (const Flow& flow : job.flows) {
        transfers_.push_back({&flow.route, &figures, to_seconds(burst.start), to_seconds(burst.end),
                              to_seconds(figures.equal_share),
                              flow.part * static_cast<double>(job.steps[burst.step].burst.count())});
      }
      is_stale_ = true;
    }
    for (; !rate_changes_.empty() && to_seconds(rate_changes_.back().first) <= now_; rate_changes_.pop_back()) {
      const Duration at = rate_changes_.back().first;
      const LinkId link = rate_changes_.back().second;
      const auto is_active = [at](const Event& event) { return event.is_active(at); };
      for (const LinkId way : {link, link ^ 1}) max_min_.set_rate(way, degradations_.rate(way, is_active));
      is_stale_ = true;
    }
  }

  void reshare() {
    routes_.clear();
    for (const Transfer& transfer : transfers_) routes_.push_back(transfer.route);
    const std::vector<Rate>& rates = max_min_.share(routes_);
    for (size_t index = 0; index < rates.size(); ++index) transfers_[index].rate = rates[index].bytes_per_second();
  }

  double next_step() const {
    double step = to_seconds(arrivals_.empty() ? kForever : record_[arrivals_.back()].start) - now_;
    if (!rate_changes_.empty()) step = std::min(step, to_seconds(rate_changes_.back().first) - now_);
    for (const Transfer& transfer : transfers_) {
      step = std::min(step, transfer.left > 0 ? transfer.left / transfer.rate : transfer.recorded_end - now_);
    }
    return std::max(step, kResolution);
  }

  void advance(double step) {
    now_ += step;
    for (Transfer& transfer : transfers_) {
      if (transfer.left <= 0) continue;
      transfer.figures->replay = from_seconds(std::min(now_ - transfer.start, transfer.allowed));
      transfer.left -= transfer.rate * step;
    }
    is_stale_ |= 0 < std::erase_if(transfers_, [this](const Transfer& transfer) {
                   const bool is_over = transfer.left <= 0 || now_ - transfer.start > transfer.allowed;
                   return is_over && transfer.recorded_end <= now_;
                 });
  }

  const Scenario& scenario_;
  const Record& record_;
  const Degradations& degradations_;
  std::span<BurstFigures> figures_;

  // These two have the next one last.
  std::vector<size_t> arrivals_;
  std::vector<std::pair<Duration, LinkId>> rate_changes_;

  MaxMin max_min_;
  std::vector<Transfer> transfers_;
  std::vector<const Route*> routes_;
  bool is_stale_ = false;
  double now_ = 0;
};

}  // namespace

void work_out_fair_shares(const Scenario& scenario, const Record& record, std::span<BurstFigures> figures) {
  const Degradations degradations(scenario);
  const std::vector<uint32_t> crossings = count_crossings(scenario);
  for (size_t row = 0; row < record.size(); ++row) {
    figures[row].equal_share = equal_share_time(scenario.jobs[record[row].job], record[row], degradations, crossings);
  }
  Replay(scenario, record, degradations, figures).run();
}

}  // namespace taketurns
