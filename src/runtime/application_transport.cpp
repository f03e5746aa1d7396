#include "runtime/application_transport.h"

#include <cxxabi.h>

namespace taketurns {
namespace {

std::shared_ptr<Delivery> take_on_change(StreamOptions& options) {
  return options.on_change ? std::make_shared<Delivery>(std::exchange(options.on_change, nullptr)) : nullptr;
}

}  // namespace

template <typename Work>
auto ApplicationTransport::change(const Work& work) {
  home_.require_current();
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

template <typename Kind>
class ApplicationTransport::End : public Kind {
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
    stream_.reset();
    transport_.releases_.clear();
  }

  StreamState state() const override { return stream_->state(); }
  StreamStatus status() const override { return stream_->status(); }
  PeerDetails peer_details() const override { return stream_->peer_details(); }
  Cursor acknowledged() const override { return stream_->acknowledged(); }
  void abort(std::string_view reason) override {
    transport_.change([&] { stream_->abort(reason); });
    transport_.releases_.clear();  // This may destroy the stream.
  }
  void report_disk_wait(Duration time) override {
    transport_.change([&] { stream_->report_disk_wait(time); });
  }
  void set_blocked(bool blocked) override { stream_->set_blocked(blocked); }

 protected:
  const HomeProcess home_;
  ApplicationTransport& transport_;
  const std::shared_ptr<Delivery> on_change_;
  std::unique_ptr<Kind> stream_;
};

class ApplicationTransport::SendEnd final : public End<SendStream> {
 public:
  using End::End;

  void send(Payload message) override {
    transport_.change([&] {
      if (const void* const pointer = message.owner.get(); message.owner.use_count() > 0) {
        message.owner = stand_in(pointer, std::make_shared<Delivery>(nullptr, std::move(message.owner)),
                                 [&transport = transport_](std::shared_ptr<Delivery> release) {
                                   transport.releases_.push(std::move(release));
                                   transport.host_.on_release_due();
                                 });
      }
      stream_->send(std::move(message));
    });
  }
  void finish() override {
    transport_.change([&] { stream_->finish(); });
  }
  Cursor queued() const override { return stream_->queued(); }
  uint64_t handed_over() const override { return stream_->handed_over(); }
  Bytes unreceived() const override { return stream_->unreceived(); }
  void set_flushing(bool flushing) override {
    transport_.change([&] { stream_->set_flushing(flushing); });
  }
  Duration note_full_queue(bool has_grown) override { return stream_->note_full_queue(has_grown); }
  std::optional<Address> misdirection() const override { return stream_->misdirection(); }
  std::optional<Cursor> seek_request() const override { return stream_->seek_request(); }
  void seek(const Cursor& place) override {
    transport_.change([&] { stream_->seek(place); });
  }
};

class ApplicationTransport::ReceiveEnd final : public End<ReceiveStream> {
 public:
  using End::End;

  void post(std::span<std::byte> buffer) override {
    transport_.change([&] { stream_->post(buffer); });
  }
  void withdraw() override {
    transport_.change([&] { stream_->withdraw(); });
  }
  bool has_message() const override { return stream_->has_message(); }
  std::optional<Message> receive() override {
    return transport_.change([&] { return stream_->receive(); });
  }
  void commit(const Cursor& end) override {
    transport_.change([&] { stream_->commit(end); });
  }
  Cursor committed() const override { return stream_->committed(); }
  bool sender_is_deaf() const override { return stream_->sender_is_deaf(); }
  void confirm_position() override {
    transport_.change([&] { stream_->confirm_position(); });
  }
};

void ApplicationTransport::run_next() {
  releases_.clear();
  if (const std::shared_ptr<Delivery> callback = callbacks_.pop()) callback->run();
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
    ~Handle() {
      if (done) done->is_cancelled = true;
    }
    std::shared_ptr<Delivery> done;
    TaskHandle task;
  };
  return change([&]() -> TaskHandle {
    const auto handle = make_shared_in_this_process<Handle>();
    handle->done = std::make_shared<Delivery>(std::move(done));
    handle->task = core_->start_task(std::move(work), defer(handle->done));
    return handle;
  });
}

std::unique_ptr<SendStream> ApplicationTransport::open_sender(const Peer& peer, std::string name,
                                                              SenderOptions options) {
  return change([&] {
    const std::shared_ptr<Delivery> on_change = take_on_change(options);
    options.on_change = defer(on_change);
    return std::make_unique<SendEnd>(*this, core_->open_sender(peer, std::move(name), std::move(options)), on_change);
  });
}

std::unique_ptr<ReceiveStream> ApplicationTransport::open_receiver(std::string name, ReceiverOptions options) {
  return change([&] {
    const std::shared_ptr<Delivery> on_change = take_on_change(options);
    options.on_change = defer(on_change);
    return std::make_unique<ReceiveEnd>(*this, core_->open_receiver(std::move(name), std::move(options)), on_change);
  });
}

void ApplicationTransport::declare_burst(Bytes size) {
  change([&] { core_->declare_burst(size); });
}

}  // namespace taketurns
