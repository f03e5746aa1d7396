#pragma once

#include "control/controller.h"

namespace taketurns {

/// Takes turns at a link that has a queue for each host. Weights cannot act there, since no job meets another's queue.
///
/// A burst that finds such a link busy came second. It waits for a moment and tries again, until it has the link to
/// itself or has used up its slack. See journal/a-queue-for-each-host.md. A speed is a rate over that of a lone burst.
class Deference final : public Controller {
 public:
  Deference(const Params& params, std::unique_ptr<Controller> law) : params_(params), law_(std::move(law)) {}

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_ack(const AckEvent& ack) override;
  void on_receiver_overflow(Time now) override { law_->on_receiver_overflow(now); }
  void on_nic_rate(Rate rate) override { law_->on_nic_rate(rate); }
  Allowance allowance(Time now) const override;
  double weight() const override { return law_->weight(); }
  ControllerStatus status() const override { return law_->status(); }
  bool take_route_change() override { return law_->take_route_change(); }

 private:
  enum class State : uint8_t {
    opening,    ///< The flow is speeding up.
    measuring,  ///< It finds out whether it has the link to itself.
    waiting,
    sending,  ///< For the rest of the burst.
  };

  /// What the present burst has shown.
  struct Record {
    BurstProgress progress;
    std::optional<double> early_speed;
    bool has_lost = false;
    bool made_its_own_queue = false;  ///< Its first packet met much less than later ones.
    double waited = 0;                ///< In solo times.
    bool has_given_up = false;        ///< It was still slow when it could wait no longer.
  };

  void enter(State state, const FlowSample& flow, Seconds length);
  void open(const FlowSample& flow);
  void review(const Record& burst);
  void review_wait(const Record& burst);
  /// Returns for how many solo times to wait.
  double decide(const FlowSample& flow, double speed);

  const Params& params_;
  const std::unique_ptr<Controller> law_;
  uint64_t burst_number_ = 0;
  Record burst_;

  State state_ = State::sending;
  Time entered_;
  Time leaves_;
  double done_at_entry_ = 0;
  std::optional<Duration> first_queue_;
  Duration queue_{};  // Smoothed.

  double evidence_ = 0;  // Of a queue for each host, in bursts.
  int failures_ = 0;     // Bursts in a row that have waited in vain.
  int alike_ = 0;        // Counts the first bursts while all seem to be alone at one rate, and is then -1.
  Duration last_solo_{};
  Rate last_alone_;
  Rate shared_rate_;  // Of the recent bursts that were slow, and did not wait.
  bool has_tested_ = false;
};

}  // namespace taketurns
