#include "protocol/receive_share.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSharePeriod = 20ms;
constexpr int kSmallestCrowd = 16;
constexpr Bytes kSmallestTurn{32 << 10};
constexpr Bytes kLargestTurn{256 << 10};
constexpr int kMostTurnsOut = 16;
// How long a batch must have lain in the socket to start a line, and to keep one going.
constexpr Duration kFarBehind = 1ms;
constexpr Duration kBehind = 100us;
// So many in a period take a good part of a processor, even if it keeps up.
constexpr int kBusyBatches = 500;
constexpr Duration kReviewInterval = 500us;
// A turn that has not been used by then gives way to the equal share.
constexpr Duration kTurnLife = 20ms;

}  // namespace

ReceiveShare::Claim::~Claim() {
  --share_.claims_;
  if (place_in_line_) share_.line_.erase(*place_in_line_);
}

void ReceiveShare::Claim::on_batch(Time arrived) {
  share_.count(counted_in_);
  if (turn_given_ && arrived >= *turn_given_) {
    if (write_offs_ == share_.write_offs_) --share_.turns_out_;
    turn_given_.reset();
  }
  const Time now = share_.clock_.now();
  std::list<Claim*>& line = share_.line_;
  const bool behind = now - arrived > (line.empty() ? kFarBehind : kBehind);
  if (behind) share_.last_behind_ = now;
  share_.give_turns();
  const bool busy = behind || share_.batches_before_ > kBusyBatches;
  if (place_in_line_ || turn_given_ || !busy || !share_.is_crowd(share_.senders())) return;

  if (share_.spare_places_.empty()) share_.spare_places_.emplace_back();
  line.splice(line.end(), share_.spare_places_, share_.spare_places_.begin());
  line.back() = this;
  place_in_line_ = std::prev(line.end());
  share_.review_.set_by(now + kReviewInterval);
}

Bytes ReceiveShare::Claim::window() const {
  if (place_in_line_) return {};
  // The idle may all begin together, as the workers of one job do.
  const bool idle = counted_in_ + 1 < share_.clock_.now().time_since_epoch() / kSharePeriod;
  const Bytes equal_share =
      share_.network_.receive_capacity() * (1.0 / (idle ? share_.claims_ : share_.expected_senders()));
  const bool has_turn = turn_given_ && share_.clock_.now() - *turn_given_ < kTurnLife;
  return std::max(equal_share, has_turn ? share_.turn_window() : Bytes(1));
}

void ReceiveShare::count(int64_t& counted_in) {
  if (const int64_t period = clock_.now().time_since_epoch() / kSharePeriod; period != period_) {
    counted_before_ = period == period_ + 1 ? counted_ : 0;
    batches_before_ = period == period_ + 1 ? batches_ : 0;
    counted_ = batches_ = 0;
    period_ = period;
  }
  if (std::exchange(counted_in, period_) != period_) ++counted_;
  ++batches_;
}

bool ReceiveShare::is_crowd(int sessions) const {
  return sessions > kSmallestCrowd && network_.receive_capacity() < kLargestTurn * sessions;
}

// While a crowd is arriving, shares of a half, a third, a quarter and so on would add up to many buffers.
int ReceiveShare::expected_senders() const {
  const int64_t newcomers = is_crowd(claims_) ? std::max(1, counted_ - counted_before_) : 1;
  return static_cast<int>(std::min<int64_t>(senders() * newcomers, claims_));
}

Bytes ReceiveShare::turn_window() const {
  return std::clamp(network_.receive_capacity() * (1.0 / kMostTurnsOut), kSmallestTurn, kLargestTurn);
}

void ReceiveShare::give_turns() {
  if (line_.empty()) return;
  const int most = std::clamp(static_cast<int>(network_.receive_capacity() / turn_window() * 0.75), 1, kMostTurnsOut);
  for (; turns_out_ < most + spare_turns_ && !line_.empty(); ++turns_out_) {
    Claim& claim = *line_.front();
    spare_places_.splice(spare_places_.end(), line_, line_.begin());
    claim.place_in_line_.reset();
    claim.turn_given_ = last_turn_given_ = clock_.now();
    claim.write_offs_ = write_offs_;
    claim.on_turn_();
  }
}

// A turn may be lost on its way, or go to a sender that is slow or has finished. So whenever this end has time to
// spare or the line has long stood still, it writes off the turns that are out.
void ReceiveShare::review() {
  const bool has_time = clock_.now() - last_behind_ >= kReviewInterval;
  // Where the network is the limit, senders use their turns slowly, and a few at a time would leave the link idle.
  spare_turns_ = has_time ? std::min(2 * spare_turns_ + 1, claims_) : spare_turns_ / 4;
  if (has_time || clock_.now() - last_turn_given_ >= kTurnLife) {
    turns_out_ = 0;
    ++write_offs_;
  }
  give_turns();
  if (!line_.empty()) review_.set(clock_.now() + kReviewInterval);
}

}  // namespace taketurns
