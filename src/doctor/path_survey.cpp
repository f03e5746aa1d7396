#include "doctor/path_survey.h"

#include <map>

#include "doctor/percentile.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kProbesPerPort = 64;
constexpr int kJitterSpans = 5;
constexpr Duration kMinInterval = 200us;
constexpr Duration kMaxInterval = 10ms;
/// Probes that wait this many intervals in a queue may have built it themselves.
constexpr int kQueuedProbes = 4;
constexpr Duration kFirstAnswerTimeout = 2s;
constexpr Duration kLastAnswerTimeout = 200ms;
constexpr Duration kPause = 200ms;
constexpr int kMaxSurveys = 2;

class Survey {
 public:
  /// `counts` holds what the peer has counted so far, and is brought up to date.
  Survey(Conversation& conversation, Direction& direction, ProbeCounts& counts, Duration interval)
      : conversation_(conversation),
        link_(conversation.link()),
        direction_(direction),
        counts_(counts),
        interval_(interval) {}

  /// Whether the peer seems to have been paused, which makes ports look dead or slow.
  bool was_disturbed() const { return was_disturbed_; }

  /// If the last quarter of the answers stood in a queue, the interval at which probes would come half as fast as
  /// those.
  std::optional<Duration> gentler_interval(size_t working_ports) const {
    const size_t count = answered_.size() / 4;
    if (count == 0) return std::nullopt;
    const std::vector last_trips(round_trips_.end() - static_cast<ptrdiff_t>(count), round_trips_.end());
    if (percentile(last_trips, 50) - direction_.round_trip < kQueuedProbes * interval_) return std::nullopt;
    const Duration span = answered_.back().heard - answered_[answered_.size() - 1 - count].heard;
    const auto interval = from_seconds(2 * to_seconds(span) * static_cast<double>(working_ports) /
                                       static_cast<double>(count * port_count_));
    return std::clamp(interval, interval_, kMaxInterval);
  }

  std::vector<WorkingPort> run() {
    while (port_count_ < link_.port_count()) {
      const UdpSocket* const socket = link_.network().ports().find(port_count_);
      if (socket == nullptr) break;
      direction_.ports.push_back({.number = socket->address().port});
      ++port_count_;
    }
    least_delays_.resize(port_count_, Duration::max());
    send_probes();
    // Silence proves nothing about the ports unless the peer is heard meanwhile. The link ends a long one.
    for (bool is_heard = false; round_trips_.empty() && !is_heard;) {
      const Time began = now();
      wait(kFirstAnswerTimeout, [] { return true; });
      is_heard = conversation_.last_request() > began + kFirstAnswerTimeout / 2;
    }
    if (round_trips_.empty()) return {};
    wait(kLastAnswerTimeout + 2 * percentile(round_trips_, 100), [this] { return unanswered_.empty(); });
    return summarize();
  }

 private:
  struct Sent {
    PortIndex port = 0;
    int round = 0;
    Time time;
  };
  struct Answered {
    Sent probe;
    Duration delay;
    Time heard;
  };

  void send_probes() {
    for (int round = 0; round < kProbesPerPort; ++round) {
      for (PortIndex index = 0; index < port_count_; ++index) {
        const PacketNumber number = link_.send(Probe{index}, {.port = index});
        unanswered_[number] = {index, round, link_.last_sent()};
        ++direction_.ports[index].sent;
        wait(interval_, [] { return false; });
      }
    }
  }

  /// `done` is asked after each answer.
  void wait(Duration timeout, const std::function<bool()>& done) {
    if (unanswered_.empty()) return;
    conversation_.wait(now() + timeout, [&](const Incoming& incoming) { return record(incoming) && done(); });
  }

  bool record(const Incoming& incoming) {
    const auto* echo = std::get_if<Echo>(&incoming.message);
    const auto probe = unanswered_.find(incoming.envelope.request);
    if (echo == nullptr || probe == unanswered_.end()) return false;
    const auto [index, round, sent] = probe->second;
    answered_.push_back({probe->second, from_wire(echo->arrived) - sent.time_since_epoch(), incoming.arrived});
    unanswered_.erase(probe);
    ++direction_.ports[index].answered;
    direction_.ports[index].routers = echo->routers;
    least_delays_[index] = std::min(least_delays_[index], answered_.back().delay);
    round_trips_.push_back(incoming.arrived - sent);
    conversation_.prefer(index);
    return true;
  }

  std::vector<WorkingPort> summarize() {
    const Time asked = now();
    const ProbeCounts earlier = std::exchange(counts_, conversation_.ask(ProbeCounts{}));
    was_disturbed_ = std::max(now() - asked, percentile(round_trips_, 100)) > kPause;
    std::vector<WorkingPort> working;
    direction_.dropped_by_socket = static_cast<int>(counts_.socket_drops - earlier.socket_drops);
    for (PortIndex index = 0; index < port_count_; ++index) {
      direction_.ports[index].arrived = static_cast<int>(counts_.counts[index] - earlier.counts[index]);
      if (direction_.ports[index].answered > 0) working.push_back({index, least_delays_[index]});
    }
    const Duration least = std::ranges::min(working, {}, &WorkingPort::least_delay).least_delay;
    for (const WorkingPort& port : working) direction_.ports[port.index].extra_delay = port.least_delay - least;
    direction_.round_trip = percentile(round_trips_, 0);
    direction_.jitter = jitter();
    return working;
  }

  // One stall of a host delays a whole run of probes, so this takes the median over several spans of time.
  Duration jitter() const {
    std::array<std::vector<Duration>, kJitterSpans> spans;
    for (const auto& [probe, delay, heard] : answered_) {
      spans[probe.round * kJitterSpans / kProbesPerPort].push_back(delay - least_delays_[probe.port]);
    }
    std::vector<Duration> jitters(spans.size());
    std::ranges::transform(spans, jitters.begin(), [](const auto& span) { return percentile(span, 90); });
    return percentile(jitters, 50);
  }

  Conversation& conversation_;
  Link& link_;
  Direction& direction_;
  ProbeCounts& counts_;
  const Duration interval_;
  bool was_disturbed_ = false;
  PortIndex port_count_ = 0;
  std::map<PacketNumber, Sent> unanswered_;
  std::vector<Answered> answered_;
  std::vector<Duration> least_delays_;  // For each port.
  std::vector<Duration> round_trips_;
};

}  // namespace

std::vector<WorkingPort> survey_paths(Conversation& conversation, Direction& direction) {
  ProbeCounts counts;
  Duration interval = kMinInterval;
  for (int surveys = 1;; ++surveys) {
    direction = {};
    Survey survey(conversation, direction, counts, interval);
    std::vector<WorkingPort> working = survey.run();
    const std::optional<Duration> gentler = survey.gentler_interval(working.size());
    if (!(gentler || survey.was_disturbed()) || surveys == kMaxSurveys) return working;
    interval = gentler.value_or(interval);
  }
}

}  // namespace taketurns::doctor
