// Joins the core to its sockets, state folder and clock. EventLoop and Endpoint decide which thread serves it.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "core/core.h"
#include "disk/folder_disk.h"
#include "engine/application_transport.h"
#include "engine/reply_polling.h"
#include "lanes/lane_pool.h"
#include "lanes/lane_reader.h"
#include "os/poller.h"
#include "shared_memory/unix_local_peers.h"
#include "sockets/socket_network.h"
#include "taketurns/event_loop.h"
#include "telemetry/reporter.h"

namespace taketurns {

class Reactor {
 public:
  /// The core calls `log`'s hook in the middle of its work, so that must not be the application's own.
  explicit Reactor(const EndpointOptions& options, LogOptions log = {}, std::shared_ptr<SharedState> shared = nullptr);
  ~Reactor();

  Address address() const { return network_.address(); }
  void on_refusal(std::function<void(const Address&)> action);
  const HomeProcess& home() const { return home_; }
  Poller& poller() { return poller_; }
  /// Null without a state folder.
  const std::shared_ptr<FolderDisk>& disk() const { return disk_; }

  /// Returns the transport with its clock brought up to date. Call poll() or serve() after using it.
  Core& transport();
  /// The same, for the application's code.
  ApplicationTransport& application_transport();
  /// Advances the transport's clock to a reading of the system's monotonic clock.
  void set_time(Time real) { core_->set_time(clock_.from_real(real)); }
  /// Brings that clock up to date, for a call that no poll need follow.
  void set_time_unserved() { core_->set_time_unserved(clock_.now()); }
  /// Runs what is due, and transmits.
  void poll();
  /// Schedules a poll within `delay` of real time, for a caller that skips polling now.
  void poll_within(Duration delay);
  /// Polls after running what was posted and taking in a bounded amount from the socket.
  void serve();
  /// As serve(), but leaves what was posted.
  void serve_network();
  /// Whether the latest pass has taken in a datagram.
  bool has_heard() const { return has_heard_; }
  /// Whether serve() has more to do at once.
  bool busy() const;
  /// Whether work is due so soon that a thread with a spare core should serve again instead of sleeping.
  bool expects_work() const;
  /// The same, for a thread that the application waits for. It also polls for the reply to a request.
  bool expects_work_or_reply();
  /// Says that the application has queued a message on a stream, which now has `unreceived` on its way.
  void on_sent(Bytes unreceived, Time real);
  /// As EventLoop::stay_awake(). May be called from any thread.
  void stay_awake(Duration time) { awake_until_ = std::chrono::steady_clock::now() + std::min(time, kForever); }
  /// Sets the poller to wake when the core next has work, or at `deadline` on the system's monotonic clock.
  void schedule(Time deadline = kNever);

  /// Call these two while handling an exception from the calls above. The first returns whether the application's own
  /// code threw it. The second fails every stream, and returns the error that it gave them.
  bool take_application_threw();
  Error fail_streams() noexcept;
  /// Runs the failed streams' callbacks and tells their peers, as far as that is still possible.
  void report_failures() noexcept;

  /// May be called from any thread. The reactor may be destroyed once the action has run, even if this has yet to
  /// return.
  void post(std::function<void()> action);

 private:
  void report_activity(bool is_closed) noexcept;
  void run_posted();
  void collect();
  void take_in();
  void ingest(const ReceivedBatch& batch, const BatchLoan& loan);

  const HomeProcess home_;
  TransportClock clock_;
  std::mutex posted_mutex_;
  std::list<std::function<void()>> posted_;
  std::atomic<size_t> posted_count_ = 0;
  SocketNetwork network_;
  Poller poller_;
  std::unique_ptr<Crypto> crypto_;
  std::shared_ptr<FolderDisk> disk_;
  std::unique_ptr<UnixLocalPeers> local_peers_;  // Null unless the endpoint shares memory.
  LanePool lanes_;
  LaneReader reader_;
  Platform platform_;
  ApplicationTransport application_{core_, disk_.get()};
  std::unique_ptr<Core> core_;
  std::unique_ptr<telemetry::Registration> status_;  // Null unless status files are kept.
  Time due_{};
  ReplyPolling reply_polling_;
  std::atomic<Time> awake_until_;
  bool unread_ = false;
  bool has_heard_ = false;
  bool posted_threw_ = false;
  const Error out_of_memory_{ErrorCode::system, "the endpoint ran out of memory"};
};

}  // namespace taketurns
