#include "path/rail_set.h"

#include <cassert>

#include "base/nic_rate.h"
#include "path/rail_plan.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A deep buffer or one pause of the peer must not make a dead NIC stall a job for long.
constexpr Duration kMaxTimeout = 100ms;
// The waits between probes double up to these. Rails that do not connect are never answered, and get the second.
constexpr Duration kMaxRailProbeInterval = 250ms;
constexpr Duration kMaxUntriedInterval = 2s;
constexpr int kMaxDoublings = 16;
// Later probes of a silent rail go only with other packets, so an idle flow stays idle.
constexpr Duration kEagerTime = 1s;
// While no rail is answered, this many are probed in each round, or enough to try all in this many rounds.
constexpr size_t kRailsPerSearch = 4;
constexpr size_t kRoundsPerSearch = 6;
constexpr Duration kMaxSearchInterval = 100ms;
// Congestion seldom takes this many whole batches in a row from one rail.
constexpr int kLostBatches = 3;
// Nor does it take every packet of some size in this many round trips.
constexpr int kFailingRounds = 3;
// A busy host or a full queue often sets a rail aside for a moment, which is not worth logging.
constexpr Duration kLogAfter = 250ms;
constexpr int kMissedToLog = 4;
// A new rail may first have to wait for ARP, or for IPv6 to check its address.
constexpr Duration kTimeToResolve = 3s;
// A rail that fails again this soon is probably too slow for its share, and gets less when it is next taken up.
constexpr Duration kProbation = std::chrono::milliseconds(250);
// The law follows a link that keeps this part of its rate. With less, it would take its own flood for other traffic.
constexpr double kLeastKept = 0.4;

}  // namespace

bool RailSet::Member::is_failing() const { return std::max(losses.rounds, lost_echoes) >= kFailingRounds; }

bool RailSet::Member::needs_full_probe() const { return is_failing() || lost_batches == kLostBatches; }

Rate RailSet::rate_of(Context& context, const Rail& rail) {
  const Rate stated = context.settings.nic_rate;
  return stated > Rate() ? stated : context.platform.network.nic_rate_toward(rail);
}

RailSet::Carrier::Carrier(RailSet& set, RailIndex index, PortIndex port)
    : owner(set.owner_),
      rail(index),
      mtu(set.context_, set[index], *this),
      ports(set.context_, set.estimate_, port, set.seed_ + index) {}

RailSet::RailSet(Context& context, Owner& owner, const PathEstimate& estimate, const Address& dialled,
                 const Rail& first, PortIndex port, uint64_t seed)
    : context_(context),
      owner_(owner),
      estimate_(estimate),
      dialled_(dialled),
      first_port_(port),
      seed_(seed),
      rate_(rate_of(context, first)),
      fastest_(rate_),
      last_answer_(context.clock.now()),
      review_(context.clock, [this] { review(); }) {
  members_.push_back({.rail = first, .state = State::working, .rate = rate_});
  members_[0].carrier = std::make_unique<Carrier>(*this, 0, port);
  nics_.set(Nic::index_of(first.nic));
  read_addresses();
}

Bytes RailSet::largest_packet() const {
  Bytes largest;
  for (const RailIndex rail : in_use_) largest = std::max(largest, members_[rail].carrier->mtu.current());
  return largest;
}

PathId RailSet::for_any_probe() {
  const RailIndex rail = in_use_[probe_turn_++ % in_use_.size()];
  return {rail, ports(rail).for_any_probe()};
}

Bytes RailSet::batch_on(RailIndex rail, Bytes whole) const {
  if (in_use_.size() == 1) return whole;
  // Smaller batches use up the sender's core, and the flow then takes its own slowness for the path's rate.
  constexpr Bytes kMinBatch{6000};
  return std::max(
      {whole * balance_.part_at_nics(rail), std::min(whole, kMinBatch), members_[rail].carrier->mtu.current()});
}

