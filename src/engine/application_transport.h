#pragma once

#include "core/core.h"
#include "disk/folder_disk.h"
#include "engine/delivery.h"
#include "os/home_process.h"

namespace taketurns {

struct PendingAttempt;

/// For this long, the application may keep the transport from being served, so that nothing changes between its calls.
/// That is well within the time between heartbeats.
inline constexpr Duration kMaxUnserved = std::chrono::milliseconds(100);

/// Does the read that opening this stream needs, so that the core will not wait for it. `disk` may be null. See
/// FolderDisk::read_ahead().
void read_state_ahead(FolderDisk* disk, std::string_view stream, std::string_view role, const StreamOptions& options,
                      const FolderDisk::Meanwhile& meanwhile = nullptr);

/// Waits until a stream that has just been opened has its attempt. `pending` may be null. Throws Error(storage), or
/// Error(cancelled) if the stream is closed meanwhile.
void await_attempt(const std::shared_ptr<PendingAttempt>& pending, const StreamOptions& options,
                   const FolderDisk::Meanwhile& meanwhile = nullptr);

/// The core as an application gets it from EventLoop::transport() or Endpoint::with_transport(). It keeps the
/// application's code out of the core, by listing callbacks and the owners of payloads until a safe point. It splits
/// calls that can take long, so that the network is served in between. It also keeps a core that an exception has left
/// half changed from going on. It is for one of the application's threads at a time.
class ApplicationTransport final : public Transport {
 public:
  struct Host {
    /// These two must see to it that run_next() is called. Only the first may call it at once.
    std::function<void()> on_callback_due;
    std::function<void()> on_release_due;
    /// This is called in the handler of an exception that cut a change short. It fails every stream, and throws.
    std::function<void()> fail;
    /// These two bracket each use of the core. The first brings its clock up to date, and keeps out any other threads
    /// that serve it. The second is called if the first returned true.
    std::function<bool()> lock;
    std::function<void(bool has_changed)> unlock;
    /// A host without such threads sets this, which is called between the parts of a long call. It must not call
    /// run_next().
    FolderDisk::Meanwhile serve_meanwhile;
    /// This may be null. See Reactor::on_sent().
    std::function<void(Bytes unreceived)> on_sent;
  };

  /// The core may be made later, and must be destroyed first, after drop_callbacks(). `disk` may be null.
  ApplicationTransport(const std::unique_ptr<Core>& core, FolderDisk* disk) : core_(core), disk_(disk) {}

  void set_host(Host host) { host_ = std::move(host); }
  bool has_work() const { return !callbacks_.empty() || !releases_.empty(); }
  /// Destroys the owners that the core has let go of, and then calls the first callback that is due.
  void run_next();
  void drop_lock() { host_.lock = nullptr; }
  void drop_callbacks() { callbacks_.clear(); }

  Time now() const override { return core()->now(); }
  Time awake() const override { return core()->awake(); }
  void call_at(Time time, std::function<void()> action) override;
  int lanes() const override { return core()->lanes(); }
  TaskHandle start_task(std::function<void()> work, std::function<void()> done) override;
  std::unique_ptr<SendStream> open_sender(const Peer& peer, std::string name, SenderOptions options) override;
  std::unique_ptr<ReceiveStream> open_receiver(std::string name, ReceiverOptions options) override;
  void declare_burst(Bytes size) override;
  void set_computing(bool is_computing) override;
  TaskHandle join_job(const JobMembers& members) override { return core()->join_job(members); }
  void set_bids(const Bids& bids) override;
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) const override;
  void invite(const Address& peer, std::string_view stream) override { core()->invite(peer, stream); }
  bool shares_memory_with(const Address& peer) const override { return core()->shares_memory_with(peer); }
  Statistics statistics() const override { return core()->statistics(); }
  std::vector<LogEvent> events(uint64_t after) const override { return core()->events(after); }
  void record_event(LogLevel level, EventKind kind, const std::string& message) override {
    core()->record_event(level, kind, message);
  }

 private:
  template <typename Kind>
  class End;
  class SendEnd;
  class ReceiveEnd;

  /// Points to a part of the core, and keeps the host's other threads out while it lives.
  template <typename Part>
  class Locked {
   public:
    Locked(const Host& host, Part* part, bool changes = false)
        : host_(host), part_(part), changes_(changes), has_locked_(host.lock && host.lock()) {}
    Locked(const Locked&) = delete;
    Locked& operator=(const Locked&) = delete;
    ~Locked() {
      if (has_locked_) host_.unlock(changes_);
    }
    Part* operator->() const { return part_; }

   private:
    const Host& host_;
    Part* const part_;
    const bool changes_;
    const bool has_locked_;
  };

  Locked<Core> core(bool changes = false) const { return {host_, core_.get(), changes}; }
  /// Every call that changes the core goes through this. An Error is a deliberate refusal, which has changed nothing.
  template <typename Work>
  auto change(const Work& work);
  /// Repeats a change while it returns true, and lets the network be served in between.
  template <typename Work>
  void change_in_slices(const Work& slice);
  void prepare_to_open(std::string_view name, std::string_view role, const StreamOptions& options);
  /// Returns what the core calls in place of the callback. That keeps no reference to it.
  std::function<void()> defer(const std::shared_ptr<Delivery>& callback);
  void on_due(std::shared_ptr<Delivery> callback);
  std::shared_ptr<Delivery> pop(DeliveryQueue& queue) { return Locked(host_, &queue)->pop(); }
  void release_owners();

  const HomeProcess home_;
  const std::unique_ptr<Core>& core_;
  FolderDisk* const disk_;
  Host host_;
  DeliveryQueue callbacks_;
  DeliveryQueue releases_;
};

}  // namespace taketurns
