#include "session/local_connector.h"

namespace taketurns {
namespace {

// A single failure may only mean that the peer was exiting.
constexpr int kMaxFailures = 2;
// A local peer that answers Hellos for this long, but not through the memory, has failed to accept the link.
constexpr Duration kAcceptTimeout = std::chrono::milliseconds(150);

}  // namespace

bool LocalConnector::start(const Address& peer) {
  LocalPeers* const local_peers = context_.platform.local_peers;
  if (local_peers == nullptr || attempt_ || failures_ >= kMaxFailures) return false;
  std::unique_ptr<LocalLink> link = local_peers->connect(peer, key_);
  if (!link) return false;
  attempt_ =
      std::make_unique<LocalOutbound>(context_, std::move(link), key_, outboxes_, totals_,
                                      LocalOutbound::Callbacks{callbacks_.on_reply, [this] { on_state_changed(); }});
  attempt_was_stopped_ = false;
  attempt_deadline_ = kNever;
  responder_ = 0;
  return true;
}

bool LocalConnector::on_unanswered(const Address& peer) {
  if (!attempt_ || attempt_->state() != LocalSession::State::established ||
      !context_.platform.local_peers->is_bound_to(peer, key_)) {
    return false;
  }
  return on_challenged(peer, attempt_->responder());
}

bool LocalConnector::on_challenged(const Address& peer, uint64_t responder) {
  start(peer);
  responder_ = responder;
  if (attempt_ && attempt_->state() == LocalSession::State::established) {
    const bool is_responder = attempt_->responder() == responder;
    on_state_changed();
    return is_responder;
  }
  const Time now = context_.clock.awake();
  attempt_deadline_ = std::min(attempt_deadline_, now + kAcceptTimeout);
  if (attempt_ && now >= attempt_deadline_ && !attempt_->has_heard_peer()) {
    context_.platform.local_peers->warn(to_string(peer) +
                                        " has not accepted the memory, and may have no descriptor left");
    attempt_.reset();
    failures_ = kMaxFailures;
  }
  return attempt_ != nullptr;
}

void LocalConnector::stop() {
  if (!attempt_) return;
  attempt_was_stopped_ = true;
  attempt_->end();
}

void LocalConnector::reset() {
  attempt_.reset();
  session_.reset();
  failures_ = 0;
}

void LocalConnector::on_state_changed() {
  using State = LocalSession::State;
  const bool is_decided = attempt_ && attempt_->state() == State::established && responder_ != 0;
  if (is_decided && attempt_->responder() == responder_) {
    session_ = std::move(attempt_);
    failures_ = 0;
    session_->start();
    return callbacks_.on_session_changed(session_.get());
  }
  const bool has_failed = is_decided || (attempt_ && attempt_->state() == State::ended);
  const bool has_ended = session_ && session_->state() == State::ended;
  if (has_failed) {
    attempt_.reset();
    if (!attempt_was_stopped_) ++failures_;
  }
  if (has_ended) session_.reset();
  if ((has_failed || has_ended) && !session_) callbacks_.on_session_changed(nullptr);
}

}  // namespace taketurns
