#include "kernel/link_model.h"

#include "kernel/link_shaper.h"

namespace taketurns::kernel {
namespace {

// Linux holds TCP back once about this much waits for the NIC, and drops none of it. It cannot see the model's queue.
constexpr Duration kTcpHostQueue = std::chrono::milliseconds(2);

Port make_port(const Scenario& scenario, LinkId link) {
  const Node from = scenario.links[link].from;
  if (!from.is_worker || !is_tcp(scenario.jobs[scenario.workers[from.id].job].policy)) return scenario.make_port(link);
  return {scenario.links[link].rate, scenario.buffer + kTcpHostQueue, scenario.delay_of(link),
          Random(scenario.seed).branch("port", link)};
}

}  // namespace

LinkModel::LinkModel(const Scenario& scenario) : scenario_(scenario), changes_(scenario.changes()) {
  for (const Link& link : scenario.links) {
    LinkState& state = links_.emplace_back(LinkState{make_port(scenario, links_.size())});
    if (!scenario.class_weights.empty() && !link.from.is_worker && !link.policer) {
      state.classes.emplace(scenario.class_weights, scenario.mtu);
    }
  }
}

void LinkModel::add(const Batch& batch, Time sent) {
  if (unused_.empty()) unused_.push_back(&batches_.emplace_back());
  *unused_.back() = {batch, 0, sent};
  schedule(sent, unused_.back());
  unused_.pop_back();
}

std::optional<LinkModel::Outcome> LinkModel::next(Time now) {
  while (!steps_.empty() && steps_.top().time <= now) {
    const auto [time, order, batch, link] = steps_.top();
    steps_.pop();
    apply_changes(time);
    const bool has_arrived = batch != nullptr && batch->hop == batch->route->size();
    if (Transit* ended = has_arrived ? batch : batch != nullptr ? enqueue(*batch, time) : serve_classes(link, time)) {
      unused_.push_back(ended);
      return Outcome{ended->id, time, has_arrived};
    }
  }
  return std::nullopt;
}

void LinkModel::apply_changes(Time now) {
  const size_t before = changes_applied_;
  while (changes_applied_ < changes_.size() && Time(changes_[changes_applied_].at) <= now) ++changes_applied_;
  for (LinkId link = 0; changes_applied_ > before && link < links_.size(); ++link) {
    port(link).impair(impairment_or_outage(scenario_, link, now.time_since_epoch()));
  }
}

LinkModel::Transit* LinkModel::enqueue(Transit& batch, Time now) {
  const LinkId link = (*batch.route)[batch.hop++];
  auto& [port, classes] = links_[link];
  if (!classes) return transmit(batch, port, now);
  if (!port.admits(classes->waiting(batch.dscp))) return &batch;
  if (classes->empty()) schedule(now + port.backlog(now), nullptr, link);
  classes->push(batch, batch.dscp, batch.size);
  return nullptr;
}

LinkModel::Transit* LinkModel::serve_classes(LinkId link, Time now) {
  auto& [port, classes] = links_[link];
  Transit* const dropped = transmit(classes->pop(), port, now);
  if (!classes->empty()) schedule(now + port.backlog(now), nullptr, link);
  return dropped;
}

LinkModel::Transit* LinkModel::transmit(Transit& batch, Port& port, Time now) {
  const Passage passage = port.offer(now, batch.size.count() - kIpUdpHeaderSize, batch.dscp);
  if (passage.copies == 0) return &batch;
  const Bytes packet = std::min(batch.size, scenario_.mtu);
  const Time first_packet_at = std::max(passage.arrival - (batch.size - packet) / port.rate(), now + port.delay());
  batch.last_packet_at = std::max(passage.arrival, batch.last_packet_at + packet / port.rate() + port.delay());
  schedule(batch.hop < batch.route->size() ? first_packet_at : batch.last_packet_at, &batch);
  return nullptr;
}

}  // namespace taketurns::kernel
