#include "engine/application_transport.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include "base/real_now.h"
#include "engine/stream_calls.h"
#include "stream/inbox.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

std::shared_ptr<Delivery> take_on_change(StreamOptions& options) {
  return options.on_change ? std::make_shared<Delivery>(std::exchange(options.on_change, nullptr)) : nullptr;
}

}  // namespace

void read_state_ahead(FolderDisk* disk, std::string_view stream, std::string_view role, const StreamOptions& options,
                      const FolderDisk::Meanwhile& meanwhile) {
  if (disk == nullptr || !options.durable || stream.size() > kMaxStreamNameLength) return;
  const std::string ends = CursorFile::name_for(stream, MessageEnds::kSuffix);
  if (role == "receiver") disk->begin_read(ends);
  disk->read_ahead(CursorFile::name_for(stream, role), timeout_of(options), meanwhile);
  if (role == "receiver") disk->read_ahead(ends, timeout_of(options), meanwhile);
}

// A step that lasts far longer than it should shows that the process was frozen, which does not count.
void await_attempt(const std::shared_ptr<PendingAttempt>& pending, const StreamOptions& options,
                   const FolderDisk::Meanwhile& meanwhile) {
  if (!pending) return;
  Duration left = timeout_of(options);
  for (Time last = real_now(); left > Duration{} && !pending->is_cancelled;) {
    const Duration step = std::min({meanwhile ? meanwhile() : kMaxUnserved, kMaxUnserved, left});
    if (pending->taken.wait_for(step) == std::future_status::ready) return pending->taken.get();
    const Time before = std::exchange(last, real_now());
    left -= std::min(last - before, 2 * kMaxUnserved);
  }
  if (pending->is_cancelled.exchange(true)) throw Error(ErrorCode::cancelled, "the endpoint was closed");
  throw Error(ErrorCode::storage, fmt::format("the `attempts_folder` {} has not answered in {}",
                                              options.attempts_folder, to_string(timeout_of(options))));
}

template <typename Work>
auto ApplicationTransport::change(const Work& work) {
  home_.require_current();
  const Locked<Core> locked = core(true);
  try {
    return work();
  } catch (const Error&) {
    throw;
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    host_.fail();
    throw;
  }
}

template <typename Work>
void ApplicationTransport::change_in_slices(const Work& slice) {
  while (change(slice)) {
    if (host_.serve_meanwhile) host_.serve_meanwhile();
  }
}

template <typename Kind>
class ApplicationTransport::End : public Kind, private StreamPlumbing {
 public:
  End(ApplicationTransport& transport, std::unique_ptr<Kind> stream, std::shared_ptr<Delivery> on_change)
      : transport_(transport), on_change_(std::move(on_change)), stream_(std::move(stream)) {}
  End(const End&) = delete;
  End& operator=(const End&) = delete;
  ~End() override {
    if (!home_.is_current()) {
      [[maybe_unused]] const Kind* const the_parents = stream_.release();
      return;
    }
    if (on_change_) on_change_->is_cancelled = true;
    Locked(transport_.host_, &stream_, true)->reset();
    transport_.release_owners();
  }

  void finish_opening(const StreamOptions& options) const {
    if (options.attempts_folder.empty()) return;
    await_attempt(dynamic_cast<StreamEnd&>(*stream_).pending_attempt(), options, transport_.host_.serve_meanwhile);
  }

  StreamState state() const override { return stream()->state(); }
  StreamStatus status() const override { return stream()->status(); }
  PeerDetails peer_details() const override { return stream()->peer_details(); }
  Cursor acknowledged() const override { return stream()->acknowledged(); }
  void abort(std::string_view reason) override {
    transport_.change([&] { stream_->abort(reason); });
    transport_.release_owners();  // This may destroy the stream.
  }
  void set_blocked(bool blocked) override { stream()->set_blocked(blocked); }

 protected:
  Locked<Kind> stream() const { return {transport_.host_, stream_.get()}; }

  const HomeProcess home_;
  ApplicationTransport& transport_;
  const std::shared_ptr<Delivery> on_change_;
  std::unique_ptr<Kind> stream_;

 private:
  StreamPlumbing* plumbing() override { return this; }
  void report_disk_wait(Duration time) override {
    transport_.change([&] { of(*stream_).report_disk_wait(time); });
  }
  void restart_timeout() override {
    transport_.change([&] { of(*stream_).restart_timeout(); });
  }
};

