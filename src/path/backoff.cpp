#include "path/backoff.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// The usual intervals between retries allow for a reply that takes this long.
constexpr Duration kTimelyReply = 50ms;
// Losses seldom make a flow wait this long, beyond its patience. Such a wait is a cut or a pause, and does not count.
constexpr Duration kShortestCut = 1s;
constexpr Duration kLongestWaitCounted = 500ms;
constexpr Duration kLongestLag = 1500ms;
// Without a reply, what has been learned is gone after this many times its own length.
constexpr int kLagsRemembered = 8;

}  // namespace

// The packets that have met one pause of either end are answered together, and count as one.
void Backoff::on_round_trip(Time sent) {
  const Time now = clock_.now();
  if (now >= round_began_ + kTimelyReply / 2) {
    earlier_round_trip_ = last_round_trip_;
    round_began_ = now;
  }
  last_round_trip_ = std::min(now - sent, kLongestLag);
}

void Backoff::on_ack(Duration waited) {
  if (waited > kShortestCut + 2 * usual_wait_) waited = {};
  usual_wait_ = std::max(usual_wait_ * 3 / 4, std::min({waited, last_wait_, kLongestWaitCounted}));
  last_wait_ = waited;
  last_heard_ = clock_.now();
}

// One late Welcome says little, so only a part of its delay counts until a round trip has confirmed it.
void Backoff::on_session_begun() {
  const Time now = clock_.now();
  last_round_trip_ = std::clamp(now - std::exchange(challenged_, kNever), {}, kLongestLag);
  earlier_round_trip_ = last_round_trip_ / 2;
  round_began_ = last_heard_ = now;
  last_wait_ = usual_wait_ = {};
}

Duration Backoff::lag() const {
  const Time now = clock_.now();
  if (challenged_ != kNever) {
    const Duration waited = now - challenged_;
    return std::min(waited, 2 * kLongestLag - waited);  // After that, it has more likely been cut off.
  }
  const Duration learned = std::max(std::min(earlier_round_trip_, last_round_trip_), usual_wait_);
  return std::min(learned, 2 * (learned - (now - last_heard_) / kLagsRemembered));
}

Duration Backoff::patience(Duration silence) const {
  return std::max({clock_.patience(), 2 * (lag() - kTimelyReply), budget_.patience(silence)});
}

}  // namespace taketurns
