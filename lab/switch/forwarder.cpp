#include "switch/forwarder.h"

#include <algorithm>

namespace taketurns {
namespace {

/// A packet waits for the rest of its batch, which may have been dropped, for at most the buffer time divided by this.
constexpr int kCoalescingWaitsPerBuffer = 10;
constexpr size_t kDeliveriesAtOnce = 16;

}  // namespace

Forwarder::Forwarder(const Scenario& scenario, const ForwarderOptions& options, ForwarderOutput& output)
    : scenario_(scenario),
      options_(options),
      output_(output),
      max_packet_size_(std::min(static_cast<size_t>(scenario.mtu.count()) - kIpUdpHeaderSize, kMaxBundledPacket)),
      pool_(max_packet_size_),
      sample_interval_(link_sample_interval(scenario)) {
  pieces_.reserve(kDeliveriesAtOnce * kMaxBatchDatagrams);
  for (LinkId link = 0; link < options.owners.size(); ++link) {
    if (options.owners[link] != options.part) continue;
    Port& port = ports_.emplace(link, scenario.make_port(link)).first->second;
    if (link >= scenario.trunk_count()) continue;
    meters_.emplace_back(&port, LinkMeter(link, options.origin));
    next_sample_ = options.origin + sample_interval_;
  }
  for (const Change& change : scenario.changes()) {
    if (!scenario.events[change.event].links.empty()) link_events_.push_back(change);
  }
}

void Forwarder::from_worker(const Headers& headers, ByteSpan datagrams, size_t stride, Time arrived) {
  Path* path = find_path(headers);
  if (!enters_here(path, 0, stride)) return;
  while (!datagrams.empty()) {
    const ByteSpan datagram = datagrams.first(std::min(stride, datagrams.size()));
    datagrams = datagrams.subspan(datagram.size());
    // A worker's own link carries no one else's packets, so there are none to merge with.
    cross_link(*path, pool_.copy_of(datagram, headers.ports, 0, !datagrams.empty()), arrived);
  }
}

std::optional<BundleHeader> Forwarder::from_switch(ByteSpan bundle, std::optional<Time> arrived) {
  BundleReader reader(bundle);
  const auto header = reader.read<BundleHeader>();
  const auto is_plausible = [](Duration time) { return time > -std::chrono::hours(1) && time < std::chrono::hours(1); };
  if (!header || header->run != options_.run || !is_plausible(header->age)) return std::nullopt;
  const Time base = arrived.value_or(header->sent) - header->age;
  Path* path = nullptr;
  Headers headers;
  while (const auto frame = reader.read<Frame>()) {
    const auto bytes = reader.read_bytes(frame->size);
    if (!bytes || !is_plausible(frame->arrival)) break;
    if (path == nullptr || headers != frame->headers) path = find_path(headers = frame->headers);
    if (!enters_here(path, frame->hop, frame->size)) continue;
    // Bundles take unequal times to get here, which must not reorder a path's packets.
    path->last_entry = std::max(path->last_entry, base + frame->arrival);
    on_links_.push(
        {path->last_entry, order_++, path, pool_.copy_of(*bytes, headers.ports, frame->hop, frame->more != 0)});
  }
  return header;
}

Time Forwarder::poll(Time now) {
  set_time(now);
  while (!on_links_.empty() && on_links_.top().due <= now + options_.lookahead) {
    const Timed next = on_links_.top();
    on_links_.pop();
    if (next.path->hops[next.packet->hop].port != nullptr) {
      cross_link(*next.path, next.packet, next.due);
    } else {
      relay(*next.path, next.packet, next.due);
    }
  }
  const Time next_bundle = send_due_bundles(now + options_.lookahead);

  if (now >= next_sample_) sample_links(now);
  const Time next_stale = close_stale_batches(now);
  deliver_due(now);
  const auto first_of = [](const Timeline& timeline) { return timeline.empty() ? kNever : timeline.top().due; };
  return std::min({next_bundle, next_stale, next_sample_, first_of(on_links_), first_of(arriving_)});
}

Forwarder::Path* Forwarder::find_path(const Headers& headers) {
  const auto& [source, target, ports, dscp] = headers;
  const auto& workers = scenario_.workers;
  const bool has_route =
      std::max(source, target) < workers.size() && source != target && workers[source].job == workers[target].job;
  if (!has_route || std::max(ports.source, ports.target) >= kPortSlots || dscp > kMaxDscp) return nullptr;
  const uint64_t pair = source * workers.size() + target;
  Path*& known = paths_by_headers_[((pair * kPortSlots + ports.source) * kPortSlots + ports.target) << 8 | dscp];
  if (known != nullptr) return known;
  const Route route = scenario_.routing == Routing::ecmp
                          ? scenario_.hashed_route(source, target, ports.source, ports.target)
                          : scenario_.route_or_bypass(source, target);
  const auto [entry, is_new] = paths_.try_emplace({route, dscp}, Path{source, target, dscp});
  Path& path = *(known = &entry->second);
  if (!is_new) return known;
  for (const LinkId link : route) {
    if (const PartId owner = options_.owners[link]; owner == options_.part) {
      path.hops.push_back({&ports_.at(link), nullptr});
    } else {
      path.hops.push_back({nullptr, &trunks_.try_emplace(owner, Trunk{.part = owner}).first->second});
    }
  }
  return &path;
}

bool Forwarder::enters_here(const Path* path, size_t hop, size_t size) const {
  return path != nullptr && hop < path->hops.size() && path->hops[hop].port != nullptr && size > 0 &&
         size <= max_packet_size_;
}

void Forwarder::set_time(Time now) {
  // A process that was stopped must not spend the link time that passed meanwhile.
  earliest_ = now - scenario_.buffer;
  for (; !link_events_.empty() && options_.origin + link_events_.front().at <= now; link_events_.pop_front()) {
    const Change& change = link_events_.front();
    for (const LinkId link : scenario_.events[change.event].links) {
      if (const auto port = ports_.find(link); port != ports_.end()) {
        port->second.impair(scenario_.impairment(link, change.at));
      }
    }
  }
}

void Forwarder::sample_links(Time now) {
  const int64_t intervals = (now - options_.origin) / sample_interval_;
  for (auto& [port, meter] : meters_)
    output_.record(intervals - 1, meter.sample(*port, now, intervals * sample_interval_));
  next_sample_ = options_.origin + (intervals + 1) * sample_interval_;
}

void Forwarder::cross_link(Path& path, Packet* packet, Time now) {
  now = std::max(now, earliest_);
  const Hop& hop = path.hops[packet->hop++];
  const Passage passage = hop.port->offer(now, packet->size, path.dscp);
  if (passage.copies == 0) return pool_.release(packet);
  if (passage.corrupted) hop.port->corrupt(packet->bytes());
  if (passage.reordered) packet->more = false;
  if (passage.copies > 1) leave_link(path, pool_.copy_of(packet->bytes(), packet->ports, packet->hop, false), passage);
  leave_link(path, packet, passage);
}

void Forwarder::leave_link(Path& path, Packet* packet, const Passage& passage) {
  if (packet->hop == path.hops.size()) return coalesce(path, packet, passage.arrival);
  // The next part keeps a path's packets in the order sent, so a reordered one must wait here.
  if (path.hops[packet->hop].trunk != nullptr && !passage.reordered) return relay(path, packet, passage.arrival);
  on_links_.push({passage.arrival, order_++, &path, packet});
}

void Forwarder::coalesce(Path& path, Packet* packet, Time arrival) {
  Batch& batch = path.coalescing;
  if (batch.count > 0 && (packet->size > batch.first->size || packet->ports != batch.first->ports)) close_batch(path);
  if (batch.count++ == 0) {
    batch.first = packet;
    batch.number = ++order_;
    if (packet->more)
      coalescing_.push_back({arrival + scenario_.buffer / kCoalescingWaitsPerBuffer, batch.number, &path});
  } else {
    batch.last->next = packet;
  }
  batch.last = packet;
  batch.due = arrival;
  const size_t stride = batch.first->size;
  const bool is_full = batch.count == kMaxBatchDatagrams || (batch.count + 1) * stride > kMaxBatchBytes;
  if (!packet->more || packet->size < stride || is_full) close_batch(path);
}

void Forwarder::close_batch(Path& path) {
  arriving_.push({path.coalescing.due, order_++, &path, path.coalescing.first});
  path.coalescing = {};
}

Time Forwarder::close_stale_batches(Time now) {
  for (; !coalescing_.empty(); coalescing_.pop_front()) {
    const Timed& wait = coalescing_.front();
    if (wait.path->coalescing.number != wait.order) continue;
    if (wait.due > now) return wait.due;
    close_batch(*wait.path);
  }
  return kNever;
}

void Forwarder::deliver_due(Time now) {
  const auto is_due = [&] { return !arriving_.empty() && arriving_.top().due <= now; };
  while (is_due()) {
    for (; deliveries_.size() < kDeliveriesAtOnce && is_due(); arriving_.pop()) {
      const Timed& batch = arriving_.top();
      const size_t first = pieces_.size();
      // A released packet keeps its bytes until the pool is next asked for one.
      for (Packet* packet = batch.packet; packet != nullptr; pool_.release(std::exchange(packet, packet->next))) {
        pieces_.push_back({packet->bytes().data(), packet->size});
      }
      const auto datagrams = std::span(pieces_).subspan(first);
      deliveries_.push_back({batch.path->source, batch.path->target, batch.packet->ports, datagrams,
                             datagrams.front().iov_len, batch.due, static_cast<int>(batch.path->hops.size()) - 1});
    }
    output_.deliver(deliveries_);
    deliveries_.clear();
    pieces_.clear();
  }
}

void Forwarder::relay(Path& path, Packet* packet, Time arrival) {
  Trunk& trunk = *path.hops[packet->hop].trunk;
  if (trunk.limit == 0) trunk.limit = output_.bundle_limit(trunk.part);
  if (!trunk.bundle.empty() && trunk.bundle.length_with(packet->size) > trunk.limit) send_bundle(trunk);
  if (trunk.bundle.empty()) trunk.base = trunk.due = arrival;
  if (!std::exchange(trunk.is_pending, true)) pending_.push_back(&trunk);
  trunk.due = std::min(trunk.due, arrival);
  trunk.bundle.add({arrival - trunk.base,
                    {path.source, path.target, packet->ports, path.dscp},
                    packet->size,
                    packet->hop,
                    packet->more},
                   packet->bytes());
  pool_.release(packet);
}

void Forwarder::send_bundle(Trunk& trunk) {
  const Time sent = output_.now();
  output_.relay(trunk.part, trunk.bundle.finish({options_.run, sent - trunk.base, sent}));
}

Time Forwarder::send_due_bundles(Time horizon) {
  Time next = kNever;
  for (Trunk* trunk : pending_) {
    trunk->is_pending = trunk->due > horizon;
    trunk->is_pending ? void(next = std::min(next, trunk->due)) : send_bundle(*trunk);
  }
  std::erase_if(pending_, [](const Trunk* trunk) { return !trunk->is_pending; });
  return next;
}

}  // namespace taketurns
