#include "path/hello_schedule.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// The wait grows with the silence so far. Hellos to a host that is switched off stay in the socket's buffer for seconds
// while the kernel resolves its address, and too many would block other peers' data.
constexpr int kWaitsPerSilence = 4;
constexpr Duration kFirstWait = 10ms;  // Without a session, the wait doubles from this up to kUsualWait.
constexpr Duration kUsualWait = 50ms;
// With its jitter, this stays well below the least timeout of a receiver that has only just started.
constexpr Duration kMaxWait = 300ms;
// Data must flow within 250 ms of a link's repair, even if the responder has forgotten the session and only every
// second Hello can reach it.
constexpr Duration kMaxWaitWithSession = 80ms;
constexpr Duration kFirstFreshPort = 500ms;
constexpr Duration kMaxFreshPortWait = 4s;
constexpr Duration kPreferenceTime = 500ms;
constexpr uint32_t kAttemptsPerVersionProbe = 12;

}  // namespace

void HelloSchedule::prefer(PortIndex port, Time now) {
  preferred_ = port;
  preferred_until_ = now + kPreferenceTime;
}

HelloSchedule::Attempt HelloSchedule::next(Time now, bool has_session) {
  const uint32_t earlier = attempts_++;
  if (earlier == 0) began_ = now;
  if (all_attempts_++ == 0) next_fresh_port_ = now + kFirstFreshPort;
  const Duration silence = now - began_;
  const Duration longest = has_session ? kMaxWaitWithSession : kMaxWait;
  const Duration wait = std::min(silence + (has_session ? kUsualWait : kFirstWait),
                                 std::clamp(silence / kWaitsPerSilence, kUsualWait, longest));
  const auto others = static_cast<uint32_t>(ports_.share() - 1);
  // Several ports are used, because a firewall may pass only the listening port, or that port's path may be dead. The
  // wait is jittered so that Hellos do not meet the same full queue each time.
  Attempt attempt{.uses_listening_port = earlier % 2 == 0 || others == 0,
                  .probes_version = all_attempts_ % kAttemptsPerVersionProbe == 0,
                  .wait = wait * 3 / 4 + random_.up_to(wait / 2)};
  if (now < preferred_until_ && earlier % 2 == 0) {
    attempt.other_port = preferred_;
    return attempt;
  }
  // At the longest wait, the listening port and the others take turns.
  if (earlier == 0 || others == 0 || (wait == kMaxWait && attempt.uses_listening_port)) return attempt;
  if (now >= next_fresh_port_) {
    next_fresh_port_ = now + std::clamp(silence, kFirstFreshPort, kMaxFreshPortWait);
    attempt.other_port = ports_.fresh_port();
  } else {
    attempt.other_port = static_cast<PortIndex>(1 + other_ports_tried_++ % others);
  }
  return attempt;
}

}  // namespace taketurns
