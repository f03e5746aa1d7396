#include "launch/host_roll_call.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "taketurns/key.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMagic = 0x316c6c6f722d7474;  // "tt-roll1"
constexpr HostIndex kFanOut = 16;
constexpr Duration kPeriodBeforeStart = 100ms;
constexpr Duration kPeriodAfterStart = 400ms;
/// For each such silence of its parent, a host also tries one ancestor further up.
constexpr Duration kSilence = 2s;
/// How long a report shows that a host is there, and a sample stands for the clock.
constexpr Duration kFreshness = 10s;
constexpr size_t kLeastSamples = 5;
constexpr size_t kMostNamed = 20;

Time clock_now() { return std::chrono::steady_clock::now(); }
HostIndex parent_of(HostIndex host) { return (host - 1) / kFanOut; }

bool is_ancestor(HostIndex ancestor, HostIndex host) {
  while (host > ancestor && parent_of(host) != ancestor) host = parent_of(host);
  return host > ancestor;
}

}  // namespace

struct HostRollCall::Note {
  uint64_t magic = kMagic;
  uint64_t fingerprint = 0;
  uint64_t run = 0;
  Time start;  // This, `heard` and `sent` are on the common clock, or zero if unknown.
  Time asked;  // When the report was sent, by its sender's own clock.
  Time heard;  // When it arrived.
  Time sent;
  Duration clock_error{};
  HostIndex from = 0;
  uint16_t is_answer = 0;
  uint16_t is_finished = 0;  // In a report, all below the sender. In an answer, all.
  Presence present;          // Likewise. Sent only before the start, and only as far as there are hosts.
};

uint64_t draw_run_number() {
  uint64_t number = 0;
  std::memcpy(&number, Key::generate().bytes.data(), sizeof number);
  return number | 1;
}

HostRollCall::HostRollCall(const Cluster& cluster, uint64_t fingerprint, Duration lead)
    : cluster_(cluster),
      fingerprint_(fingerprint),
      lead_(lead),
      socket_(cluster.listen),
      room_(UdpSocket::kReceiveBufferSize),
      parent_heard_(clock_now()) {
  if (cluster.index == 0) samples_.push_back({});
  if (cluster.hosts.size() == 1) run_ = draw_run_number();
}

Time HostRollCall::serve() {
  constexpr size_t kMostNotesAtOnce = 1000;
  for (size_t count = 0; count < kMostNotesAtOnce; ++count) {
    const auto batch = socket_.receive(room_);
    if (!batch) break;
    if (batch->stride < sizeof(Note) - sizeof(Presence) || batch->stride > sizeof(Note)) continue;
    Note note;
    std::memcpy(static_cast<void*>(&note), batch->datagrams.data(), std::min(batch->stride, batch->datagrams.size()));
    if (note.magic != kMagic || note.from >= cluster_.hosts.size()) continue;
    if (note.is_answer == 0 && is_ancestor(cluster_.index, note.from)) take_report(note, *batch);
    if (note.is_answer != 0 && is_ancestor(note.from, cluster_.index)) take_answer(note, *batch);
  }
  if (const Time now = clock_now(); now >= next_report_) {
    cluster_.index == 0 ? decide(now) : report(now);
    next_report_ = now + (start() ? kPeriodAfterStart : kPeriodBeforeStart);
  }
  return next_report_;
}

void HostRollCall::take_report(const Note& note, const ReceivedBatch& batch) {
  if (is_over_ && note.run != run_) return;  // It has begun the next run, which this host is about to join.
  const bool plays_another = note.fingerprint != fingerprint_;
  if (cluster_.index == 0 && run_ == 0 && !plays_another) {
    // A host 0 that has restarted takes the run, and its clock, back from those that kept going.
    run_ = note.run != 0 ? note.run : draw_run_number();
    start_ = note.start;
    if (start_ != Time{}) samples_.front().lead = note.sent - batch.arrived;
  }
  if (plays_another || (note.run != 0 && note.run != run_)) {
    followers_[note.from].plays_another = plays_another;
  } else {
    followers_[note.from] = {note.present, note.is_finished != 0, false, batch.arrived};
  }
  Note answer{.asked = note.asked, .is_answer = 1, .is_finished = is_over_};
  if (const auto known = offset()) answer.heard = batch.arrived + known->lead;
  send(batch.from, answer, present_);
}

