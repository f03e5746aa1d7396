#include "nccl/peer_watch.h"

#include <algorithm>
#include <utility>

#include "nccl/engine.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceBeforeWarning = 1500ms;
// NCCL opens a communicator's connections to a peer together, so they still share one watch or a few.
constexpr Duration kMaxSharingTime = 1s;

uint64_t topic_of(const Token& stream) { return read_header<uint64_t>(std::as_bytes(std::span(stream))); }

}  // namespace

PeerWatch::PeerWatch(Engine& engine, const Handle& handle)
    : engine_(engine),
      peer_(handle.listener),
      token_(random_token()),
      sender_(engine.transport().open_sender(
          peer_.address(engine.address()), stream_name(token_),
          {{.timeout = kForever, .slow_heartbeat = true}, true, engine.key_for(handle)})) {
  subscribe_to_monitor(engine.key_for(handle));
}

PeerWatch::PeerWatch(Engine& engine, const Introduction& introduction)
    : engine_(engine),
      peer_(introduction.sender),
      token_(introduction.watch),
      receiver_(engine.transport().open_receiver(
          stream_name(token_),
          {{.timeout = kForever, .on_change = [this] { read_receipts(); }, .slow_heartbeat = true}})),
      senders_key_(engine.key_for(introduction.nonce)) {
  subscribe_to_monitor(std::nullopt);
  open_line();
}

// Only a sender has its peer's key, so it does the probing for both.
void PeerWatch::subscribe_to_monitor(const std::optional<Key>& key) {
  const Config& config = engine_.config();
  engine_.monitor().introduce(peer_.addresses(engine_.address()));
  const PeerRoute route{.address = peer_.address(engine_.address()), .key = key, .is_dialled = key.has_value()};
  const auto on_change = [this](int, PeerState state) {
    if (state == PeerState::replaced) give_up({ErrorCode::peer_restarted, "it has restarted"});
    if (state == PeerState::ended)
      give_up({ErrorCode::peer_silent, "it is dead or cut off: it is silent, and its port is closed"});
  };
  subscription_.emplace(
      engine_.monitor(), 1, config.silence, config.trust_closed_ports,
      Subscription::Callbacks{
          .route_to = [route](int) { return route; },
          .describe = [this](int) { return peer_.describe(); },
          .on_change = on_change,
          .on_unreachable = [this](int, bool) { give_up(silent_for(engine_.config().silence, has_answered_)); }});
  subscription_->add(0, {std::bit_cast<PeerId>(peer_.endpoint), peer_.card()});
  subscription_->watch(0, Watch::neighbour);
  subscription_->expect(0);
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

void PeerWatch::open_line() {
  engine_.monitor().open_line(peer_.card(), peer_.address(engine_.address()), senders_key_);
}

bool PeerWatch::leave_word(const Token& stream, uint64_t messages) {
  Witness* const witness = engine_.witness();
  if (witness != nullptr && witness->leave_word(peer_.card(), {topic_of(stream), messages})) return true;
  open_line();
  return false;
}

uint64_t PeerWatch::word_on(const Token& stream) const {
  const Witness* const witness = engine_.witness();
  return witness != nullptr ? witness->word_of(peer_.card(), topic_of(stream)).value_or(0) : 0;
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
  if (verdict_) return;
  const Witness* const witness = engine_.witness();
  hears_words_ = !senders_key_ && witness != nullptr && witness->hears_words(peer_.card());
  if (!cause_ && stream().state() == StreamState::failed) {
    subscription_->excuse(0);
    give_up(stream().status().error.value());
  }
  if (cause_) {
    const bool words_may_come = hears_words_ && witness->sight_of(peer_.card()) == Witness::Sight::ended;
    waited_for_words_ += kCheckInterval;
    if (!words_may_come || waited_for_words_ >= engine_.config().silence) verdict_ = cause_;
    return;
  }
  if (subscription_->state(0) == PeerState::alive) {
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

void PeerWatch::give_up(const Error& error) {
  cause_ = error;
  subscription_->clear();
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