Duration RailSet::patience_for(const SentPacket& packet) const {
  const Member& member = members_[packet.rail];
  if (in_use_.size() == 1 || member.state != State::working || member.last_arrived > packet.sent) return {};
  return std::min(context_.settings.queue_budget / 4, kMaxTimeout) + 2 * balance_.length(packet.rail);
}

Duration RailSet::detour(PathId path) const {
  const Carrier* const carrier = members_[path.rail].carrier.get();
  return carrier != nullptr ? balance_.length(path.rail) + carrier->ports.detour(path.port) : Duration{};
}

Duration RailSet::length(PathId path) const {
  const Carrier* const carrier = members_[path.rail].carrier.get();
  return carrier != nullptr ? carrier->ports.length(path.port) : Duration{};
}

void RailSet::read_addresses() {
  const AddressBook::Entry& known = context_.peers.find(dialled_);
  const AddressList& addresses = known.listed.empty() ? known.introduced : known.listed;
  is_plural_ |= context_.nics.size() > 0 || !addresses.empty();
  if (addresses == addresses_) return;
  addresses_ = addresses;
  planned_for_.reset();
}

// Planning asks the kernel about each pair, so a flow that needs only one rail never does it.
void RailSet::plan_if_stale() {
  if (planned_for_ == context_.nics.generation()) return;
  const std::vector<PlannedRail> plan = plan_rails(context_.platform.network, dialled_, addresses_, plan_turn_);
  members_.reserve(std::max(members_.size(), plan.size()));
  for (Member& member : members_) {
    if (std::exchange(member.reach, Reach::none) == Reach::none)
      member.logs_from = context_.clock.now() + kTimeToResolve;
  }
  // One that has never been answered gives up its place once it is no longer planned.
  const auto is_free = [&](const Member& member) {
    return !member.carrier && member.reach == Reach::none &&
           std::ranges::none_of(plan, [&](const auto& each) { return each.rail.is(member.rail); });
  };
  for (const auto& [rail, reach] : plan) {
    auto member = std::ranges::find_if(members_, [&rail = rail](const Member& each) { return each.rail.is(rail); });
    if (member == members_.end()) {
      if (members_.size() >= kMaxPlannedRails) member = std::ranges::find_if(members_, is_free);
      if (member == members_.end() && members_.size() == kNoRail) continue;
      if (member == members_.end()) member = members_.insert(member, Member{});
      *member = {.rail = rail, .rate = fastest_, .logs_from = context_.clock.now() + kTimeToResolve};
    }
    member->reach = reach;
    if (member->state == State::working) member->rate = rate_of(context_, rail);
  }
  planned_for_ = context_.nics.generation();
  next_exploration_ = Time::min();
  choose_rails();
}

void RailSet::choose_rails() {
  Reach best = Reach::none;
  for (const Member& member : members_) best = member.state == State::working ? std::max(best, member.reach) : best;
  std::vector<RailBalance::Usable> usable;
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    if (member.state != State::working) continue;
    if (member.reach < best) {
      member.state = State::untried;  // It must prove itself again before it is next used.
      member.unanswered_since = kNever;
      continue;
    }
    usable.push_back({static_cast<RailIndex>(index)});
  }
  assert(!usable.empty());
  in_use_.resize(usable.size());
  std::ranges::transform(usable, in_use_.begin(), &RailBalance::Usable::rail);
  nics_.reset();
  Rate total = fastest_ = {};
  decltype(nics_) counted;
  for (auto& [rail, rate, nic, peers_nic] : usable) {
    const Member& member = members_[rail];
    nic = static_cast<uint8_t>(Nic::index_of(member.rail.nic));
    for (const NicAddress& listed : addresses_)
      peers_nic = listed.address.host == member.rail.host ? listed.nic : peers_nic;
    rate = member.rate;
    fastest_ = std::max(fastest_, member.rate);
    nics_.set(nic);
    // A rail that names no NIC may leave by the same one as another rail.
    if (member.rail.nic == kAnyNic || counted.test(nic)) continue;
    total = total + member.rate;
    counted.set(nic);
  }
  total = std::max(total, fastest_);
  if (members_[control_].state != State::working) control_ = in_use_.front();
  const double kept = balance_.use(usable);
  for (const RailIndex rail : in_use_) ports(rail).set_part(static_cast<int>(in_use_.size() / nics_.count()));
  const bool is_unknown = fastest_ == kUnknownNicRate && context_.settings.nic_rate == Rate() &&
                          context_.nics.rate(members_[control_].rail.nic) != kUnknownNicRate;
  if (is_unknown) total = kUnknownNicRate;
  if (std::exchange(rate_, total) != total) owner_.on_nic_rate(total);
  if (kept < kLeastKept) owner_.on_data_moved();
}

