#pragma once

#include "control/overflow_watch.h"
#include "control/throughput.h"

namespace taketurns {

/// What a flow sends beside traffic that ignores delay. It aims at most of the link, with a window that like TCP's
/// gives way only to loss. Flows grow by the same steps and lose the same part, so their claims become equal.
class Claim {
 public:
  Claim(Rate nic_rate, const Throughput& throughput, const OverflowWatch& overflows)
      : nic_rate_(nic_rate), throughput_(throughput), overflows_(overflows) {}

  /// The flow begins to compete,
  void begin(const LawView& law);
  /// or has data again after a pause.
  void on_resume(const LawView& law, Seconds pause);
  /// It `grows` while the flow competes, outside drains. So many `flows` of the endpoint share the link, and so
  /// much of the burst is `done`.
  void on_timing(const LawView& law, int flows, bool grows, double done);
  /// The flow has lost this part of a round trip's packets.
  void on_lost(const LawView& law, double part);

  /// That of all the endpoint's flows together, as are the rest.
  Rate rate() const { return rate_; }
  /// If not, the peak may be only the flow's share beside the other traffic.
  bool has_seen_link(const LawView& law) const;
  /// The link's rate, as far as the flow knows it.
  Rate link(const LawView& law) const;

 private:
  void fall_behind(const LawView& law, Seconds time);
  double turn(const LawView& law) const;
  void grow(const LawView& law);

  const Rate nic_rate_;
  const Throughput& throughput_;
  const OverflowWatch& overflows_;
  int flows_ = 1;
  double done_ = 0.5;
  Bytes window_;
  Rate rate_;
  Bytes behind_;           // Half of the link.
  double pushes_for_ = 0;  // In periods.
  Rate stuck_at_;          // A peak that the claim has not raised,
  double stuck_for_ = 0;   // for so many periods between drains.
};

}  // namespace taketurns
