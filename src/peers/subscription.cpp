#include "peers/subscription.h"

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "base/ensure.h"
#include "peers/peer_monitor.h"

namespace taketurns {

Subscription::Subscription(PeerMonitor& monitor, size_t size, Duration silence, bool trusts_closed_ports,
                           Callbacks callbacks)
    : monitor_(monitor),
      created_(monitor.core_.awake()),
      silence_(std::min(silence, kForever)),
      trusts_closed_ports_(trusts_closed_ports),
      callbacks_(std::move(callbacks)),
      cards_(size) {
  monitor.subscriptions_.push_back(this);
}

Subscription::~Subscription() {
  clear();
  std::erase(monitor_.subscriptions_, this);
}

template <class Action>
void Subscription::change(int member, Action action) {
  if (!has(member)) return;
  PeerMonitor::Peer& peer = monitor_.peer_of(cards_[member].id);
  const auto interest = std::ranges::find_if(
      peer.interests, [&](const PeerMonitor::Interest& each) { return each.owner == this && each.member == member; });
  ensure(interest != peer.interests.end(), "a subscription knows its peer");
  action(peer, *interest);
}

void Subscription::set_silence(Duration silence) {
  silence_ = std::min(silence, kForever);
  for (const PeerCard& card : cards_) {
    if (const auto peer = monitor_.peers_.find(card.id); peer != monitor_.peers_.end())
      monitor_.update_probing(peer->second);
  }
}

void Subscription::add(int member, const PeerCard& card) {
  if (cards_[member].id == card.id) return;
  remove(member);
  cards_[member] = card;
  if (monitor_.peers_.contains(card.id)) attach(member);
}

void Subscription::attach(int member) {
  const PeerCard& card = cards_[member];
  PeerMonitor::Peer& peer = monitor_.peers_.at(card.id);
  if (card.witness.id != 0) peer.card = card;
  peer.interests.push_back({this, member});
  if (peer.news.kind >= PeerNews::Kind::ended && peer.news_came < created_) peer.news = {card.id, peer.news.round + 1};
  if (peer.news.round > 0) monitor_.review_soon(card.id);
}

void Subscription::remove(int member) {
  const auto entry = monitor_.peers_.find(std::exchange(cards_[member], {}).id);
  if (entry == monitor_.peers_.end()) return;
  std::erase_if(entry->second.interests,
                [&](const PeerMonitor::Interest& each) { return each.owner == this && each.member == member; });
  despite_exceptions([&] { monitor_.update_probing(entry->second); });
}

void Subscription::excuse(int member) {
  const auto entry = monitor_.peers_.find(cards_[member].id);
  if (entry != monitor_.peers_.end() && entry->second.news.kind == PeerNews::Kind::suspected)
    monitor_.announce(entry->second, PeerNews::Kind::excused);
  remove(member);
}

void Subscription::clear() {
  for (int member = 0; member < std::ssize(cards_); ++member) remove(member);
}

void Subscription::watch(int member, Watch watch) {
  change(member, [&](PeerMonitor::Peer& peer, PeerMonitor::Interest& interest) {
    if (interest.watch == watch) return;
    if (std::exchange(interest.watch, watch) == Watch::none) interest.watched_since = monitor_.core_.awake();
    monitor_.update_probing(peer);
    if (watch >= Watch::neighbour) monitor_.dial_witness(peer);
  });
}

void Subscription::expect(int member) {
  change(member, [this](PeerMonitor::Peer& peer, const PeerMonitor::Interest& interest) {
    if (interest.watch != Watch::none) peer.expected_since = std::min(peer.expected_since, monitor_.core_.awake());
  });
}

void Subscription::witness(int member, bool dials_now) {
  change(member, [&](PeerMonitor::Peer& peer, PeerMonitor::Interest& interest) {
    if (std::exchange(interest.wants_witness, true)) return;
    if (dials_now) monitor_.dial_witness(peer);
    if (monitor_.sight_of(peer.card) >= Witness::Sight::closed) monitor_.review_soon(peer.card.id);
  });
}

bool Subscription::is_connecting() const {
  return trusts_closed_ports_ && std::ranges::any_of(cards_, [this](const PeerCard& card) {
           return monitor_.peers_.contains(card.id) && monitor_.sight_of(card) == Witness::Sight::connecting;
         });
}

void Subscription::report_replaced(int member) {
  if (has(member)) monitor_.announce(monitor_.peer_of(cards_[member].id), PeerNews::Kind::replaced);
}

void Subscription::mourn(int member) {
  if (has(member))
    monitor_.mourn(monitor_.peer_of(cards_[member].id), callbacks_.describe(member), "is dead or cut off");
}

bool Subscription::seems_gone(int member) const {
  const auto entry = monitor_.peers_.find(cards_[member].id);
  if (entry == monitor_.peers_.end()) return false;
  const PeerMonitor::Peer& peer = entry->second;
  if (peer.news.kind >= PeerNews::Kind::ended) return true;
  return state(member) != PeerState::alive && monitor_.silent_since(peer) <= monitor_.core_.awake() - silence_ / 2;
}

PeerState Subscription::state(int member) const {
  if (!has(member)) return PeerState::left;
  const auto entry = monitor_.peers_.find(cards_[member].id);
  if (entry == monitor_.peers_.end()) return PeerState::alive;
  for (const PeerMonitor::Interest& interest : entry->second.interests) {
    if (interest.owner == this && interest.member == member) return interest.state;
  }
  return PeerState::alive;
}

}  // namespace taketurns
