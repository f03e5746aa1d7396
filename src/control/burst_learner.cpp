#include "control/burst_learner.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// The start of the job counts as a pause that is longer than any other.
constexpr Duration kPauseBeforeAll = 1000h;
/// A forward pass is a third of a job's computing, or a quarter if the backward pass recomputes it. Pauses that make up
/// less than this part of a job's silence leave no room for the other jobs' turns.
constexpr double kMinForwardPass = 0.2;
/// Buckets within an iteration look just like iterations between checkpoints. Only time tells them apart: a period
/// whose pauses have added up to this is the iteration's.
constexpr Duration kMaxBackwardPass = 2s;
/// A pause is forgotten once this many later ones have been as long. So the history holds all recent pauses, and the
/// long ones of the distant past.
constexpr int kRecentPauses = 48;
constexpr size_t kMaxPauses = 8UL * kRecentPauses;

/// Whether `a` exceeds `b` by more than computing time varies from one iteration to the next.
bool clearly_longer(Duration a, Duration b) { return to_seconds(a) > 1.4 * to_seconds(b); }
/// Whether `a` exceeds `b` by more than a backward pass exceeds a forward pass.
bool far_longer(Duration a, Duration b) { return a > 3 * b; }
bool same_size(Bytes a, Bytes b) { return is_near(a, b, b); }

}  // namespace

bool BurstLearner::on_queued(Time now, Bytes size) {
  if (size == Bytes(0)) return false;
  const bool is_first = pauses_.empty();
  if (is_first) remember(kPauseBeforeAll);
  const Duration pause = now - std::exchange(idle_since_, std::nullopt).value_or(now);
  const bool begins = is_first || (pause >= kMinPause && ends_burst(pause));
  if (begins) {
    last_size_ = queued();
    burst_start_ = position_;
  }
  run_begins_ = begins || (pause >= kMinPause && is_long(pause));
  if (run_begins_) runs_.begin();
  runs_.on_queued(size);
  is_short_run_ = runs_.may_end_within(expected_size().value_or(Bytes()) * 0.5);
  position_ += size;
  return begins;
}

void BurstLearner::on_drained(Time now) {
  if (!idle_since_) idle_since_ = now;
}

std::optional<Bytes> BurstLearner::expected_size() const {
  if (period_) return period_->size;
  return last_size_ > Bytes() ? std::optional(last_size_) : std::nullopt;
}

bool BurstLearner::ends_burst(Duration pause) {
  remember(pause);
  if (const std::optional<Period> found = find_period(); found && should_adopt(*found)) {
    period_ = found;
    return true;
  }
  return period_ ? follow_period(pause) : is_long(pause);
}

// Returns whether the pause ends the burst.
bool BurstLearner::follow_period(Duration pause) {
  Period& period = *period_;
  if (same_size(queued(), period.size) && !far_longer(period.pause, pause)) {
    period.pause = std::min(pause, 2 * period.pause);  // One checkpoint must not make all later pauses look short.
    period.misses = 0;
    if (++period.hits * period.pause >= kMaxBackwardPass) {
      proven_size_ = period.size;
      proven_at_ = position_;
    }
    return true;
  }
  if (queued() < period.size && period.misses == 0) {
    // While the byte counts hold, this is a pause between buckets or a wait for a late peer.
    const Duration last_time = pause_at(position_ - period.size, period.size * kSizeTolerance);
    if (!far_longer(pause, std::max(last_time, period.hits > 1 ? period.pause : Duration{}))) return false;
  }
  if (has_outgrown(queued(), period.size) ? !is_long(pause) : clearly_longer(period.pause, pause)) return false;
  if (++period.misses > std::min(period.hits, 3)) period_.reset();
  return true;
}

bool BurstLearner::should_adopt(const Period& found) const {
  const bool is_epoch = proven_at_ > position_ - found.size && found.size > proven_size_ * 2.5;
  if (is_epoch) return false;
  if (!period_) return is_long(found.pause);
  if (has_outgrown(queued(), period_->size)) return true;
  const bool is_shorter = clearly_longer(period_->pause, found.pause);
  if (same_size(found.size, period_->size)) {
    // The first pause that fitted was probably the right one, since a job starts at the beginning of an iteration.
    return period_->misses > 0 ? !is_shorter : far_longer(found.pause, period_->pause);
  }
  if (clearly_longer(found.pause, period_->pause)) return true;
  return (found.size < period_->size || period_->misses > 0) && !is_shorter;
}

