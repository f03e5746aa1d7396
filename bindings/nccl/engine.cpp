#include "nccl/engine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/despite_exceptions.h"
#include "nccl/connection.h"
#include "nccl/log.h"
#include "runtime/background_thread.h"

namespace taketurns::nccl {
namespace {

using namespace std::chrono_literals;

// NCCL's next slice usually follows within this time, and waking a thread takes longer than sending a small one.
constexpr Duration kPollTime = 500us;
constexpr size_t kMaxRefusals = 4096;

}  // namespace

Engine::Engine(const Config& config, const Device& device)
    : config_(config),
      key_(config.shared_key ? *config.shared_key : Key::generate()),
      loop_({.listen = device.address, .key = key_, .settings = config.settings}),
      transport_(loop_.transport()),
      address_(loop_.address()) {
  loop_.close_in_forked_children();
  loop_.on_refusal([this](const Address& peer) {
    if (refusals_.size() >= kMaxRefusals) refusals_.clear();
    refusals_[peer] = transport_.now();
  });
  log(LogLevel::info, fmt::format("listening at {} on {}", to_string(address_), device.name).c_str());
  for (const std::string& warning : transport_.statistics().warnings) log(LogLevel::info, warning.c_str());
  check();
  thread_ = start_background_thread("taketurns-nccl", [this] { serve(); });
}

Engine::~Engine() {
  despite_exceptions([this] {
    drain();
    const BurstStatistics bursts = call([this] { return transport_.statistics().bursts; });
    log(LogLevel::info, fmt::format("closing {} after {} bursts. It expected {} in each, and lost {} to other traffic",
                                    to_string(address_), bursts.completed, to_string(bursts.expected_size),
                                    to_string(bursts.total_time_lost))
                            .c_str());
  });
  loop_.stop();
}

void Engine::post(std::function<void()> action) {
  loop_.stay_awake(kPollTime);
  loop_.post(std::move(action));
}

Handle Engine::make_handle() const {
  const bool uses_key_file = config_.shared_key.has_value();
  return {.uses_key_file = uses_key_file,
          .listener = Identity::of_this_process(address_),
          .endpoint = token_,
          .stream = random_token(),
          .key = uses_key_file ? Key() : key_};
}

void Engine::wait_while(const std::function<bool()>& condition) {
  while (call(condition)) std::this_thread::sleep_for(1ms);
}

void Engine::drain() {
  wait_while([this] { return std::ranges::any_of(connections_, &Connection::is_lingering); });
}

bool Engine::was_refused(const Address& peer, Time since) const {
  const auto refusal = refusals_.find(peer);
  return refusal != refusals_.end() && refusal->second >= since;
}

void Engine::check() {
  transport_.call_at(transport_.now() + kCheckInterval, [this] { check(); });
  std::erase_if(watches_, [](const auto& entry) {
    const std::shared_ptr<PeerWatch>& watch = entry.second;
    watch->check(watch.use_count() > 1);
    return watch->verdict().has_value();
  });
  for (Connection* connection : connections_) connection->check();
}

void Engine::serve() {
  for (;;) {
    try {
      return loop_.run();
    } catch (const std::exception& error) {  // The streams have failed, and their requests will say so.
      log(LogLevel::warn, error.what());
    }
  }
}

}  // namespace taketurns::nccl
