#pragma once

#include <vector>

#include "context/context.h"
#include "control/controller.h"
#include "path/batch_sizer.h"
#include "path/pacer.h"
#include "path/pipe_gauge.h"

namespace taketurns {

/// Decides when one session may send bulk data, and how much. It measures the path's delay, feeds the controller, and
/// paces what that allows. Sizes count whole IP packets.
class FlowControl {
 public:
  /// What the session has to send, and what its receiver allows.
  struct Demand {
    bool has_data = false;
    Bytes in_flight;
    Bytes receiver_window;  ///< This is zero while the receiver has paused the flow.
    bool is_grant = false;  ///< The window is a single grant, after which the receiver will pause the flow.
    Bytes packet;
    Duration reply_time{};  ///< A gap in the data counts as a pause only if it is longer than this.
  };

  enum class Traffic : uint8_t { bulk, urgent, control };

  FlowControl(Context& context, Rate nic_rate, Bytes packet, int routers, const BurstPart& part, bool has_own_class);
  FlowControl(const FlowControl&) = delete;
  FlowControl& operator=(const FlowControl&) = delete;
  ~FlowControl() { set_joint_part(0); }

  /// Call this after anything that may change the demand or the allowance, and before the queries below.
  void update(const Demand& demand);
  /// Returns kNever if the flow has nothing to send, or must wait for an Ack.
  Time next_batch_at() const;
  /// Returns the size limit of the batch that is about to be sent.
  Bytes next_batch();
  /// Whether other lanes may send the flow's batches.
  bool may_use_lanes() const;
  /// Counts a batch, and says whether it should be acknowledged at once. A patient stream's last batch needs
  /// that no sooner than any other.
  bool asks_for_ack(Bytes batch, bool has_more, bool is_patient);
  bool asks_for_urgent_ack(Bytes batch, Bytes window) { return sizer_.asks_for_urgent_ack(batch, window); }
  bool ack_is_delayed() const { return sizer_.ack_is_delayed(); }
  /// How often to probe the path's delay while the flow waits with nothing in flight.
  Duration probe_interval() const { return allowance_.probe_interval; }
  /// A policer may count packets, and then charges a probe as much as data. So it gets few of them.
  Duration least_probe_gap() const;

  /// Call this for everything that the session sends. Returns how long it waits behind the endpoint's own packets.
  Duration on_sent(Traffic traffic, Bytes size, Time sent, const Nic::Use& nic);
  /// Returns the queueing delay that the sample met.
  Duration on_timing(const DelaySample& timing);
  /// These three are for bulk data only.
  void on_received(Bytes size, Time sent);
  void on_lost(Bytes size, Time sent);
  void on_spurious_loss(Time sent) { outcomes_.push_back({Fate::spurious, Bytes(), sent}); }
  void on_receiver_overflow();
  /// Call this when the flow has gained or lost a NIC. The rate must be above zero.
  void set_nic_rate(Rate rate) { controller_->on_nic_rate(nic_rate_ = rate); }
  /// Forgets what the law has learned, since the flow now takes another way.
  void start_afresh();

  const PathDelay& path() const { return path_; }
  Rate nic_rate() const { return nic_rate_; }
  Rate rate() const { return allowance_.rate; }
  ControllerStatus status() const { return controller_->status(); }
  Bytes backlog() const { return part_.backlog + part_.background; }
  /// Fills in the rate, the weight, the delays, and the activity of a flow with data.
  void describe(FlowStatistics& statistics) const;

 private:
  std::unique_ptr<Controller> make_controller() const;
  /// Whether the flow counts toward the JointRate.
  bool is_joint() const;
  void set_joint_part(double part);
  std::optional<Rate> joint_limit() const;
  Duration grain() const;
  Duration batch_grain() const;
  bool has_room() const;
  FlowSample sample() const;
  void report_ack();
  Bytes window() const { return std::min(allowance_.window, demand_.receiver_window); }
  BatchSizer::Limits limits() const;
  bool is_policed() const { return policer_rate_ > Rate(); }
  bool owes_ack_request() const;
  bool needs_no_pacing() const;
  void send_ahead();
  Rate rate_of_all_flows() const { return allowance_.rate * (whole_.count() * context_.bursts.busy_flows()); }
  bool fills_nic() const;
  bool watches_host_queue() const;

  Context& context_;
  Rate nic_rate_;
  const bool rate_is_stated_;  // By the settings, or by a hardware driver.
  const bool has_own_class_;
  const int trunks_;
  const BurstPart& part_;
  FlowPart whole_;  // The controller deals with the whole flow, and `allowance_` is this session's part.
  PathDelay path_;
  std::unique_ptr<Controller> controller_;
  std::vector<PathEstimate> timings_;  // These two are what the controller has not been told yet.
  std::vector<Outcome> outcomes_;
  Allowance allowance_;
  Rate policer_rate_;
  Pacer pacer_;
  BatchSizer sizer_;
  PipeGauge pipe_;
  Demand demand_;          // Its window includes the pipe.
  double joint_part_ = 0;  // It is zero unless the flow is joint and has data to send.
  Bytes most_backlog_;     // Since that was last zero.
  bool is_paced_ = true;
  Time started_ = Time::min();  // The present controller has sent what is later.
  Time last_received_;
  Time last_lost_ = Time::min();
  Time spreads_window_until_ = Time::min();
  std::optional<Time> last_active_;  // When bulk data was last waiting or in flight.
};

}  // namespace taketurns
