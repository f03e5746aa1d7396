#include "nccl/engine.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "nccl/connection.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

using Access = SharedReactor::Access;

// Stream events are skipped, because the plugin reports failures itself and even an orderly close logs as one.
void log_event(const LogEvent& event) {
  if (event.kind != EventKind::stream)
    log(event.kind == EventKind::peer ? LogLevel::warn : LogLevel::info, event.message.c_str());
}

Statistics statistics_of(SharedReactor& endpoint) { return Access(endpoint, Access::read).transport().statistics(); }

}  // namespace

Engine::Engine(const Config& config, const Device& device)
    : config_(config),
      endpoint_({.listen = device.address,
                 .key = key_for(nonce_),
                 .settings = config.settings,
                 .lanes = config.lanes,
                 .local_processes = config.local_processes,
                 .log = {log_event}}),
      address_(endpoint_.address()) {
  const int lanes = Access(endpoint_, Access::read).transport().lanes();
  log(LogLevel::info,
      fmt::format("listening at {} on {}, with {} lanes", to_string(address_), device.name, lanes).c_str());
  for (const std::string& warning : statistics_of(endpoint_).warnings) log(LogLevel::info, warning.c_str());
  start_monitor();
  with_transport([this](Transport& transport) {
    transport_ = &transport;
    check();
  });
}

// The job runs without a witness too, and a death then shows as a silence. All peers are probed, so it need not call
// back.
void Engine::start_monitor() {
  std::unique_ptr<Witness> witness;
  try {
    if (config_.trust_closed_ports)
      witness = make_witness(
          address_, config_.settings.ports, [] {}, key_for(nonce_));
  } catch (const Error& error) {
    log(LogLevel::warn, fmt::format("a death will show only after TAKETURNS_SILENCE: {}", error.what()).c_str());
  }
  Witness::Card card;
  std::memcpy(&card.id, random_token().data(), sizeof card.id);
  card.id |= 1;
  if (witness) card = witness->card();
  identity_ = Identity::of_this_process(address_, card);
  endpoint_.change(Access::change, [&](Access& access) {
    monitor_.emplace(access.transport(), card.id).set_witness(std::move(witness));
  });
}

void Engine::with_transport(const std::function<void(Transport&)>& action) {
  endpoint_.change(Access::change, [&](Access& access) { action(access.transport()); });
}

Engine::~Engine() {
  drain();
  despite_exceptions([this] {
    const BurstStatistics bursts = statistics_of(endpoint_).bursts;
    log(LogLevel::info, fmt::format("closing {} after {} bursts. It expected {} in each, and lost {} to other traffic",
                                    to_string(address_), bursts.completed, to_string(bursts.expected_size),
                                    to_string(bursts.total_time_lost))
                            .c_str());
  });
  with_transport([this](Transport&) {
    for (const auto& connection : std::exchange(connections_, {})) connection->drop_streams();
    watches_.clear();
  });
}

Handle Engine::make_handle() const {
  Handle handle{.listener = identity_, .stream = random_token(), .nonce = nonce_};
  handle.tag = handle.tag_under(config_.user_key.key);
  return handle;
}

void Engine::wait_while(const std::function<bool()>& condition) {
  despite_exceptions([&] {
    Access access(endpoint_, Access::change);
    access.wait_for_core(std::not_fn(condition), access.deadline_of(kForever), {});
  });
}

void Engine::drain() {
  wait_while([this] { return std::ranges::any_of(connections_, &Connection::is_lingering); });
}

std::shared_ptr<PeerWatch> Engine::watch_for(const Handle& handle) {
  Token endpoint{};
  std::ranges::copy(handle.listener.endpoint, endpoint.begin());
  const auto [first, end] = watches_.equal_range(endpoint);
  if (first != end && std::prev(end)->second->is_new()) return std::prev(end)->second;
  return watches_.emplace(endpoint, std::make_shared<PeerWatch>(*this, handle))->second;
}

std::shared_ptr<PeerWatch> Engine::watch_for(const Introduction& sender) {
  if (const auto known = watches_.find(sender.watch); known != watches_.end()) return known->second;
  return watches_.emplace(sender.watch, std::make_shared<PeerWatch>(*this, sender))->second;
}

void Engine::check() {
  transport_->call_at(transport_->now() + kCheckInterval, [this] { check(); });
  std::erase_if(watches_, [](const auto& entry) {
    const std::shared_ptr<PeerWatch>& watch = entry.second;
    const bool in_use = watch.use_count() > 1;
    watch->check(in_use);
    return watch->verdict() || !(in_use || watch->is_wanted_when_unused());
  });
  std::erase_if(connections_, [](const auto& connection) { return !connection->check(); });
}

}  // namespace taketurns::nccl
