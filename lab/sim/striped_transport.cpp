#include "sim/striped_transport.h"

#include <algorithm>
#include <cassert>
#include <cstring>
#include <deque>

#include "context/shared_state.h"

namespace taketurns::sim {
namespace {

struct Connection {
  Host* host;
  Transport* transport;
};

struct Machine {
  Host& process;
  EventQueue& queue;
  std::vector<Connection> connections{};
};

/// A stripe of a message is never longer than the same stripe of a buffer that holds the message.
template <class Byte>
std::span<Byte> stripe_of(std::span<Byte> whole, size_t index, size_t count) {
  const size_t least = whole.size() / count;
  const size_t longer = whole.size() % count;
  return whole.subspan(index * least + std::min(index, longer), least + (index < longer ? 1 : 0));
}

template <class End>
class StripedEnd : public End, private Timer {
 public:
  ~StripedEnd() override {
    for_each_connection([&](size_t index) { stripes_[index].reset(); });
    machine_.queue.cancel(*this);
  }

  StreamState state() const override { return worst().state(); }
  StreamStatus status() const override { return worst().status(); }
  void abort(std::string_view reason) override {
    for_each_stripe([&](End& stripe, size_t) { stripe.abort(reason); });
  }

  Cursor acknowledged() const override {
    const auto has_next = [this](const auto& stripe) {
      return stripe->acknowledged().messages > acknowledged_.messages;
    };
    for (; !unacknowledged_.empty() && std::ranges::all_of(stripes_, has_next); unacknowledged_.pop_front()) {
      acknowledged_ = unacknowledged_.front();
    }
    return acknowledged_;
  }

 protected:
  template <class Options>
  StripedEnd(Machine& machine, Options options, const auto& open)
      : machine_(machine), on_change_(std::make_shared<std::function<void()>>(std::move(options.on_change))) {
    assert(!options.durable);
    // The news goes through the event queue, since the process may be in a call to this very connection.
    options.on_change = [this] { machine_.queue.schedule(*this, machine_.queue.now()); };
    for_each_connection(
        [&](size_t index) { stripes_.push_back(open(*machine.connections[index].transport, options)); });
  }

  void for_each_stripe(const auto& action) {
    for_each_connection([&](size_t index) { action(*stripes_[index], index); });
  }

  Cursor count_message(size_t size, bool ends_stream) {
    place_ = {.messages = place_.messages + 1, .bytes = place_.bytes + size, .ended = ends_stream};
    return unacknowledged_.emplace_back(place_);
  }

  Cursor place() const { return place_; }
  const std::vector<std::unique_ptr<End>>& stripes() const { return stripes_; }

 private:
  void for_each_connection(const auto& action) {
    for (size_t index = 0; index < machine_.connections.size(); ++index) {
      machine_.connections[index].host->run([&] { action(index); });
    }
  }

  const End& worst() const {
    using enum StreamState;
    for (const StreamState state : {failed, stalled, opening, flowing}) {
      const auto found = std::ranges::find(stripes_, state, &End::state);
      if (found != stripes_.end()) return **found;
    }
    return *stripes_.front();
  }

  void fire() override {
    machine_.process.run([on_change = std::weak_ptr(on_change_)] {
      if (const auto action = on_change.lock(); action && *action) (*action)();
    });
  }

  Machine& machine_;
  std::shared_ptr<std::function<void()>> on_change_;
  std::vector<std::unique_ptr<End>> stripes_;
  Cursor place_;  // After the last message that was queued or received.
  mutable Cursor acknowledged_;
  mutable std::deque<Cursor> unacknowledged_;
};

class StripedSender final : public StripedEnd<SendStream> {
 public:
  StripedSender(Machine& machine, SenderOptions options, const auto& open)
      : StripedEnd(machine, std::move(options), open) {}

  void send(Payload message) override {
    count_message(message.bytes.size(), false);
    for_each_stripe([&](SendStream& stripe, size_t index) {
      stripe.send({stripe_of(message.bytes, index, stripes().size()), message.owner});
    });
  }
  void finish() override {
    count_message(0, true);
    for_each_stripe([](SendStream& stripe, size_t) { stripe.finish(); });
  }
  Cursor queued() const override { return place(); }
  std::optional<Cursor> seek_request() const override { return std::nullopt; }
  void seek(const Cursor& /*place*/) override { throw Error(ErrorCode::invalid_argument, "no seek was requested"); }
};

class StripedReceiver final : public StripedEnd<ReceiveStream> {
 public:
  StripedReceiver(Machine& machine, ReceiverOptions options, const auto& open)
      : StripedEnd(machine, std::move(options), open) {}

