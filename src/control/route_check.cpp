#include "control/route_check.h"

#include "control/drain.h"

namespace taketurns {
namespace {

// A delay stands once it has returned so often, after absences of between so many periods.
constexpr int kReturns = 4;
constexpr double kShortestAbsence = 0.4;
constexpr double kLongestAbsence = 3;
// A fast link's period counts as this long, since its flows keep up a queue for dozens of shorter ones.
constexpr Seconds kLeastFastPeriod{0.018};
// This part of the link more would lengthen any queue by a third.
constexpr double kHigherRate = 0.25;

}  // namespace

std::optional<Seconds> RouteCheck::find_standing_delay(const LawView& law, double periods) {
  const Seconds tolerance = standing_ / 50 + law.quiet_level / 8;
  const bool is_long = standing_ > 1.2 * law.trunks * Drain::short_queue(law);
  since_return_ += law.is_fast() ? std::min(periods, law.elapsed / kLeastFastPeriod) : periods;
  if (law.least < standing_ - tolerance || since_return_ > (is_long ? kLongestAbsence : 1)) {
    standing_ = law.least;
    since_return_ = returns_ = 0;
  }
  if (law.least > standing_ + tolerance || since_return_ < kShortestAbsence) return std::nullopt;
  since_return_ = 0;
  if (++returns_ < kReturns || !is_long) return std::nullopt;
  returns_ = 0;
  return standing_;
}

bool RouteCheck::on_residue(const LawView& law, Seconds residue, Rate rate) {
  if (abs(residue - residue_) < residue / 10 + law.level / 2) return true;
  residue_ = residue;
  rate_ = rate;
  level_for_ = 0;
  return false;
}

// Larger batches seem to meet a little less of the same delay.
bool RouteCheck::confirms(const LawView& law, Rate rate, Rate claim) {
  if (law.least < 0.85 * residue_ - law.level / 2) refute();
  if (residue_ == Seconds{} || law.least > 1.03 * residue_ + law.bare() / 2) return false;
  rate_ = std::min(rate_, rate);
  if (std::min(rate, claim) > rate_ + law.peak * kHigherRate) level_for_ += law.elapsed / law.trip;
  if (level_for_ < 1) return false;
  refute();
  return true;
}

}  // namespace taketurns
