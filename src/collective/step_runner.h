// Carries out a plan's steps on one lane.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "collective/channels.h"
#include "collective/plan.h"

namespace taketurns::collective {

/// Steps flow into each other chunk by chunk, so a ring is a pipeline. All calls and callbacks are on the transport's
/// thread, and a callback may make any call.
class StepRunner {
 public:
  struct Callbacks {
    std::function<void()> on_verified;  // Every `expect` step has been met.
    std::function<void(const Step& step, Input got)> on_mismatch;
    std::function<void(const Error&)> on_error;
    std::function<void()> on_done;  // The peers hold all that was sent, and no buffer is in use.
  };

  /// An urgent runner copies what it sends. `options.on_change` is its own to set.
  StepRunner(Transport& transport, Channels::Options options, Callbacks callbacks);

  /// Takes this lane's stripe of each step. It sends at once, but receives only if, or once, that is allowed.
  void start(std::span<const Step> steps, Fold fold, int lane, Striping striping, bool may_receive);
  void allow_receiving();
  /// The peer has left after doing its part, so its last acknowledgement is not waited for.
  void release(int peer);
  /// If no step remains, the acknowledgements of silent peers are not waited for. No start() may follow.
  void release_stalled();
  /// The peer is dead. Reports the error if a step with it remains, now or later. If only its last acknowledgement is
  /// missing, it may have succeeded and exited, so that is not waited for.
  void fail_for_lack_of(int peer, const Error& error);
  /// For good. No buffer is touched after this.
  void stop();

 private:
  struct Queue {
    Step::Kind kind;
    int peer;
    std::vector<int> steps;
    size_t next = 0;
  };

  void advance();
  bool advance(Queue& queue);
  size_t perform(const Step& step, size_t done, size_t ready);
  void post_destinations();
  size_t take_message(const Step& step, size_t done);
  size_t copy_piece(const Step& step, size_t done);
  size_t ready(const Step& step) const { return step.after == Step::kNone ? step.size : done_[step.after]; }
  bool finished() const;

  Transport& transport_;
  bool urgent_;
  Channels channels_;
  Callbacks callbacks_;
  std::shared_ptr<StepRunner*> self_ = std::make_shared<StepRunner*>(this);  // For timers, which cannot be withdrawn.

  std::map<int, Error> dead_;
  bool running_ = false;
  bool may_receive_ = false;
  bool unposted_ = false;
  bool resting_ = false;  // Between two pieces of a local copy.
  int unverified_ = 0;
  Fold fold_ = nullptr;
  std::vector<Step> steps_;
  std::vector<size_t> done_;
  std::vector<Queue> queues_;
  std::optional<std::pair<Step, Payload>> mismatch_;
};

}  // namespace taketurns::collective
