#include "membership/neighbours.h"

#include <algorithm>
#include <utility>

#include "membership/control_message.h"
#include "plan/ring.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// A peer has been silent for about this long when its stream stalls.
constexpr Duration kSilenceBeforeStall = 800ms;
/// A neighbour whose stream still flows this long after its witness ended is alive.
constexpr Duration kTimeToAcquit = 2s;
/// A process that has taken a neighbour's address answers for it within this time.
constexpr Duration kTimeToBeReplaced = 1500ms;
constexpr Duration kWitnessCheck = 50ms;
constexpr Duration kPortCheck = 200ms;
/// At the end of a job all ranks leave within moments, so a gap is closed only after this time. A rank that has not
/// answered across it by the same time again may have gone unnoticed, and so many more are adopted for each such rank.
constexpr Duration kGapDelay = 250ms;
constexpr int kSoughtPerMissing = 8;
/// So many ranks on each side are invited across a silence, every kGapDelay.
constexpr int kInvitedPerRound = 32;
/// A rank that leaves after all its neighbours tells at first so many others on each side, and then ever more. Most of
/// those have left as well, so it gives up soon.
constexpr size_t kToldBeyond = 16;
constexpr Duration kTimeToAnswerBeyond = 1s;
constexpr Duration kTimeToTellBeyond = 2s;
/// Before each such step it waits this long, for each rank of the group, for goodbyes that are on their way.
constexpr Duration kLullPerRank = 100us;

}  // namespace

Neighbours::Neighbours(const Roster& roster, Environment* proofs, Callbacks callbacks)
    : roster_(roster),
      proofs_(proofs),
      witness_(proofs != nullptr ? proofs->witness : nullptr),
      callbacks_(std::move(callbacks)),
      channels_(roster, {.kind = "notices",
                         .urgent = true,
                         .on_change = [this](int peer) { on_change(peer); },
                         .watches_peers = true}),
      lookout_(roster, witness_, callbacks_.on_suspect),
      timer_(roster.transport, [this] { check_all(); }),
      gap_timer_(roster.transport, [this] { close_gaps(); }),
      invitation_timer_(roster.transport, [this] { invite_across_silence(); }) {
  for (const int peer : first_neighbours(roster.rank, static_cast<int>(roster.members.size()))) greet(peer);
}

void Neighbours::greet(int peer) {
  neighbours_.emplace(peer, Neighbour{.adopted = roster_.transport.awake(), .card = lookout_.card_of(peer)});
  lookout_.forget(peer);
  channels_.open(peer);
  if (roster_.attempt) timer_.fire_by(roster_.transport.awake() + kSilenceBeforeStall);
  introduce(peer);
}

void Neighbours::introduce(int peer) {
  const Address& own = roster_.members[roster_.rank];
  channels_.send(peer, encode_message(Greeting{lookout_.card_of(roster_.rank), own.host, own.port}));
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
  for (auto& [peer, neighbour] : neighbours_) {
    // A card whose witness has ended already may be that of a process before the present one.
    if (witness_ != nullptr && !neighbour.has_greeted) {
      const auto known = proofs_->known_cards.find(roster_.members[peer]);
      if (known != proofs_->known_cards.end() && sight_of(known->second) == Witness::Sight::connected)
        neighbour.card = known->second;
    }
    expect(peer);
  }
}

bool Neighbours::is_expected(int peer) const {
  const auto entry = neighbours_.find(peer);
  return entry != neighbours_.end() && entry->second.is_expected;
}

void Neighbours::on_joined() {
  for (int rank = 0; witness_ != nullptr && rank < std::ssize(roster_.members); ++rank)
    proofs_->known_cards[roster_.members[rank]] = lookout_.card_of(rank);
  expect_all();
  for (const int peer : std::exchange(wanted_, {})) adopt(peer);
  lookout_.on_witness_change();
  for (const int rank : gone_) listen_across_gap(rank);
  if (!gone_.empty()) gap_timer_.fire_by(roster_.transport.awake() + kGapDelay);
}

