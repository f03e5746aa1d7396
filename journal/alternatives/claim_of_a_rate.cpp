// A listing: a claim that is a part of the peak rate, with no window. See ../hard-drain-test.md.
#include "control/claim.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// The claim aims at this part of the link. That is over half, to make up for the wait, the drains and the losses.
constexpr double kAim = 0.8;
// A burst opens with at least this part.
constexpr double kOpening = 0.5;
// Loss leaves this part of the peak, or TCP would take every place in a full buffer.
constexpr double kLeastClaim = 0.18;
// The logarithm of the claim falls by this much for a whole round trip's packets lost.
constexpr double kCut = 0.7;
// In a round trip it makes up this part of what it lacks, and this much more in an empty buffer.
constexpr double kGrowth = 0.1;
constexpr double kRegrowth = 0.7;
// This part of the packets lost halves that. It bounds the loss of flows that claim against each other.
constexpr double kBorneLoss = 0.04;

// A link that the flow has never had to itself is taken to be this many times its peak rate.
constexpr double kUnseenLink = 2.7;
// Peaks scatter, so one that has grown by less than the inverse of this is of the same link.
constexpr double kSameLink = 0.65;

}  // namespace

void Claim::begin() { part_ = kAim; }

void Claim::on_resume() { part_ = std::max(part_, kOpening); }

void Claim::grow(const LawView& law, double loss) {
  const double room = buffer_ > Seconds{} ? std::clamp(1 - law.queue / buffer_, 0.0, 1.0) : 1;
  const double growth = (kGrowth + kRegrowth * room) / (1 + std::pow(loss / kBorneLoss, 2));
  part_ += (kAim - part_) * std::min(1.0, growth * (law.elapsed / law.trip));
}

void Claim::on_lost(const LawView& law, double part) {
  buffer_ = std::max(law.queue, buffer_ * 0.9);
  part_ = std::max(part_ * std::exp(-kCut * part), kLeastClaim / (has_seen_link(law) ? 1 : kUnseenLink));
}

bool Claim::has_seen_link(const LawView& law) const { return seen_ > law.peak * kSameLink; }

Rate Claim::link(const LawView& law) const { return law.peak * (has_seen_link(law) ? 1 : kUnseenLink); }

}  // namespace taketurns
