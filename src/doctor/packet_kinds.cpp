#include "doctor/packet_kinds.h"

#include <map>

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRounds = 2048;
constexpr int kMinRounds = 5;
constexpr Duration kMaxTime = 500ms;
constexpr Duration kRoundInterval = 200us;
constexpr Duration kAnswerTimeout = 2ms;
constexpr Duration kLastAnswerTimeout = 200ms;
constexpr Duration kMaxSlowness = 40ms;

struct Sent {
  int* losses = nullptr;  // The count for its kind.
  Time time;
};

}  // namespace

// A round waits for its answers, so that the full packets build no queue.
void compare_packet_kinds(Conversation& conversation, const std::vector<WorkingPort>& ports, Bytes full_size, int dscp,
                          Direction& direction) {
  PacketKinds kinds;
  Marks marks;
  std::vector<std::pair<SendOptions, int*>> round{{{}, &kinds.plain_lost}, {{.size = full_size}, &kinds.full_lost}};
  if (dscp != 0) round.push_back({{.dscp = dscp}, &kinds.marked_lost});

  std::map<PacketNumber, Sent> unanswered;
  Duration slowest = direction.round_trip;  // On a slow link a full packet takes far longer than a small one.
  const auto record = [&](const Incoming& incoming) {
    const auto* echo = std::get_if<Echo>(&incoming.message);
    const auto probe = unanswered.find(incoming.envelope.request);
    if (echo == nullptr || probe == unanswered.end()) return false;
    if (probe->second.losses == &kinds.marked_lost && marks.arrives_as.value_or(dscp) == dscp)
      marks.arrives_as = echo->dscp;
    slowest = std::clamp(incoming.arrived - probe->second.time, slowest, direction.round_trip + kMaxSlowness);
    unanswered.erase(probe);
    return false;
  };
  const auto await_answers = [&](PacketNumber first, Duration timeout) {
    const auto has_all = [&] { return unanswered.lower_bound(first) == unanswered.end(); };
    if (has_all()) return;
    conversation.wait(now() + 2 * slowest + timeout,
                      [&](const Incoming& incoming) { return record(incoming) || has_all(); });
  };

  const Time end = now() + kMaxTime;
  for (; kinds.sent < kMaxRounds && (kinds.sent < std::ssize(ports) || now() < end); ++kinds.sent) {
    const Time next_round = now() + kRoundInterval;
    std::optional<PacketNumber> first;
    for (auto [options, count] : round) {
      options.port = ports[kinds.sent % ports.size()].index;
      const PacketNumber number = conversation.link().send(Probe{options.port}, options);
      unanswered[number] = {count, conversation.link().last_sent()};
      first = first.value_or(number);
    }
    await_answers(first.value_or(0), kAnswerTimeout);
    conversation.wait(next_round, record);
    std::rotate(round.begin(), round.begin() + 1, round.end());  // No kind is always the last into a short queue.
  }
  await_answers(0, kLastAnswerTimeout);
  for (const auto& [number, sent] : unanswered) ++*sent.losses;

  if (kinds.sent - kinds.plain_lost < kMinRounds) return;
  direction.kinds = kinds;
  if (dscp != 0) direction.marks = marks;
}

}  // namespace taketurns::doctor
