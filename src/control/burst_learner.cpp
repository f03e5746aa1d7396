#include "control/burst_learner.h"

#include <algorithm>
#include <array>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 2ms;
constexpr Duration kPauseBeforeAll = 1000h;
/// A pause this many times longer than another is of another kind.
constexpr double kClearlyLonger = 1.4;
/// Byte counts this close are the same: buckets are rounded to elements, and small messages come and go.
constexpr double kSizeSlack = 0.01;
constexpr double kMostOverrun = 1.25;
constexpr size_t kLooseRounds = 5;
/// Buckets within an iteration look just like iterations between checkpoints, but for this: a rhythm that has paused
/// for so long in all, before a longer pause comes, is the iteration's.
constexpr Duration kLongestBackwardPass = 2s;
/// The history keeps the long pauses of the distant past and all those of the near past.
constexpr int kMostOutdone = 48;
constexpr size_t kMostPauses = 384;

bool clearly_longer(Duration a, Duration b) { return to_seconds(a) > kClearlyLonger * to_seconds(b); }
bool same_size(Bytes a, Bytes b) { return std::max(a, b) - std::min(a, b) <= b * kSizeSlack; }

}  // namespace

bool BurstLearner::on_queued(Time now, Bytes size) {
  if (size == Bytes(0)) return false;
  bool begins = false;
  if (pauses_.empty()) {
    remember(kPauseBeforeAll);
    begins = true;
  } else if (idle_since_ && now - *idle_since_ >= kShortestPause) {
    begins = on_pause(now - *idle_since_, now);
    if (begins) pause_before_burst_ = now - *idle_since_;
  }
  if (begins) {
    burst_start_ = position_;
    overlap_.on_burst(rhythm_ && rhythm_->exact ? rhythm_->size : Bytes(), now);
  }
  idle_since_.reset();
  position_ += size;
  return begins;
}

void BurstLearner::on_drained(Time now) {
  if (!idle_since_) idle_since_ = now;
}

std::optional<Bytes> BurstLearner::expected_size() const {
  const Bytes queued = position_ - burst_start_;
  if (!rhythm_ || queued > rhythm_->size * kMostOverrun) return std::nullopt;
  return std::max(rhythm_->size, queued);
}

/// Returns whether the pause ends the burst.
bool BurstLearner::on_pause(Duration pause, Time now) {
  if (!expected_size() || !rhythm_->exact) return ends_burst(pause);
  const Bytes queued = position_ - burst_start_;
  const bool is_inner = queued < rhythm_->size && !same_size(queued, rhythm_->size);
  // A backward pass often holds a longer pause than the forward one. But an iteration ends where the job waits.
  const Overlap::Verdict verdict = overlap_.on_pause(is_inner ? queued : Bytes(), pause, now);
  if (verdict == Overlap::Verdict::none) return ends_burst(pause);
  if (verdict == Overlap::Verdict::false_start) return false;
  remember(pause);
  rhythm_->pause = pause;
  return true;
}

bool BurstLearner::ends_burst(Duration pause) {
  remember(pause);
  // Among sizes that wander, two alike are chance.
  std::optional<Rhythm> found = rhythm_ && !rhythm_->exact ? find_loose_rhythm() : std::nullopt;
  if (!found) found = find_exact_rhythm();
  if (!found) found = find_loose_rhythm();
  if (found && should_adopt(*found)) {
    rhythm_ = found;
    misses_ = 0;
    return true;
  }
  return rhythm_ ? follow_rhythm(pause) : 2 * pause >= pause_before_burst_;
}

bool BurstLearner::follow_rhythm(Duration pause) {
  const Bytes queued = position_ - burst_start_;
  if (same_size(queued, rhythm_->size) && 3 * pause >= rhythm_->pause) {
    rhythm_->pause += (std::min(pause, 2 * rhythm_->pause) - rhythm_->pause) / 3;
    rhythm_->held += rhythm_->pause;
    if (rhythm_->held >= kLongestBackwardPass) {
      proven_size_ = rhythm_->size;
      proven_at_ = position_;
    }
    misses_ = 0;
    return true;
  }
  // While the byte counts hold, a long pause in mid-burst is more likely a late peer than the end.
  const bool trust_size = rhythm_->exact && misses_ == 0 && queued < rhythm_->size;
  if (trust_size ? pause < 3 * rhythm_->pause : clearly_longer(rhythm_->pause, pause)) return false;
  if (++misses_ > 3) rhythm_.reset();
  return true;
}