void RailSet::take_up(RailIndex rail, PortIndex port) {
  Member& member = members_[rail];
  member.probes > 1 ? member.carrier->ports.restart(port) : member.carrier->ports.on_reply(port);
  if (member.state == State::untried || member.is_logged) member.rate = rate_of(context_, member.rail);
  member.state = State::working;
  if (member.probes <= 1 && member.lost_batches == kLostBatches) balance_.distrust(rail);
  if (member.full_probes > 1) member.carrier->mtu.retry_soon();
  member.lost_batches = member.full_probes = 0;
  member.last_settled = member.taken_up = context_.clock.now();
  member.is_logged = false;
  context_.nics.on_rail_answered(member.rail);
  choose_rails();
}

void RailSet::set_aside(Member& member) {
  const Time now = context_.clock.now();
  if (member.taken_up > now - kProbation) balance_.distrust(static_cast<RailIndex>(&member - members_.data()));
  member.state = State::silent;
  member.unanswered_since = std::min(member.unanswered_since, now);
  next_exploration_ = Time::min();
  review_.set_now();
  choose_rails();
}

Duration RailSet::timeout() const {
  const Duration usual = 3 * estimate_.smoothed_round_trip + context_.settings.queue_budget + kMaxAckDelay;
  return std::min(usual, std::max(kMaxTimeout, 2 * estimate_.min_round_trip));
}

Time RailSet::probe_due(const Member& member) const {
  if (member.probes == 0) return Time::min();
  const Duration longest = std::max(member.carrier ? kMaxRailProbeInterval : kMaxUntriedInterval, timeout());
  return member.last_probe + std::min(timeout() * (1 << std::min(member.probes - 1, kMaxDoublings)), longest);
}

uint64_t RailSet::token_of(Member& member) {
  if (member.token == 0) member.token = read_header<uint64_t>(context_.handshake.fresh_nonce()) | 1;
  return member.token;
}

// Every second probe leaves from another port, since only one path of the rail may be dead.
void RailSet::probe(RailIndex rail) {
  Member& member = members_[rail];
  const Time now = context_.clock.now();
  member.unanswered_since = std::min(member.unanswered_since, now);
  member.missed += member.probes > 0 && last_answer_ > member.last_probe ? 1 : 0;
  const bool is_missed =
      member.missed >= kMissedToLog && now >= std::max(member.unanswered_since + kLogAfter, member.logs_from);
  if (is_missed && member.reach == Reach::direct && !std::exchange(member.is_logged, true)) {
    // Two NICs that both work with others are only not connected.
    const auto has_peer = [&](RailIndex other) { return members_[other].rail.host == member.rail.host; };
    if (!nics_.test(Nic::index_of(member.rail.nic)) || std::ranges::none_of(in_use_, has_peer))
      context_.nics.on_rail_silent(member.rail, member.unanswered_since + kLogAfter / 2);
  }
  member.last_probe = now;
  const int earlier = member.probes++;
  const int port = earlier % 2 == 1 ? (first_port_ + 1 + earlier / 2) % context_.ports.share()
                   : member.carrier ? member.carrier->ports.for_control()
                                    : first_port_;
  owner_.send_path_probe({rail, static_cast<PortIndex>(port)}, token_of(member));
}

