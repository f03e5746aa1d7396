#include "status/samples.h"

namespace taketurns::status {

Samples::Samples(const History& job, const Sending& own)
    : sending(own), round_trip(job.round_trip), length(std::max({job.grain, job.round_trip, 1e-3})) {
  constexpr double kMaxSamples = 1000;
  const double to = job.known_until, from = to - 2 * kJudged;
  const auto count = static_cast<int>(std::min(own.between(from, to).busy / length, kMaxSamples));
  for (const double time : own.moments(from, to, count)) {
    if (const auto sample = between(time - length / 2, time + length / 2)) all.push_back(*sample);
  }
  for (const Sample& sample : all) rate += sample.rate / static_cast<double>(all.size());
}

std::optional<Sample> Samples::between(double from, double to) const {
  const double before = from - 2 * round_trip, after = to + round_trip / 2;
  if (after - before - sending.between(before, after).busy >= (to - from) / 2) return std::nullopt;
  const Sent sent = sending.between(from, to);
  return Sample{from, to, sent.bytes / sent.busy, std::round(sent.queue / sent.busy * 1e6)};
}

}  // namespace taketurns::status
