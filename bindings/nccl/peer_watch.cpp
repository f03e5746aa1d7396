#include "nccl/peer_watch.h"

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "nccl/engine.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceBeforeWarning = 1500ms;
// NCCL opens a communicator's connections to a peer together, so they still share one watch or a few.
constexpr Duration kMaxSharingTime = 1s;
// A firewall that is being reloaded may look like closed ports for a moment.
constexpr Duration kTimeToBelieveClosedPorts = 3s;

}  // namespace

PeerWatch::PeerWatch(Engine& engine, const Handle& handle, TrafficClass traffic_class)
    : engine_(engine), peer_(handle.listener), token_(random_token()) {
  const Key key = engine.key_for(handle);
  const Identity shard = handle.listeners_shard();
  sender_ = engine.transport().open_sender_in(traffic_class, shard.address(engine.address()), stream_name(token_),
                                              {{.timeout = kForever, .slow_heartbeat = true}, true, key});
  engine.transport().introduce(shard.addresses(engine.address()));
  fate_ = engine.detector().follow(peer_, key, /*probes=*/true);
}

PeerWatch::PeerWatch(Engine& engine, const Introduction& introduction)
    : engine_(engine),
      peer_(introduction.sender),
      token_(introduction.watch),
      receiver_(engine.transport().open_receiver(
          stream_name(token_),
          {{.timeout = kForever, .on_change = [this] { read_receipts(); }, .slow_heartbeat = true}})),
      fate_(engine.detector().follow(peer_, engine.key_for(introduction.nonce), /*probes=*/false)) {}

PeerWatch::~PeerWatch() {
  despite_exceptions([this] { engine_.detector().forget(fate_, false); });
}

// This clock runs on while the process is paused, as the peer's does.
bool PeerWatch::is_new() const {
  return std::chrono::steady_clock::now() - opened_ < std::min(kMaxSharingTime, engine_.config().silence / 4);
}

uint64_t PeerWatch::send(const Receipt& receipt) {
  if (!sender_ || sender_->state() == StreamState::failed) return 0;  // The receiver then waits for no receipt.
  sender_->send(payload_of(receipt));
  return sender_->queued().messages;
}

void PeerWatch::read_receipts() {
  try {
    while (const std::optional<Message> message = receiver_->receive()) {
      const auto receipt = record_in<Receipt>(*message);
      receiver_->commit(message->end);
      if (const auto found = subscribers_.find(receipt.stream); found != subscribers_.end())
        found->second(receipt.messages);
    }
  } catch (const Error& error) {
    receiver_->abort(error.what());
  }
}

void PeerWatch::check(bool in_use) {
  if (!verdict_) look_for_cause();
  if (verdict_) return;
  if (fate_->state == PeerState::alive) {
    if (std::exchange(has_warned_, false)) log(LogLevel::warn, (peer_.describe() + " answers again").c_str());
    silence_ = {};
  } else {
    silence_ = std::max(silence_, PeerMonitor::kSilentAfter) + kCheckInterval;
  }
  if (!in_use || silence_ < kSilenceBeforeWarning || std::exchange(has_warned_, true)) return;
  log(LogLevel::warn, fmt::format("{} is silent. It may be paused or cut off, or its host may be dead. Requests fail "
                                  "if that lasts for {} (TAKETURNS_SILENCE)",
                                  peer_.describe(), to_string(engine_.config().silence))
                          .c_str());
}

void PeerWatch::look_for_cause() {
  if (fate_->state == PeerState::replaced) return give_up({ErrorCode::peer_restarted, "it has restarted"});
  if (fate_->state == PeerState::ended)
    return give_up({ErrorCode::peer_silent, "it is dead or cut off: it is silent, and its port is closed"});
  const bool seems_closed = !has_answered_ && engine_.detector().seems_closed(*fate_);
  closed_for_ = seems_closed && fate_->state != PeerState::alive ? closed_for_ + kCheckInterval : Duration{};
  if (closed_for_ + PeerMonitor::kSilentAfter >= kTimeToBelieveClosedPorts)
    return give_up(
        {ErrorCode::peer_silent, "its ports are closed: it has ended, or a firewall rejects all its traffic"});
  if (fate_->is_unreachable) return give_up(silent_for(engine_.config().silence, has_answered_));
  if (stream().state() != StreamState::failed) return;
  engine_.detector().forget(fate_, true);
  give_up(stream().status().error.value());
}

void PeerWatch::give_up(const Error& error) {
  verdict_ = error;
  sender_.reset();
  receiver_.reset();
}

Error silent_for(Duration limit, bool has_answered) {
  return {ErrorCode::peer_silent,
          has_answered ? fmt::format("it is dead or cut off: it has been silent for {}", to_string(limit))
                       : fmt::format("it has not answered in {}. It may be dead, a firewall may block UDP, or "
                                     "NCCL_SOCKET_IFNAME may name the wrong interface",
                                     to_string(limit))};
}

}  // namespace taketurns::nccl
