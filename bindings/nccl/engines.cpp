#include "nccl/engines.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

// Stream events are skipped, because the plugin reports failures itself and even an orderly close logs as one.
void log_event(const LogEvent& event) {
  if (event.kind != EventKind::stream)
    log(event.kind == EventKind::peer || event.kind == EventKind::nic ? LogLevel::warn : LogLevel::info,
        event.message.c_str());
}

// A ring of two channels has four connections. They would load three shards unevenly, and leave a fifth one's cores
// idle.
int shards_for(const EndpointOptions& options) {
  constexpr unsigned kMaxShards = 4;
  const auto affordable = static_cast<unsigned>(choose_shards(options, 0, HomeRole::carries_its_part).shards);
  return static_cast<int>(std::min(std::bit_floor(affordable), kMaxShards));
}

Shards open_shards(const Config& config, const KeyNonce& nonce) {
  const EndpointOptions options{.listen = config.devices.front().address,
                                .key = nonce.key_under(config.user_key.key),
                                .settings = config.settings,
                                .lanes = config.lanes,
                                .local_processes = config.local_processes,
                                .log = {log_event},
                                .interfaces = config.interfaces};
  return Shards(options, shards_for(options));
}

}  // namespace

Engines::Engines(const Config& config) : config_(config), shards_(open_shards(config, nonce_)) {
  SharedReactor& home = shards_.home();
  const int lanes = home.change(SharedReactor::Access::read, [](auto& access) { return access.transport().lanes(); });
  log(LogLevel::info, fmt::format("listening at {} on {}, with up to {} shards of {} lanes", to_string(home.address()),
                                  config.interfaces, shards_.count(), lanes)
                          .c_str());
  for (const std::string& warning : shards_.statistics().warnings) log(LogLevel::info, warning.c_str());
}

Engines::~Engines() {
  despite_exceptions([this] {
    drain();
    const BurstStatistics bursts = shards_.statistics().bursts;
    log(LogLevel::info, fmt::format("closing {} after {} bursts. It expected {} in each, and lost {} to other traffic",
                                    to_string(shards_.home().address()), bursts.completed,
                                    to_string(bursts.expected_size), to_string(bursts.total_time_lost))
                            .c_str());
  });
  for (Engine& engine : engines_) engine.drop_connections();
}

Engine& Engines::next() {
  const std::lock_guard lock(mutex_);
  SharedReactor& shard = shards_.at(std::exchange(next_, (next_ + 1) % shards_.count()));
  const auto known = std::ranges::find_if(engines_, [&](const Engine& each) { return each.runs_on(shard); });
  return known != engines_.end() ? *known : engines_.emplace_back(config_, nonce_, shard, &shard == &shards_.home());
}

void Engines::drain() {
  std::unique_lock lock(mutex_);
  std::vector<std::reference_wrapper<Engine>> started(engines_.begin(), engines_.end());
  lock.unlock();
  for (Engine& engine : started) engine.drain();
}

}  // namespace taketurns::nccl
