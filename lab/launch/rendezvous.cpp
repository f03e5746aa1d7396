#include "launch/rendezvous.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "taketurns/key.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMagic = 0x326c6c6f722d7474;  // "tt-roll2"
constexpr HostIndex kFanOut = 16;
constexpr Duration kPeriodBeforeStart = 100ms;
constexpr Duration kPeriodAfterStart = 400ms;
/// A host also reports to one more ancestor for each period of this length that its parent stays silent.
constexpr Duration kSilence = 2s;
/// How long a host counts as present after its report, and how long a clock sample is kept.
constexpr Duration kFreshness = 10s;
constexpr size_t kMinSamples = 5;
constexpr size_t kMaxNamed = 20;

Time clock_now() { return std::chrono::steady_clock::now(); }
HostIndex parent_of(HostIndex host) { return (host - 1) / kFanOut; }

bool is_ancestor(HostIndex ancestor, HostIndex host) {
  while (host > ancestor && parent_of(host) != ancestor) host = parent_of(host);
  return host > ancestor;
}

}  // namespace

struct Rendezvous::Datagram {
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
  uint16_t is_finished = 0;  // A report speaks for the sender's subtree, and an answer for all hosts.
  uint64_t incarnation = 0;
  uint64_t quoted_incarnation = 0;
  HostIndex to = 0;
  uint32_t is_challenge = 0;
  Presence present;  // The same scope. Sent only before the start, one bit for each host.
};

uint64_t draw_run_number() {
  uint64_t number = 0;
  std::memcpy(&number, Key::generate().bytes.data(), sizeof number);
  return number | 1;
}

Rendezvous::Rendezvous(const Cluster& cluster, uint64_t fingerprint, Duration lead)
    : cluster_(cluster),
      fingerprint_(fingerprint),
      lead_(lead),
      socket_(cluster.listen),
      buffer_(UdpSocket::kReceiveBufferSize),
      incarnation_(draw_run_number()),
      outgoing_(key_of(incarnation_), sizeof(Datagram)),
      parent_heard_(clock_now()) {
  if (cluster.index == 0) samples_.push_back({});
  if (cluster.hosts.size() == 1) run_ = draw_run_number();
}

Time Rendezvous::serve() {
  constexpr size_t kMaxDatagramsAtOnce = 1000;
  for (size_t count = 0; count < kMaxDatagramsAtOnce; ++count) {
    const auto batch = socket_.receive(buffer_);
    if (!batch) break;
    const std::optional<Datagram> datagram = authenticate(*batch);
    if (!datagram) continue;
    if (datagram->is_answer == 0 && is_ancestor(cluster_.index, datagram->from)) take_report(*datagram, *batch);
    if (datagram->is_answer != 0 && is_ancestor(datagram->from, cluster_.index)) take_answer(*datagram, *batch);
  }
  if (const Time now = clock_now(); now >= next_report_) {
    cluster_.index == 0 ? decide(now) : report(now);
    next_report_ = now + (start() ? kPeriodAfterStart : kPeriodBeforeStart);
  }
  return next_report_;
}

Key Rendezvous::key_of(uint64_t incarnation) const {
  return cluster_.secret.key.derive(fmt::format("lab rendezvous {}", incarnation));
}

std::optional<Rendezvous::Datagram> Rendezvous::authenticate(const ReceivedBatch& batch) {
  const ByteSpan bytes = batch.datagrams.first(std::min(batch.stride, batch.datagrams.size()));
  constexpr size_t kMaxSize = sizeof(Datagram) + TaggedChannel::kOverhead;
  if (bytes.size() < kMaxSize - sizeof(Presence) || bytes.size() > kMaxSize) return std::nullopt;
  Datagram datagram;
  std::memcpy(static_cast<void*>(&datagram), bytes.data(), bytes.size() - TaggedChannel::kOverhead);
  if (datagram.magic != kMagic || datagram.to != cluster_.index || datagram.from >= cluster_.hosts.size() ||
      batch.from != cluster_.hosts[datagram.from].address) {
    return std::nullopt;
  }
  std::vector<std::byte> contents;
  if (const auto known = incoming_.find(datagram.incarnation); known != incoming_.end()) {
    return known->second.accept(bytes, contents) ? std::optional(datagram) : std::nullopt;
  }
  TaggedChannel channel(key_of(datagram.incarnation), sizeof(Datagram));
  if (!channel.accept(bytes, contents)) {
    unauthentic_ = datagram.from;
    return std::nullopt;
  }
  if (unauthentic_ == datagram.from) unauthentic_.reset();
  incoming_.emplace(datagram.incarnation, std::move(channel));
  return datagram;
}

