#include "membership/neighbours.h"

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// At the end of a job all ranks leave within moments, so a gap is closed only after this time. A rank that has not
/// answered across it by the same time again may have gone unnoticed, and so many more are sought for each such rank.
constexpr Duration kGapDelay = 250ms;
constexpr int kSoughtPerMissing = 8;
/// A rank that leaves after all its neighbours seeks so many others on each side at first, and then twice as many.
constexpr int kSoughtAsHeirs = 16;
/// Before each such step it waits this long, for each rank of the group, for goodbyes that are on their way.
constexpr Duration kLullPerRank = 100us;
constexpr int kLullsOfTheLast = 4;
/// So many ranks on each side are invited across a silence, every kGapDelay.
constexpr int kInvitedPerRound = 32;
/// A rank that has left may still be waiting for this one's answer or goodbye, which is sent twice within this time.
constexpr Duration kTimeToRepeat = 45ms;
constexpr int kStrangersToTell = 16;
constexpr Duration kBriefWatch = 1s;
constexpr Duration kLeastDeliveryCheck = 200us;

}  // namespace

Neighbours::Neighbours(const Roster& roster, const Attendance& attendance, PeerMonitor& monitor,
                       Subscription& subscription, std::function<void()> on_change)
    : roster_(roster),
      attendance_(attendance),
      monitor_(monitor),
      subscription_(subscription),
      timer_(roster.transport,
             [this, on_change = std::move(on_change)] {
               if (is_closed_) return;
               leaving_since_ ? on_change() : void(refresh());
             }),
      invitation_timer_(roster.transport, [this] { invite_across_silence(); }),
      insistence_timer_(roster.transport, [this] { turn_to_strangers(); }) {}

Neighbours::Contact& Neighbours::adopt(int rank, const Seat& seat) {
  const auto [entry, is_new] = contacts_.try_emplace(rank, Contact{seat, roster_.transport.awake()});
  Contact& contact = entry->second;
  if (!is_new) return contact;
  // This rank may find an heir and exit before its goodbye, which comes last, has reached this one.
  contact.owed = send(seat, {Notice::Kind::hello, heir_ != Heir::not_needed, rank, collectives_});
  for (const Notice& notice : lasting_notices_) contact.owed = send(seat, notice);
  return contact;
}

uint64_t Neighbours::send(const Seat& seat, const Notice& notice) {
  const uint64_t own = roster_.seat_of(roster_.rank).value().serial;
  return monitor_.send(seat.card.id, encode(Envelope{seat.serial, own, static_cast<uint32_t>(roster_.rank), notice}));
}

void Neighbours::on_met(int rank, const Seat& seat) {
  Contact& contact = adopt(rank, seat);
  contact.is_first = contact.is_heard = true;
  subscription_.watch(rank, watched_[rank] = Watch::neighbour);
  subscription_.expect(rank);
}

void Neighbours::on_joined() { attendance_.is_whole() ? void(refresh()) : on_gone(); }

void Neighbours::on_heard(int rank, const Seat& seat) { adopt(rank, seat).is_heard = true; }

void Neighbours::on_gone() {
  last_gone_ = roster_.transport.awake();
  timer_.fire_by(last_gone_ + kGapDelay);
}

void Neighbours::on_state_change() {
  timer_.fire_by(roster_.transport.awake());
  invitation_timer_.fire_by(roster_.transport.awake() + kGapDelay);
}

void Neighbours::watch_briefly(int rank) {
  if (is_closed_ || !attendance_.is_present(rank)) return;
  timer_.fire_by(brief_watches_[rank] = roster_.transport.awake() + kBriefWatch);
  Watch& watch = watched_.try_emplace(rank, Watch::probe).first->second;
  subscription_.watch(rank, watch = std::min(watch, Watch::neighbour));
}

void Neighbours::flood(const Notice& notice, bool lasts) {
  if (lasts) lasting_notices_.push_back(notice);
  for (auto& [rank, contact] : contacts_) {
    if (contact.is_dismissed) continue;
    const uint64_t number = send(contact.seat, notice);
    if (!leaving_since_) contact.owed = number;
  }
}

void Neighbours::tell(int rank, const Notice& notice) {
  if (const auto contact = contacts_.find(rank); contact != contacts_.end())
    contact->second.owed = send(contact->second.seat, notice);
}

