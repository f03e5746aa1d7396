#include "status/relation.h"

#include <numeric>

namespace taketurns::status {
namespace {

constexpr size_t kLeastCompared = 6;
constexpr double kDeviations = 5;

/// Spearman's, which a stall of one host does not sway.
double correlation(const std::vector<double>& one, const std::vector<double>& other) {
  const auto ranks_of = [](std::vector<double> values) {
    std::vector<double> sorted = values;
    std::ranges::sort(sorted);
    for (double& value : values) {
      const auto below = std::ranges::lower_bound(sorted, value) - sorted.begin();
      value = static_cast<double>(below - (sorted.end() - std::ranges::upper_bound(sorted, value)));
    }
    return values;
  };
  const std::vector<double> x = ranks_of(one), y = ranks_of(other);
  const auto dot = [](const auto& a, const auto& b) { return std::inner_product(a.begin(), a.end(), b.begin(), 0.0); };
  return dot(x, y) / (std::sqrt(dot(x, x) * dot(y, y)) + 1);
}

bool is_sure(double likeness, size_t count) {
  return likeness > 0.5 && std::atanh(likeness) * std::sqrt(count - 3) > kDeviations;
}

/// Whether a sender that never pauses is slower whenever the other sends. That shows even if its spans are longer than
/// the other's bursts.
bool gives_way(const Samples& steady, const Sending& other, size_t most) {
  constexpr double kSlower = 0.9;
  std::vector<double> rates, others;
  for (auto own = steady.all.rbegin(); own != steady.all.rend() && rates.size() < most; ++own) {
    if (own->to > other.end()) continue;
    rates.push_back(own->rate);
    others.push_back(other.between(own->from, own->to).busy);
  }
  if (rates.size() < kLeastCompared || !is_sure(-correlation(rates, others), rates.size())) return false;
  const double middle = std::midpoint(std::ranges::min(others), std::ranges::max(others));
  std::vector<double> beside, alone;
  for (size_t index = 0; index < rates.size(); ++index)
    (others[index] > middle ? beside : alone).push_back(rates[index]);
  return !beside.empty() && median(beside) < kSlower * median(alone);
}

}  // namespace

// The thresholds are from journal/status.md.
Relation relate(const Samples& a, const Samples& b, size_t most) {
  std::vector<double> a_queues, b_queues, speeds;
  double tried = 0;
  for (auto own = a.all.rbegin(); own != a.all.rend() && speeds.size() < most; ++own, ++tried) {
    const std::optional<Sample> other = b.between(own->from, own->to);
    if (!other) continue;
    a_queues.push_back(own->queue);
    b_queues.push_back(other->queue);
    speeds.push_back(own->rate / a.rate * other->rate / b.rate);
  }
  const auto count = static_cast<double>(speeds.size());
  if (count < kLeastCompared) return Relation::unknown;
  // The queues of separate links can have the same trends, but not the same steps. There, `speed` averages 1.
  const double of_trends = correlation(a_queues, b_queues);
  for (std::vector<double>* queues : {&a_queues, &b_queues}) {
    std::adjacent_difference(queues->begin(), queues->end(), queues->begin());
    queues->front() = 0;
  }
  const double of_steps = correlation(a_queues, b_queues);
  const double likeness = std::midpoint(of_trends, of_steps), speed = mean(speeds);
  if (of_steps > 0.3 && is_sure(likeness, speeds.size())) return Relation::one_queue;
  // Separate jobs with similar periods can be slow in step for a while.
  const std::span<const double> all(speeds);
  const size_t third = all.size() / 3;
  const bool lasts = std::max({mean(all.first(third)), mean(all.subspan(third, third)), mean(all.last(third))}) < 0.85;
  if (speed < 0.7 && lasts && (1 - speed) * std::sqrt(count) > kDeviations) return Relation::slow_together;
  // Behind a policer there is no queue, and jobs that always send together have no faster times to compare with.
  return count >= 30 && likeness < 0.3 && speed > 0.85 && count < 0.9 * tried ? Relation::apart : Relation::unknown;
}

// The mean over a wide job dilutes what its slowest hops meet, and those hops show nothing of what the others meet.
Relation relate(const Sender& a, const Sender& b, size_t most) {
  if (a.all.length < b.all.length) return relate(b, a, most);
  Relation relation = relate(a.all, b.all, most);
  if (a.history.has_waiting_senders || b.history.has_waiting_senders)
    relation = std::min(relation, relate(a.pace, b.pace, most));
  if (relation > Relation::slow_together && !a.history.is_periodic && gives_way(a.pace, b.history.pace, most))
    return Relation::slow_together;
  return relation;
}

}  // namespace taketurns::status
