#include "central/fluid_links.h"

#include "wire/packet.h"

namespace taketurns::central {
namespace {

/// What a full link still has spare, so that nothing divides by zero.
constexpr double kTrickle = 1e-4;

}  // namespace

FluidLinks::FluidLinks(const Scenario& scenario)
    : scenario_(scenario), changes_(scenario.changes()), needed_(scenario.links.size()), max_min_(scenario.links) {
  for (LinkId link = 0; link < scenario.links.size(); ++link) capacity_.push_back(payload_rate(link, {}));
}

// A job waits out an outage of its fixed routes. On its other paths the model does not go round one, but ignores it.
double FluidLinks::payload_rate(LinkId link, Duration time) const {
  const Rate rate = scenario_.impairment(link, time).rate.value_or(scenario_.links[link].rate);
  return rate.bytes_per_second() * ((scenario_.mtu - Bytes(kIpUdpHeaderSize + kDataOverhead)) / scenario_.mtu);
}

void FluidLinks::set_time(Duration time) {
  for (; next_change_ < changes_.size() && changes_[next_change_].at <= time; ++next_change_) {
    for (const LinkId link : scenario_.events[changes_[next_change_].event].links) {
      capacity_[link] = payload_rate(link, time);
    }
  }
}

void FluidLinks::end_together(std::span<Transfer> transfers, TimeStep step) {
  for (const Transfer& transfer : transfers) {
    for (const auto [link, part] : *transfer.links) needed_[link] += part * transfer.left;
  }
  double seconds = 0;
  for (const Transfer& transfer : transfers) {
    for (const auto [link, part] : *transfer.links) {
      if (needed_[link] == 0) continue;
      seconds = std::max(seconds, std::exchange(needed_[link], 0) / spare_[link]);
    }
  }
  for (Transfer& transfer : transfers) {
    transfer.rate = {};
    if (transfer.is_active(step)) grant(transfer, Rate::bytes_per_second(transfer.left / seconds));
  }
}

void FluidLinks::share_fairly(std::span<Transfer* const> transfers) {
  flows_.clear();
  for (const Transfer* transfer : transfers) {
    flows_.push_back(transfer->links);
    for (const auto [link, part] : *transfer->links) max_min_.set_rate(link, Rate::bytes_per_second(spare_[link]));
  }
  const std::vector<Rate>& rates = max_min_.share(flows_);
  for (size_t index = 0; index < transfers.size(); ++index) grant(*transfers[index], rates[index]);
}

void FluidLinks::grant(Transfer& transfer, Rate rate) {
  transfer.rate = transfer.rate + rate;
  for (const auto [link, part] : *transfer.links)
    spare_[link] = std::max(spare_[link] - rate.bytes_per_second() * part, kTrickle);
}

}  // namespace taketurns::central
