#include "control/claim.h"

#include "control/drain.h"

namespace taketurns {
namespace {

// The claim aims at this part of the link, which with its drains leaves other traffic nearly half.
constexpr double kAim = 0.65;
// A flow that has had under half, with its pauses, aims at this part, and makes up for at most so many periods.
constexpr double kAimWhenBehind = 1;
constexpr double kPeriodsBehind = 5;
// At the NIC's full rate, packets fall in step with TCP's, and a full buffer takes every one of them.
constexpr double kOfNic = 0.87;
// A contest opens with this part of the link, and each later burst with this part of the peak.
constexpr double kFirstClaim = 0.8;
constexpr double kOpening = 0.5;

// The window shrinks by this part of what was lost, and down to this part of the peak.
constexpr double kCut = 0.4;
constexpr double kLeastClaim = 0.05;
// TCP can keep a fast link's buffer so full that a flow loses this part however slow it is. One that then has less than
// this part of its peak is locked out. For so many periods it keeps this part, which makes TCP lose too.
constexpr double kLockoutLoss = 0.1;
constexpr double kLockedOutPart = 0.2;
constexpr double kPushingPeriods = 200;
constexpr double kPushingClaim = 0.5;
// More loss than this comes from other claims. Each step of so much beyond it adds one more cut.
constexpr double kTcpLoss = 0.05;
constexpr double kLossStep = 0.03;
// So does lasting loss from this part on. At twice that, the claim's logarithm rises by this much along a burst, so
// that flows which compete still take turns.
constexpr double kCrowdedLoss = 0.027;
constexpr double kTurnSlope = 3.7;

// In a round trip the rate grows by this part of the link, and by this much more in an empty buffer.
constexpr double kGrowth = 0.025;
constexpr double kRegrowth = 0.35;
// TCP's loss halves those steps, and lasting loss counts for this many times as much.
constexpr double kLastingWeight = 1.5;
// A starved flow has not measured the link, and must grow as fast as the others. So none counts as slower than this.
constexpr Rate kGrowthsLink = Rate::bits_per_second(600e6);

// A link that the flow has never had to itself is taken to be this many times its peak, and at least a quarter of that.
constexpr double kUnseenLink = 2.5;
// It has had the link once it has held this part of its peak behind a short queue.
constexpr double kSeen = 0.6;
// A lower peak is never taken for the link, since a flow with so few packets hardly measures one.
constexpr Rate kStarvedPeak = Rate::bits_per_second(30e6);
// A peak that a claim cannot raise in so many periods is all that there is. The flow tries again after the second.
constexpr double kStuckPeriods = 15;
constexpr double kRetryPeriods = 90;

}  // namespace

void Claim::begin(const LawView& law) {
  stuck_for_ = 0;
  rate_ = std::min(link(law) * kFirstClaim, nic_rate_ * kOfNic);
  window_ = rate_ * law.trip;
}

void Claim::on_resume(const LawView& law, Seconds pause) {
  fall_behind(law, pause);
  rate_ = law.peak * kOpening;
  window_ = std::max(window_, rate_ * (kOpening * overflows_.buffer() + law.rest));
}

void Claim::on_timing(const LawView& law, int flows, bool grows, double done) {
  done_ = done;
  flows_ = flows;
  fall_behind(law, law.elapsed);
  behind_ = std::max(behind_ - throughput_.fresh() * flows, Bytes());
  pushes_for_ -= law.elapsed / Drain::period(law);
  if (!grows) return;
  if (law.is_fast() && throughput_.lasting_loss() > kLockoutLoss &&
      throughput_.mean() * flows < law.peak * kLockedOutPart)
    pushes_for_ = kPushingPeriods;
  stuck_for_ += law.elapsed / Drain::period(law);
  if (law.peak > stuck_at_ * 1.4 || stuck_for_ > kRetryPeriods) {
    stuck_at_ = law.peak;
    stuck_for_ = 0;
  }
  grow(law);
}

void Claim::fall_behind(const LawView& law, Seconds time) {
  const Seconds most = kPeriodsBehind * Drain::period(law);
  behind_ = std::min(behind_ + link(law) * std::min(time / 2, most), link(law) * most);
}

double Claim::turn(const LawView& law) const {
  if (overflows_.is_shallow(law) || overflows_.is_middling(law)) return 1;  // There one claim loses as much.
  return std::exp(kTurnSlope * (done_ - 0.5) * std::clamp(throughput_.lasting_loss() / kCrowdedLoss - 1, 0.0, 1.0));
}

void Claim::grow(const LawView& law) {
  const Seconds buffer = overflows_.buffer();
  const double room = buffer > Seconds{} ? std::clamp(1 - law.queue / buffer, 0.0, 1.0) : 1;
  const double loss = std::max(throughput_.loss(), kLastingWeight * throughput_.lasting_loss());
  const double growth = (kGrowth + kRegrowth * room) / (1 + std::pow(loss / kTcpLoss, 2));
  // Without loss the delay may be a route, behind which other flows must keep their room.
  const bool is_behind = behind_ > law.peak * (Drain::period(law) / 4);
  const double part = buffer == Seconds{} ? kFirstClaim : is_behind ? kAimWhenBehind : kAim;
  const Rate aim = std::min(link(law) * part, nic_rate_ * kOfNic) * std::min(1.0, std::sqrt(turn(law)));
  if (window_ < aim * law.trip)
    window_ += std::max(law.peak, std::min(kGrowthsLink, link(law) * 2)) * (growth * turn(law) * law.elapsed);
  rate_ = std::min(window_ / law.trip, aim);
}

void Claim::on_lost(const LawView& law, double part) {
  const double steps = std::max(throughput_.loss() - kTcpLoss, 0.0) / kLossStep;
  const double cuts = (1 + steps) / turn(law);
  rate_ = std::max(rate_ * std::exp(-kCut * cuts * part), law.peak * (pushes_for_ > 0 ? kPushingClaim : kLeastClaim));
  window_ = rate_ * law.trip;
}

bool Claim::has_seen_link(const LawView& law) const {
  return law.peak > kStarvedPeak && throughput_.unhindered() * flows_ > law.peak * kSeen;
}

Rate Claim::link(const LawView& law) const {
  if (has_seen_link(law) || (law.peak > kStarvedPeak && stuck_for_ > kStuckPeriods)) return law.peak;
  return std::max(law.peak * kUnseenLink, kGrowthsLink / 4);
}

}  // namespace taketurns
