#pragma once

#include "protocol/core.h"
#include "runtime/delivery.h"
#include "runtime/home_process.h"

namespace taketurns {

/// The core as an application gets it from EventLoop::transport() or Endpoint::with_transport(). It keeps the
/// application's code out of the core, by listing callbacks and the owners of payloads until a safe point. It also
/// keeps a core that an exception has left half changed from going on. Like the core, it is for one thread at a time.
class ApplicationTransport final : public Transport {
 public:
  struct Host {
    /// These two must see to it that run_next() is called. Only the first may call it at once.
    std::function<void()> on_callback_due;
    std::function<void()> on_release_due;
    /// This is called in the handler of an exception that cut a change short. It fails every stream, and throws.
    std::function<void()> fail;
  };

  /// The core may be made later, and must be destroyed first, after drop_callbacks().
  explicit ApplicationTransport(const std::unique_ptr<Core>& core) : core_(core) {}

  void set_host(Host host) { host_ = std::move(host); }
  bool has_work() const { return !callbacks_.empty() || !releases_.empty(); }
  /// Destroys the owners that the core has let go of, and then calls the first callback that is due.
  void run_next();
  void drop_callbacks() { callbacks_.clear(); }

  Time now() const override { return core_->now(); }
  Time awake() const override { return core_->awake(); }
  void call_at(Time time, std::function<void()> action) override;
  int lanes() const override { return core_->lanes(); }
  TaskHandle start_task(std::function<void()> work, std::function<void()> done) override;
  std::unique_ptr<SendStream> open_sender(const Peer& peer, std::string name, SenderOptions options) override;
  std::unique_ptr<ReceiveStream> open_receiver(std::string name, ReceiverOptions options) override;
  void declare_burst(Bytes size) override;
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) const override { return core_->extend_digest(digest, bytes); }
  void invite(const Address& peer, std::string_view stream) override { core_->invite(peer, stream); }
  bool shares_memory_with(const Address& peer) const override { return core_->shares_memory_with(peer); }
  Statistics statistics() const override { return core_->statistics(); }
  std::vector<LogEvent> events(uint64_t after) const override { return core_->events(after); }

 private:
  template <typename Kind>
  class End;
  class SendEnd;
  class ReceiveEnd;

  /// Every call that changes the core goes through this. An Error is a deliberate refusal, which has changed nothing.
  template <typename Work>
  auto change(const Work& work);
  /// Returns what the core calls in place of the callback. That keeps no reference to it.
  std::function<void()> defer(const std::shared_ptr<Delivery>& callback);
  void on_due(std::shared_ptr<Delivery> callback);

  const HomeProcess home_;
  const std::unique_ptr<Core>& core_;
  Host host_;
  DeliveryQueue callbacks_;
  DeliveryQueue releases_;
};

}  // namespace taketurns
