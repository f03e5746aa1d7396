#include "collective/neighbours.h"

#include <algorithm>
#include <utility>

#include "collective/control_message.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// A peer has been silent for about this long when its stream stalls.
constexpr Duration kSilenceBeforeStall = 800ms;
/// A neighbour whose stream still flows this long after its witness ended is alive.
constexpr Duration kTimeToAcquit = 2s;
constexpr Duration kRedialInterval = 5s;
constexpr Duration kWitnessCheck = 50ms;
constexpr Duration kPortCheck = 200ms;
/// At the end of a job all ranks leave within moments, so a gap is closed only after this time. A rank that has not
/// answered across it by the same time again may have gone unnoticed, and the next one is adopted too.
constexpr Duration kGapDelay = 250ms;

}  // namespace

Neighbours::Neighbours(const Roster& roster, const Environment* proofs, Callbacks callbacks)
    : roster_(roster),
      witness_(proofs != nullptr ? proofs->witness : nullptr),
      has_left_this_host_(proofs != nullptr ? proofs->has_left_this_host : nullptr),
      callbacks_(std::move(callbacks)),
      channels_(roster, {.kind = "notices",
                         .urgent = true,
                         .on_change = [this](int peer) { on_change(peer); },
                         .watches_peers = true}),
      timer_(roster.transport, [this] { check_all(); }),
      gap_timer_(roster.transport, [this] { close_gaps(); }) {
  const auto size = static_cast<int>(roster.members.size());
  for (int distance = 1; distance < size; distance *= 2) {
    wanted_.insert({(roster.rank + distance) % size, (roster.rank + size - distance) % size});
  }
  for (const int peer : std::exchange(wanted_, {})) greet(peer);
}

void Neighbours::greet(int peer) {
  neighbours_.emplace(peer, Neighbour{roster_.transport.awake()});
  channels_.open(peer);
  if (roster_.attempt && has_left_this_host_) timer_.fire_by(roster_.transport.awake() + kSilenceBeforeStall);
  channels_.send(peer, encode_message(witness_ != nullptr ? witness_->card() : Witness::Card()));
  for (const Payload& notice : lasting_notices_) channels_.send(peer, notice);
}

void Neighbours::adopt(int peer) {
  if (neighbours_.contains(peer) || gone_.contains(peer) || is_lingering_) return;
  roster_.attempt ? greet(peer) : void(wanted_.insert(peer));
}

void Neighbours::expect(int peer) {
  const auto entry = neighbours_.find(peer);
  if (entry != neighbours_.end() && !std::exchange(entry->second.is_expected, true)) watch(peer, entry->second);
}

void Neighbours::expect_all() {
  for (const auto& [peer, neighbour] : neighbours_) expect(peer);
}

bool Neighbours::is_expected(int peer) const {
  const auto entry = neighbours_.find(peer);
  return entry != neighbours_.end() && entry->second.is_expected;
}

void Neighbours::on_joined() {
  expect_all();
  for (const int peer : std::exchange(wanted_, {})) adopt(peer);
  if (!gone_.empty()) gap_timer_.fire_by(roster_.transport.awake() + kGapDelay);
}

void Neighbours::on_departure(int rank) {
  channels_.close(rank);
  on_death(rank);
}

// The streams stay open, since they show a process that takes its place.
void Neighbours::on_death(int rank) {
  gone_.insert(rank);
  gap_timer_.fire_by(roster_.transport.awake() + kGapDelay);
}

void Neighbours::on_witness_change() { timer_.fire_by(roster_.transport.awake()); }

bool Neighbours::are_witnessed() const {
  return std::ranges::all_of(neighbours_, [this](const auto& entry) {
    const std::optional<Witness::Card>& card = entry.second.card;
    return gone_.contains(entry.first) ||
           (card && (witness_ == nullptr || witness_->sight_of(*card) != Witness::Sight::connecting));
  });
}

void Neighbours::flood(const Payload& notice, bool lasts) {
  if (lasts) lasting_notices_.push_back(notice);
  for (const auto& [peer, neighbour] : neighbours_) channels_.send(peer, notice);
}

// A receiver would turn away a process that has restarted, and is joining a later group of this name.
void Neighbours::linger() {
  is_lingering_ = true;
  for (const int rank : gone_) channels_.close(rank);
  channels_.close_receivers();
}

std::vector<int> Neighbours::unanswering() {
  std::vector<int> ranks;
  for (const auto& [peer, neighbour] : neighbours_) {
    const bool is_due = neighbour.is_expected || !roster_.attempt;
    if (!gone_.contains(peer) && (neighbour.silent_since || (is_due && is_opening(peer)))) ranks.push_back(peer);
  }
  return ranks;
}

bool Neighbours::are_all_silent() const {
  size_t silent = 0;
  for (const auto& [peer, neighbour] : neighbours_) {
    if (gone_.contains(peer)) continue;
    if (!neighbour.silent_since) return false;
    ++silent;
  }
  return silent > 1;
}

void Neighbours::on_change(int peer) {
  if (channels_.heard_from(peer)) adopt(peer);
  if (const auto entry = neighbours_.find(peer); entry != neighbours_.end() && !is_lingering_) {
    read(peer, entry->second);
    watch(peer, entry->second);
    if (const std::optional<Error> error = channels_.status(peer).error) callbacks_.on_failed(peer, *error);
  }
  callbacks_.on_change();
}

