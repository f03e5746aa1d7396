#pragma once

#include <algorithm>
#include <functional>

#include "platform/timer.h"

namespace taketurns {

/// Bounds what an endpoint sends to all the peers that do not answer. Beyond a number of them, they share the retries
/// that so many would get.
class RetryBudget {
 public:
  /// A flow holds one while it goes unanswered.
  class Share {
   public:
    explicit Share(RetryBudget& budget) : budget_(budget) { ++budget.unanswered_; }
    Share(const Share&) = delete;
    ~Share() { --budget_.unanswered_; }

    RetryBudget& budget() const { return budget_; }

   private:
    RetryBudget& budget_;
  };

  explicit RetryBudget(Clock& clock) : clock_(clock), timer_(clock, [this] { retry_all_(); }) {}

  /// The action makes every unanswered flow try again at once.
  void on_mended(std::function<void()> retry_all) { retry_all_ = std::move(retry_all); }

  /// How much longer than usual a flow waits. Its first retries are quick, however many peers are absent.
  Duration patience(Duration silence) const {
    return std::clamp(kUsualInterval * (unanswered_ - kAtFullPace) / kAtFullPace, {}, std::min(silence, kMaxPatience));
  }

  /// A flow has been answered again. If the fault was this host's own, the others need not wait for their turns.
  void on_silence_ended(Duration silence) {
    const Duration wait = patience(silence);
    if (wait < 2 * kUsualInterval || clock_.now() < next_round_) return;
    next_round_ = clock_.now() + 2 * wait;
    timer_.set_now();
  }

  /// Whether a flow may begin a trial of its path now, which draws several packets. See ReplyMark.
  bool take_trial() {
    if (clock_.now() < free_until_) return true;
    if (clock_.now() < next_trial_) return false;
    next_trial_ = clock_.now() + 2 * kUsualInterval + 4 * clock_.patience();
    return true;
  }
  /// A trial has found a fault, which other flows may well have too.
  void on_fault_found() { free_until_ = clock_.now() + 2 * kMaxPatience; }

 private:
  static constexpr int kAtFullPace = 32;
  static constexpr Duration kUsualInterval = std::chrono::milliseconds(50);
  static constexpr Duration kMaxPatience = std::chrono::seconds(1);

  Clock& clock_;
  std::function<void()> retry_all_;
  Timer timer_;
  int unanswered_ = 0;
  Time next_round_ = Time::min();
  Time next_trial_ = Time::min();
  Time free_until_ = Time::min();
};

}  // namespace taketurns
