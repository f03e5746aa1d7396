#include "taketurns/endpoint.h"

#include "runtime/shared_reactor.h"
#include "runtime/stream_handle_state.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;

std::shared_ptr<StreamHandle::State> adopt(const std::shared_ptr<SharedReactor>& reactor,
                                           std::unique_ptr<Stream> stream) {
  auto state = std::make_shared<StreamHandle::State>();
  state->reactor = reactor;
  state->name = stream->status().name;
  state->stream = stream.get();
  reactor->streams.emplace(state->stream, std::move(stream));
  return state;
}

}  // namespace

Endpoint::Endpoint(const EndpointOptions& options) : reactor_(make_shared_in_this_process<SharedReactor>(options)) {}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  const Endpoint replaced(std::move(*this));
  reactor_ = std::move(other.reactor_);
  return *this;
}

Endpoint::~Endpoint() { close(); }

void Endpoint::close() {
  if (reactor_) reactor_->close();
}

SharedReactor& Endpoint::reactor() const {
  if (!reactor_) throw Error(ErrorCode::invalid_argument, "this endpoint was moved from");
  return *reactor_;
}

Address Endpoint::address() const { return reactor().address(); }

Sender Endpoint::open_sender(const Peer& peer, std::string name, SenderOptions options,
                             std::optional<Bytes> queue_limit) {
  if (queue_limit && *queue_limit < Bytes(0))
    throw Error(ErrorCode::invalid_argument, "a sender's queue limit cannot be negative");
  reactor().read_state_ahead(name, "sender", options);
  const Access access(reactor(), Access::change);
  auto state = adopt(reactor_, access.working_transport().open_sender(peer, std::move(name), std::move(options)));
  state->calls.emplace<SendCalls>(state->open<SendStream>(), queue_limit.value_or(kDefaultQueueLimit),
                                  queue_limit.value_or(kGrownQueueLimit));
  return Sender(std::move(state));
}

Receiver Endpoint::open_receiver(std::string name, const ReceiverOptions& options) {
  reactor().read_state_ahead(name, "receiver", options);
  const Access access(reactor(), Access::change);
  auto state = adopt(reactor_, access.working_transport().open_receiver(std::move(name), options));
  state->calls.emplace<ReceiveCalls>(state->open<ReceiveStream>(), options);
  return Receiver(std::move(state));
}

void Endpoint::declare_burst(Bytes size) { Access(reactor(), Access::change).transport().declare_burst(size); }

Statistics Endpoint::statistics() const { return Access(reactor(), Access::read).transport().statistics(); }

std::vector<LogEvent> Endpoint::events(uint64_t after) const {
  return Access(reactor(), Access::read).transport().events(after);
}

void Endpoint::with_transport(const std::function<void(Transport&)>& action) {
  action(Access(reactor(), Access::change).transport());
}

bool Endpoint::poll() { return reactor().poll(); }

int Endpoint::descriptor() { return reactor().descriptor(); }

void Endpoint::on_refusal(std::function<void(const Address&)> action) {
  const Access access(reactor(), Access::read);
  access.transport();  // Throws once closed.
  reactor_->on_refusal(std::move(action));
}

int Endpoint::lanes() const { return Access(reactor(), Access::read).transport().lanes(); }

void Endpoint::wait_until(const std::function<bool()>& done, const Wait& wait) {
  Access access(reactor(), Access::change);
  if (!access.wait_until(done, access.deadline_of(wait), wait.stop)) throw cut_short(wait, "the wait");
}

}  // namespace taketurns