void Neighbours::read(int peer, Neighbour& neighbour) {
  try {
    while (const std::optional<Message> message = channels_.receive(peer)) {
      Input bytes = message->payload.bytes;
      if (neighbour.card) {
        callbacks_.on_notice(bytes);
        continue;
      }
      neighbour.card = take_header<Witness::Card>(bytes);
      if (witness_ != nullptr) witness_->watch(*neighbour.card, roster_.members[peer]);
      timer_.fire_by(roster_.transport.awake() + kRedialInterval);
    }
    channels_.commit(peer);
  } catch (const Error& error) {
    callbacks_.on_failed(peer, error);
  }
}

void Neighbours::watch(int peer, Neighbour& neighbour) {
  const StreamState state = channels_.status(peer).state;
  const bool stalled = state == StreamState::stalled;
  if (state != StreamState::opening || channels_.heard_from(peer)) neighbour.is_expected = true;
  if (gone_.contains(peer) || !(stalled || (state == StreamState::opening && neighbour.is_expected))) {
    neighbour.silent_since.reset();
  } else if (!neighbour.silent_since) {
    const Time now = roster_.transport.awake();
    neighbour.silent_since = now - (stalled ? kSilenceBeforeStall : 0s);
    timer_.fire_by(now);
    callbacks_.on_stall();
  }
}

void Neighbours::check_all() {
  for (auto& [peer, neighbour] : neighbours_) {
    if (is_lingering_ || gone_.contains(peer)) continue;
    check_witness(peer, neighbour);
    check_port(peer, neighbour);
    if (!neighbour.silent_since || gone_.contains(peer)) continue;
    const Time limit = *neighbour.silent_since + roster_.silence;
    roster_.transport.awake() < limit ? timer_.fire_by(limit) : callbacks_.on_silence(peer);
  }
  callbacks_.on_change();
}

// A rank whose packets still arrive lives, whatever has become of its witness.
void Neighbours::check_witness(int peer, Neighbour& neighbour) {
  if (witness_ == nullptr || !neighbour.card || neighbour.card->id == 0) return;
  const Time now = roster_.transport.awake();
  const Witness::Sight sight = witness_->sight_of(*neighbour.card);
  if (sight == Witness::Sight::none) {
    if (!neighbour.silent_since) witness_->watch(*neighbour.card, roster_.members[peer]);
    timer_.fire_by(now + kRedialInterval);
  }
  if (sight != Witness::Sight::ended) return neighbour.ended_since.reset();
  if (!neighbour.ended_since) neighbour.ended_since = now;
  const bool is_heard = !neighbour.silent_since || channels_.is_deaf(peer);
  if (!is_heard && now >= *neighbour.silent_since + kSilenceBeforeStall) return callbacks_.on_death(peer);
  if (!is_heard || now < *neighbour.ended_since + kTimeToAcquit) return timer_.fire_by(now + kWitnessCheck);
  neighbour.ended_since.reset();
  witness_->acquit(*neighbour.card, roster_.members[peer]);
}

// A rank on this host may die before its witness has connected, or share only memory with this one.
// One that is still heard is elsewhere, behind a NAT that has this host's address.
void Neighbours::check_port(int peer, const Neighbour& neighbour) {
  if (!has_left_this_host_ || gone_.contains(peer)) return;
  // One that was adopted across a gap need not answer, but it had its port open when the group formed.
  const bool is_sought = roster_.attempt && !neighbour.is_expected;
  if (!neighbour.silent_since && !is_sought) return;
  const Time now = roster_.transport.awake();
  const Duration silence = now - neighbour.silent_since.value_or(neighbour.adopted);
  const bool lives =
      channels_.hears(peer) || channels_.is_deaf(peer) ||
      (witness_ != nullptr && neighbour.card && witness_->sight_of(*neighbour.card) == Witness::Sight::connected);
  if (!lives && silence >= kSilenceBeforeStall &&
      has_left_this_host_(roster_.members[peer], roster_.transport.now() - silence)) {
    return callbacks_.on_death(peer);
  }
  timer_.fire_by(now + kPortCheck);
}

void Neighbours::close_gaps() {
  if (!roster_.attempt || is_lingering_) return;
  close_gap(1);
  close_gap(-1);
}

void Neighbours::close_gap(int direction) {
  const auto size = static_cast<int>(roster_.members.size());
  const auto at = [&](int distance) { return (roster_.rank + size + direction * distance) % size; };
  if (!gone_.contains(at(1))) return;
  const Time now = roster_.transport.awake();
  bool seeks = true;
  for (int distance = 2; distance < size; ++distance) {
    const int peer = at(distance);
    if (gone_.contains(peer)) continue;
    channels_.listen(peer);  // Any rank may know of more departures than this one, and so look further.
    if (!seeks) continue;
    adopt(peer);
    const Neighbour& neighbour = neighbours_.at(peer);
    seeks = !neighbour.is_expected && now >= neighbour.adopted + kGapDelay;
    if (!neighbour.is_expected && !seeks) gap_timer_.fire_by(neighbour.adopted + kGapDelay);
  }
}

}  // namespace taketurns::collective
