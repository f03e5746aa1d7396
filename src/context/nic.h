#pragma once

#include <atomic>

#include "base/ring.h"
#include "context/send_ahead.h"
#include "control/joint_rate.h"
#include "platform/rail.h"
#include "platform/timer.h"

namespace taketurns {

/// Shares an endpoint's NICs round robin among the flows that want to send, one batch at a time. A batch may go once
/// any NIC that those flows use is free. Its flow then chooses the NIC.
class Nic {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    /// The client may send one batch now. It calls request_send() again if it has more.
    virtual void on_can_send() = 0;

   private:
    friend class Nic;
    bool waiting_ = false;
    bool urgent_ = false;
  };

  /// The NIC that a transmission takes.
  struct Use {
    NicIndex nic = kAnyNic;
    Rate rate;
    Rate fastest;  ///< Of all that its flow uses.
  };

  static size_t index_of(NicIndex nic) { return nic == kAnyNic ? 0 : nic; }

  /// The shards of an endpoint book each NIC's time in turn, through `shared_free_at`.
  Nic(Clock& clock, const Params& params, Duration queue_budget, std::span<std::atomic<Time>> shared_free_at,
      size_t count)
      : clock_(clock),
        count_(std::max<size_t>(count, 1)),
        fast_lead_(params.fast_lead),
        ahead_(clock, params, queue_budget),
        wake_(clock, [] {}),
        shared_free_at_(shared_free_at) {}

  /// How far a sender may run ahead of its pacer, to make up for late timers.
  Duration lead() const;
  /// A fast flow states its path's buffer, which then limits the lead in place of the queue budget.
  void set_buffer(Duration buffer) { buffer_ = buffer; }
  JointRate& joint_rate() { return joint_rate_; }
  SendAhead& ahead() { return ahead_; }
  /// Queues the client for on_can_send(). Urgent requests are served before all others.
  void request_send(Client& client, bool urgent, NicSet nics);
  void withdraw(Client& client);
  /// Books a transmission. Returns how long it waits behind this endpoint's own, as far as that is no sign of a queue.
  Duration on_sent(const Use& use, Bytes size, Time started);
  /// Announces that a client is waiting only for its pacer, and will request a send at `time`.
  void expect_send(Time time) { expected_ = expected_ > clock_.now() ? std::min(expected_, time) : time; }
  /// When the next batch is due to go out, or kNever if that depends on what arrives.
  Time next_send_at() const { return has_clients() ? ready_at() : expected_ > clock_.now() ? expected_ : kNever; }
  /// Lets clients send a few batches, so that arriving packets never wait long. Returns false if none could.
  bool serve();

 private:
  static constexpr size_t kLongQueue = 16;
  static constexpr Duration kLeadInLongQueue = std::chrono::microseconds(100);

  // A pacer earns no credit while its flow waits in the queue, so with a long queue a flow needs some lead to send
  // several batches together.
  Duration busy_lead() const { return waiting_.size() > kLongQueue ? kLeadInLongQueue : Duration{}; }
  bool has_clients() const { return !waiting_.empty() || !urgent_.empty(); }
  Time ready_at() const;

  Clock& clock_;
  const size_t count_;
  const Duration fast_lead_;
  SendAhead ahead_;
  JointRate joint_rate_;
  Timer wake_;  // This timer does nothing but cause another poll.
  Ring<Client*> waiting_;
  Ring<Client*> urgent_;
  Duration buffer_{};  // Zero unless the latest flow to send was fast.
  NicSet wanted_;      // By the clients since there last were none.
  std::span<std::atomic<Time>> shared_free_at_;
  std::array<Time, kMaxNics> free_at_{};  // When the last batch of this shard will have left.
  Time expected_;
};

}  // namespace taketurns
