#pragma once

#include <atomic>

#include "base/ring.h"
#include "context/send_ahead.h"
#include "platform/timer.h"

namespace taketurns {

/// Shares an endpoint's NIC round robin among the flows that want to send, one batch at a time.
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

  /// The shards of an endpoint book the NIC's time in turn, through `shared_free_at`.
  Nic(Clock& clock, const Params& params, Duration queue_budget, std::atomic<Time>& shared_free_at)
      : clock_(clock),
        fast_lead_(params.fast_lead),
        ahead_(clock, params, queue_budget),
        wake_(clock, [] {}),
        shared_free_at_(shared_free_at) {}

  /// How far a sender may run ahead of its pacer, to make up for late timers.
  Duration lead() const;
  /// A fast flow states its path's buffer, which then limits the lead in place of the queue budget.
  void set_buffer(Duration buffer) { buffer_ = buffer; }
  SendAhead& ahead() { return ahead_; }
  /// Queues the client for on_can_send(). Urgent requests are served before all others.
  void request_send(Client& client, bool urgent);
  void withdraw(Client& client);
  /// `occupied` is the time that a transmission takes at the NIC's rate.
  void on_sent(Duration occupied, Time started) {
    Time booked = shared_free_at_.load(std::memory_order_relaxed);
    do {
      free_at_ = std::max(booked, started) + occupied;
    } while (!shared_free_at_.compare_exchange_weak(booked, free_at_, std::memory_order_relaxed));
  }
  /// How long a packet sent now waits behind this endpoint's own.
  Duration backlog() const { return std::max(free_at_ - clock_.now(), Duration{}); }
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
  Time ready_at() const { return std::max(free_at_ - std::max(lead(), ahead_.lead()), ahead_.room_at()); }

  Clock& clock_;
  const Duration fast_lead_;
  SendAhead ahead_;
  Timer wake_;  // This timer does nothing but cause another poll.
  Ring<Client*> waiting_;
  Ring<Client*> urgent_;
  Duration buffer_{};  // Zero unless the latest flow to send was fast.
  std::atomic<Time>& shared_free_at_;
  Time free_at_;  // When the last batch of this shard will have left.
  Time expected_;
};

}  // namespace taketurns
