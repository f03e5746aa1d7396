#include "switch/switch_process.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/prctl.h>

#include <array>

#include "sockets/route.h"
#include "switch/addresses.h"

namespace taketurns {
namespace {

/// In real time. A wake-up costs about this much anyway.
constexpr Duration kMinRound = std::chrono::microseconds(20);
/// Bounds the reading, so that a flood cannot keep a round from sending.
constexpr size_t kMaxBatchesPerRound = 256;
/// On a path with a smaller MTU the kernel fragments the bundle, which is still cheaper than a call for each packet.
constexpr size_t kMinBundleLimit = 16'000;
constexpr size_t kIpv6UdpHeaderSize = 48;

ForwardingSocket open_trunk(const Address& address) {
  ForwardingSocket::Options options;
  options.remember_reply_sources = false;
  ForwardingSocket socket(address, options);
  // Either fails harmlessly on a socket of the other family.
  const int fragment = IP_PMTUDISC_WANT;
  ::setsockopt(socket.descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, &fragment, sizeof fragment);
  ::setsockopt(socket.descriptor(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, &fragment, sizeof fragment);
  return socket;
}

// What a scripted pause has held up says nothing about the machine. It leaves as the pause ends, by another host's
// clock, and the backlog takes a part of the pause's length to clear.
bool is_backlog_of(const Event& pause, Duration due, Duration sent) {
  constexpr int kPausePerCatchUp = 5;
  const Duration end = pause.until.value();
  return due >= pause.at && sent - due > end - sent && due - end < (end - pause.at) / kPausePerCatchUp;
}

}  // namespace

SwitchSockets::SwitchSockets(const Address& trunk_address)
    : edge(open_edge_socket()), trunk(open_trunk(trunk_address)) {}

SwitchProcess::SwitchProcess(const Scenario& scenario, const SwitchSetup& setup, SwitchSockets& sockets,
                             SwitchCounters& counters)
    : scenario_(scenario),
      setup_(setup),
      clock_(setup.slow),
      sockets_(sockets),
      edges_(sockets.edge),
      slots_(setup.worker_port),
      counters_(counters),
      trunk_count_(scenario.trunk_count()),
      quantum_(std::max(scenario.buffer / kRoundsPerBuffer, from_seconds(to_seconds(kMinRound) / setup.slow))),
      forwarder_(scenario, {setup.part, setup.owners, setup.run, setup.origin, quantum_}, *this),
      buffer_(ForwardingSocket::kMaxAtOnce * ForwardingSocket::kReceiveBufferSize) {
  for (const Worker& worker : scenario.workers) has_workers_ |= setup.owners[worker.uplink] == setup.part;
  for (size_t part = 0; part < setup.trunks.size(); ++part) part_at_.emplace(setup.trunks[part], part);
  for (const Event& event : scenario.events) {
    if (event.action == Action::pause && event.until && !event.switches.empty()) switch_pauses_.push_back(&event);
  }
  setup_.neighbours.receive([](ByteSpan /*stale*/) {});
  for (ForwardingSocket* socket : {&sockets.edge, &sockets.trunk}) {
    while (socket->receive(buffer_)) {
    }
  }
  overflows_seen_ = overflows();
}

void SwitchProcess::run() {
  ::prctl(PR_SET_TIMERSLACK, 1);
  for (Time next_count = now();;) {
    const Time began = now();
    const Time due = serve();
    if (began >= next_count) {
      const uint64_t dropped = overflows();
      counters_.overflowed += dropped - std::exchange(overflows_seen_, dropped);
      next_count = began + std::chrono::milliseconds(100);
    }
    // When busy, sleep through arrivals: the kernel stamps them, and their senders are spared waking this process.
    const bool is_busy = due <= began + quantum_ || batches_read_ > 2;
    wait(is_busy ? began + quantum_ : due, !is_busy);
  }
}

size_t SwitchProcess::read(ForwardingSocket& socket, const auto& take) {
  std::array<ReceivedBatch, ForwardingSocket::kMaxAtOnce> slots;
  size_t count = 0;
  for (bool has_more = true; has_more && count < kMaxBatchesPerRound;) {
    const std::span<ReceivedBatch> batches = socket.receive_many(buffer_, slots);
    for (const ReceivedBatch& batch : batches) take(batch, clock_.from_real(batch.arrived));
    count += batches.size();
    has_more = batches.size() == slots.size();
  }
  return count;
}

Time SwitchProcess::serve() {
  forwarder_.set_time(now());
  batches_read_ = setup_.neighbours.receive([this](ByteSpan bundle) { forwarder_.from_switch(bundle, std::nullopt); });
  if (!setup_.trunks.empty()) {
    batches_read_ += read(sockets_.trunk, [this](const ReceivedBatch& batch, Time arrived) {
      // A NIC's GRO may have joined bundles of one size.
      for (size_t start = 0; start < batch.datagrams.size(); start += batch.stride) {
        const ByteSpan rest = batch.datagrams.subspan(start);
        take_bundle(batch.from, rest.first(std::min(batch.stride, rest.size())), arrived);
      }
    });
  }
  if (has_workers_) batches_read_ += read_workers();
  return forwarder_.poll(now());
}

// A worker's link must get its packets in the order sent, whichever sockets they reached. Only replies reach the other
// slots, and those are small, so they are set aside and then merged with what reached the listening one.
size_t SwitchProcess::read_workers() {
  size_t count = 0;
  for (const PortSlot slot : edges_.readable_others()) {
    count += read(edges_.at(slot), [&](const ReceivedBatch& batch, Time arrived) {
      replies_.push_back({headers_of(batch, slot), reply_bytes_.size(), batch.datagrams.size(), batch.stride, arrived});
      reply_bytes_.insert(reply_bytes_.end(), batch.datagrams.begin(), batch.datagrams.end());
    });
  }
  std::ranges::sort(replies_, {}, [](const Reply& reply) { return std::pair(reply.arrived, reply.offset); });
  auto next = replies_.begin();
  const auto take_replies_until = [&](Time time) {
    for (; next != replies_.end() && next->arrived <= time; ++next) {
      const ByteSpan datagrams = ByteSpan(reply_bytes_).subspan(next->offset, next->size);
      forwarder_.from_worker(next->headers, datagrams, next->stride, next->arrived);
    }
  };
  count += read(sockets_.edge, [&](const ReceivedBatch& batch, Time arrived) {
    take_replies_until(arrived);
    forwarder_.from_worker(headers_of(batch, kListeningSlot), batch.datagrams, batch.stride, arrived);
  });
  take_replies_until(kNever);
  replies_.clear();
  reply_bytes_.clear();
  return count;
}

Headers SwitchProcess::headers_of(const ReceivedBatch& batch, PortSlot target) {
  const WorkerId source = worker_at(batch.from.host);
  const PortSlot slot = source < scenario_.workers.size() ? slots_.slot_of(source, batch.from.port) : kListeningSlot;
  return {source, worker_at(batch.to), {slot, target}, static_cast<uint8_t>(batch.dscp)};
}

void SwitchProcess::take_bundle(const Address& from, ByteSpan datagram, Time arrived) {
  const auto part = part_at_.find(from);
  if (part == part_at_.end()) return;
  const std::optional<ByteSpan> bundle = tags_.accept(part->second, datagram);
  if (!bundle) return;
  const auto header = forwarder_.from_switch(*bundle, arrived);
  if (!header) return;
  const Duration took = arrived - header->sent;
  auto& [min_transit, as_of] = min_transit_.try_emplace(from, took, arrived).first->second;
  min_transit = std::min(took, min_transit + (arrived - std::exchange(as_of, arrived)) / kTimePerDrift);
  counters_.transit.add(took - min_transit);
}

Time SwitchProcess::now() { return clock_.now(); }

Duration SwitchProcess::real_time_played() const {
  return std::chrono::steady_clock::now() - clock_.to_real(setup_.origin);
}

void SwitchProcess::deliver(std::span<const ForwardedBatch> deliveries) {
  for (size_t index = 0; index < deliveries.size(); ++index) {
    const auto& [source, target, ports, datagrams, stride, due, switches] = deliveries[index];
    if (const std::optional<uint16_t> port = slots_.port_of(target, ports.target)) {
      outgoing_.push_back({worker_address(source, 0).host, worker_address(target, *port), datagrams, stride, switches});
      counters_.delivered += datagrams.size();
    }
    if (index + 1 < deliveries.size() && deliveries[index + 1].ports.source == ports.source) continue;
    edges_.at(ports.source).send_many(outgoing_);
    outgoing_.clear();
  }
  const Time sent = now();
  for (const ForwardedBatch& delivery : deliveries) {
    const auto held_it_up = [&](const Event* pause) {
      return is_backlog_of(*pause, delivery.due - setup_.origin, sent - setup_.origin);
    };
    if (std::ranges::none_of(switch_pauses_, held_it_up)) counters_.lateness.add(sent - delivery.due);
  }
}

void SwitchProcess::relay(PartId part, ByteSpan bundle) {
  if (setup_.neighbours.reaches(part)) return setup_.neighbours.send(part, bundle);
  const ByteSpan datagram = tags_.tag(part, bundle, real_time_played());
  sockets_.trunk.send(setup_.trunks[part], datagram, datagram.size());
}

size_t SwitchProcess::bundle_limit(PartId part) {
  if (setup_.neighbours.reaches(part)) return kMaxBatchBytes;
  const auto route = find_route(setup_.trunks[part]);
  const size_t unfragmented = route ? static_cast<size_t>(route->mtu.count()) - kIpv6UdpHeaderSize : 0;
  return std::clamp(unfragmented, kMinBundleLimit, kMaxBatchBytes) - TaggedChannel::kOverhead;
}

void SwitchProcess::record(size_t interval, const LinkSample& sample) {
  const size_t index = interval * trunk_count_ + sample.link;
  if (index < setup_.link_samples.size()) setup_.link_samples[index] = sample;
}

void SwitchProcess::wait(Time until, bool wake_for_input) {
  const Duration left = clock_.to_real(until) - std::chrono::steady_clock::now();
  if (left <= Duration::zero()) return;
  const timespec timeout{left / std::chrono::seconds(1), (left % std::chrono::seconds(1)).count()};
  if (!wake_for_input) return void(::ppoll(nullptr, 0, &timeout, nullptr));
  std::array<pollfd, 4> inputs{{{setup_.neighbours.wakeup_fd(), POLLIN},
                                {setup_.trunks.empty() ? -1 : sockets_.trunk.descriptor(), POLLIN},
                                {has_workers_ ? sockets_.edge.descriptor() : -1, POLLIN},
                                {edges_.others(), POLLIN}}};
  if (setup_.neighbours.listen()) ::ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
  setup_.neighbours.stop_listening(inputs.front().revents != 0);
}

uint64_t SwitchProcess::overflows() const {
  return edges_.overflows() + sockets_.trunk.overflows() + setup_.neighbours.overflows();
}

}  // namespace taketurns