// If an earlier one was lost, the rail may only have a lower MTU now.
void RailSet::probe_in_full(PathId path) {
  Member& member = members_[path.rail];
  if (member.full_probes++ > 0) member.carrier->mtu.confirm(path.port);
  owner_.send_padded_probes(path, member.full_token(), mtu(path.rail).current(), 1);
  mtu(path.rail).on_sent();
}

// Nothing acknowledges a reply, and small ones would keep a rail in use that drops all those with streams' frames.
void RailSet::test_replies(RailIndex rail) {
  Member& member = members_[rail];
  const PathId path{rail, ports(rail).for_control()};
  member.awaits_large_echo = true;
  const uint64_t token = token_of(member);
  owner_.send_padded_probes(path, member.full_token(), Bytes(kMaxControlPacket + network_overhead(member.rail)), 1);
  owner_.send_path_probe(path, token);
}

void RailSet::on_tested(RailIndex rail, bool is_large) {
  Member& member = members_[rail];
  const bool was_awaited = std::exchange(member.awaits_large_echo, false);
  if (is_large) member.lost_echoes = 0;
  if (is_large || !was_awaited) return;
  ++member.lost_echoes < kFailingRounds ? test_replies(rail) : on_failure(member);
}

void RailSet::on_failure(Member& member) {
  member.last_failure = context_.clock.now();
  review_.set_now();
}

void RailSet::explore_rails(bool has_bulk) {
  if (has_bulk && !std::exchange(has_had_bulk_, true)) next_exploration_ = Time::min();
  if (!has_had_bulk_ && members_.size() == 1) return;
  plan_if_stale();
  const Time now = context_.clock.now();
  if (now < next_exploration_) return;
  const Reach present = members_[control_].reach;
  next_exploration_ = kNever;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    if (member.reach < std::max(present, Reach::standby) || member.state == State::working) continue;
    if (member.state == State::untried && member.reach == present && !has_had_bulk_) continue;
    if (probe_due(member) <= now) probe(static_cast<RailIndex>(index));
    next_exploration_ = std::min(next_exploration_, probe_due(member));
  }
}

std::vector<Rail> RailSet::validate() {
  const bool had_bulk = has_had_bulk_;
  explore(true);
  has_had_bulk_ = had_bulk;
  std::vector<Rail> rails(in_use_.size());
  std::ranges::transform(in_use_, rails.begin(), [this](RailIndex rail) { return members_[rail].rail; });
  return rails;
}

// Returns false if it needs another rail for that, and packets have lately been lost.
bool RailSet::leave_failing_rails() {
  const auto is_failing = [this](RailIndex rail) { return members_[rail].is_failing(); };
  if (std::ranges::all_of(in_use_, is_failing)) {
    const Time long_ago = context_.clock.now() - kEagerTime;
    return std::ranges::all_of(in_use_, [&](RailIndex rail) { return members_[rail].last_failure < long_ago; });
  }
  const bool moves_control = is_failing(control_);
  for (Member& member : members_) {
    if (member.state == State::working && member.is_failing()) set_aside(member);
  }
  if (moves_control) owner_.on_control_moved(context_.clock.now() - kEagerTime);
  return true;
}

// Acks take the rail of the last packet to arrive, so even a healthy rail may need a probe to get one of its own.
void RailSet::review() {
  const Time now = context_.clock.now();
  const Duration patience = timeout();
  Time silent_since = leave_failing_rails() ? kNever : now - kMaxSearchInterval;
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    const Time since = member.unanswered_since;
    if (since == kNever || member.state == State::untried) continue;
    if (member.state == State::silent) {
      if (now > since + kEagerTime || member.reach == Reach::none) continue;
      if (probe_due(member) <= now) probe(static_cast<RailIndex>(index));
      review_.set_by(probe_due(member));
    } else if (now < since + patience) {
      review_.set_by(since + patience);
    } else {
      if (member.probes == 0) probe(static_cast<RailIndex>(index));
      const bool is_overdue = now >= member.last_probe + patience;
      if (is_overdue && last_answer_ > member.last_probe && in_use_.size() > 1) {
        const bool had_control = index == control_;
        set_aside(member);
        if (had_control) owner_.on_control_moved(since);
        continue;
      }
      if (!is_overdue) review_.set_by(member.last_probe + patience);
      if (is_overdue || member.probes > 1 || last_answer_ <= since) silent_since = std::min(silent_since, since);
    }
  }
  if (silent_since != kNever) search(now - silent_since);
}