void Rendezvous::take_report(const Datagram& datagram, const ReceivedBatch& batch) {
  Datagram answer{.asked = datagram.asked, .is_answer = 1, .quoted_incarnation = datagram.incarnation};
  if (datagram.quoted_incarnation != incarnation_) {
    answer.is_challenge = 1;
    return send(datagram.from, answer, {});
  }
  if (is_over_ && datagram.run != run_) return;  // The sender has begun the next run already.
  const bool is_incompatible = datagram.fingerprint != fingerprint_;
  if (cluster_.index == 0 && !is_incompatible && start_ == Time{}) {
    // After a restart, host 0 learns the run's number and clock from the hosts that kept going.
    if (run_ == 0) run_ = datagram.run;
    if (run_ == datagram.run) start_ = datagram.start;
    if (start_ != Time{}) samples_.front().lead = datagram.sent - batch.arrived;
  }
  if (is_incompatible || (datagram.run != 0 && datagram.run != run_)) {
    followers_[datagram.from].is_incompatible = is_incompatible;
  } else {
    followers_[datagram.from] = {datagram.run, datagram.present, datagram.is_finished != 0, false, batch.arrived};
  }
  answer.is_finished = is_over_;
  if (const auto known = offset()) answer.heard = batch.arrived + known->lead;
  send(datagram.from, answer, present_);
}

void Rendezvous::take_answer(const Datagram& datagram, const ReceivedBatch& batch) {
  if (datagram.quoted_incarnation != incarnation_) return;
  if (datagram.is_challenge != 0) {
    ancestors_[datagram.from] = datagram.incarnation;
    return report_to(datagram.from, clock_now());
  }
  const bool is_another_run = datagram.run != 0 && run_ != 0 && datagram.run != run_;
  if (datagram.fingerprint != fingerprint_ || is_another_run) {
    if (start() || datagram.start != Time{}) return;  // A run under way may be the one before, and about to end.
    throw Error(ErrorCode::incompatible,
                cluster_.describe(datagram.from) +
                    (is_another_run ? " has begun another run" : " has another scenario, version or options"));
  }
  // A parent that has lost the run cannot tell host 0 of it.
  const bool has_lost_run = datagram.run == 0 && run_ != 0;
  if (datagram.from == parent_of(cluster_.index) && !has_lost_run) parent_heard_ = batch.arrived;
  present_ = datagram.present;
  if (datagram.heard == Time{} || datagram.run == 0) return;
  const Duration in_flight = (batch.arrived - datagram.asked) - (datagram.sent - datagram.heard);
  samples_.push_back(
      {datagram.sent + in_flight / 2 - batch.arrived, datagram.clock_error + in_flight / 2, batch.arrived});
  while (samples_.size() > kMinSamples && samples_.front().taken < batch.arrived - kFreshness) samples_.pop_front();
  if (samples_.size() < kMinSamples) return;
  run_ = datagram.run;
  if (start_ == Time{}) start_ = datagram.start;
  is_over_ |= datagram.is_finished != 0;
}

void Rendezvous::report(Time now) {
  HostIndex ancestor = cluster_.index;
  for (Duration silence{}; ancestor != 0 && silence <= now - parent_heard_; silence += kSilence) {
    ancestor = parent_of(ancestor);
    report_to(ancestor, now);
  }
}