void HostRollCall::take_answer(const Note& note, const ReceivedBatch& batch) {
  if (batch.from != cluster_.hosts[note.from].address) return;
  const bool is_another_run = note.run != 0 && run_ != 0 && note.run != run_;
  if (note.fingerprint != fingerprint_ || is_another_run) {
    if (start() || note.start != Time{}) return;  // A run under way may be the one before, and about to end.
    throw Error(ErrorCode::incompatible,
                cluster_.describe(note.from) +
                    (is_another_run ? " has begun another run" : " has another scenario, version or options"));
  }
  if (note.from == parent_of(cluster_.index)) parent_heard_ = batch.arrived;
  if (note.heard == Time{} || note.run == 0) return;
  const Duration in_flight = (batch.arrived - note.asked) - (note.sent - note.heard);
  samples_.push_back({note.sent + in_flight / 2 - batch.arrived, note.clock_error + in_flight / 2, batch.arrived});
  while (samples_.size() > kLeastSamples && samples_.front().taken < batch.arrived - kFreshness) samples_.pop_front();
  if (samples_.size() < kLeastSamples) return;
  run_ = note.run;
  if (start_ == Time{}) start_ = note.start;
  present_ = note.present;
  is_over_ |= note.is_finished != 0;
}

void HostRollCall::report(Time now) {
  if (is_over_) return;  // Else the next run's host 0 would take this run for its own.
  HostIndex ancestor = cluster_.index;
  for (Duration silence{}; ancestor != 0 && silence <= now - parent_heard_; silence += kSilence) {
    ancestor = parent_of(ancestor);
    const Presence present = present_below(now);
    send(cluster_.hosts[ancestor].address, {.asked = clock_now(), .is_finished = is_finished_below()}, present);
  }
}

void HostRollCall::decide(Time now) {
  present_ = present_below(now);
  if (start_ == Time{} && present_.count() >= cluster_.hosts.size()) start_ = now + lead_;
  is_over_ |= is_finished_below();
}

void HostRollCall::send(const Address& to, Note note, const Presence& present) {
  note.fingerprint = fingerprint_;
  note.run = run_;
  note.start = start_;
  note.from = cluster_.index;
  note.present = present;
  if (const auto known = offset()) {
    note.clock_error = known->error;
    note.sent = clock_now() + known->lead;
  }
  const size_t size = sizeof note - sizeof(Presence) + (start_ == Time{} ? (cluster_.hosts.size() + 7) / 8 : 0);
  socket_.send(to, std::as_bytes(std::span(&note, 1)).first(size), size);
}

HostRollCall::Presence HostRollCall::present_below(Time now) const {
  Presence present;
  present[cluster_.index] = is_ready_;
  for (const auto& [host, follower] : followers_) {
    if (follower.heard > now - kFreshness) present |= follower.present;
  }
  return present;
}

bool HostRollCall::is_finished_below() const {
  const size_t end = std::min<size_t>((cluster_.index + 1) * kFanOut + 1, cluster_.hosts.size());
  for (HostIndex child = cluster_.index * kFanOut + 1; child < end; ++child) {
    const auto follower = followers_.find(child);
    if (follower == followers_.end() || !follower->second.is_finished) return false;
  }
  return is_finished_;
}

std::optional<Time> HostRollCall::start() const {
  return start_ == Time{} ? std::nullopt : std::optional(start_ - offset()->lead);
}

std::optional<HostRollCall::Offset> HostRollCall::offset() const {
  if (cluster_.index != 0 && samples_.size() < kLeastSamples) return std::nullopt;
  const auto by_error = [](const Offset& a, const Offset& b) { return a.error < b.error; };
  return *std::min_element(samples_.begin(), samples_.end(), by_error);
}

std::string HostRollCall::describe_missing() const {
  if (cluster_.index != 0 && run_ == 0) return "no word from " + cluster_.describe(0);
  std::vector<std::string> missing;
  for (HostIndex host = 0; host < cluster_.hosts.size(); ++host) {
    if (present_[host] || host == cluster_.index) continue;
    const auto follower = followers_.find(host);
    const bool plays_another = follower != followers_.end() && follower->second.plays_another;
    missing.push_back(cluster_.describe(host) + (plays_another ? " with another scenario, version or options" : ""));
  }
  if (missing.empty()) return "no further word from " + cluster_.describe(0);
  if (const size_t count = missing.size(); count > kMostNamed) {
    missing.resize(kMostNamed);
    missing.push_back(fmt::format("and {} more", count - kMostNamed));
  }
  return fmt::format("missing {}", fmt::join(missing, ", "));
}

}  // namespace taketurns
