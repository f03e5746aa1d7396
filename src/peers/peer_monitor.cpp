// The part of PeerMonitor that keeps its records and passes news on. peer_review.cpp judges the peers.
#include "peers/peer_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <utility>

namespace taketurns {
namespace {

/// The first byte of a message.
constexpr std::byte kNews{0};
constexpr std::byte kOther{1};

/// By then no copy of some news is still on its way.
constexpr Duration kNewsLife = std::chrono::minutes(15);
/// By then a peer has echoed the first probes of its other addresses.
constexpr Duration kTimeToValidate = std::chrono::milliseconds(250);
constexpr Duration kQuickRedial = std::chrono::milliseconds(100);

}  // namespace

PeerMonitor::PeerMonitor(Core& core, PeerId id, IsVacant is_vacant)
    : core_(core),
      id_(id),
      is_vacant_(std::move(is_vacant)),
      links_(core, id,
             {.route_to = std::bind_front(&PeerMonitor::route_to, this),
              .on_message = std::bind_front(&PeerMonitor::on_message, this),
              .on_greeting = [this](auto... arguments) { return handlers_.on_greeting(arguments...); },
              .on_missed = std::bind_front(&PeerMonitor::review_soon, this),
              .on_replaced = [this](PeerId peer) { announce(peer_of(peer), Kind::replaced); }}),
      review_timer_(core, [this] { review_all(); }),
      upkeep_timer_(core,
                    [this] {
                      std::erase_if(peers_, [this](const auto& entry) {
                        return entry.second.interests.empty() && entry.second.news_came + kNewsLife < core_.awake();
                      });
                      redial_witnesses();
                      if (!peers_.empty()) upkeep_timer_.fire_by(core_.awake() + Witness::kRedialInterval);
                    }),
      rails_timer_(core,
                   [this] {
                     for (const auto& [id, peer] : peers_) dial_rails(peer);
                   }),
      redial_timer_(core, [this] { redial_broken_witnesses(); }) {
  assert(id != 0);
}

PeerMonitor::Peer& PeerMonitor::peer_of(PeerId id) {
  const auto [entry, is_new] = peers_.try_emplace(id, Peer{{id}});
  if (!is_new) return entry->second;
  for (Subscription* subscription : subscriptions_) {
    for (int member = 0; member < std::ssize(subscription->cards_); ++member) {
      if (subscription->cards_[member].id == id) subscription->attach(member);
    }
  }
  upkeep_timer_.fire_by(core_.awake() + Witness::kRedialInterval);
  return entry->second;
}

std::optional<PeerRoute> PeerMonitor::route_to(PeerId id) const {
  const auto peer = peers_.find(id);
  if (peer == peers_.end()) return std::nullopt;
  std::optional<PeerRoute> found;
  for (const Interest& interest : peer->second.interests) {
    if (std::optional<PeerRoute> route = interest.owner->callbacks_.route_to(interest.member)) found = route;
    if (found && found->is_dialled) break;
  }
  return found;
}

Witness::Sight PeerMonitor::sight_of(const PeerCard& peer) const {
  return witness_ && peer.witness.id != 0 ? witness_->sight_of(peer.witness) : Witness::Sight::none;
}

void PeerMonitor::on_witness_change() {
  for (auto& [id, peer] : peers_) {
    if (peer.probed_since != kNever) update_probing(peer);
    if (sight_of(peer.card) >= Witness::Sight::closed) review_soon(id);
  }
  redial_broken_witnesses();
}

// A death goes unseen for as long as there is no connection.
void PeerMonitor::redial_broken_witnesses() {
  for (const auto& [id, peer] : peers_) {
    if (!witness_ || !witness_->has_just_broken(peer.card.witness)) continue;
    dial_witness(peer);
    redial_timer_.fire_by(core_.awake() + kQuickRedial);
  }
}

std::optional<Witness::Target> PeerMonitor::target_of(const Peer& peer) const {
  const std::optional<PeerRoute> route = route_to(peer.card.id);
  if (!route) return std::nullopt;
  return Witness::Target{peer.card.witness, route->address, route->key};
}

std::optional<Witness::Target> PeerMonitor::wanted_target(const Peer& peer) const {
  const bool is_wanted = std::ranges::any_of(peer.interests, [](const Interest& interest) {
    return interest.owner->trusts_closed_ports_ && (interest.watch >= Watch::neighbour || interest.wants_witness);
  });
  if (!witness_ || !is_wanted || peer.card.witness.id == 0 || peer.news.kind >= Kind::ended) return std::nullopt;
  return target_of(peer);
}

void PeerMonitor::dial_witness(const Peer& peer) {
  const std::optional<Witness::Target> target = wanted_target(peer);
  if (!target) return;
  const bool is_vital = std::ranges::any_of(peer.interests, [](const Interest& interest) {
    return interest.owner->trusts_closed_ports_ && interest.watch >= Watch::neighbour;
  });
  is_vital ? witness_->watch(*target) : witness_->watch_if_room(*target);
  if (core_.has_several_nics(target->host) && !std::exchange(peers_.at(peer.card.id).has_rails, true)) {
    dial_rails(peer);
    rails_timer_.fire_by(core_.awake() + kTimeToValidate);
  }
}

// The end of a process must show although a NIC has died before it.
void PeerMonitor::dial_rails(const Peer& peer) {
  const std::optional<Witness::Target> target = wanted_target(peer);
  if (target && core_.has_several_nics(target->host)) witness_->watch_rails(*target, core_.rails_toward(target->host));
}

void PeerMonitor::redial_witnesses() {
  for (const auto& [id, peer] : peers_) {
    if (sight_of(peer.card) == Witness::Sight::none) dial_witness(peer);
    dial_rails(peer);
  }
}

void PeerMonitor::make_room() {
  if (!witness_) return;
  witness_->make_room([this] {
    std::set<uint64_t> ids;
    for (const Subscription* subscription : subscriptions_) {
      for (const PeerCard& card : subscription->cards_) ids.insert(card.witness.id);
    }
    return ids;
  });
}

bool PeerMonitor::is_vacant(const Address& address, Duration silence) const {
  return is_vacant_ && is_vacant_(address, core_.now() - silence);
}

uint64_t PeerMonitor::send(PeerId peer, ByteSpan message) {
  Blob bytes(1 + message.size(), kOther);
  std::ranges::copy(message, bytes.begin() + 1);
  return links_.send(peer, bytes);
}

void PeerMonitor::on_message(PeerId from, ByteSpan message) {
  if (message.empty()) return;
  ByteSpan body = message.subspan(1);
  if (message[0] != kNews) return handlers_.on_message(from, body);
  if (const std::optional<PeerNews> news = take_record<PeerNews>(body)) on_news(*news, from);
}

void PeerMonitor::announce(Peer& peer, Kind kind, Duration silent_for) {
  if (peer.interests.empty() || (kind >= Kind::ended && peer.news.kind >= kind)) return;
  const Interest& oldest = peer.interests.front();
  on_news({.peer = peer.card.id,
           .round = std::min(peer.news.round + (kind == Kind::excused ? 0 : 1), kMaxCount - 1),
           .kind = kind,
           .caller = id_,
           .silent_for = silent_for,
           .silence = least_silence(peer),
           .label = oldest.owner->callbacks_.describe(oldest.member)},
          0);
}

void PeerMonitor::on_news(const PeerNews& news, PeerId from) {
  Peer& peer = peer_of(news.peer);
  if (!news.follows(peer.news)) return;
  if (news.peer == id_ && news.kind == Kind::suspected) {
    if (news.caller != 0) links_.call(peer_of(news.caller).card.id);
    return on_news({news.peer, news.round, Kind::alive, news.caller, {}, {}, news.label}, 0);
  }
  peer.news = news;
  peer.news_came = core_.awake();
  Blob message{kNews};
  append_record(message, news, news.label.size());
  for (const PeerId neighbour : links_.neighbours()) {
    if (neighbour != from) links_.send(neighbour, message);
  }
  if (news.kind == Kind::alive) {
    peer.refuted = peer.news_came;
    if (news.caller == id_ && peer.probed_since != kNever)
      peer.expected_since = std::min(peer.expected_since, peer.refuted);
    for (Subscription* subscription : subscriptions_) {
      if (subscription->first_loss_ && subscription->first_loss_->peer == news.peer) subscription->forget_first_loss();
    }
    if (std::exchange(peer.is_mourned, false))
      core_.record_event(LogLevel::info, EventKind::peer, news.label + " answers again");
  } else if (news.kind >= Kind::ended && news.peer != id_) {
    mourn(peer, news.label, news.kind == Kind::ended ? "has ended without a goodbye" : "has restarted");
  }
  review_soon(news.peer);
}

void PeerMonitor::mourn(Peer& peer, const std::string& label, std::string_view fate) {
  if (std::exchange(peer.is_mourned, true)) return;
  const PeerLoss loss{peer.card.id, label, fmt::format("{} {}", label, fate)};
  core_.record_event(LogLevel::warning, EventKind::peer, loss.text);
  for (Subscription* subscription : subscriptions_) {
    if (!subscription->first_loss_) subscription->first_loss_ = loss;
  }
}

}  // namespace taketurns
