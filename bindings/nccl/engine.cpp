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

void Engine::drain() {
  while (call([this] { return std::ranges::any_of(connections_, &Connection::owes_acknowledgement); })) {
    std::this_thread::sleep_for(1ms);
  }
}

bool Engine::was_refused(const Address& peer, Time since) const {
  const auto refusal = refusals_.find(peer);
  return refusal != refusals_.end() && refusal->second >= since;
}

std::shared_ptr<SendStream> Engine::probe(const Address& peer) {
  std::shared_ptr<SendStream> stream = probes_[peer].lock();
  if (!stream)
    probes_[peer] = stream = transport_.open_sender(peer, "probe/" + to_string(peer), {{.timeout = kForever}, true});
  return stream;
}

void Engine::watch(std::shared_ptr<Connection> connection) {
  if (watched_.empty()) check_later();
  watched_.push_back(std::move(connection));
}

void Engine::check_later() {
  transport_.call_at(transport_.now() + kSilenceCheck, [this] {
    std::erase_if(watched_, [](const auto& connection) { return !connection->check_silence(); });
    watched_.empty() ? probes_.clear() : check_later();
  });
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
