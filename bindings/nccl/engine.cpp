#include "nccl/engine.h"

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "nccl/connection.h"

namespace taketurns::nccl {
namespace {

using Access = SharedReactor::Access;

// This is well short of the time after which the shard's own thread takes over.
constexpr Duration kMaxTimeBetweenPasses = std::chrono::microseconds(100);

}  // namespace

Engine::Engine(const Config& config, const KeyNonce& nonce, Detector& detector, SharedReactor& shard, bool is_home)
    : config_(config), nonce_(nonce), detector_(detector), shard_(shard), is_home_(is_home), address_(shard.address()) {
  with_transport([this](Core& transport) {
    transport_ = &transport;
    check();
  });
}

// A caller that is making passes submits its requests in the next one, where they share system calls. One that only
// entered the shard for each would leave the shard's own thread serving, and wait for that each time.
void Engine::start(Request& request) {
  request.steps_seen = ++steps_;
  std::unique_lock lock(started_mutex_);
  started_.push_back(&request);
  const bool is_first = started_.size() == 1;
  if (request.is_bulk) load_.on_bulk_started();
  follow_load();
  lock.unlock();
  if (is_served_by_caller() && is_pass_due()) {
    with_transport([](Transport&) {});
    make_pass();
  } else if (is_first) {
    shard_.post([this] { submit_started(); });
  }
}

void Engine::finish(Request& request) {
  ++steps_;
  if (!std::exchange(request.is_bulk, false)) return;
  const std::lock_guard lock(started_mutex_);
  load_.on_bulk_finished(Bytes(request.buffer.size()), std::chrono::steady_clock::now());
  follow_load();
}

void Engine::follow_load() {
  if (is_home_) return;
  const bool needs = load_.needs_own_thread(std::chrono::steady_clock::now());
  if (!needs_own_thread_.exchange(needs) && needs) shard_.end_polling();
}

// NCCL takes one step on each connection by turns. If passes came between those, slices would outrun their buffers and
// have to be copied.
void Engine::poll(Request& tested) {
  const uint64_t steps = steps_;
  const bool is_idle = std::exchange(tested.steps_seen, steps) == steps;
  if (is_served_by_caller() && (is_idle || is_pass_due())) make_pass();
}

void Engine::make_pass() {
  shard_.poll();
  next_pass_ = std::chrono::steady_clock::now() + kMaxTimeBetweenPasses;
}

void Engine::submit_started() {
  submitting_.clear();
  std::unique_lock lock(started_mutex_);
  started_.swap(submitting_);
  lock.unlock();
  for (Request* request : submitting_) request->connection->submit(*request);
}

void Engine::with_transport(const std::function<void(Core&)>& action) {
  shard_.change(Access::change, [&](Access& access) {
    Core& transport = access.transport();
    submit_started();
    action(transport);
  });
}

void Engine::drop_connections() {
  with_transport([this](Transport&) {
    for (const auto& connection : std::exchange(connections_, {})) connection->drop_streams();
    watches_.clear();
  });
}

Handle Engine::make_handle() const {
  Handle handle{.port = address_.port, .listener = detector_.identity(), .stream = random_token(), .nonce = nonce_};
  handle.tag = handle.tag_under(config_.user_key.key);
  return handle;
}

void Engine::wait_while(const std::function<bool()>& condition) {
  despite_exceptions([&] {
    shard_.wait_for_core({kForever}, [&](Access& access) {
      access.will_change();
      submit_started();
      return !condition();
    });
  });
}

void Engine::on_exit() {
  with_transport([this](Transport&) { std::ranges::for_each(connections_, &Connection::on_exit); });
}

void Engine::drain() {
  wait_while([this] { return std::ranges::any_of(connections_, &Connection::is_lingering); });
}

// A watch carries receipts, which must reach the shard that has their receiver.
std::shared_ptr<PeerWatch> Engine::watch_for(const Handle& handle, TrafficClass traffic_class) {
  Token shard{};
  std::ranges::copy(handle.listener.endpoint, shard.begin());
  std::memcpy(&shard[handle.listener.endpoint.size()], &handle.port, sizeof handle.port);
  shard.back() = static_cast<uint8_t>(traffic_class.dscp);
  const auto [first, end] = watches_.equal_range(shard);
  if (first != end && std::prev(end)->second->is_new()) return std::prev(end)->second;
  return watches_.emplace(shard, std::make_shared<PeerWatch>(*this, handle, traffic_class))->second;
}

std::shared_ptr<PeerWatch> Engine::watch_for(const Introduction& sender) {
  if (const auto known = watches_.find(sender.watch); known != watches_.end()) return known->second;
  return watches_.emplace(sender.watch, std::make_shared<PeerWatch>(*this, sender))->second;
}

std::optional<Address> Engine::warning_on(uint64_t topic) const {
  const auto warning = warnings_.find(topic);
  return warning != warnings_.end() ? std::optional(warning->second) : std::nullopt;
}

void Engine::check() {
  transport_->call_at(transport_->now() + kCheckInterval, [this] { check(); });
  if (const Witness* witness = detector_.witness()) warnings_ = witness->warnings();
  std::erase_if(watches_, [](const auto& entry) {
    const std::shared_ptr<PeerWatch>& watch = entry.second;
    const bool in_use = watch.use_count() > 1;
    watch->check(in_use);
    return watch->verdict() || !(in_use || watch->is_wanted_when_unused());
  });
  std::erase_if(connections_, [](const auto& connection) { return !connection->check(); });
}

}  // namespace taketurns::nccl
