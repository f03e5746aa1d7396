#include "nccl/peer_watch.h"

#include <algorithm>
#include <utility>

#include "nccl/engine.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

using namespace std::chrono_literals;

// How long a stream's peer has been silent when the stream shows as stalled.
constexpr Duration kSilenceBeforeStall = 800ms;
constexpr Duration kSilenceBeforeWarning = 1500ms;
// A peer whose stream still flows this long after its witness ended is alive.
constexpr Duration kTimeToAcquit = 2s;
// NCCL opens a communicator's connections to a peer together, so they still share one watch or a few.
constexpr Duration kMaxSharingTime = 1s;

}  // namespace

PeerWatch::PeerWatch(Engine& engine, const Handle& handle)
    : engine_(engine),
      peer_(handle.listener),
      token_(random_token()),
      sender_(engine.transport().open_sender(peer_.address(engine.address()), stream_name(token_),
                                             {{.timeout = kForever}, true, engine.key_for(handle)})) {
  watch_process();
}

PeerWatch::PeerWatch(Engine& engine, const Introduction& introduction)
    : engine_(engine),
      peer_(introduction.sender),
      token_(introduction.watch),
      receiver_(engine.transport().open_receiver(stream_name(token_),
                                                 {{.timeout = kForever, .on_change = [this] { read_receipts(); }}})) {
  watch_process();
}

void PeerWatch::watch_process() {
  since_dialling_ = {};
  if (Witness* witness = engine_.witness()) witness->watch(peer_.card(), peer_.address(engine_.address()));
}

// A box on the path can close the witness's connection too, so a peer whose packets still arrive lives.
bool PeerWatch::has_process_ended() {
  Witness* const witness = engine_.witness();
  if (witness == nullptr || witness->sight_of(peer_.card()) != Witness::Sight::ended) {
    heard_since_its_end_ = {};
    return false;
  }
  if (silence_ >= kSilenceBeforeStall && !(receiver_ && receiver_->sender_is_deaf())) return true;
  heard_since_its_end_ += kCheckInterval;
  if (heard_since_its_end_ >= kTimeToAcquit) witness->acquit(peer_.card(), peer_.address(engine_.address()));
  return false;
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
  const StreamState state = stream().state();
  if (state == StreamState::failed) return give_up(stream().status().error.value());
  if (state == StreamState::flowing) {
    if (std::exchange(has_warned_, false)) log(LogLevel::warn, (peer_.describe() + " answers again").c_str());
    silence_ = {};
    if ((since_dialling_ += kCheckInterval) >= Witness::kRedialInterval) watch_process();
  } else {
    if (silence_ == Duration{} && state == StreamState::stalled) silence_ = kSilenceBeforeStall;
    silence_ += kCheckInterval;
    since_dialling_ = Witness::kRedialInterval;  // A cut may have broken the witness's connection too.
  }
  judge_silence();
  if (verdict_ || !in_use || silence_ < kSilenceBeforeWarning || std::exchange(has_warned_, true)) return;
  log(LogLevel::warn, fmt::format("{} is silent. It may be paused or cut off, or its host may be dead. Requests fail "
                                  "if that lasts for {} (TAKETURNS_SILENCE)",
                                  peer_.describe(), to_string(engine_.config().silence))
                          .c_str());
}

void PeerWatch::judge_silence() {
  const Config& config = engine_.config();
  if (silence_ >= config.silence) return give_up(silent_for(config.silence, has_answered_));
  if (has_process_ended())
    give_up({ErrorCode::peer_silent, "it is dead or cut off: it is silent, and its port is closed"});
}

void PeerWatch::give_up(const Error& error) {
  verdict_ = error;
  sender_.reset();
  receiver_.reset();
}

Error silent_for(Duration limit, bool has_answered) {
  return {ErrorCode::peer_silent,
          has_answered ? fmt::format("it is dead or cut off: it has been silent for {}", to_string(limit))
                       : fmt::format("it has not answered in {}. A firewall may block UDP, or NCCL_SOCKET_IFNAME may "
                                     "name the wrong interface",
                                     to_string(limit))};
}

}  // namespace taketurns::nccl