  void post(std::span<std::byte> buffer) override {
    posted_.push_back(buffer);
    for_each_stripe(
        [&](ReceiveStream& stripe, size_t index) { stripe.post(stripe_of(buffer, index, stripes().size())); });
  }
  void withdraw() override { throw Error(ErrorCode::invalid_argument, "a striped stream cannot give buffers back"); }
  bool has_message() const override {
    return !posted_.empty() && std::ranges::all_of(stripes(), &ReceiveStream::has_message);
  }

  std::optional<Message> receive() override {
    if (!has_message()) return std::nullopt;
    const std::span<std::byte> buffer = posted_.front();
    posted_.pop_front();
    size_t size = 0;
    std::vector<Cursor>& ends = uncommitted_.emplace_back();
    for_each_stripe([&](ReceiveStream& stripe, size_t) {
      const Message part = stripe.receive().value();
      const ByteSpan bytes = part.payload.bytes;
      // A message that is shorter than its buffer has gaps between its stripes.
      if (!bytes.empty() && bytes.data() != &buffer[size]) std::memmove(&buffer[size], bytes.data(), bytes.size());
      size += bytes.size();
      ends.push_back(part.end);
    });
    return Message{{buffer.first(size)}, count_message(size, ends.front().ended)};
  }

  void commit(const Cursor& end) override {
    if (end.messages <= committed_.messages) return;
    const auto last = uncommitted_.begin() + static_cast<ptrdiff_t>(end.messages - committed_.messages - 1);
    for_each_stripe([&](ReceiveStream& stripe, size_t index) { stripe.commit((*last)[index]); });
    uncommitted_.erase(uncommitted_.begin(), last + 1);
    committed_ = end;
  }
  Cursor committed() const override { return committed_; }

 private:
  std::deque<std::span<std::byte>> posted_;
  std::deque<std::vector<Cursor>> uncommitted_;  // For each message, the ends of its stripes.
  Cursor committed_;
};

class StripedTransport final : public Transport {
 public:
  StripedTransport(Transport& transport, Machine machine, StripedProcess::ConnectionOf connection_of)
      : transport_(transport), machine_(std::move(machine)), connection_of_(std::move(connection_of)) {}
  ~StripedTransport() override {
    for (const Connection& connection : machine_.connections) connection.host->kill();
  }

  Time now() const override { return transport_.now(); }
  Time awake() const override { return transport_.awake(); }
  void call_at(Time time, std::function<void()> action) override { transport_.call_at(time, std::move(action)); }
  void declare_burst(Bytes /*size*/) override {}
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) const override {
    return transport_.extend_digest(digest, bytes);
  }
  Statistics statistics() const override { return transport_.statistics(); }

  std::unique_ptr<SendStream> open_sender(const Peer& peer, std::string name, SenderOptions options) override {
    if (options.urgent) return transport_.open_sender(peer, std::move(name), std::move(options));
    size_t index = 0;
    return std::make_unique<StripedSender>(machine_, std::move(options),
                                           [&](Transport& own, const SenderOptions& each) {
                                             return own.open_sender(connection_of_(peer, index++), name, each);
                                           });
  }
  std::unique_ptr<ReceiveStream> open_receiver(std::string name, ReceiverOptions options) override {
    if (options.window > Bytes(0)) return transport_.open_receiver(std::move(name), std::move(options));
    return std::make_unique<StripedReceiver>(
        machine_, std::move(options),
        [&](Transport& own, const ReceiverOptions& each) { return own.open_receiver(name, each); });
  }

 private:
  Transport& transport_;
  Machine machine_;
  StripedProcess::ConnectionOf connection_of_;
};

}  // namespace

std::unique_ptr<Transport> make_striped_transport(Transport& transport, StripedProcess process) {
  Machine machine{process.host, process.queue};
  ProcessOptions& options = process.options;
  // Together they send no faster than the NIC.
  options.shared = std::make_shared<SharedState>(options.settings, static_cast<int>(process.connections.size()));
  for (const std::unique_ptr<Host>& host : process.connections) {
    options.udp_port = StripedProcess::port_of(machine.connections.size());
    options.make_application = [&](Transport& own) {
      machine.connections.push_back({host.get(), &own});
      return nullptr;
    };
    host->start(options);
  }
  return std::make_unique<StripedTransport>(transport, std::move(machine), std::move(process.connection_of));
}

}  // namespace taketurns::sim
