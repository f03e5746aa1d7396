#include "engine/reactor.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "crypto/system_crypto.h"
#include "lanes/lane_count.h"
#include "sockets/socket_address.h"
#include "taketurns/environment.h"

namespace taketurns {
namespace {

// Acks and timers wait while the socket is read, so one pass reads no more than this.
constexpr size_t kBytesPerPass = 512 << 10;
constexpr size_t kBatchesPerPass = 64;
// A pass runs all due timers, and on a slow thread their retries would outnumber the answers that it reads. So it reads
// more batches while they have waited for this long.
constexpr Duration kOverdue = std::chrono::milliseconds(10);
constexpr size_t kOverdueBatchesPerPass = 4096;
constexpr int kMaxPollsAfterFailure = 10'000;

double checked_slow_motion(double factor) {
  if (factor >= 0.01 && factor <= 1e6) return factor;
  throw Error(ErrorCode::invalid_argument, fmt::format("slow motion must be from 0.01 to a million, not {}", factor));
}

const Key& checked_key(const Key& key) {
  if (key.bytes != Key().bytes) return key;
  throw Error(ErrorCode::invalid_argument, "the endpoint has no key: give it the job's, or Key::generate() one");
}

}  // namespace

Reactor::Reactor(const EndpointOptions& options, LogOptions log, std::shared_ptr<SharedState> shared)
    : clock_(checked_slow_motion(options.slow_motion)),
      network_(options.listen, options.settings.ports, clock_, chosen_interfaces(options.interfaces, options.listen)),
      poller_(network_.socket().descriptor(), network_.other_sockets()),
      crypto_(make_system_crypto()),
      disk_(options.state_folder.empty() ? nullptr
                                         : std::make_shared<FolderDisk>(
                                               options.state_folder, [this] { poller_.wake(); }, clock_)),
      local_peers_(
          options.settings.shared_memory.value_or(false)
              ? std::make_unique<UnixLocalPeers>(*crypto_, options.key, local_address(network_.socket().descriptor()))
              : nullptr),
      lanes_(choose_lanes(options), [this] { poller_.wake(); }),
      reader_(network_, lanes_, std::bind_front(&Reactor::ingest, this)),
      platform_{.network = network_,
                .crypto = *crypto_,
                .disk = disk_.get(),
                .local_peers = local_peers_.get(),
                .lanes = lanes_.count() > 1 ? &lanes_ : nullptr},
      core_(make_core(platform_, checked_key(options.key), options.settings, clock_.now(), std::move(shared))) {
  warn_of_unknown_variables();
  core_->start_events(std::move(log));
  if (local_peers_) poller_.add(local_peers_->descriptor());
  status_ = telemetry::Registration::open([this] { post([this] { report_activity(false); }); });
  if (status_)
    core_->start_meter([this] {
      if (status_) status_->hurry();
    });
}

void Reactor::report_activity(bool is_closed) noexcept {
  despite_exceptions([&] {
    EndpointActivity activity = transport().activity();
    activity.address = to_string(address());
    activity.is_closed = is_closed;
    status_->deliver(std::move(activity));
  });
}

Reactor::~Reactor() {
  if (status_) report_activity(true);
  status_.reset();
  // Actions that never ran may own streams, which must go before the core.
  std::unique_lock lock(posted_mutex_);
  const auto dropped = std::exchange(posted_, {});
  lock.unlock();
  application_.drop_callbacks();
  if (disk_) disk_->close();
}

void Reactor::on_refusal(std::function<void(const Address&)> action) {
  network_.socket().on_refusal(action);
  if (local_peers_) local_peers_->on_refusal(std::move(action));
}

Core& Reactor::transport() {
  core_->set_time(clock_.now());
  return *core_;
}

ApplicationTransport& Reactor::application_transport() {
  transport();
  return application_;
}

void Reactor::poll() {
  due_ = core_->poll(clock_.now());
  if (platform_.lanes == nullptr) return;
  // The core's own time dates from before its last send, which may have taken longer than the pacer's wait.
  const bool is_idle = !unread_ && due_ > clock_.now();
  if (lanes_.has_tasks()) {
    lanes_.dispatch(is_idle);
  } else if (is_idle) {
    lanes_.on_caught_up();
  }
}

void Reactor::poll_within(Duration delay) {
  due_ = std::min(due_, clock_.from_real(std::chrono::steady_clock::now() + delay));
}

void Reactor::serve() {
  collect();
  run_posted();
  poll();
}

void Reactor::serve_network() {
  collect();
  poll();
}

void Reactor::collect() {
  has_heard_ = false;
  if (network_.follow_own_interface()) poller_.renew();
  if (lanes_.has_tasks()) {
    core_->set_time(clock_.now());
    lanes_.report_finished();
  }
  take_in();
  if (disk_) {
    core_->set_time(clock_.now());
    disk_->report_finished();
  }
}

bool Reactor::take_application_threw() {
  const bool posted_threw = std::exchange(posted_threw_, false);
  return core_->take_application_threw() || posted_threw;
}

Error Reactor::fail_streams() noexcept {
  Error cause = out_of_memory_;
  try {
    throw;
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): `cause` says so already.
  } catch (const std::exception& error) {
    despite_exceptions([&] { cause = {ErrorCode::system, fmt::format("the endpoint failed: {}", error.what())}; });
  } catch (...) {
    despite_exceptions([&] { cause = {ErrorCode::system, "the endpoint failed on an exception of unknown type"}; });
  }
  core_->fail_streams(cause);
  due_ = {};
  return cause;
}