void Rendezvous::report_to(HostIndex ancestor, Time now) {
  if (is_over_) return;  // Otherwise host 0 of the next run would adopt this run's number.
  const Presence present = present_in_subtree(now);
  send(ancestor,
       {.asked = clock_now(), .is_finished = is_subtree_finished(), .quoted_incarnation = ancestors_[ancestor]},
       present);
}

void Rendezvous::decide(Time now) {
  present_ = present_in_subtree(now);
  if (start_ == Time{} && present_.count() >= cluster_.hosts.size()) {
    if (run_ == 0) {
      run_ = draw_run_number();
    } else {
      start_ = now + lead_;
    }
  }
  is_over_ |= is_subtree_finished();
}

void Rendezvous::send(HostIndex to, Datagram datagram, const Presence& present) {
  datagram.fingerprint = fingerprint_;
  datagram.run = run_;
  datagram.start = start_;
  datagram.from = cluster_.index;
  datagram.to = to;
  datagram.incarnation = incarnation_;
  datagram.present = present;
  if (const auto known = offset()) {
    datagram.clock_error = known->error;
    datagram.sent = clock_now() + known->lead;
  }
  const size_t size = sizeof datagram - sizeof(Presence) + (start_ == Time{} ? (cluster_.hosts.size() + 7) / 8 : 0);
  std::vector<std::byte> buffer;
  const ByteSpan bytes = outgoing_.tag(datagrams_sent_++, std::as_bytes(std::span(&datagram, 1)).first(size), buffer);
  socket_.send(cluster_.hosts[to].address, bytes, bytes.size());
}

/// Until the run has its number these are the hosts that lack one, and then those that have it and are ready.
Rendezvous::Presence Rendezvous::present_in_subtree(Time now) const {
  Presence present;
  present[cluster_.index] = run_ == 0 || phase_ != Phase::preparing;
  for (const auto& [host, follower] : followers_) {
    if (follower.run == run_ && follower.heard > now - kFreshness) present |= follower.present;
  }
  return present;
}

bool Rendezvous::is_subtree_finished() const {
  const size_t end = std::min<size_t>((cluster_.index + 1) * kFanOut + 1, cluster_.hosts.size());
  for (HostIndex child = cluster_.index * kFanOut + 1; child < end; ++child) {
    const auto follower = followers_.find(child);
    if (follower == followers_.end() || !follower->second.is_finished) return false;
  }
  return phase_ == Phase::finished;
}

std::optional<Time> Rendezvous::start() const {
  return start_ == Time{} ? std::nullopt : std::optional(start_ - offset()->lead);
}

std::optional<Rendezvous::Offset> Rendezvous::offset() const {
  if (cluster_.index != 0 && samples_.size() < kMinSamples) return std::nullopt;
  const auto by_error = [](const Offset& a, const Offset& b) { return a.error < b.error; };
  return *std::min_element(samples_.begin(), samples_.end(), by_error);
}

std::string Rendezvous::advice_on_keys() const {
  if (unauthentic_)
    return fmt::format(". The key of {} differs. {}", cluster_.describe(*unauthentic_), cluster_.secret.advice());
  return cluster_.index != 0 && incoming_.empty() ? ". The keys may differ. " + cluster_.secret.advice() : "";
}

std::string Rendezvous::describe_missing() const {
  if (cluster_.index != 0 && run_ == 0 && present_.none()) return "no word from " + cluster_.describe(0);
  std::vector<std::string> missing;
  for (HostIndex host = 0; host < cluster_.hosts.size(); ++host) {
    if (present_[host] || host == cluster_.index) continue;
    const auto follower = followers_.find(host);
    const bool is_incompatible = follower != followers_.end() && follower->second.is_incompatible;
    missing.push_back(cluster_.describe(host) + (is_incompatible ? " with another scenario, version or options" : ""));
  }
  if (missing.empty()) return "no further word from " + cluster_.describe(0);
  if (const size_t count = missing.size(); count > kMaxNamed) {
    missing.resize(kMaxNamed);
    missing.push_back(fmt::format("and {} more", count - kMaxNamed));
  }
  return fmt::format("missing {}", fmt::join(missing, ", "));
}

}  // namespace taketurns
