#include "stream/burst_account.h"

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

// Shorter waits for credit are normal in any burst, because of round trips and the receiver's scheduling.
constexpr Duration kHoldBackAfter = std::chrono::milliseconds(20);
// A receiver that is merely late for its own job's burst catches up sooner than this.
constexpr Duration kBackgroundAfter = std::chrono::seconds(1);

}  // namespace

// The tracker allocates. If that fails half way, the stream leaves the burst with exactly the bytes that were counted.
void BurstAccount::update(const Reading& reading, Time now) {
  const Bytes of_other_streams = part_.backlog - counted();
  part_.background -= in_background();
  try {
    follow(reading, now);
  } catch (...) {
    state_ = reading.backlog > Bytes() ? State::background : State::active;
    backlog_ = reading.backlog;
    const Bytes own = part_.backlog - of_other_streams;
    if (own > Bytes()) despite_exceptions([&] { tracker_.on_discarded(part_, own, now); });
    part_.background += in_background();
    bid();
    throw;
  }
  part_.background += in_background();
  bid();
}

// The streams of a flow share its rate, so the least part of one transfer must not set the pace of another. A stream
// that its receiver holds back displaces none that can send.
void BurstAccount::bid() {
  if (part_.bidder == this) part_.bidder = nullptr;
  const bool is_counted = counted() > Bytes();
  const bool outbids = is_counted && split_.part * split_.bid > part_.split.part * part_.split.bid;
  if (backlog_ == Bytes() || (part_.bidder != nullptr && !outbids)) return;
  part_.split = split_;
  part_.bidder = is_counted ? this : nullptr;
}

void BurstAccount::follow(const Reading& reading, Time now) {
  const Bytes change = reading.backlog - (backlog_ - reading.acknowledged);
  if (backlog_ == Bytes()) backlogged_since_ = now;
  if (last_blocked_) blocked_for_ += now - *last_blocked_;
  last_blocked_ = reading.blocked && reading.backlog > Bytes() ? std::optional(now) : std::nullopt;

  if (state_ == State::held_back) {
    const bool is_stale = tracker_.begun() != held_in_burst_ && now - backlogged_since_ >= kBackgroundAfter;
    const bool was_dropped = reading.backlog == Bytes() && reading.acknowledged == Bytes();
    if (is_stale || was_dropped) {
      state_ = State::background;  // These bytes have already been removed from the tracker.
    } else if (!reading.blocked || reading.backlog != backlog_) {
      state_ = State::active;
      tracker_.on_resumed(part_, backlog_, now);
    }
  }
  backlog_ = reading.backlog;
  if (state_ == State::active) report(reading.acknowledged, change, now);

  if (backlog_ == Bytes()) {
    state_ = State::active;
    blocked_for_ = {};
  } else if (state_ == State::active && reading.blocked && blocked_for_ >= kHoldBackAfter) {
    state_ = State::held_back;
    held_in_burst_ = tracker_.begun();
    tracker_.on_discarded(part_, backlog_, now);
  }
}

void BurstAccount::report(Bytes acknowledged, Bytes change, Time now) {
  if (change > Bytes()) tracker_.on_queued(part_, change, now);
  if (acknowledged > Bytes()) tracker_.on_acknowledged(part_, acknowledged, now);
  if (change < Bytes()) tracker_.on_discarded(part_, Bytes() - change, now);
}

}  // namespace taketurns
