#include "nccl/detector.h"

#include "nccl/log.h"

namespace taketurns::nccl {

using Access = SharedReactor::Access;

// The job runs without a witness too, and a death then shows as a silence. All peers are probed, so it need not call
// back.
Detector::Detector(const Config& config, const Key& key, SharedReactor& home)
    : config_(config), home_(home), address_(home.address()) {
  std::vector<NicStatistics> nics;
  home_.change(Access::read, [&](Access& access) { nics = access.transport().statistics().nics; });
  AddressList others;
  for (const NicStatistics& nic : nics) {
    if (nic.address && nic.address != address_ && nic.state == NicState::up) others.push_back({0, *nic.address});
  }
  std::unique_ptr<Witness> witness;
  try {
    if (config_.trust_closed_ports)
      witness = make_witness(
          nics.empty() ? address_ : Address().with_port(address_.port), config_.settings.ports, [] {}, key);
  } catch (const Error& error) {
    log(LogLevel::warn, fmt::format("a death will show only after TAKETURNS_SILENCE: {}", error.what()).c_str());
  }
  Witness::Card card;
  std::memcpy(&card.id, random_token().data(), sizeof card.id);
  card.id |= 1;
  if (witness) card = witness->card();
  identity_ = Identity::of_this_process(address_, others, card);
  home_.change(Access::change,
               [&](Access& access) { monitor_.emplace(access.transport(), card.id).set_witness(std::move(witness)); });
}

void Detector::stop() {
  home_.change(Access::change, [this](Access&) {
    is_stopped_ = true;
    subscriptions_.clear();
  });
}

std::shared_ptr<PeerFate> Detector::follow(const Identity& peer, const Key& peers_key, bool probes) {
  auto fate = std::make_shared<PeerFate>();
  fate->card = peer.card();
  const PeerRoute route{.address = peer.address(address_), .key = peers_key, .is_dialled = probes};
  home_.post([this, fate, peer, route] {
    if (!is_stopped_) subscribe(fate, peer, route);
  });
  return fate;
}

void Detector::subscribe(const std::shared_ptr<PeerFate>& fate, const Identity& peer, const PeerRoute& route) {
  monitor_->introduce(peer.addresses(address_));
  const auto on_change = [this, fate](int, PeerState state) {
    fate->state = state;
    if (state == PeerState::ended || state == PeerState::replaced) subscriptions_.at(fate).clear();
  };
  const auto on_unreachable = [this, fate](int, bool) {
    fate->is_unreachable = true;
    subscriptions_.at(fate).clear();
  };
  const Subscription::Callbacks callbacks{.route_to = [route](int) { return route; },
                                          .describe = [peer](int) { return peer.describe(); },
                                          .on_change = on_change,
                                          .on_unreachable = on_unreachable};
  Subscription& subscription =
      subscriptions_.try_emplace(fate, *monitor_, 1, config_.silence, config_.trust_closed_ports, callbacks)
          .first->second;
  subscription.add(0, {std::bit_cast<PeerId>(peer.endpoint), peer.card()});
  subscription.watch(0, Watch::neighbour);
  subscription.expect(0);
  fate->is_followed = true;
}

bool Detector::is_connecting(const PeerFate& fate) const {
  return witness() != nullptr && (!fate.is_followed || witness()->sight_of(fate.card) == Witness::Sight::connecting);
}

void Detector::forget(const std::shared_ptr<PeerFate>& fate, bool has_left) {
  home_.post([this, fate, has_left] {
    if (const auto entry = subscriptions_.extract(fate); entry && has_left) entry.mapped().excuse(0);
  });
}

}  // namespace taketurns::nccl