void Neighbours::dismiss(int rank) {
  if (const auto contact = contacts_.find(rank); contact != contacts_.end()) contact->second.is_dismissed = true;
}

void Neighbours::spread_failure() {
  spreads_failure_ = true;
  timer_.fire_by(roster_.transport.awake());
}

void Neighbours::insist_on_failure() {
  insistence_timer_.fire_by(roster_.transport.awake() + kTimeToRepeat + roster_.transport.patience());
}

void Neighbours::turn_to_strangers() {
  const auto has_taken_it = [this](const auto& entry) {
    return !entry.second.is_dismissed && monitor_.links().has_delivered(entry.second.seat.card.id, entry.second.owed);
  };
  if (!roster_.has_joined || is_closed_ || leaving_since_ || std::ranges::any_of(contacts_, has_taken_it)) return;
  for (int offset = 1, left = kStrangersToTell; offset < roster_.size() && left > 0; ++offset) {
    const int rank = rank_at(offset);
    if (!attendance_.is_present(rank) || contacts_.contains(rank)) continue;
    watch_briefly(rank);
    adopt(rank, roster_.seat_of(rank).value());
    --left;
  }
}

void Neighbours::leave(uint64_t collectives, bool needs_heir) {
  flood({Notice::Kind::departure, 0, roster_.rank, collectives}, true);
  collectives_ = collectives;
  leaving_since_ = roster_.transport.awake();
  if (needs_heir) heir_ = Heir::sought;
}

void Neighbours::on_heir() {
  if (heir_ == Heir::sought) heir_ = Heir::found;
}

bool Neighbours::deliver_last_notices() {
  const Time now = roster_.transport.awake();
  timer_.fire_by(now + std::max(kLeastDeliveryCheck, (now - leaving_since_.value()) / 16));
  if (refresh() || (heir_ == Heir::sought && has_answering_contact())) return false;
  // The last to leave stay a moment, for any that are still searching and have not heard that all others have left.
  if (heir_ == Heir::sought && now < last_gone_ + kLullsOfTheLast * kLullPerRank * roster_.size()) return false;
  return std::ranges::all_of(contacts_, [&](const auto& entry) {
    const auto& [rank, contact] = entry;
    if (monitor_.links().has_delivered(contact.seat.card.id, contact.owed)) return true;
    if (attendance_.has_left(rank) && contact.is_heard) return now >= *leaving_since_ + kTimeToRepeat;
    return contact.is_dismissed || !watched_.contains(rank) || subscription_.state(rank) != PeerState::alive;
  });
}

void Neighbours::close() {
  is_closed_ = true;
  for (const auto& [rank, contact] : contacts_) {
    if (watched_.contains(rank) && !monitor_.links().has_delivered(contact.seat.card.id, contact.owed))
      monitor_.links().persist(contact.seat.card.id, roster_.silence);
  }
}

bool Neighbours::answers(int rank) const {
  const auto contact = contacts_.find(rank);
  return contact != contacts_.end() && contact->second.is_heard && !contact->second.is_dismissed &&
         subscription_.state(rank) == PeerState::alive;
}

bool Neighbours::has_answering_contact() const {
  return std::ranges::any_of(contacts_, [this](const auto& entry) { return answers(entry.first); });
}

std::vector<int> Neighbours::unanswering() const {
  std::vector<int> ranks;
  for (const auto& [rank, watch] : watched_) {
    const PeerState state = subscription_.state(rank);
    if (state == PeerState::silent || state == PeerState::lost) ranks.push_back(rank);
  }
  return ranks;
}

bool Neighbours::are_all_silent(Duration for_at_least) const {
  const auto has_fallen_silent = [&](int rank) {
    const auto contact = contacts_.find(rank);
    return contact != contacts_.end() && contact->second.is_heard &&
           monitor_.links().contact(contact->second.seat.card.id).reached + for_at_least <= roster_.transport.awake();
  };
  return !has_answering_contact() && std::ranges::count_if(unanswering(), has_fallen_silent) > 1;
}

