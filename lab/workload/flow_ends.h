// The two ends of one flow of a synthetic job, for one generation. They log all that happens to their stream.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "workload/flow_content.h"
#include "workload/log.h"

namespace taketurns {

struct FlowHost {
  Transport& transport;
  LogSink& log;
  bool durable;
  /// Called after an end's accessors have changed. It must not destroy the end.
  std::function<void()> on_change;
};

class FlowEnd {
 public:
  FlowEnd(const FlowEnd&) = delete;
  FlowEnd& operator=(const FlowEnd&) = delete;

  /// The stream has failed in a way that only a new generation can get past.
  bool has_lost_history() const { return has_lost_history_; }

 protected:
  struct Kinds {
    LogKind acknowledged, stalled, flowing, failed;
  };

  FlowEnd(const FlowHost& host, FlowContent content, uint32_t peer, const Kinds& kinds);
  ~FlowEnd() = default;

  void fill_in(StreamOptions& options, std::function<void()> on_change) const;
  void record_event(LogKind kind, const Cursor& place, uint8_t error = 0);
  /// Logs any change of state or acknowledgement, and says whether there was one.
  bool watch(const Stream& stream);
  bool has_failed() const { return state_ == StreamState::failed; }

  const FlowHost& host_;
  const FlowContent content_;
  Cursor acknowledged_;

 private:
  uint32_t peer_;
  Kinds kinds_;
  StreamState state_ = StreamState::opening;
  bool has_lost_history_ = false;
};

class Outflow : public FlowEnd {
 public:
  Outflow(const FlowHost& host, FlowContent content, uint32_t peer, const Peer& address);

  /// The first iteration whose burst is not queued.
  uint64_t next_iteration() const { return content_.iteration_at(queued_); }
  Bytes unqueued_before(uint64_t iteration) const;
  /// Queues what a restart lost of the bursts that the job is past. The transport drops what the receiver has.
  void queue_before(uint64_t iteration);
  void hand_over(uint64_t iteration);
  bool is_drained() const { return has_failed() || acknowledged_.bytes >= queued_; }

 private:
  std::unique_ptr<SendStream> stream_;
  uint64_t queued_ = 0;
};

class Inflow : public FlowEnd {
 public:
  /// With a `burst_buffer`, it checks each burst once it holds all of it. Otherwise it checks each message at once.
  Inflow(const FlowHost& host, FlowContent content, uint32_t peer, std::shared_ptr<std::byte[]> burst_buffer = nullptr);

  static size_t burst_buffer_size(const FlowContent& content);

  /// The first iteration whose burst it does not hold.
  uint64_t next_iteration() const { return next_iteration_; }

 private:
  struct Unchecked {
    uint64_t offset = 0;
    Message message;
    bool ends_burst = false;
  };

  void post_buffers();
  bool take_messages();
  void check_oldest();
  void check_between_passes();

  const bool checks_after_burst_;
  std::shared_ptr<std::byte[]> memory_;
  std::deque<std::span<std::byte>> posted_;  // In the order of their use. The first ones hold `unchecked_`.
  std::deque<Unchecked> unchecked_;
  std::unique_ptr<ReceiveStream> stream_;
  uint64_t received_ = 0;
  uint64_t next_iteration_ = 0;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // A timer may outlive the flow.
};

}  // namespace taketurns