void Neighbours::on_gone(int rank) {
  gone_.insert(rank);
  lookout_.forget(rank);
  listen_across_gap(rank);
  last_gone_ = roster_.transport.awake();
  gap_timer_.fire_by(last_gone_ + kGapDelay);
}

void Neighbours::on_goodbye(int rank) {
  if (!roster_.attempt && !channels_.has_met(rank)) return;  // That rank's group may be keeping its place.
  if (heir_ != Heir::sought || !channels_.heard_from(rank) || channels_.status(rank).error) channels_.close(rank);
}

void Neighbours::on_witness_change() {
  if (is_lingering_) return;
  timer_.fire_by(roster_.transport.awake());
  lookout_.on_witness_change();
}

void Neighbours::list_cards(std::set<uint64_t>& ids) {
  for (const Witness::Card& card : lookout_.cards()) ids.insert(card.id);
  for (const auto& [peer, neighbour] : neighbours_) ids.insert(neighbour.card.id);
}

Witness::Sight Neighbours::sight_of(const Witness::Card& card) const {
  return witness_ != nullptr && card.id != 0 ? witness_->sight_of(card) : Witness::Sight::none;
}

bool Neighbours::are_witnessed() {
  return lookout_.is_ready() && std::ranges::all_of(neighbours_, [this](const auto& entry) {
           const auto& [peer, neighbour] = entry;
           return gone_.contains(peer) ||
                  (neighbour.has_greeted && !is_opening(peer) && !is_stranger(peer, neighbour) &&
                   sight_of(neighbour.card) != Witness::Sight::connecting);
         });
}

// A rank behind NAT invites from another address too, but it has the same list.
bool Neighbours::is_stranger(int peer, const Neighbour& neighbour) {
  if (roster_.attempt || !neighbour.lists_itself_elsewhere) return false;
  const StreamStatus status = channels_.status(peer);
  return status.state != StreamState::opening && status.peer != roster_.directory.listed(peer);
}

void Neighbours::dial_witness(int peer, const Neighbour& neighbour) {
  if (const std::optional<Address> host = roster_.directory.listed(peer)) witness_->watch(neighbour.card, *host);
}

void Neighbours::on_claimed(int peer) {
  const auto entry = neighbours_.find(peer);
  if (entry == neighbours_.end() || entry->second.claim) return;
  channels_.send(peer, {});
  const Time now = roster_.transport.awake();
  entry->second.claim = {channels_.messages_sent(peer), now + kTimeToBeReplaced};
  timer_.fire_by(now);
}

bool Neighbours::may_have_ended(int rank) {
  const bool is_neighbour = neighbours_.contains(rank);
  if (is_neighbour && is_heard(rank)) return false;
  const bool lacks_group = is_neighbour && is_opening(rank) && !roster_.is_silent(rank);
  return lacks_group || sight_of(lookout_.card_of(rank)) != Witness::Sight::connected;
}

void Neighbours::flood(const Payload& notice, bool lasts) {
  if (lasts) lasting_notices_.push_back(notice);
  for (const auto& [peer, neighbour] : neighbours_) channels_.send(peer, notice);
}

void Neighbours::seek_heir() {
  if (roster_.attempt) heir_ = Heir::sought;
}

void Neighbours::on_heir() {
  if (heir_ != Heir::sought) return;
  heir_ = Heir::found;
  for (const int rank : gone_) channels_.close(rank);
}

bool Neighbours::deliver_last_notices() {
  if (spreads_failure_) close_gaps();
  if (look_beyond() || (heir_ == Heir::sought && has_answering_neighbour())) return false;
  return std::ranges::all_of(neighbours_, [this](const auto& entry) {
    return channels_.is_settled(entry.first) || !is_worth_waiting_for(entry.first, entry.second);
  });
}

void Neighbours::spread_failure() {
  spreads_failure_ = true;
  timer_.fire_by(roster_.transport.awake());
  gap_timer_.fire_by(roster_.transport.awake());
}

bool Neighbours::look_beyond() {
  if (!roster_.attempt || heir_ == Heir::found || has_answering_neighbour()) return false;
  const std::set<int> next = next_beyond_neighbours();
  if (next.empty()) return false;
  const Duration lull = kLullPerRank * std::ssize(roster_.members);
  if (roster_.transport.awake() >= std::max(last_gone_, last_told_) + lull) tell(next);
  timer_.fire_by(std::max(last_gone_, last_told_) + lull);
  return true;
}