// Compares the pause with those in which the job has lately spent much of its silence. The longest is left out, since
// it may have been a checkpoint.
bool BurstLearner::is_long(Duration pause) const {
  std::vector<Duration> recent(std::min<size_t>(pauses_.size(), kRecentPauses));
  std::transform(pauses_.end() - std::ssize(recent), pauses_.end(), recent.begin(), std::mem_fn(&Pause::length));
  std::ranges::sort(recent);
  recent.pop_back();
  const auto far_longer_ones = std::ranges::find_if(recent, [&](Duration other) { return far_longer(other, pause); });
  return to_seconds(std::reduce(far_longer_ones, recent.end())) <=
         kMinForwardPass * to_seconds(std::reduce(recent.begin(), recent.end()));
}

void BurstLearner::remember(Duration pause) {
  for (Pause& earlier : pauses_) earlier.longer_since += earlier.length <= pause ? 1 : 0;
  std::erase_if(pauses_, [](const Pause& earlier) { return earlier.longer_since > kRecentPauses; });
  if (pauses_.size() == kMaxPauses) pauses_.pop_front();
  pauses_.push_back({position_, pause});
}

// Among the periods whose second round ends with the latest pause, returns the one with the longest pause.
std::optional<BurstLearner::Period> BurstLearner::find_period() const {
  const Duration latest = pauses_.back().length;
  std::optional<Period> best;
  // The longest pauses within the round, in rising order. A few may be accidents, and longer than the one that ends it.
  std::array<Duration, 4> longest_between{};
  for (auto middle = pauses_.rbegin() + 1; middle != pauses_.rend() && longest_between[0] < latest; ++middle) {
    if (middle->length <= longest_between[0]) continue;
    const Bytes size = position_ - middle->position;
    const Duration first = pause_at(middle->position - size, size * kSizeTolerance);
    const Period candidate{size, std::min({first, middle->length, latest})};
    if (candidate.pause > (best ? best->pause : longest_between[0]) && stands_out(candidate)) best = candidate;
    longest_between[0] = middle->length;
    std::ranges::sort(longest_between);
  }
  return best;
}

// The candidate's pause must be a large part of the job's silence, and clearly its longest pause. One of the two rounds
// is enough, since the other may hold accidents. One or two rivals are allowed if they lie at the same places in both
// rounds, unless they cut the round into parts of like size, which are then the bursts.
bool BurstLearner::stands_out(const Period& candidate) const {
  struct Round {
    Duration other_pauses{};
    int rivals = 0;
    Bytes first_rival;
  };
  std::array<Round, 2> rounds;
  for (auto inner = pauses_.rbegin() + 1; inner != pauses_.rend(); ++inner) {
    const Bytes back = position_ - inner->position;
    if (back >= candidate.size * (2 - kSizeTolerance)) break;
    if (back == candidate.size) continue;
    const bool is_latest = back < candidate.size;
    Round& round = rounds[is_latest ? 0 : 1];
    round.other_pauses += inner->length;
    if (clearly_longer(candidate.pause, inner->length)) continue;
    ++round.rivals;
    round.first_rival = candidate.size * (is_latest ? 1 : 2) - back;
  }
  const auto& [latest, earlier] = rounds;
  const Duration silence = candidate.pause + std::min(latest.other_pauses, earlier.other_pauses);
  if (to_seconds(candidate.pause) < kMinForwardPass * to_seconds(silence)) return false;
  if (latest.rivals == 0 || earlier.rivals == 0) return true;
  const Bytes first_part = latest.first_rival;
  const Bytes other_part = (candidate.size - first_part) * (1.0 / latest.rivals);
  return latest.rivals == earlier.rivals && latest.rivals < 3 && same_size(first_part, earlier.first_rival) &&
         has_outgrown(std::max(first_part, other_part), std::min(first_part, other_part));
}

// Returns the longest pause within `tolerance` of a position, or zero.
Duration BurstLearner::pause_at(Bytes position, Bytes tolerance) const {
  auto pause = std::ranges::lower_bound(pauses_, position - tolerance, std::less(), &Pause::position);
  Duration longest{};
  for (; pause != pauses_.end() && pause->position <= position + tolerance; ++pause)
    longest = std::max(longest, pause->length);
  return longest;
}

}  // namespace taketurns
