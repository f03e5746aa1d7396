#include "doctor/packet_kinds.h"

#include <deque>
#include <limits>
#include <map>

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRounds = 2048;
constexpr int kMinRounds = 5;
constexpr Duration kQuickTime = 500ms;
constexpr int kQuickRoundTrips = 200;
constexpr Duration kGentleTime = 2s;
constexpr Duration kMaxTime = 5s;
constexpr double kObviousLoss = 0.05;
constexpr Duration kRoundInterval = 200us;
constexpr Duration kAnswerTimeout = 2ms;
constexpr Duration kFinalAnswerTimeout = 200ms;
constexpr Duration kMaxSlowness = 40ms;
constexpr Duration kMaxQueue = 500us;

struct Sent {
  int* losses = nullptr;  // The count for its kind.
  Time time;
};

struct Kind {
  SendOptions options;
  int* losses = nullptr;
  PortIndex counter = 0;  // The peer counts Probes by the port that they name, so each kind names one of its own.
};

struct Numbers {
  PacketNumber first = std::numeric_limits<PacketNumber>::max();
  PacketNumber last = 0;
};

/// How many rounds may be on their way. A long path needs several to be sampled as well as a short one. The number
/// moves by one in each round trip, and down if the full packets meet a queue.
class Window {
 public:
  explicit Window(size_t most) : most_(most) {}

  size_t rounds() const { return rounds_; }

  void on_full_answer(Duration round_trip) {
    fastest_ = std::min(fastest_, round_trip);
    if (++answers_ < rounds_) return;
    answers_ = 0;
    rounds_ = std::clamp<size_t>(round_trip - fastest_ > kMaxQueue ? rounds_ - 1 : rounds_ + 1, 1, most_);
  }

 private:
  size_t most_;
  size_t rounds_ = 1;
  size_t answers_ = 0;
  Duration fastest_ = Duration::max();
};

struct Pace {
  size_t max_rounds;  // On their way at once.
  Duration interval;
  Duration length;
};

void note_arrival(Marks& marks, int sent_as, int arrived_as) {
  if (marks.arrives_as.value_or(sent_as) == sent_as) marks.arrives_as = arrived_as;
}

/// Returns the mean time between its rounds.
Duration sample(Conversation& conversation, const std::vector<WorkingPort>& ports, Bytes full_size, int ack_dscp,
                const Pace& pace, Direction& direction) {
  const int dscp = ports.front().dscp;
  Window window(pace.max_rounds);
  PacketKinds kinds;
  Marks marks, data_marks;
  std::vector<Kind> round{{{}, &kinds.plain_lost}, {{.size = full_size, .dscp = dscp}, &kinds.full_lost}};
  if (ack_dscp != 0) round.push_back({{.dscp = ack_dscp}, &kinds.marked_lost});
  if (dscp != 0) round.push_back({{.dscp = dscp}, &kinds.data_lost});
  for (size_t kind = 0; kind < round.size(); ++kind)
    round[kind].counter = static_cast<PortIndex>(kListeningPort + 1 + kind);
  const ProbeCounts before = conversation.ask(ProbeCounts{});

  std::map<PacketNumber, Sent> unanswered;
  Duration slowest = direction.round_trip;  // On a slow link a full packet takes far longer than a small one.
  const auto record = [&](const Incoming& incoming) {
    const auto* echo = std::get_if<Echo>(&incoming.message);
    const auto probe = unanswered.find(incoming.envelope.request);
    if (echo == nullptr || probe == unanswered.end()) return false;
    if (probe->second.losses == &kinds.marked_lost) note_arrival(marks, ack_dscp, echo->dscp);
    if (probe->second.losses == &kinds.data_lost) note_arrival(data_marks, dscp, echo->dscp);
    const Duration round_trip = incoming.arrived - probe->second.time;
    if (probe->second.losses == &kinds.full_lost) window.on_full_answer(round_trip);
    slowest = std::clamp(round_trip, slowest, direction.round_trip + kMaxSlowness);
    unanswered.erase(probe);
    return false;
  };
  const auto await_answers = [&](Numbers numbers, Duration timeout) {
    const auto has_all = [&] { return unanswered.lower_bound(numbers.first) == unanswered.upper_bound(numbers.last); };
    if (has_all()) return;
    conversation.wait(now() + 2 * slowest + timeout,
                      [&](const Incoming& incoming) { return record(incoming) || has_all(); });
  };

  std::deque<Numbers> on_their_way;
  const Time began = now();
  for (; kinds.sent < kMaxRounds && (kinds.sent < std::ssize(ports) || now() < began + pace.length); ++kinds.sent) {
    const Time next_round = now() + pace.interval;
    Numbers& numbers = on_their_way.emplace_back();
    for (auto [options, count, counter] : round) {
      options.port = ports[kinds.sent % ports.size()].index;
      const PacketNumber number = conversation.link().send(Probe{counter}, options);
      unanswered[number] = {count, conversation.link().last_sent()};
      numbers = {std::min(numbers.first, number), number};
    }
    for (; on_their_way.size() >= window.rounds(); on_their_way.pop_front()) {
      await_answers(on_their_way.front(), kAnswerTimeout);
    }
    conversation.wait(next_round, record);
    std::rotate(round.begin(), round.begin() + 1, round.end());  // No kind is always the last into a short queue.
  }
  const Duration interval = (now() - began) / kinds.sent;
  await_answers({0, std::numeric_limits<PacketNumber>::max()}, kFinalAnswerTimeout);
  for (const auto& [number, sent] : unanswered) ++*sent.losses;
  // An answer that was lost or late says nothing of this direction.
  const ProbeCounts after = conversation.ask(ProbeCounts{});
  for (const Kind& kind : round) {
    const auto arrived = static_cast<int>(after.counts[kind.counter] - before.counts[kind.counter]);
    *kind.losses = std::clamp(kinds.sent - arrived, 0, *kind.losses);
  }

  if (kinds.sent - kinds.plain_lost < kMinRounds) return interval;
  direction.kinds = kinds;
  if (ack_dscp != 0) direction.marks = marks;
  if (dscp != 0) direction.data_marks = data_marks;
  return interval;
}

}  // namespace

void compare_packet_kinds(Conversation& conversation, const std::vector<WorkingPort>& ports, Bytes full_size,
                          int ack_dscp, Direction& direction) {
  const auto take = [&](const Pace& pace) { return sample(conversation, ports, full_size, ack_dscp, pace, direction); };
  const auto lost_part = [&kinds = direction.kinds] {
    return kinds ? std::max({kinds->full_lost, kinds->marked_lost, kinds->data_lost}) / double(kinds->sent) : 0;
  };
  const size_t most = std::max<size_t>(direction.round_trip / kRoundInterval, 1);
  const Duration interval =
      take({most, kRoundInterval, std::clamp(kQuickRoundTrips * direction.round_trip, kQuickTime, kMaxTime)});
  // A policer drops without a queue, so losses count only if they stay at a gentler pace. It takes many packets to
  // confirm a light loss. A heavy one shows with one round on its way at a time.
  if (most == 1) return;
  if (lost_part() > 0 && lost_part() < kObviousLoss) take({most, 2 * interval, kMaxTime});
  if (lost_part() >= kObviousLoss) take({1, kRoundInterval, kGentleTime});
}

}  // namespace taketurns::doctor