bool Neighbours::has_answering_neighbour() {
  return std::ranges::any_of(neighbours_, [this](const auto& entry) {
    return !gone_.contains(entry.first) && !entry.second.silent_since && !is_opening(entry.first);
  });
}

bool Neighbours::has_ended(int rank) const {
  return gone_.contains(rank) || sight_of(lookout_.card_of(rank)) == Witness::Sight::ended;
}

std::set<int> Neighbours::next_beyond_neighbours() const {
  std::set<int> ranks;
  for (const int direction : {1, -1}) {
    size_t wanted = std::max(kToldBeyond, told_beyond_.size() / 2);
    for (int distance = 1; distance < std::ssize(roster_.members) && wanted > 0; ++distance) {
      const int peer = rank_at(direction * distance);
      if (!neighbours_.contains(peer) && !has_ended(peer) && ranks.insert(peer).second) --wanted;
    }
  }
  return ranks;
}

void Neighbours::tell(const std::set<int>& ranks) {
  for (const int peer : ranks) greet(peer);
  told_beyond_.insert(ranks.begin(), ranks.end());
  last_told_ = roster_.transport.awake();
}

bool Neighbours::is_worth_waiting_for(int peer, const Neighbour& neighbour) {
  if (!roster_.attempt || !is_opening(peer) || channels_.heard_from(peer)) return true;
  if (has_ended(peer) || (heir_ == Heir::found && !neighbour.is_expected)) return false;
  if (!told_beyond_.contains(peer)) return true;
  const Time limit = neighbour.adopted + kTimeToAnswerBeyond;
  if (roster_.transport.awake() >= limit) return false;
  timer_.fire_by(limit);
  return true;
}

// A receiver would turn away a process that has restarted, and is joining a later group of this name.
void Neighbours::linger(bool keeps_place) {
  keeps_place_ = keeps_place;
  last_call_ = roster_.transport.awake();
  if (roster_.attempt && heir_ != Heir::found) {
    if (!has_answering_neighbour()) tell(next_beyond_neighbours());
    // The others may know of a silent neighbour's end only at the silence.
    last_call_ += unanswering().empty() ? kTimeToTellBeyond : roster_.silence;
  }
  gap_timer_.fire_by(last_call_);
  is_lingering_ = true;
  for (const int rank : gone_) {
    if (!keeps_place || channels_.has_met(rank)) channels_.close(rank);
  }
  channels_.close_receivers(keeps_place);
}

void Neighbours::make_way_for(const GroupOptions& later) {
  for (const auto& [peer, neighbour] : neighbours_) {
    const bool meets = (roster_.attempt || keeps_place_) && channels_.is_from_the_join(peer) &&
                       later.rank == roster_.rank && peer < std::ssize(later.members) &&
                       later.members[peer] == roster_.members[peer];
    if (!meets) channels_.close(peer);
  }
  for (const int peer : told_beyond_) channels_.close(peer);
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
  // A rank whose departure a data stream has shown may still have notices to hand over.
  if (channels_.heard_from(peer) && !neighbours_.contains(peer) && !is_lingering_) greet(peer);
  if (const auto entry = neighbours_.find(peer); entry != neighbours_.end() && !is_lingering_) {
    read(peer, entry->second);
    watch(peer, entry->second);
    const std::optional<Error> error = channels_.status(peer).error;
    if (error && error->code() != ErrorCode::peer_restarted) callbacks_.on_failed(peer, *error);
    if (is_stranger(peer, entry->second)) callbacks_.on_stranger(peer);
    check_claim(peer, entry->second);
  }
  callbacks_.on_change();
}

