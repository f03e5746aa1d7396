#include "nccl/detector.h"

#include "base/wildcard.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

using Access = SharedReactor::Access;

// Linux sends a host about one ICMP error a second, which all the ranks there share.
constexpr Duration kRefusalLife = std::chrono::seconds(10);

// Each endpoint has a key of its own, so all can go by one name.
constexpr std::string_view kListener = "listener";

std::vector<NicStatistics> nics_of(SharedReactor& shard) {
  std::vector<NicStatistics> nics;
  shard.change(Access::read, [&](Access& access) { nics = access.transport().begin_statistics().nics; });
  return nics;
}

}  // namespace

// The job runs without a witness too, and a death then shows as a silence.
Detector::Detector(const Config& config, const Key& key, SharedReactor& home)
    : config_(config), home_(home), address_(home.address()) {
  has_several_nics_ = !nics_of(home_).empty();
  const auto on_change = [this] {
    home_.post([this] {
      if (monitor_ && !is_stopped_) monitor_->on_witness_change();
    });
  };
  std::unique_ptr<Witness> witness;
  try {
    if (config_.trust_closed_ports)
      witness = make_witness(has_several_nics_ ? Address().with_port(address_.port) : address_, config_.settings.ports,
                             on_change, key);
  } catch (const Error& error) {
    log(LogLevel::warn, fmt::format("a death will show only after TAKETURNS_SILENCE: {}", error.what()).c_str());
  }
  std::memcpy(&card_.id, random_token().data(), sizeof card_.id);
  card_.id |= 1;
  if (witness) card_ = witness->card();
  home_.change(Access::change, [&](Access& access) {
    monitor_.emplace(access.transport(), card_.id).set_witness(std::move(witness));
    monitor_->links().locator().answer_to(kListener);
    home_.on_refusal([this](const Address& peer) {
      for (const auto& [fate, subscription] : subscriptions_) {
        const auto refusal = fate->refusals.find({peer.host, peer.port});
        if (refusal == fate->refusals.end()) continue;
        refusal->second = std::chrono::steady_clock::now();
        const auto time_of = [](const auto& entry) { return entry.second; };
        fate->last_refusal = std::ranges::min_element(fate->refusals, {}, time_of)->second;
      }
    });
  });
}

// The first address names the peer's flows, so it stays the same while it works.
Identity Detector::identity() const {
  std::vector<NicStatistics> nics = has_several_nics_ ? nics_of(home_) : std::vector<NicStatistics>();
  std::erase_if(
      nics, [this](const NicStatistics& nic) { return !nic.address || (nic.name == "lo" && nic.address != address_); });
  std::ranges::stable_sort(nics, {}, [this](const NicStatistics& nic) {
    return std::tuple(nic.state, nic.address != address_, is_link_local(*nic.address));
  });
  std::vector<Address> addresses;
  addresses.reserve(nics.size());
  for (const NicStatistics& nic : nics) addresses.push_back(*nic.address);
  if (addresses.empty()) addresses.push_back(address_);
  return Identity::of_this_process(addresses, card_, config_.address);
}

std::optional<Handle> Detector::locate(const Handle& handle) {
  const Identity& peer = handle.listener;
  if (!peer.outside()) return handle;
  const Key key = handle.listeners_key(config_.user_key);
  std::unique_lock lock(located_mutex_);
  const auto [entry, is_new] = is_inside_.try_emplace(peer.endpoint);
  std::optional<bool>* const result = &entry->second;
  const std::optional<bool> is_inside = *result;
  lock.unlock();
  if (is_inside) return *is_inside ? handle : handle.from_outside(config_.user_key.key);
  if (!is_new) return std::nullopt;
  home_.post([=, this] {
    if (is_stopped_) return;
    monitor_->introduce(peer.addresses(address_));
    const auto on_end = [=, this](const std::optional<Sighting>& found) {
      const std::lock_guard relock(located_mutex_);
      *result = found && found->address != peer.outside();
    };
    monitor_->links().locator().locate(
        {std::string(kListener), {peer.address(address_), *peer.outside()}, config_.silence, key, on_end});
  });
  return std::nullopt;
}

void Detector::stop() {
  if (witness() != nullptr) witness()->stop();
  home_.change(Access::change, [this](Access&) {
    is_stopped_ = true;
    subscriptions_.clear();
  });
}

std::shared_ptr<PeerFate> Detector::follow(const Identity& peer, const Key& peers_key, bool probes) {
  auto fate = std::make_shared<PeerFate>();
  fate->target = {peer.card(), peer.address(address_), peers_key};
  fate->refusals[{peer.host, peer.port}] = Time::min();
  for (const Address& other : peer.other_addresses()) fate->refusals[{other.host, other.port}] = Time::min();
  const PeerRoute route{.address = fate->target.host, .key = peers_key, .is_dialled = probes};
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
  return witness() != nullptr &&
         (!fate.is_followed || witness()->sight_of(fate.target.card) == Witness::Sight::connecting);
}

bool Detector::seems_closed(const PeerFate& fate) const {
  if (witness() == nullptr || fate.last_refusal.load() + kRefusalLife < std::chrono::steady_clock::now()) return false;
  witness()->watch(fate.target);
  return witness()->is_refused_outright(fate.target.card);
}

void Detector::forget(const std::shared_ptr<PeerFate>& fate, bool has_left) {
  home_.post([this, fate, has_left] {
    if (const auto entry = subscriptions_.extract(fate); entry && has_left) entry.mapped().excuse(0);
  });
}

}  // namespace taketurns::nccl
