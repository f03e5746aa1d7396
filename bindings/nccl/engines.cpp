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

// With one shard for each direction, all that goes to a peer is still one flow. More shards can be faster, but split
// it, and jobs then take turns less well. See journal/nccl-speed.md.
int shards_for(const EndpointOptions& options) {
  return std::min(choose_shards(options, 0, HomeRole::carries_its_part).shards, 2);
}

Shards open_shards(const Config& config, const KeyNonce& nonce) {
  const EndpointOptions options{.listen = config.chosen.interfaces.front().address,
                                .key = nonce.key_under(config.user_key.key),
                                .settings = config.settings,
                                .lanes = config.lanes,
                                .local_processes = config.local_processes,
                                .log = {log_event},
                                .interfaces = config.chosen.list};
  return Shards(options, config.shards > 0 ? config.shards : shards_for(options));
}

}  // namespace

Engines::Engines(const Config& config) : config_(config), shards_(open_shards(config, nonce_)) {
  SharedReactor& home = shards_.home();
  detector_.emplace(config_, nonce_.key_under(config_.user_key.key), home);
  const int lanes = home.change(SharedReactor::Access::read, [](auto& access) { return access.transport().lanes(); });
  log(LogLevel::info, fmt::format("listening at {} on {}, with up to {} shards of {} lanes", to_string(home.address()),
                                  config.chosen.list, shards_.count(), lanes)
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
  detector_->stop();
}

Engine& Engines::next(bool is_sender) {
  const std::lock_guard lock(mutex_);
  const int first = is_sender && shards_.count() > 1 ? 1 : 0;
  const int choices = (shards_.count() - first + 1) / 2;
  SharedReactor& shard = shards_.at(first + 2 * static_cast<int>(opened_[first]++ % choices));
  const auto known = std::ranges::find_if(engines_, [&](const Engine& each) { return each.runs_on(shard); });
  return known != engines_.end() ? *known
                                 : engines_.emplace_back(config_, nonce_, *detector_, shard, &shard == &shards_.home());
}

void Engines::set_computing(bool is_computing) {
  shards_.home().change(SharedReactor::Access::change,
                        [&](auto& access) { access.transport().set_computing(is_computing); });
}

void Engines::drain() {
  std::unique_lock lock(mutex_);
  std::vector<std::reference_wrapper<Engine>> started(engines_.begin(), engines_.end());
  lock.unlock();
  for (Engine& engine : started) despite_exceptions([&] { engine.on_exit(); });
  for (Engine& engine : started) engine.drain();
}

}  // namespace taketurns::nccl