void Neighbours::read(int peer, Neighbour& neighbour) {
  try {
    while (const std::optional<Message> message = channels_.receive(peer)) {
      Input bytes = message->payload.bytes;
      if (std::exchange(neighbour.has_greeted, true)) {
        if (!bytes.empty()) callbacks_.on_notice(bytes);
        continue;
      }
      const auto [card, host, port] = take_header<Greeting>(bytes);
      neighbour.card = card;
      neighbour.lists_itself_elsewhere = host != roster_.members[peer].host || port != roster_.members[peer].port;
      if (witness_ == nullptr) continue;
      dial_witness(peer, neighbour);
      timer_.fire_by(roster_.transport.awake() + Witness::kRedialInterval);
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
    if (!gone_.empty() || spreads_failure_) gap_timer_.fire_by(now + kGapDelay);
    listen_across_gap(peer);
    invitation_timer_.fire_by(now + kGapDelay);
    callbacks_.on_stall();
  }
}

void Neighbours::check_all() {
  for (auto& [peer, neighbour] : neighbours_) {
    if (is_lingering_ || gone_.contains(peer)) continue;
    check_claim(peer, neighbour);
    check_witness(peer, neighbour);
    check_port(peer, neighbour);
    if (!neighbour.silent_since || gone_.contains(peer)) continue;
    const Time limit = *neighbour.silent_since + roster_.silence;
    roster_.transport.awake() < limit ? timer_.fire_by(limit) : callbacks_.on_silence(peer);
  }
  if (spreads_failure_ && !is_lingering_) look_beyond();
  callbacks_.on_change();
}

void Neighbours::check_claim(int peer, Neighbour& neighbour) {
  if (!neighbour.claim || gone_.contains(peer) || channels_.status(peer).error) return;
  if (sight_of(neighbour.card) == Witness::Sight::ended) return roster_.on_replaced(peer);
  const auto [probe, deadline] = *neighbour.claim;
  if (!channels_.is_done_with(peer, probe) && roster_.transport.awake() < deadline) return timer_.fire_by(deadline);
  callbacks_.on_duplicate(peer);
}

// A rank whose packets still arrive lives, whatever has become of its witness.
void Neighbours::check_witness(int peer, Neighbour& neighbour) {
  if (witness_ == nullptr || neighbour.card.id == 0 || gone_.contains(peer)) return;
  const Time now = roster_.transport.awake();
  const Witness::Sight sight = sight_of(neighbour.card);
  if (sight == Witness::Sight::none) {
    if (!neighbour.silent_since) dial_witness(peer, neighbour);
    timer_.fire_by(now + Witness::kRedialInterval);
  }
  if (sight != Witness::Sight::ended) return neighbour.ended_since.reset();
  if (!neighbour.ended_since) neighbour.ended_since = now;
  if (roster_.attempt && !neighbour.is_expected) callbacks_.on_suspect(peer);
  const bool is_silent = neighbour.silent_since && !channels_.is_deaf(peer);
  const bool is_due = is_silent && now >= *neighbour.silent_since + kSilenceBeforeStall;
  // A rank that has yet to make the group answers no stream, but its endpoint answers the session.
  if (is_due && (roster_.attempt || neighbour.has_greeted || roster_.is_silent(peer))) return callbacks_.on_death(peer);
  if ((is_silent && !is_due) || now < *neighbour.ended_since + kTimeToAcquit)
    return timer_.fire_by(now + kWitnessCheck);
  neighbour.ended_since.reset();
  if (const std::optional<Address> host = roster_.directory.listed(peer)) witness_->acquit(neighbour.card, *host);
}

// A rank on this host may die before its witness has connected, or share only memory with this one.
// One that is still heard is elsewhere, behind a NAT that has this host's address.
void Neighbours::check_port(int peer, const Neighbour& neighbour) {
  if (proofs_ == nullptr || !proofs_->has_left_this_host || gone_.contains(peer)) return;
  // One that was adopted across a gap need not answer, but it had its port open when the group formed.
  const bool is_sought = roster_.attempt && !neighbour.is_expected;
  if (!neighbour.silent_since && !is_sought) return;
  const Time now = roster_.transport.awake();
  const Duration silence = now - neighbour.silent_since.value_or(neighbour.adopted);
  const bool lives = is_heard(peer) || sight_of(neighbour.card) == Witness::Sight::connected;
  const std::optional<Address> address = roster_.directory.certain(peer);
  if (address && !lives && silence >= kSilenceBeforeStall &&
      proofs_->has_left_this_host(*address, roster_.transport.now() - silence)) {
    return callbacks_.on_death(peer);
  }
  timer_.fire_by(now + kPortCheck);
}

int Neighbours::rank_at(int offset) const {
  const auto size = static_cast<int>(roster_.members.size());
  return (roster_.rank + size + offset) % size;
}

// Any rank may know of more departures than this one, and so look further.
void Neighbours::listen_across_gap(int missing) {
  if (!roster_.attempt || (missing != rank_at(1) && missing != rank_at(-1))) return;
  for (int distance = 1; distance < std::ssize(roster_.members); ++distance) channels_.listen(rank_at(distance));
}

void Neighbours::close_gaps() {
  if (is_lingering_) {
    if (roster_.transport.awake() < last_call_) return gap_timer_.fire_by(last_call_);
    for (const int peer : told_beyond_) channels_.close(peer);
    return callbacks_.on_change();
  }
  if (!roster_.attempt) return;
  close_gap(1);
  close_gap(-1);
}

// A silent rank may be cut off for a moment, or may have ended unseen. A failure cannot wait to find out.
bool Neighbours::opens_gap(int rank) const {
  const auto entry = neighbours_.find(rank);
  return gone_.contains(rank) || (spreads_failure_ && entry != neighbours_.end() && entry->second.silent_since);
}

void Neighbours::close_gap(int direction) {
  if (!opens_gap(rank_at(direction))) return;
  const Time now = roster_.transport.awake();
  int wanted = 1;
  bool is_nearest = true;
  for (int distance = 2; distance < std::ssize(roster_.members) && wanted > 0; ++distance) {
    const int peer = rank_at(direction * distance);
    if (gone_.contains(peer)) continue;
    adopt(peer);
    const Neighbour& neighbour = neighbours_.at(peer);
    if (neighbour.is_expected && !neighbour.silent_since) return;
    uint32_t& reach = direction > 0 ? gap_.above : gap_.below;
    reach = std::max<uint32_t>(reach, distance);
    --wanted;
    const Time overdue = neighbour.adopted + kGapDelay;
    now < overdue ? gap_timer_.fire_by(overdue) : void(wanted += kSoughtPerMissing);
    // The nearest knows of the gap within the silence. If it does not listen then, another process answers for it.
    if (!std::exchange(is_nearest, false) || neighbour.is_expected) continue;
    const Time due = neighbour.adopted + roster_.silence;
    now < due ? gap_timer_.fire_by(due) : callbacks_.on_suspect(peer);
  }
}

// A rank beyond silent neighbours may know that they have ended, and be counting this one's silence, with nobody left
// to carry its request to dial out. An invitation lets it in, and costs one packet where a new neighbour would stay.
void Neighbours::invite_across_silence() {
  if (!roster_.attempt || is_lingering_) return;
  for (const int direction : {1, -1}) {
    if (const std::optional<int> width = width_of_silence(direction)) {
      const int64_t rounds_for_all = (*width + kInvitedPerRound - 1) / kInvitedPerRound;
      const auto first = static_cast<int>(invitation_rounds_ % rounds_for_all * kInvitedPerRound);
      for (int distance = first + 1; distance <= first + kInvitedPerRound && distance < *width; ++distance)
        channels_.invite_unawaited(rank_at(direction * distance));
    }
  }
  ++invitation_rounds_;
  if (!unanswering().empty()) invitation_timer_.fire_by(roster_.transport.awake() + kGapDelay);
}

std::optional<int> Neighbours::width_of_silence(int direction) const {
  const auto next = neighbours_.find(rank_at(direction));
  if (next == neighbours_.end() || gone_.contains(next->first) || !next->second.silent_since ||
      sight_of(next->second.card) != Witness::Sight::none) {
    return std::nullopt;
  }
  int distance = 2;
  for (; distance < std::ssize(roster_.members); ++distance) {
    const auto entry = neighbours_.find(rank_at(direction * distance));
    if (entry != neighbours_.end() && !gone_.contains(entry->first) && !entry->second.silent_since) break;
  }
  return distance;
}

}  // namespace taketurns::collective
