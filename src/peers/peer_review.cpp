// The part of PeerMonitor that judges the peers that miss probes, lose their witness, or are in the news.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "peers/peer_monitor.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Sight = Witness::Sight;

constexpr Duration kReviewInterval = 50ms;
constexpr int kLeastMissed = 5;
constexpr Duration kQuickProbes = 200ms;
constexpr Duration kSlowProbes = 500ms;
constexpr Duration kProbesOfNext = 1s;
/// A firewall or NAT remembers a pair of ports for twice this.
constexpr Duration kProbesOfDistant = 15s;
/// The goodbye of a peer that has left and exited has come by then, so that it need not be probed.
constexpr Duration kTimeForGoodbye = 150ms;
/// A peer that shows life this long after its witness ended is alive.
constexpr Duration kTimeToAcquit = 2s;
/// A peer that has never answered is asked to dial out after this time, or a tenth of the silence.
constexpr Duration kTimeToAsk = 500ms;
/// A suspected peer is probed for this long before the suspicion is believed.
constexpr Duration kCheckTime = 400ms;
/// An answer that comes this long after a suspicion was sent after it.
constexpr Duration kMaxDelay = 1s;

Duration usual_interval(Duration silence, Duration most = kSlowProbes) {
  return std::min(std::max<Duration>(silence / 8, 1ms), std::clamp(silence / 16, kQuickProbes, most));
}

}  // namespace

void PeerMonitor::review_soon(PeerId id) {
  if (in_review_.insert(id).second || peer_of(id).news_came == core_.awake()) review_timer_.fire_by(core_.awake());
}

// A callback may change or destroy any subscription, so none is called until all peers have been judged.
void PeerMonitor::review_all() {
  std::vector<Report> reports;
  for (const PeerId id : std::set(in_review_)) {
    const auto peer = peers_.find(id);
    if (peer == peers_.end() || !review(peer->second, reports)) in_review_.erase(id);
  }
  if (!in_review_.empty()) review_timer_.fire_by(core_.awake() + kReviewInterval);
  for (const auto& [owner, member, state, may_have_ended] : reports) {
    if (std::ranges::count(subscriptions_, owner) == 0 || !owner->has(member)) continue;
    may_have_ended ? owner->callbacks_.on_unreachable(member, *may_have_ended)
                   : owner->callbacks_.on_change(member, state);
  }
}

bool PeerMonitor::review(Peer& peer, std::vector<Report>& reports) {
  const Time now = core_.awake();
  const PeerLinks::Contact contact = links_.contact(peer.card.id);
  peer.least_silence = least_silence(peer);
  if (peer.news.kind == Kind::suspected && contact.reached > peer.news_came + kMaxDelay) peer.news.kind = Kind::excused;
  if (peer.news.kind < Kind::ended && is_trusted(peer) && (has_ended(peer) || has_left_this_host(peer)))
    announce(peer, Kind::ended);
  suspect_if_due(peer);

  const auto give_up = [&](Duration silence) {
    mourn(peer, peer.news.label, fmt::format("is dead or cut off: it has been silent for {}", to_string(silence)));
  };
  const bool is_suspected = peer.news.kind == Kind::suspected;
  if (is_suspected && peer.interests.empty() &&
      now >= peer.news_came + std::max(peer.news.silence - peer.news.silent_for, peer.news.silence / 3)) {
    give_up(peer.news.silence);
  }
  bool is_open = is_suspected && !peer.is_mourned;
  peer.is_checked = false;
  for (Interest& interest : peer.interests) {
    const PeerState state = state_of(peer, interest);
    if (state == PeerState::silent || state == PeerState::lost) peer.last_silent = now;
    if (state == PeerState::lost) give_up(interest.owner->silence_);
    if (std::exchange(interest.state, state) != state) reports.push_back({interest.owner, interest.member, state});
    const bool is_cut_off = is_unreachable(peer, interest);
    if (!std::exchange(interest.is_unreachable, is_cut_off) && is_cut_off) {
      const bool lives = (interest.owner->trusts_closed_ports_ && sight_of(peer.card) == Sight::connected) ||
                         last_sign_of_life(peer) + kSilentAfter > now;
      reports.push_back({interest.owner, interest.member, state, !lives});
    }
    is_open |=
        state == PeerState::silent || (state == PeerState::alive && (is_suspected || peer.news.kind == Kind::ended));
  }
  update_probing(peer);
  if (contact.missed == 0 && sight_of(peer.card) == Sight::none) dial_witness(peer);  // A cut may have broken it.
  const bool doubts_witness = peer.witness_ended != kNever && peer.news.kind < Kind::ended && is_trusted(peer);
  return is_open || doubts_witness || (peer.probed_since != kNever && contact.missed > 0);
}

