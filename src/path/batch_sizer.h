#pragma once

#include "control/params.h"
#include "taketurns/units.h"

namespace taketurns {

/// Decides how much one flow sends in a batch, and after which batches it asks for an Ack.
class BatchSizer {
 public:
  /// The limits that apply to a flow at the moment.
  struct Limits {
    Bytes packet;
    Bytes window;
    Rate rate;
    Duration round_trip;
    Duration grain;  ///< The host's timer granularity. Smaller batches would only cost more processor time.
    bool is_grant;   ///< The window is a single grant, after which the receiver will pause the flow.
  };

  explicit BatchSizer(const Params& params) : params_(params) {}

  /// Call this when the flow has bulk data again after a pause.
  void on_resume() { resuming_ = true; }
  /// Returns the size limit of the batch of bulk data that is about to be sent.
  Bytes next_batch(const Limits& limits);

  /// Counts a batch of bulk data, and says whether it should be acknowledged at once.
  bool asks_for_ack(Bytes batch, bool has_more, const Limits& limits);
  /// As asks_for_ack(), for urgent data, of which `window` may be in flight.
  bool asks_for_urgent_ack(Bytes batch, Bytes window) { return count_toward_ack(batch, window * 0.5); }
  /// Whether the responder may delay its Ack of the latest batch.
  bool ack_is_delayed() const { return since_ack_request_ > Bytes(); }

 private:
  Bytes usual_batch(const Limits& limits) const;
  bool count_toward_ack(Bytes batch, Bytes between_acks);

  const Params& params_;
  bool resuming_ = true;
  Bytes since_ack_request_;
};

}  // namespace taketurns