bool BurstLearner::should_adopt(const Rhythm& found) const {
  const bool is_epoch = proven_at_ > position_ - found.size && found.size > proven_size_ * 2.5;
  if (is_epoch) return false;
  if (!expected_size()) return true;
  if (!rhythm_->exact && !clearly_longer(rhythm_->pause, 2 * found.pause)) return true;
  if (same_size(found.size, rhythm_->size)) {
    // Two rival pauses in one iteration must not take the boundary from each other by turns.
    return misses_ > 0 ? !clearly_longer(rhythm_->pause, found.pause) : clearly_longer(found.pause, rhythm_->pause);
  }
  if (clearly_longer(found.pause, rhythm_->pause)) return true;
  return (found.size < rhythm_->size || misses_ > 0) && !clearly_longer(rhythm_->pause, found.pause);
}

void BurstLearner::remember(Duration pause) {
  for (Pause& earlier : pauses_) earlier.outdone += earlier.length <= pause ? 1 : 0;
  std::erase_if(pauses_, [](const Pause& earlier) { return earlier.outdone > kMostOutdone; });
  if (pauses_.size() == kMostPauses) pauses_.pop_front();
  pauses_.push_back({position_, pause});
}

/// Of the rhythms whose second round ends with the latest pause, the one with the longest pause.
std::optional<BurstLearner::Rhythm> BurstLearner::find_exact_rhythm() const {
  const Duration latest = pauses_.back().length;
  std::optional<Rhythm> best;
  std::array<Duration, 4> longest_between{};  // In rising order. A few may be accidents, and longer than the boundary.
  for (auto middle = pauses_.rbegin() + 1; middle != pauses_.rend() && longest_between[0] < latest; ++middle) {
    if (middle->length <= longest_between[0]) continue;
    const Bytes size = position_ - middle->position;
    const Duration first = pause_at(middle->position - size, size * kSizeSlack);
    const Rhythm candidate{size, std::min({first, middle->length, latest})};
    if (candidate.pause > (best ? best->pause : longest_between[0]) && stands_out(candidate)) best = candidate;
    longest_between[0] = middle->length;
    std::sort(longest_between.begin(), longest_between.end());
  }
  return best;
}

/// Whether the candidate's pause is clearly the longest, in one of its two rounds at least: the other may hold
/// accidents. A pause or two as long may also lie at the same places in both, unless that makes a quicker rhythm.
bool BurstLearner::stands_out(const Rhythm& candidate) const {
  std::array<int, 2> rivals{};
  std::array<Bytes, 2> first_rival{};
  bool outdone = false;
  const Bytes slack = candidate.size * kSizeSlack;
  for (auto inner = pauses_.rbegin() + 1; inner != pauses_.rend(); ++inner) {
    const Bytes back = position_ - inner->position;
    if (back >= candidate.size * 2 - slack) break;
    if (back == candidate.size || clearly_longer(candidate.pause, inner->length)) continue;
    const size_t round = back < candidate.size ? 0 : 1;
    ++rivals[round];
    first_rival[round] = candidate.size * static_cast<double>(round + 1) - back;
    outdone = outdone || clearly_longer(inner->length, candidate.pause);
  }
  if (rivals[0] == 0 || rivals[1] == 0) return true;
  return !outdone && rivals[0] == rivals[1] && rivals[0] < 3 && same_size(first_rival[0], first_rival[1]) &&
         !same_size(first_rival[0] * (rivals[0] + 1), candidate.size);
}

/// For bursts whose sizes wander: several like pauses in a row, which dwarf all between them.
std::optional<BurstLearner::Rhythm> BurstLearner::find_loose_rhythm() const {
  // A rhythm that holds to the byte is not given up for a guess.
  if (expected_size() && rhythm_->exact && misses_ == 0) return std::nullopt;
  const Duration latest = pauses_.back().length;
  std::array<Bytes, kLooseRounds> sizes;
  size_t rounds = 0;
  Bytes end = position_;
  for (auto pause = pauses_.rbegin() + 1; pause != pauses_.rend() && rounds < kLooseRounds; ++pause) {
    if (4 * pause->length < latest) continue;
    if (2 * pause->length < latest) break;
    sizes[rounds++] = std::exchange(end, pause->position) - pause->position;
    if (pause->length > 2 * latest) break;
  }
  std::sort(sizes.begin(), sizes.end());
  if (rounds < kLooseRounds || sizes.back() > sizes.front() * 2) return std::nullopt;
  return Rhythm{sizes[kLooseRounds / 2], latest, same_size(sizes.front(), sizes.back())};
}

/// The longest pause within `slack` of a position, or zero.
Duration BurstLearner::pause_at(Bytes position, Bytes slack) const {
  auto pause = std::partition_point(pauses_.begin(), pauses_.end(),
                                    [&](const Pause& earlier) { return earlier.position < position - slack; });
  Duration longest{};
  for (; pause != pauses_.end() && pause->position <= position + slack; ++pause) {
    longest = std::max(longest, pause->length);
  }
  return longest;
}

}  // namespace taketurns
