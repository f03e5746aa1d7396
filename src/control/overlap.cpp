#include "control/overlap.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr double kPlaceSlack = 0.01;
constexpr size_t kMostMarks = 64;
// Each burst gives up to 1 of evidence. Changes as small as kNoise give little.
constexpr double kEvidenceKept = 0.85;
constexpr Duration kNoise = 2ms;
constexpr double kLikely = 0.8;
constexpr double kDoubtful = -0.2;
constexpr double kCertain = 1.5;
// A pause that has been swallowed so many times in a row is not counted on, and later forgotten.
constexpr int kMostSwallowed = 3;
constexpr int kMostAbsent = 16;

}  // namespace

Overlap::Verdict Overlap::on_pause(Bytes place, Duration length, Time now) {
  Mark* mark = find(place);
  if (mark == nullptr) {
    if (marks_.size() < kMostMarks) marks_.push_back({place, origin_, length, now - origin_time_});
    return Verdict::none;
  }
  weigh(*mark, length, now);
  mark->place = place;
  if (mark->evidence > -kLikely) return mark->was_start && mark->overlapped ? Verdict::false_start : Verdict::none;
  origin_ = place;
  origin_time_ = now;
  Mark* start = find({});
  if (start == nullptr || start->evidence < kCertain || mark->evidence > -kCertain) return Verdict::none;
  start->was_start = true;
  mark->was_start = false;
  move_start(place);
  return Verdict::true_start;
}

void Overlap::weigh(Mark& mark, Duration length, Time now) const {
  const Duration stretched = abs(length - std::exchange(mark.length, length));
  const Duration moved = abs(now - origin_time_ - std::exchange(mark.since, now - origin_time_));
  mark.bursts_absent = 0;
  if (!is_near(std::exchange(mark.origin, origin_), origin_)) return;
  mark.evidence =
      kEvidenceKept * mark.evidence + to_seconds(stretched - moved) / to_seconds(stretched + moved + kNoise);
  // A finding outlasts its evidence, which fades while the job has its link to itself.
  mark.overlapped = mark.evidence > (mark.overlapped ? kDoubtful : kLikely);
}

void Overlap::move_start(Bytes place) {
  const auto moved = [&](Bytes old) {
    return is_near(old, place) ? Bytes() : old - place + size_ * (old < place ? 1 : 0);
  };
  for (Mark& mark : marks_) {
    mark.place = moved(mark.place);
    mark.origin = moved(mark.origin);
  }
}

void Overlap::on_burst(Bytes size, Time now) {
  if (!is_near(size, size_)) marks_.clear();
  for (Mark& mark : marks_) ++mark.bursts_absent;
  std::erase_if(marks_, [](const Mark& mark) { return mark.bursts_absent > kMostAbsent; });
  size_ = size;
  origin_ = {};
  origin_time_ = now;
}

bool Overlap::has_slack(Bytes place, Rate rate, Time now) const {
  return std::any_of(marks_.begin(), marks_.end(), [&](const Mark& mark) {
    return mark.overlapped && mark.bursts_absent <= kMostSwallowed && is_near(mark.origin, origin_) &&
           mark.place > place && now + (mark.place - place) / rate < origin_time_ + mark.since;
  });
}

bool Overlap::is_near(Bytes a, Bytes b) const { return std::max(a, b) - std::min(a, b) <= size_ * kPlaceSlack; }

Overlap::Mark* Overlap::find(Bytes place) {
  const auto mark =
      std::find_if(marks_.begin(), marks_.end(), [&](const Mark& known) { return is_near(known.place, place); });
  return mark == marks_.end() ? nullptr : &*mark;
}

}  // namespace taketurns