class ApplicationTransport::SendEnd final : public End<SendStream> {
 public:
  SendEnd(ApplicationTransport& transport, std::unique_ptr<SendStream> stream, std::shared_ptr<Delivery> on_change,
          Bytes queue_limit, std::optional<Bytes> uncommitted_limit)
      : End(transport, std::move(stream), std::move(on_change)),
        queue_limit_(queue_limit),
        calls_(*stream_, queue_limit, queue_limit, uncommitted_limit) {}

  void send(Payload message) override {
    transport_.change([&] {
      if (!calls_.is_ready_for(message)) {
        throw Error(ErrorCode::invalid_argument,
                    fmt::format("stream \"{}\": {}", stream_->status().name, describe_lack_of_room()));
      }
      if (const void* const pointer = message.owner.get(); message.owner.use_count() > 0) {
        message.owner = stand_in(pointer, std::make_shared<Delivery>(nullptr, std::move(message.owner)),
                                 [&transport = transport_](std::shared_ptr<Delivery> release) {
                                   transport.releases_.push(std::move(release));
                                   transport.host_.on_release_due();
                                 });
      }
      if (!calls_.send(std::move(message))) stream_->send({});  // The stream then throws its own refusal.
      if (transport_.host_.on_sent) transport_.host_.on_sent(stream_->unreceived());
    });
  }
  void finish() override {
    transport_.change([&] { stream_->finish(); });
  }
  Cursor queued() const override { return stream()->queued(); }
  uint64_t handed_over() const override { return stream()->handed_over(); }
  Bytes unreceived() const override { return stream()->unreceived(); }
  void set_flushing(bool flushing) override {
    transport_.change([&] { stream_->set_flushing(flushing); });
  }
  void set_split(FlowSplit split) override {
    transport_.change([&] { stream_->set_split(split); });
  }
  std::optional<Cursor> seek_request() const override { return stream()->seek_request(); }
  void seek(const Cursor& place) override {
    transport_.change([&] { calls_.seek(place); });
  }
  uint64_t show_source(uint64_t digest, ByteSpan bytes) override {
    auto& outbox = dynamic_cast<Outbox&>(*stream_);
    SourceReading reading = Locked(transport_.host_, &outbox)->begin_reading(digest);
    for (size_t done = 0; done < bytes.size(); done += kDigestedPerPass) {
      if (done > 0 && transport_.host_.serve_meanwhile && home_.is_current()) transport_.host_.serve_meanwhile();
      reading.read(bytes.subspan(done, std::min(kDigestedPerPass, bytes.size() - done)),
                   std::bind_front(&ApplicationTransport::extend_digest, &transport_));
    }
    transport_.change([&] { outbox.end_reading(reading); });
    return reading.digest;
  }

 private:
  std::string describe_lack_of_room() const {
    if (calls_.awaits_commit()) {
      return fmt::format(
          "the messages that the receiver has yet to commit exceed the limit of {}. Wait for "
          "acknowledged() to grow, or raise uncommitted_limit",
          to_string(calls_.uncommitted_limit()));
    }
    return fmt::format(
        "the messages that the receiver has yet to take would exceed the queue limit of {}. Wait for "
        "handed_over() to grow, or raise queue_limit",
        to_string(queue_limit_));
  }

  const Bytes queue_limit_;
  SendCalls calls_;
};

class ApplicationTransport::ReceiveEnd final : public End<ReceiveStream> {
 public:
  ReceiveEnd(ApplicationTransport& transport, std::unique_ptr<ReceiveStream> stream,
             std::shared_ptr<Delivery> on_change)
      : End(transport, std::move(stream), std::move(on_change)), inbox_(dynamic_cast<Inbox&>(*stream_)) {
    inbox_.leave_copies_to_caller();
  }

  void post(std::span<std::byte> buffer) override {
    transport_.change([&] { stream_->post(buffer); });
    transport_.change_in_slices([&] { return inbox_.reassembly().continue_post(); });
  }
  void withdraw() override {
    transport_.change_in_slices([&] {
      if (inbox_.reassembly().prepare_withdraw()) return true;
      stream_->withdraw();
      return false;
    });
  }
  bool has_message() const override { return stream()->has_message(); }
  std::optional<Message> receive() override {
    std::optional<Message> message;
    std::shared_ptr<const void> first_place;  // This is slow to free, so it outlives the lock.
    transport_.change_in_slices([&] {
      const bool needs_copy = inbox_.reassembly().prepare_take();
      if (needs_copy) {
        first_place = inbox_.reassembly().storage_of_next();
      } else {
        message = stream_->receive();
      }
      return needs_copy;
    });
    return message;
  }
  void commit(const Cursor& end) override {
    transport_.change([&] { stream_->commit(end); });
  }
  Cursor committed() const override { return stream()->committed(); }
  Bytes arrived() const override { return stream()->arrived(); }
  void confirm_position() override {
    transport_.change([&] { stream_->confirm_position(); });
  }

