#include "membership/gossip.h"

#include <algorithm>
#include <utility>

#include "plan/topology.h"

namespace taketurns::collective {
namespace {

/// So many more ranks are tried for each one in a gap that has not answered within a tick.
constexpr int kTriedPerSilent = 4;
constexpr size_t kMaxAwaitedToProbe = 32;
/// A contact gets one message at a time, so that votes gather while they wait. This is how soon it is looked at again.
constexpr Duration kLeastRetry = std::chrono::milliseconds(1);

}  // namespace

Gossip::Gossip(Environment& environment, const Roster& roster, const Charter& charter, bool trusts_closed_ports,
               Agreement& agreement, std::function<void()> on_change)
    : environment_(environment),
      roster_(roster),
      charter_(charter),
      agreement_(agreement),
      subscription_(environment.monitor, charter.members.size(), roster.silence, trusts_closed_ports,
                    {.route_to = std::bind_front(&Directory::route_to, &roster.directory),
                     .describe = roster.describe,
                     .on_change =
                         [this](int rank, PeerState state) {
                           agreement_.set_lost(rank, state == PeerState::lost);
                           if (state >= PeerState::ended) agreement_.on_dead(rank);
                           timer_.fire_by(roster_.transport.awake());
                         },
                     .on_unreachable = [](int, bool) {}}),
      timer_(roster.transport, std::move(on_change)),
      next_tick_(roster.transport.awake() + kTick) {
  subscription_.believe_earlier_news();
  for (int rank = 0; rank < roster.size(); ++rank) {
    if (rank != roster.rank) subscription_.add(rank, charter.members[rank].profile.card);
  }
  for (const int rank : first_neighbours(roster.rank, roster.size())) {
    adopt(rank);
    subscription_.expect(rank);
  }
}

Gossip::Headline Gossip::headline_of(const Knowledge& knowledge) {
  return {knowledge.is_decided, knowledge.ballot, knowledge.proposed,
          knowledge.excluded.count() + knowledge.doubted.count()};
}

Gossip::Contact& Gossip::adopt(int rank) {
  const auto [entry, is_new] = contacts_.try_emplace(rank, Contact{roster_.transport.awake()});
  if (is_new) subscription_.watch(rank, Watch::neighbour);
  return entry->second;
}

// A rank drops what it is sent before it knows of this generation, so its first message says what it really has.
void Gossip::on_heard(int rank, Knowledge knowledge) {
  Contact& contact = adopt(rank);
  if (!std::exchange(contact.is_heard, true) || contact.headline < headline_of(knowledge))
    contact.headline = headline_of(knowledge);
  // The wishes of a rank that gave up during a cut must not end the others' wait for its replacement.
  if (knowledge.left[rank]) {
    knowledge.wanted = kMaxNewcomers;
    knowledge.is_impatient = false;
  }
  agreement_.hear(knowledge);
}

Time Gossip::last_reached(int rank) {
  if (!contacts_.contains(rank)) subscription_.watch(rank, Watch::probe);
  return environment_.monitor.links().contact(process_of(rank)).reached;
}

bool Gossip::is_mending() {
  const Time now = roster_.transport.awake();
  if (agreement_.lost().none()) return false;
  for (const int rank : ranks_in(agreement_.present() & agreement_.knowledge().ready & ~returned_)) {
    if (!environment_.monitor.was_lately_silent(process_of(rank))) continue;
    returned_.set(rank);
    mending_until_ = now + PeerMonitor::kSilentAfter + roster_.transport.patience();
  }
  if (now < mending_until_) timer_.fire_by(mending_until_);
  return now < mending_until_;
}

// The others warn only the witness that the charter names.
void Gossip::clear_the_dead() {
  const Witness* const witness = environment_.monitor.witness();
  if (witness == nullptr || witness->card().id != charter_.members[roster_.rank].profile.card.witness.id) return;
  for (const int rank : ranks_in(agreement_.knowledge().dead)) {
    if (witness->has_ended_without_warning(charter_.members[rank].profile.card.witness, charter_.id))
      agreement_.on_cleared(rank);
  }
}

void Gossip::warn_bypassed() {
  Witness* const witness = environment_.monitor.witness();
  if (witness == nullptr) return;
  for (const int rank : ranks_in(agreement_.bypassed() & ~warned_))
    witness->warn(charter_.members[rank].profile.card.witness, charter_.id);
  warned_ = agreement_.bypassed();
}

void Gossip::bridge_gap(int direction) {
  int tries = 1;
  for (int distance = 1; distance < roster_.size() && tries > 0; ++distance) {
    const int rank = (roster_.rank + roster_.size() + direction * distance) % roster_.size();
    if (has_ended(rank)) continue;
    const Contact& contact = adopt(rank);
    if (contact.is_heard && may_answer(rank)) return;
    tries += roster_.transport.awake() < contact.adopted + kTick ? -1 : kTriedPerSilent;
  }
}

void Gossip::tick() {
  const Time now = roster_.transport.awake();
  next_tick_ = now + kTick + roster_.transport.patience();
  // A process that answers, but never for this generation, has not heard that it is a member or has given that up.
  for (auto& [rank, contact] : contacts_) {
    if (contact.is_heard || has_ended(rank)) continue;
    if (environment_.monitor.links().contact(process_of(rank)).reached + PeerMonitor::kSilentAfter < now)
      contact.unreached = now;
    if (now < std::max(contact.adopted, contact.unreached) + roster_.silence + PeerMonitor::kSilentAfter) continue;
    agreement_.exclude(RankSet().set(rank));
    agreement_.set_lost(rank, true);
    timer_.fire_by(now);
  }
  // The news of a silence may have passed this rank by.
  if (now >= changed_ + roster_.silence / 2) {
    std::vector<int> awaited = ranks_in(agreement_.awaited());
    awaited.resize(std::min(awaited.size(), kMaxAwaitedToProbe));
    for (const int rank : awaited) {
      if (!contacts_.contains(rank)) subscription_.watch(rank, Watch::probe);
    }
  }
  // An endpoint may forget a message, so the contacts take turns to be told again.
  if (!contacts_.empty())
    std::next(contacts_.begin(), static_cast<ptrdiff_t>(ticks_++ % contacts_.size()))->second.version = 0;
}

std::optional<int> Gossip::next_hop() const {
  const auto distance = [this](int rank) {
    const int ahead = std::abs(rank - static_cast<int>(latest_.ballot.leader));
    return std::min(ahead, roster_.size() - ahead);
  };
  int nearest = roster_.rank;
  if (latest_.ballot.round == 0 || distance(nearest) == 0) return nearest;
  for (const auto& [rank, contact] : contacts_) {
    if (distance(rank) < distance(nearest) && may_answer(rank)) nearest = rank;
  }
  return nearest != roster_.rank ? std::optional(nearest) : std::nullopt;
}

void Gossip::spread() {
  const Time now = roster_.transport.awake();
  if (const Knowledge& known = agreement_.knowledge(); known != latest_) {
    for (const int rank : ranks_in(known.left & ~latest_.left)) subscription_.remove(rank);
    latest_ = known;
    encoded_.clear();
    ++version_;
    changed_ = now;
  }
  for (const int direction : {1, -1}) bridge_gap(direction);
  const bool is_tick = now >= next_tick_;
  if (is_tick) tick();
  timer_.fire_by(next_tick_);

  const std::optional<int> hop = next_hop();
  const Headline headline = headline_of(latest_);
  for (auto& [rank, contact] : contacts_) {
    // Even a contact that knows everything must hear once from this rank, to know that it takes part.
    const bool is_due = contact.headline < headline || contact.version == 0 ||
                        (contact.version < version_ && (is_tick || hop.value_or(rank) == rank));
    if (!is_due || has_ended(rank)) continue;
    if (environment_.monitor.links().has_delivered(process_of(rank), contact.message)) {
      tell(rank, contact, false);
    } else if (may_answer(rank)) {
      timer_.fire_by(now + std::max(kLeastRetry, (now - changed_) / 2));
    }
  }
}

void Gossip::tell(int rank, Contact& contact, bool is_last) {
  if (encoded_.empty()) encoded_ = encode(latest_);
  contact.message =
      environment_.lobby.registry().tell({charter_.id, roster_.rank}, process_of(rank), rank, encoded_, is_last);
  contact.version = version_;
  contact.headline = headline_of(latest_);
}

void Gossip::finish() {
  latest_ = agreement_.knowledge();
  encoded_ = encode(latest_);
  for (auto& [rank, contact] : contacts_) {
    if (has_ended(rank) || (latest_.is_decided && contact.headline >= headline_of(latest_))) continue;
    tell(rank, contact, true);
    environment_.monitor.links().persist(process_of(rank), roster_.silence);
  }
  environment_.lobby.registry().leave({charter_.id, roster_.rank}, encoded_);
  subscription_.clear();
}

}  // namespace taketurns::collective
