#pragma once

#include <algorithm>
#include <optional>

#include "platform/timer.h"
#include "stream/session_watch.h"

namespace taketurns {

/// Tracks for how long a stream's peer has been silent. While the stream rests, its session vouches for the peer.
/// All times are measured by Clock::awake().
class Liveness {
 public:
  explicit Liveness(const Clock& clock) : clock_(clock) {}
  Liveness(const Liveness&) = delete;
  Liveness& operator=(const Liveness&) = delete;
  ~Liveness();

  Duration silence() const { return clock_.awake() - last_vouched_for(); }
  /// The part of any silence that counts toward the timeout.
  Duration unexcused(Duration silence) const { return std::min(silence, clock_.awake() - excused_until_); }
  void excuse_silence() { excused_until_ = clock_.awake(); }

  void on_opening_heartbeat() { last_heard_ = clock_.awake(); }
  /// The peer has not had what this end sends for the time `unheard`, which counts as silence.
  void on_heartbeat(Duration unheard);
  /// Returns for how long the peer has been saying that it does not hear this end.
  Duration on_deaf_heartbeat();

  bool is_resting() const { return rest_.has_value(); }
  bool rests_on_a_silent_session() const { return rest_ && rest_->session->is_silent(); }
  /// These two are zero unless it rests.
  Duration rest_length() const { return rest_ ? rest_->length : Duration{}; }
  Duration rest_left() const;
  void rest(SessionWatch& session, SessionWatch::Member& stream, Duration length);
  void end_rest();

 private:
  struct Rest {
    SessionWatch* session;
    SessionWatch::Place place;
    Time began;
    Duration length;

    Time end() const { return std::max(began, session->last_trouble()) + length; }
  };

  Time last_vouched_for() const { return rest_ ? std::min(rest_->session->last_heard(), rest_->end()) : last_heard_; }

  const Clock& clock_;
  Time last_heard_ = clock_.awake();
  Time excused_until_ = last_heard_;
  std::optional<Rest> rest_;
  std::optional<Time> deaf_since_;
};

}  // namespace taketurns