void RailSet::search(Duration silence) {
  const Time now = context_.clock.now();
  if (now >= next_search_) {
    if (now > next_search_ + kMaxSearchInterval) search_turn_ = 0;
    if (members_.size() >= kMaxPlannedRails && search_turn_ >= members_.size()) {
      search_turn_ = 0;
      ++plan_turn_;
      planned_for_.reset();
    }
    plan_if_stale();
    const size_t most = std::max(kRailsPerSearch, members_.size() / kRoundsPerSearch);
    next_search_ = now + std::min(std::max(silence / 4, timeout()), kMaxSearchInterval);
    for (size_t left = members_.size(), probed = 0; left > 0 && probed < most; --left) {
      const auto rail = static_cast<RailIndex>(search_turn_++ % members_.size());
      const Member& member = members_[rail];
      if ((member.reach == Reach::none && member.state != State::working) || member.last_probe >= now) continue;
      probe(rail);
      ++probed;
    }
  }
  review_.set_by(next_search_);
}

void RailSet::on_sent(PathId path, Bytes size, Time sent) {
  Member& member = members_[path.rail];
  context_.nics.on_sent(member.rail.nic, size);
  member.carrier ? member.carrier->ports.on_sent(path.port, sent) : context_.ports.on_sent(path.port);
  if (!is_plural_ || member.unanswered_since != kNever) return;
  member.unanswered_since = sent;
  review_.set_by(sent + timeout());
}

void RailSet::on_reply(const Rail& from, PortIndex port, PacketNumber number) {
  replied_ = {members_.size() == 1 ? RailIndex{0} : kNoRail, port};
  for (size_t index = 0; members_.size() > 1 && index < in_use_.size(); ++index) {
    const Rail& rail = members_[in_use_[index]].rail;
    if (rail.host == from.host && (rail.nic == from.nic || rail.nic == kAnyNic)) replied_.rail = in_use_[index];
  }
  if (replied_.rail != kNoRail) ports(replied_.rail).on_reply(port);
  if (!lost_replies_.on_reply(number, context_.clock.now()) || !is_plural_) return;
  for (const RailIndex rail : in_use_) test_replies(rail);
}

void RailSet::on_echo(uint64_t token) {
  const auto member = std::ranges::find_if(members_, [token](const Member& each) {
    return each.token != 0 && (token == each.token || token == each.full_token());
  });
  if (member == members_.end()) return;
  replied_.rail = static_cast<RailIndex>(member - members_.begin());
  if (member->state == State::working) return on_tested(replied_.rail, token == member->full_token());
  const Time overdue = context_.clock.now() - timeout();
  const auto is_overdue = [&](RailIndex rail) { return members_[rail].unanswered_since <= overdue; };
  const auto is_useless = [&](RailIndex rail) { return is_overdue(rail) || members_[rail].is_failing(); };
  const bool is_spare = member->reach < members_[control_].reach;
  if (is_spare && !std::ranges::all_of(in_use_, is_useless)) return;
  if (token == member->full_token()) {
    member->losses = {};
    member->lost_echoes = 0;
  } else if (member->needs_full_probe() && !std::ranges::all_of(in_use_, is_overdue)) {
    // A rail that passes only small packets is better than none. Otherwise this echo does not count as an answer.
    return probe_in_full({std::exchange(replied_.rail, kNoRail), replied_.port});
  }
  const Time since = members_[control_].unanswered_since;
  const bool moves_control = is_overdue(control_);
  if (!member->carrier) member->carrier = std::make_unique<Carrier>(*this, replied_.rail, replied_.port);
  if (is_spare) {
    for (const RailIndex rail : in_use_) members_[rail].state = State::silent;
    next_exploration_ = Time::min();
  }
  take_up(replied_.rail, replied_.port);
  review_.set_now();
  if (!moves_control) return;
  control_ = replied_.rail;
  owner_.on_control_moved(since);
}

