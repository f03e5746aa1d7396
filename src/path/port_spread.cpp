#include "path/port_spread.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "wire/frames.h"

namespace taketurns {
namespace {

constexpr int kOvertakenProbes = 2;
// The rate is measured over this many round trips, and for longer than a host's usual stall.
constexpr int kSpanTrips = 6;
constexpr Duration kShortestSpan = std::chrono::milliseconds(20);
constexpr int kSettlingTrips = 2;
// Under a cap for each port, a trial costs 40% of one span.
constexpr int kSpansPerTrial = 64;
// Halving goes on while it keeps this part of the rate. Beside one neighbour, going from two queues to one keeps 75%.
constexpr double kKeptRate = 0.7;
// The flow takes this many times the ports that its rate needs, which is how it finds that more carry more.
constexpr double kSparePorts = 1.25;

}  // namespace

// A probe goes to an idle port. One path keeps its order if it has one queue, and serves it first if it has many.
void PortSpread::on_arrival(Time sent, uint32_t arrival, bool is_path_probe, Duration margin) {
  if (has_several_paths_) return;
  if (sent >= latest_sent_) {
    latest_sent_ = sent;
    latest_arrival_ = arrival;
  } else if (Tick(static_cast<int32_t>(arrival - latest_arrival_)) > margin) {
    last_overtaken_ = std::max(last_overtaken_, sent);
    has_several_paths_ = is_path_probe && ++overtaken_probes_ == kOvertakenProbes;
  }
}

void PortSpread::on_received(Bytes size, Time now, Duration round_trip) {
  if (has_several_paths_ || ports_ == 1) return;
  const Time before = std::exchange(last_received_, now);
  // After a pause the flow must speed up again, and its queues must fill.
  if (before < now - std::max(2 * round_trip, kShortestSpan / 2)) {
    settled_at_ = now + kSettlingTrips * round_trip;
    return;
  }
  // One Ack tells of several batches, which all belong to the same span.
  if (now > before && span_ >= std::max(kSpanTrips * round_trip, kShortestSpan)) {
    const int width = width_after(std::exchange(received_, {}) / std::exchange(span_, {}));
    if (std::exchange(width_, width) != width) settled_at_ = now + kSettlingTrips * round_trip;
  }
  if (now <= settled_at_) return;
  span_ += now - before;
  received_ += size;
}

int PortSpread::width_after(Rate rate) {
  const Rate before = std::exchange(before_trial_, {});
  const bool was_trial = before > Rate();
  const bool is_due = !was_trial && --spans_until_trial_ <= 0;
  if (is_due) {
    spans_until_trial_ = kSpansPerTrial;
    earlier_port_rate_ = std::exchange(port_rate_, {});
  }
  port_rate_ = std::max(port_rate_, rate / width_);
  if (width_ > 1 && (is_due || (was_trial && rate >= before * kKeptRate))) {
    before_trial_ = rate;
    return width_ / 2;
  }
  const double wanted = std::ceil(kSparePorts * (std::max(rate, before) / std::max(port_rate_, earlier_port_rate_)));
  return static_cast<int>(std::clamp<double>(wanted, width_, ports_));
}

}  // namespace taketurns
