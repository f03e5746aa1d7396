#include "stream/liveness.h"

#include <cassert>

namespace taketurns {

Liveness::~Liveness() {
  if (rest_) rest_->session->remove(rest_->place);
}

void Liveness::on_heartbeat(Duration unheard) {
  deaf_since_.reset();
  last_heard_ = clock_.awake() - unheard;
}

Duration Liveness::on_deaf_heartbeat() {
  if (!deaf_since_) deaf_since_ = clock_.awake();
  return clock_.awake() - *deaf_since_;
}

Duration Liveness::rest_left() const {
  return rest_ ? std::max(rest_->end() - clock_.awake(), Duration{}) : Duration{};
}

void Liveness::rest(SessionWatch& session, SessionWatch::Member& stream, Duration length) {
  assert(!rest_ || rest_->session == &session);
  rest_ = {&session, rest_ ? rest_->place : session.add(stream), clock_.awake(), length};
}

void Liveness::end_rest() {
  if (!rest_) return;
  last_heard_ = std::max(last_heard_, last_vouched_for());
  rest_->session->remove(rest_->place);
  rest_.reset();
}

}  // namespace taketurns