// The longest interval is a multiple of the next, so that those probes leave together.
Duration PeerMonitor::probe_interval(const Interest& interest, bool has_witness) {
  const Duration silence = interest.owner->silence_;
  if (interest.watch < Watch::next || !interest.owner->trusts_closed_ports_ || !has_witness)
    return usual_interval(silence);
  const Duration next = usual_interval(silence, kProbesOfNext);
  return interest.watch == Watch::next ? next
                                       : next * std::max<int64_t>(1, std::min(silence / 4, kProbesOfDistant) / next);
}

void PeerMonitor::update_probing(Peer& peer) {
  const Time now = core_.awake();
  const bool doubts_witness =
      peer.news.kind < Kind::ended && is_trusted(peer) && now - kTimeForGoodbye >= peer.witness_ended;
  Duration interval = doubts_witness || (peer.is_checked && !peer.interests.empty()) ? kQuickProbes : kForever;
  const bool has_witness = sight_of(peer.card) == Sight::connected;
  bool exchanges_news = false;
  bool is_close = false;
  Duration silence =
      doubts_witness ? Duration{} : peer.least_silence;  // An end must show at once, however slow the peer was.
  std::tuple last_terms(Watch::none, Duration(), false);
  for (const Interest& interest : peer.interests) {
    if (interest.watch == Watch::none || interest.state >= PeerState::ended) continue;
    const std::tuple terms(interest.watch, interest.owner->silence_, interest.owner->trusts_closed_ports_);
    if (std::exchange(last_terms, terms) == terms) continue;  // Thousands of groups may ask for the same.
    interval = std::min(interval, probe_interval(interest, has_witness));
    exchanges_news |= interest.watch >= Watch::neighbour;
    silence = std::min(silence, interest.owner->silence_);
    is_close |= interest.watch != Watch::distant;
  }
  if (witness_ && peer.card.witness.id != 0 && std::exchange(peer.is_probed_often, is_close) != is_close)
    witness_->probe_often(peer.card.witness, is_close);
  links_.probe(peer.card.id, interval, silence, exchanges_news);
  if (interval == kForever) {
    peer.probed_since = peer.expected_since = kNever;
  } else {
    peer.probed_since = std::min(peer.probed_since, now);
  }
}

// A box on the path can close a plain connection too, so a peer that still shows life has not ended.
bool PeerMonitor::has_ended(Peer& peer) {
  const Time now = core_.awake();
  const Sight sight = sight_of(peer.card);
  const auto set_ended = [&peer](Time time) {
    if ((std::exchange(peer.witness_ended, time) == kNever) == (time == kNever)) return;
    for (const Interest& each : peer.interests) each.owner->callbacks_.on_vanished(each.member, time != kNever);
  };
  set_ended(sight >= Sight::closed ? std::min(peer.witness_ended, now) : kNever);
  if (peer.witness_ended == kNever) return false;
  const std::optional<Witness::Target> target = target_of(peer);
  const Time last_sign = last_sign_of_life(peer);
  if (last_sign >= peer.witness_ended + kTimeToAcquit) {
    set_ended(kNever);
    if (target) witness_->acquit(*target);
    return false;
  }
  if (sight == Sight::closed && target) witness_->recheck(*target);
  return sight == Sight::ended && misses_probes(peer) &&
         now >= std::max(last_sign, std::min(peer.witness_ended, asked_since(peer))) + kSilentAfter;
}

// A peer on this host may have no witness. One that is still heard is elsewhere, behind a NAT with this host's address.
bool PeerMonitor::has_left_this_host(Peer& peer) {
  const Time now = core_.awake();
  if (!misses_probes(peer) || now < peer.next_port_check) return false;
  const Duration silence = now - std::max(last_sign_of_life(peer), asked_since(peer));
  if (silence < kSilentAfter || sight_of(peer.card) == Sight::connected) return false;
  peer.next_port_check = now + kQuickProbes;
  const std::optional<PeerRoute> route = route_to(peer.card.id);
  return route && route->is_certain && is_vacant(route->address, silence);
}