bool Neighbours::refresh() {
  const Time now = roster_.transport.awake();
  std::map<int, Watch> wanted;
  std::erase_if(brief_watches_, [now](const auto& entry) { return entry.second <= now; });
  for (const auto& [rank, until] : brief_watches_) {
    wanted[rank] = Watch::probe;
    timer_.fire_by(until);
  }
  const bool is_calm = roster_.has_joined && lasting_notices_.empty() && unanswering().empty();
  // A host's ranks may all end together, so each is also watched closely from another host.
  int next_elsewhere = 1;
  while (next_elsewhere < roster_.size() &&
         roster_.members[rank_at(next_elsewhere)].host == roster_.members[roster_.rank].host)
    next_elsewhere *= 2;
  for (const auto& [rank, contact] : contacts_) {
    if (!contact.is_first && (!leaving_since_ || !contact.is_heard)) continue;
    const Watch calm_watch = rank == rank_at(1) || (next_elsewhere < roster_.size() && rank == rank_at(next_elsewhere))
                                 ? Watch::next
                                 : Watch::distant;
    wanted[rank] = is_calm && !brief_watches_.contains(rank) ? calm_watch : Watch::neighbour;
  }
  bool goes_further = false;
  for (const int direction : {1, -1}) goes_further |= search(direction, wanted);
  std::erase_if(wanted, [this](const auto& entry) { return !attendance_.is_present(entry.first); });
  for (const auto& [rank, watch] : std::exchange(watched_, wanted)) {
    if (!wanted.contains(rank)) subscription_.watch(rank, Watch::none);
  }
  for (const auto& [rank, watch] : wanted) subscription_.watch(rank, watch);
  return goes_further;
}

// A silent rank may be cut off for a moment, or may have ended unseen. Only a failure or a goodbye cannot wait to find
// out, since in a wide cut every rank would dial every other.
bool Neighbours::search(int direction, std::map<int, Watch>& wanted) {
  if (!roster_.has_joined || roster_.size() == 1 || heir_ == Heir::found) return false;
  const bool lacks_heir = heir_ == Heir::sought;
  if (lacks_heir ? has_answering_contact() : !spreads_failure_ && attendance_.is_present(rank_at(direction)))
    return false;
  if (leaving_since_ && !lacks_heir && !spreads_failure_) return false;

  const Time now = roster_.transport.awake();
  const Duration patience = lacks_heir ? kLullPerRank * roster_.size() : kGapDelay;
  const Time quiet_from = last_gone_ + kLullPerRank * roster_.size();
  int left = lacks_heir ? kSoughtAsHeirs : 1;
  for (int distance = 1; distance < roster_.size(); ++distance) {
    const int rank = rank_at(direction * distance);
    if (!attendance_.is_present(rank)) continue;
    if (left-- == 0 || (leaving_since_ && now < quiet_from && !contacts_.contains(rank))) return true;
    const Contact& contact = adopt(rank, roster_.seat_of(rank).value());
    wanted[rank] = Watch::neighbour;
    if (answers(rank)) return false;
    const Time overdue = contact.adopted + patience;
    now < overdue ? timer_.fire_by(overdue) : void(left += lacks_heir ? 2 : kSoughtPerMissing);
  }
  return false;
}

// A rank beyond silent neighbours may know that they have ended, and be counting this one's silence, with nobody left
// to carry its request to dial out. An invitation lets it in, and costs one packet where a new neighbour would stay.
void Neighbours::invite_across_silence() {
  if (!roster_.has_joined || is_closed_) return;
  for (const int direction : {1, -1}) {
    const int next = rank_at(direction);
    const bool is_witnessed = monitor_.sight_of(roster_.seat_of(next).value().card) != Witness::Sight::none;
    if (!attendance_.is_present(next) || answers(next) || is_witnessed) continue;
    int width = 2;
    while (width < roster_.size() && !answers(rank_at(direction * width))) ++width;
    const auto first = static_cast<int>(invitation_rounds_ % (1 + (width - 1) / kInvitedPerRound) * kInvitedPerRound);
    for (int distance = first + 1; distance <= first + kInvitedPerRound && distance < width; ++distance) {
      if (const std::optional<Address> address = roster_.directory.dialled(rank_at(direction * distance)))
        roster_.transport.invite(*address, "");
    }
    invitation_timer_.fire_by(roster_.transport.awake() + kGapDelay);
  }
  ++invitation_rounds_;
}

}  // namespace taketurns::collective
