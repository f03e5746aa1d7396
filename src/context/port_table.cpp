#include "context/port_table.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr int kUsualPorts = 32;
constexpr PortIndex kSparePort = 1;
// Each new port makes new entries in firewalls, which keep the old ones for a while.
constexpr Duration kReplacementInterval = 1s;
constexpr Duration kBetweenHeartbeats = 250ms;
constexpr Duration kSweepInterval = 60s;
// A firewall forgets an unused pair after about half a minute, and a flow is counted for up to two of these periods.
constexpr Duration kCensusPeriod = 15s;

int wanted_ports(const Settings& settings) {
  if (settings.paths > 0) return settings.paths;
  return settings.policy == Policy::mltcp ? 1 : kUsualPorts;
}

}  // namespace

PortTable::PortTable(Network& network, Clock& clock, EventLog& events, const Settings& settings)
    : network_(network),
      clock_(clock),
      events_(events),
      size_(std::clamp(network.port_limit(), 1, wanted_ports(settings))),
      ports_(std::max(size_, kSparePort + 1)),
      sweep_(clock, [this] { sweep(); }) {}

std::optional<PortIndex> PortTable::spare_toward(const Address& peer) const {
  const bool is_needed = size_ == 1 && network_.needs_other_port(peer);
  return is_needed ? std::optional(kSparePort) : std::nullopt;
}

int PortTable::Census::count(uint32_t& counted_in, Time now) {
  if (now >= period_ends_) {
    flows_before_ = now - kCensusPeriod < period_ends_ ? flows_ : 0;
    flows_ = 0;
    period_ends_ = now + kCensusPeriod;
    ++period_;
  }
  if (std::exchange(counted_in, period_) != period_) ++flows_;
  return std::max(flows_, flows_before_);
}

void PortTable::on_sent(PortIndex port) {
  ports_[port].was_used = true;
  if (port == kListeningPort || std::exchange(ports_[port].is_open, true)) return;
  sweep_.set_by(clock_.now() + kSweepInterval);
  if (!network_.port_shortage().empty() && !std::exchange(has_told_of_shortage_, true))
    events_.record(LogLevel::warning, EventKind::paths, {}, [&] { return std::string(network_.port_shortage()); });
}

void PortTable::on_reply(PortIndex port) { ports_[port].last_reply = clock_.now(); }

void PortTable::replace_if_useless(PortIndex port) {
  if (ports_[port].last_reply < clock_.now() - kReplacementInterval)
    replace(port, last_replacement_, kReplacementInterval);
}

void PortTable::replace_in_silence(PortIndex port) {
  const Time now = clock_.now();
  const auto works_now = [&](const Port& each) { return each.last_reply >= now - kBetweenHeartbeats; };
  const bool serves_others = flows_ > 1 && ports_[port].last_reply >= now - kReplacementInterval;
  const bool can_be_spared = port == size_ - 1 && std::any_of(ports_.begin(), ports_.begin() + port, works_now);
  if (!ports_[port].is_open || (serves_others && !can_be_spared)) return;
  const Time repaid_at = std::max(searches_repaid_at_, now) + kReplacementInterval;
  if (repaid_at > now + (kUsualPorts - size_) * kReplacementInterval) return revisit(port);
  searches_repaid_at_ = repaid_at;
  close(port);
}

// It takes the last of the ports that serve no flow, since one that does may be the only way to that flow's peer.
PortIndex PortTable::fresh_port(Duration max_age) {
  auto port = static_cast<PortIndex>(size() - 1);
  while (port != kListeningPort && ports_[port].last_reply >= clock_.now() - kReplacementInterval) --port;
  if (port == kListeningPort) port = static_cast<PortIndex>(size() - 1);
  replace(port, last_fresh_port_, max_age);
  return port;
}

void PortTable::replace(PortIndex port, Time& last_done, Duration interval) {
  if (!ports_[port].is_open || last_done > clock_.now() - interval) return;
  last_done = clock_.now();
  close(port);
}

// Numbers that were tried during a cut may work after it, and make no new entries in firewalls.
void PortTable::revisit(PortIndex port) {
  const int among = kUsualPorts / size_;
  if (among < 2) return;
  network_.revisit_port(port, among);
  ports_[port] = {.generation = ports_[port].generation + 1};
}

void PortTable::close(PortIndex port) {
  network_.close_port(port);
  ports_[port] = {.generation = ports_[port].generation + 1};
}

void PortTable::sweep() {
  for (size_t index = 0; index < ports_.size(); ++index) {
    Port& port = ports_[index];
    if (port.is_open && !std::exchange(port.was_used, false)) close(static_cast<PortIndex>(index));
    if (port.is_open) sweep_.set(clock_.now() + kSweepInterval);
  }
}

}  // namespace taketurns
