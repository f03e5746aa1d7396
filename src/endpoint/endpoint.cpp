#include "taketurns/endpoint.h"

#include "crypto/fingerprint.h"
#include "endpoint/stream_watch.h"
#include "engine/shared_reactor.h"
#include "stream/inbox.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;

/// `open` makes the stream, and the calls that go with it.
template <typename Open>
auto open_stream(SharedReactor& reactor, const std::string& name, std::string_view role, StreamOptions& options,
                 const auto& make_handle, const Open& open) {
  reactor.read_state_ahead(name, role, options);
  auto state = std::make_shared<StreamHandle::State>();
  state->reactor = reactor.shared_from_this();
  state->name = name;
  state->is_durable = options.durable;
  std::shared_ptr<PendingAttempt> attempt;
  reactor.change(Access::change, [&](Access& access) {
    Transport& transport = access.working_transport();
    options.on_change = reactor.deliveries().defer_change(std::move(options.on_change), state.get());
    std::unique_ptr<Stream> stream = open(transport, state->calls);
    options.on_change = nullptr;
    state->stream = stream.get();
    reactor.streams.emplace(state->stream, std::move(stream));
    auto& end = dynamic_cast<StreamEnd&>(*state->stream);
    attempt = end.pending_attempt();
    end.set_observer([&state = *state] {
      state.reactor->on_change(state.subject);
      update_watches(state);
    });
  });
  auto handle = make_handle(std::move(state));
  await_attempt(attempt, options);
  return handle;
}

}  // namespace

Endpoint::Endpoint(const EndpointOptions& options) : reactor_(make_shared_in_this_process<SharedReactor>(options)) {}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  const Endpoint replaced(std::move(*this));
  reactor_ = std::move(other.reactor_);
  return *this;
}

Endpoint::~Endpoint() {
  if (reactor_) reactor_->close_soon();
}

void Endpoint::close() {
  // A delivery that this waits for may destroy the Endpoint.
  if (const std::shared_ptr<SharedReactor> reactor = reactor_) reactor->close();
}

SharedReactor& Endpoint::reactor() const {
  if (!reactor_) throw Error(ErrorCode::invalid_argument, "this endpoint was moved from");
  return *reactor_;
}

Address Endpoint::address() const { return reactor().address(); }

Sender Endpoint::open_sender(const Peer& peer, std::string name, SenderOptions options,
                             std::optional<Bytes> queue_limit) {
  if (queue_limit) options.queue_limit = queue_limit;
  const auto make_handle = [](auto state) { return Sender(std::move(state)); };
  return open_stream(reactor(), name, "sender", options, make_handle, [&](Transport& transport, auto& calls) {
    std::unique_ptr<SendStream> stream = transport.open_sender(peer, std::move(name), options);
    calls.template emplace<SendCalls>(*stream, options.queue_limit.value_or(kDefaultQueueLimit),
                                      options.queue_limit.value_or(kGrownQueueLimit), options.uncommitted_limit);
    return stream;
  });
}

Receiver Endpoint::open_receiver(std::string name, const ReceiverOptions& options) {
  ReceiverOptions own = options;
  const auto make_handle = [](auto state) { return Receiver(std::move(state)); };
  return open_stream(reactor(), name, "receiver", own, make_handle, [&](Transport& transport, auto& calls) {
    std::unique_ptr<ReceiveStream> stream = transport.open_receiver(std::move(name), own);
    dynamic_cast<Inbox&>(*stream).leave_copies_to_caller();
    calls.template emplace<ReceiveCalls>(*stream, own);
    return stream;
  });
}

void Endpoint::declare_burst(Bytes size) {
  reactor().change(Access::change, [&](Access& access) { access.transport().declare_burst(size); });
}

void Endpoint::set_computing(bool is_computing) {
  reactor().change(Access::change, [&](Access& access) { access.transport().set_computing(is_computing); });
}

uint64_t Endpoint::extend_digest(uint64_t digest, std::span<const std::byte> bytes) const {
  return extend_fingerprint(digest, bytes);
}

Statistics Endpoint::statistics() const { return reactor().statistics(); }

std::vector<LogEvent> Endpoint::events(uint64_t after) const {
  return reactor().use(Access::read, [&](Access& access) { return access.transport().events(after); });
}

void Endpoint::with_transport(const std::function<void(Transport&)>& action) {
  const std::shared_ptr<SharedReactor> kept = reactor_;  // The action may destroy the Endpoint.
  reactor().act(action);
}

bool Endpoint::poll() { return reactor().poll(); }

int Endpoint::descriptor() { return reactor().descriptor(); }

void Endpoint::on_refusal(std::function<void(const Address&)> action) {
  reactor().use(Access::read, [&](Access& access) {
    access.transport();  // Throws once closed.
    reactor_->on_refusal(reactor_->deliveries().defer_refusal(std::move(action)));
  });
}

int Endpoint::lanes() const {
  return reactor().use(Access::read, [](Access& access) { return access.transport().lanes(); });
}

void Endpoint::wait_until(const std::function<bool()>& done, const Wait& wait) {
  const std::shared_ptr<SharedReactor> kept = reactor_;  // A callback may destroy the Endpoint meanwhile.
  const auto attempt = [&](Access& access) {
    access.will_change();
    return done();
  };
  if (!reactor().wait_until(wait, attempt)) throw cut_short(wait, "the wait");
}

}  // namespace taketurns
