#include "path/backoff.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// The usual intervals between retries allow for a reply that is this late.
constexpr Duration kTimelyReply = 50ms;
// No cable is longer, so the rest of a round trip is a queue even if it has stood from the start.
constexpr Duration kLongestDistance = 350ms;
// Losses seldom make a flow wait this long, beyond its patience. Such a wait is a cut or a pause, and does not count.
constexpr Duration kShortestCut = 1s;
constexpr Duration kLongestWaitCounted = 500ms;
constexpr Duration kLongestLag = 1500ms;
// Without a reply, what has been learned is gone after this many times its own length.
constexpr int kLagsRemembered = 8;

}  // namespace

// The packets that have met one pause of either end are answered together, and count as one.
void Backoff::on_round_trip(Time sent, Duration least) {
  const Time now = clock_.now();
  if (now >= round_began_ + kTimelyReply / 2) {
    earlier_round_trip_ = last_round_trip_;
    round_began_ = now;
  }
  distance_ = std::min(least, kLongestDistance);
  last_round_trip_ = std::min(now - sent, kLongestLag);
}

void Backoff::on_ack(Duration waited) {
  if (waited > kShortestCut + 2 * usual_wait_) waited = {};
  usual_wait_ = std::max(usual_wait_ * 3 / 4, std::min({waited, last_wait_, kLongestWaitCounted}));
  last_wait_ = waited;
  last_heard_ = clock_.now();
}

// The Hellos that were repeated before the first Challenge came go on drawing others for one round trip.
void Backoff::on_challenged() {
  const Time now = clock_.now();
  if (challenged_ == kNever || now > last_heard_ + kShortestCut) challenged_ = now;
  last_heard_ = now;
  earlier_round_trip_ = last_round_trip_ = std::min(now - challenged_, kLongestLag);
  distance_ = last_wait_ = usual_wait_ = {};
}

void Backoff::on_session_begun() {
  challenged_ = kNever;
  round_began_ = last_heard_ = clock_.now();
}

// A queue that has stood from the start looks like distance, so the first retry waits for the whole round trip. Once a
// reply is overdue, the path may be cut, and its length must not slow the repair.
Duration Backoff::patience(Duration silence) const {
  const Duration round_trip = std::min(earlier_round_trip_, last_round_trip_);
  const Duration learned = std::max(round_trip, usual_wait_) - (silence > round_trip ? distance_ : Duration{});
  const Duration lag = std::min(learned, 2 * (learned - (clock_.now() - last_heard_) / kLagsRemembered));
  return std::max(clock_.patience(), 2 * (lag - kTimelyReply));
}

}  // namespace taketurns
