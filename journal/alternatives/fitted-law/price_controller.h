#pragma once

#include "control/controller.h"
#include "control/loss_response.h"
#include "control/starvation_guard.h"
#include "control/urgency.h"

namespace taketurns {

/// Shares a FIFO link by its queueing delay q, a price that all its flows see: rate = NIC x tolerance / q.
///
/// Every flow filters q in the same way, so they agree on the price, and a change of tolerance acts at once. A window
/// applies the rate, which keeps the loop self-clocked. Times are held as seconds, for the logarithms.
class PriceController final : public Controller {
 public:
  explicit PriceController(const FlowView& flow);

  void on_resume(Time now, Duration pause) override;
  void on_delay(Time sent, Time now) override;
  void on_received(Bytes size, Time sent) override;
  void on_lost(Time sent, Time now) override;
  void on_found(Time sent) override;
  Allowance allowance(Time now) override;
  double weight() const override;

 private:
  void update_tolerance();
  void follow_queue(double queue, double round_trips);
  void restart_window(double queue);
  Bytes window_limit() const;
  double share() const;

  FlowView flow_;
  double budget_;
  Urgency urgency_;
  LossResponse losses_;
  StarvationGuard guard_;
  bool takes_turns_ = false;  // Or shares fairly, as it must while its burst's size is unknown.
  uint64_t burst_number_ = 0;
  double tolerance_ = 0;

  double price_ = 0;          // The filtered queueing delay.
  double lagging_ = 0;        // The same with a short lag, which shows its slope.
  double forecast_ = 0;       // What a packet sent now will meet.
  double fixed_delay_ = 0;    // The rest of the round trip.
  double drained_trips_ = 0;  // For which the queue has been next to empty.
  bool resuming_ = true;
  Time last_sample_;
  Bytes first_window_;
  Bytes earned_window_;
};

}  // namespace taketurns
