#pragma once

#include "platform/platform.h"
#include "stream/data_passage.h"
#include "taketurns/statistics.h"

namespace taketurns {

/// What a flow asks of its session, whether that runs over UDP or through shared memory.
class FlowSession {
 public:
  virtual ~FlowSession() = default;

  virtual const Address& peer() const = 0;
  /// Sends frames that the responder will answer. They may be dropped.
  virtual void request(ByteSpan frames) = 0;
  /// How long a reply should take.
  virtual Duration reply_time() const = 0;
  virtual Duration unanswered_for() const = 0;
  /// For how long the path has let no such data through.
  virtual Duration blocked_for(const LostData& /*lost*/) const { return {}; }
  /// Works out what to do next, and when. Call it after anything that may change that.
  virtual void reschedule() = 0;
  virtual void describe(FlowStatistics& statistics) const = 0;
  /// What describe() would give as `guard`, but cheaply.
  virtual std::string_view guard_state() const { return {}; }
};

}  // namespace taketurns
