#include "switch/edge_ports.h"

#include <sys/epoll.h>

#include <algorithm>

namespace taketurns {

PortSlot PortSlots::slot_of(WorkerId worker, uint16_t port) {
  if (port == listening_port_) return kListeningSlot;
  Table& table = tables_[worker];
  auto slot = std::ranges::find(table.ports, port) - table.ports.begin();
  if (slot == kPortSlots) {
    slot = std::min_element(table.last_use.begin() + 1, table.last_use.end()) - table.last_use.begin();
    table.ports[slot] = port;
  }
  table.last_use[slot] = ++uses_;
  return static_cast<PortSlot>(slot);
}

std::optional<uint16_t> PortSlots::port_of(WorkerId worker, PortSlot slot) const {
  if (slot == kListeningSlot) return listening_port_;
  const auto table = tables_.find(worker);
  if (table == tables_.end() || table->second.ports[slot] == 0) return std::nullopt;
  return table->second.ports[slot];
}

ForwardingSocket open_edge_socket() {
  ForwardingSocket::Options options;
  options.device = "lo";
  options.reads_dscp = true;
  options.remember_reply_sources = false;
  return {Address::ipv4(0, 0), options};
}

EdgeSockets::EdgeSockets(ForwardingSocket& listening)
    : listening_(listening), epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")) {}

ForwardingSocket& EdgeSockets::at(PortSlot slot) {
  if (slot == kListeningSlot) return listening_;
  if (!sockets_[slot]) {
    sockets_[slot] = std::make_unique<ForwardingSocket>(open_edge_socket());
    sockets_[slot]->join(listening_);
    epoll_event event{.events = EPOLLIN, .data = {.u32 = slot}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets_[slot]->descriptor(), &event), "cannot watch a socket");
    has_others_ = true;
  }
  return *sockets_[slot];
}

std::span<const PortSlot> EdgeSockets::readable_others() {
  std::array<epoll_event, kPortSlots - 1> events;
  const int count = has_others_ ? std::max(epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0) : 0;
  for (int index = 0; index < count; ++index) readable_[index] = static_cast<PortSlot>(events[index].data.u32);
  return std::span(readable_).first(count);
}

uint64_t EdgeSockets::overflows() const {
  uint64_t total = listening_.overflows();
  for (const std::unique_ptr<ForwardingSocket>& socket : sockets_) total += socket ? socket->overflows() : 0;
  return total;
}

}  // namespace taketurns