void RailSet::on_ack(const Ack& ack) {
  for (const Member& member : members_) {
    if (member.carrier) member.carrier->mtu.on_ack(ack);
  }
  if (!is_plural_) return;
  last_answer_ = context_.clock.now();
  if (replied_.rail == kNoRail) return;
  Member& member = members_[replied_.rail];
  member.unanswered_since = kNever;
  member.probes = member.missed = 0;
  member.logs_from = Time::min();
  context_.nics.on_answered(member.rail.nic);
}

void RailSet::on_timing(const SentBatch& batch, uint32_t arrival, Duration delay, Duration in_network) {
  Carrier* const carrier = members_[batch.rail].carrier.get();
  if (carrier == nullptr) return;
  if (in_use_.size() > 1 && batch.size >= carrier->mtu.current() && !batch.is_path_probe) {
    balance_.measure_length(batch, delay);
    balance_.on_timing(batch, delay, estimate_.min_round_trip);
  }
  const Duration length = balance_.length(batch.rail);
  carrier->ports.on_arrival(batch, arrival);
  carrier->ports.on_timing(batch, std::max(delay - length, Duration{}), in_network - 2 * length,
                           batch.rail == replied_.rail);
}

void RailSet::on_received(const SentPacket& packets) {
  Member& member = members_[packets.rail];
  member.carrier->mtu.on_received(packets);
  member.carrier->ports.on_received(packets);
  on_settled(packets, true);
  if (!packets.urgent) balance_.on_settled(packets.rail, Bytes(packets.size));
  member.last_arrived = std::max(member.last_arrived, packets.sent);
  if (packets.sent < member.last_settled) return;
  member.lost_batches = 0;
  member.last_settled = packets.sent;
}

// A loss says nothing of its rail unless the peer has answered since.
void RailSet::on_settled(const SentPacket& packet, bool has_arrived) {
  if (!is_plural_) return;
  Member& member = members_[packet.rail];
  const Bytes mtu = member.carrier->mtu.current();
  if (has_arrived)
    return member.losses.end_if_matched(Bytes(packet.datagram_size) < mtu ? packet.datagram_size : UINT32_MAX);
  if (member.state != State::working || last_answer_ <= packet.sent || Bytes(packet.datagram_size) > mtu) return;
  const int rounds = member.losses.add(packet.datagram_size, packet.sent, context_.clock.now());
  if (rounds >= kFailingRounds) on_failure(member);
}

bool RailSet::on_lost(const SentPacket& packet) {
  on_settled(packet, false);
  Member& member = members_[packet.rail];
  if (!packet.urgent) {
    balance_.on_settled(packet.rail, Bytes(packet.size));
    balance_.on_lost(packet.rail, Bytes(packet.size));
  }
  member.last_lost = std::max(member.last_lost, packet.sent);
  if (in_use_.size() == 1 && member.state == State::working) return true;
  // A full queue that the rails share takes from them all.
  const auto is_spared = [&](RailIndex rail) {
    return is_priced(rail) && members_[rail].last_lost < packet.sent - timeout();
  };
  if (std::ranges::none_of(in_use_, is_spared)) return true;
  if (member.state != State::working) return false;
  const bool counts = is_priced(packet.rail);
  if (packet.sent <= member.last_settled) return counts;
  member.last_settled = packet.sent;
  if (++member.lost_batches == kLostBatches) set_aside(member);
  return counts;
}

void RailSet::describe(FlowStatistics& statistics) const {
  statistics.mtu = largest_packet();
  statistics.rails = static_cast<int>(in_use_.size());
  for (const RailIndex rail : in_use_) {
    FlowStatistics own;
    members_[rail].carrier->ports.describe(own);
    statistics.paths += own.paths;
    statistics.slow_paths += own.slow_paths;
    statistics.silent_paths += own.silent_paths;
  }
}

}  // namespace taketurns