 private:
  Inbox& inbox_;
};

void ApplicationTransport::release_owners() {
  while (pop(releases_)) {
  }
}

void ApplicationTransport::run_next() {
  release_owners();
  if (const std::shared_ptr<Delivery> callback = pop(callbacks_)) callback->run();
  home_.require_current();  // A child that was forked there must not go on with its parent's pass.
}

void ApplicationTransport::on_due(std::shared_ptr<Delivery> callback) {
  callbacks_.push(std::move(callback));
  host_.on_callback_due();
}

std::function<void()> ApplicationTransport::defer(const std::shared_ptr<Delivery>& callback) {
  if (!callback) return nullptr;
  return [this, weak = std::weak_ptr(callback)] {
    if (std::shared_ptr<Delivery> due = weak.lock()) on_due(std::move(due));
  };
}

void ApplicationTransport::call_at(Time time, std::function<void()> action) {
  change([&] {
    core_->call_at(time,
                   [this, call = std::make_shared<Delivery>(std::move(action))]() mutable { on_due(std::move(call)); });
  });
}

TaskHandle ApplicationTransport::start_task(std::function<void()> work, std::function<void()> done) {
  struct Handle {
    explicit Handle(const Host& own) : host(own) {}
    ~Handle() {
      if (done) done->is_cancelled = true;
      Locked(host, &task)->reset();
    }
    const Host& host;
    std::shared_ptr<Delivery> done;
    TaskHandle task;
  };
  return change([&]() -> TaskHandle {
    const auto handle = make_shared_in_this_process<Handle>(host_);
    handle->done = std::make_shared<Delivery>(std::move(done));
    handle->task = core_->start_task(std::move(work), defer(handle->done));
    return handle;
  });
}

void ApplicationTransport::prepare_to_open(std::string_view name, std::string_view role, const StreamOptions& options) {
  home_.require_current();
  try {
    read_state_ahead(disk_, name, role, options, host_.serve_meanwhile);
  } catch (const std::bad_alloc&) {
    change([] { throw; });
  }
}

std::unique_ptr<SendStream> ApplicationTransport::open_sender(const Peer& peer, std::string name,
                                                              SenderOptions options) {
  const Bytes queue_limit = options.queue_limit.value_or(kDefaultQueueLimit);
  const std::optional<Bytes> uncommitted_limit = options.uncommitted_limit;
  prepare_to_open(name, "sender", options);
  auto end = change([&] {
    const std::shared_ptr<Delivery> on_change = take_on_change(options);
    options.on_change = defer(on_change);
    return std::make_unique<SendEnd>(*this, core_->open_sender(peer, std::move(name), options), on_change, queue_limit,
                                     uncommitted_limit);
  });
  end->finish_opening(options);
  return end;
}

std::unique_ptr<ReceiveStream> ApplicationTransport::open_receiver(std::string name, ReceiverOptions options) {
  prepare_to_open(name, "receiver", options);
  auto end = change([&] {
    const std::shared_ptr<Delivery> on_change = take_on_change(options);
    options.on_change = defer(on_change);
    return std::make_unique<ReceiveEnd>(*this, core_->open_receiver(std::move(name), options), on_change);
  });
  end->finish_opening(options);
  return end;
}

// This needs no lock.
uint64_t ApplicationTransport::extend_digest(uint64_t digest, ByteSpan bytes) const {
  const bool serves = host_.serve_meanwhile && home_.is_current();  // A forked child has no loop of its own.
  for (; serves && bytes.size() > kDigestedPerPass; bytes = bytes.subspan(kDigestedPerPass)) {
    digest = core_->extend_digest(digest, bytes.first(kDigestedPerPass));
    host_.serve_meanwhile();
  }
  return core_->extend_digest(digest, bytes);
}

void ApplicationTransport::declare_burst(Bytes size) {
  change([&] { core_->declare_burst(size); });
}

void ApplicationTransport::set_computing(bool is_computing) {
  change([&] { core_->set_computing(is_computing); });
}

void ApplicationTransport::set_bids(const Bids& bids) {
  change([&] { core_->set_bids(bids); });
}

}  // namespace taketurns