void Reactor::report_failures() noexcept {
  // Each try gets past the timer or callback that threw, so that every stream's callback eventually runs.
  for (int tries = 0; tries < kMaxPollsAfterFailure && !despite_exceptions([this] { poll(); }); ++tries) {
  }
  take_application_threw();
}

bool Reactor::busy() const { return unread_ || due_ <= clock_.now() || lanes_.busy(); }

// In slow motion a flow only seems fast.
bool Reactor::expects_work() const {
  const Time real = std::chrono::steady_clock::now();
  return real < awake_until_.load() || (clock_.slow_motion() <= 1 && clock_.from_real(real) < core_->polls_until());
}

bool Reactor::expects_work_or_reply() {
  return reply_polling_.polls(std::chrono::steady_clock::now()) || expects_work();
}

void Reactor::on_sent(Bytes unreceived, Time real) {
  if (unreceived <= ReplyPolling::kMaxRequest) reply_polling_.on_request(real);
}

void Reactor::schedule(Time deadline) {
  if (local_peers_ && !local_peers_->may_sleep()) return poller_.wake();
  if (posted_count_ > 0 || !lanes_.may_sleep()) return poller_.wake();
  const bool listens = !core_->is_pacing();
  poller_.watch(listens && !reader_.has_reads_out(), listens);
  poller_.wake_by(std::min(clock_.to_real(due_), deadline));
}

void Reactor::post(std::function<void()> action) {
  const std::lock_guard lock(posted_mutex_);
  posted_.push_back(std::move(action));
  if (posted_count_++ == 0) poller_.wake();
}

// Actions are taken one at a time, so that an exception loses none of the rest. Those that are posted meanwhile wait
// for the next pass, so that they cannot starve the socket.
void Reactor::run_posted() {
  for (size_t left = posted_count_; left > 0; --left) {
    std::unique_lock lock(posted_mutex_);
    const std::function<void()> action = std::move(posted_.front());
    posted_.pop_front();
    --posted_count_;
    lock.unlock();
    core_->set_time(clock_.now());
    posted_threw_ = true;
    action();
    home_.require_current();  // The action may have forked.
    posted_threw_ = false;
  }
}

void Reactor::take_in() {
  size_t bytes = 0;
  size_t most = kBatchesPerPass;
  for (size_t batches = 0; batches < most && bytes < kBytesPerPass; ++batches) {
    const std::optional<ReceivedBatch> batch =
        reader_.is_reading() ? network_.receive_at_other_ports() : network_.receive();
    unread_ = batch.has_value();
    if (!batch) break;
    if (platform_.lanes != nullptr && !reader_.is_reading()) reader_.on_read_alone(Bytes(batch->datagrams.size()));
    ingest(*batch, {});
    bytes += batch->datagrams.size();
    if (core_->now() - batch->arrived > kOverdue) most = std::min(batches + kBatchesPerPass, kOverdueBatchesPerPass);
  }
  if (reader_.is_reading()) reader_.replenish();
}

void Reactor::ingest(const ReceivedBatch& batch, const BatchLoan& loan) {
  has_heard_ = true;
  core_->ingest(clock_.now(), {{batch.from, batch.nic}, batch.arrived, batch.routers, batch.port, loan},
                batch.datagrams, batch.stride);
}

}  // namespace taketurns