// In a wide cut or an overload every peer is silent, so a suspicion waits for half of the silence. That leaves the
// other half for its refutation, and lets all endpoints give the peer up at the same time.
void PeerMonitor::suspect_if_due(Peer& peer) {
  const bool is_suspected = peer.news.kind == Kind::suspected;
  if (!misses_probes(peer) || (is_suspected && peer.news.silent_for > Duration()) || peer.news.kind >= Kind::ended)
    return;
  const Time now = core_.awake();
  const Duration silence = peer.least_silence;
  if (const Time since = silent_since(peer); since != kNever) {
    const Duration silent_for = now - std::max(since, peer.refuted);
    // One that has never reached the peer may have spoken first, and knows no length.
    const bool knows_more = !is_suspected || now - silent_for < peer.news_came;
    if (silent_for >= silence / 2 && knows_more) announce(peer, Kind::suspected, silent_for);
    return;
  }
  if (is_suspected) return;
  const Duration wait = peer.witness_ended != kNever ? kTimeToAsk / 2 : std::max(kTimeToAsk, silence / 10);
  if (now >= std::max(peer.probed_since, peer.refuted) + wait) announce(peer, Kind::suspected);
}

PeerState PeerMonitor::state_of(Peer& peer, const Interest& interest) {
  const Subscription& owner = *interest.owner;
  const Kind kind = peer.news.kind;
  if (interest.state == PeerState::replaced || kind == Kind::replaced) return PeerState::replaced;
  if (interest.state == PeerState::ended || (kind == Kind::ended && owner.trusts_closed_ports_))
    return PeerState::ended;
  const Time now = core_.awake();
  const Time reached = links_.contact(peer.card.id).reached;
  if (kind == Kind::suspected || kind == Kind::ended) {
    const Time since = std::max({peer.news_came - peer.news.silent_for, owner.created_, reached});
    const Time due = std::max(since + owner.silence_, peer.news_came + owner.silence_ / 3);
    if (now >= due && (interest.state == PeerState::lost || misses_probes(peer))) return PeerState::lost;
    peer.is_checked |= now >= due - kCheckTime;
  }
  const bool is_silent = misses_probes(peer) && now >= std::max(reached, asked_since(peer)) + kSilentAfter;
  return is_silent ? PeerState::silent : PeerState::alive;
}

// A peer that refuted a suspicion some time ago may have finished since, so that alone does not show a cut.
bool PeerMonitor::is_unreachable(const Peer& peer, const Interest& interest) const {
  if (interest.watch == Watch::none || interest.state >= PeerState::ended || !misses_probes(peer)) return false;
  const bool is_lost = interest.state == PeerState::lost;
  Time since = silent_since(peer);
  if (since == kNever) return is_lost;
  // Others have probed a lost peer in the time that this endpoint did not.
  const Time reached = links_.contact(peer.card.id).reached;
  if (is_lost && reached >= peer.probed_since) since = reached;
  const Time due = std::max(since, interest.watched_since) + interest.owner->silence_;
  return core_.awake() >= due &&
         (is_lost || sight_of(peer.card) == Sight::connected || last_sign_of_life(peer) + kQuickProbes >= due);
}

bool PeerMonitor::was_lately_silent(PeerId id) const {
  const auto peer = peers_.find(id);
  return peer != peers_.end() && peer->second.last_silent + kSilentAfter > core_.awake();
}

bool PeerMonitor::misses_probes(const Peer& peer) const {
  return peer.probed_since != kNever && links_.contact(peer.card.id).missed >= kLeastMissed;
}

Time PeerMonitor::silent_since(const Peer& peer) const {
  const Time reached = links_.contact(peer.card.id).reached;
  return reached >= peer.probed_since ? std::max(reached, asked_since(peer)) : peer.expected_since;
}

Time PeerMonitor::asked_since(const Peer& peer) const {
  return std::max(peer.probed_since, links_.contact(peer.card.id).asked - usual_interval(peer.least_silence));
}

Time PeerMonitor::last_sign_of_life(const Peer& peer) const {
  return std::max(links_.contact(peer.card.id).heard, peer.refuted);
}

bool PeerMonitor::is_trusted(const Peer& peer) {
  return std::ranges::any_of(peer.interests, [](const Interest& each) { return each.owner->trusts_closed_ports_; });
}

Duration PeerMonitor::least_silence(const Peer& peer) {
  Duration least = kForever;
  for (const Interest& interest : peer.interests) least = std::min(least, interest.owner->silence_);
  return least;
}

}  // namespace taketurns
