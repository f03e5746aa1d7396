#include "sockets/source_ports.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

constexpr Duration kReopenDelay = std::chrono::seconds(1);
// A flow needs a few ports to get round a dead path, so these may take the last descriptors.
constexpr int kVitalSockets = 6;
constexpr int kDataReadsInARow = 8;
// Replies come first. But after this many in a row, the listening socket has as many reads.
constexpr int kRepliesInARow = 64;

int size_of(const PortRange& range) { return range.last - range.first + 1; }

int limit_for(const PortRange& range) {
  if (range.first > range.last || (range.first == 0 && range.last != 0) || range.endpoints < 1) {
    throw Error(ErrorCode::invalid_argument,
                "a port range must run upward from a port above 0, and be shared by at least one endpoint");
  }
  return range.first == 0 ? kMaxPaths : std::clamp(size_of(range) / range.endpoints, 1, kMaxPaths);
}

/// The lowest quarter of a range is left for listening ports, since an endpoint cannot start without one.
uint16_t first_source_port(const PortRange& range) { return range.first + (size_of(range) + 3) / 4; }

UdpSocket::Options options_with(const PortRange& ports, bool any_family = false) {
  UdpSocket::Options options;
  options.any_family = any_family;
  options.may_fragment = false;
  options.is_private = true;
  options.ports = ports;
  return options;
}

}  // namespace

SourcePorts::SourcePorts(const Address& listen, const PortRange& range, bool any_family)
    : range_(range),
      limit_(limit_for(range)),
      any_family_(any_family),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")) {
  sockets_[kListeningPort] = open_listening(listen);
}

std::unique_ptr<UdpSocket> SourcePorts::open_listening(const Address& listen) const {
  if (range_.first == 0) return std::make_unique<UdpSocket>(listen, options_with({}, any_family_));
  try {
    const PortRange lowest{range_.first, static_cast<uint16_t>(first_source_port(range_) - 1)};
    return std::make_unique<UdpSocket>(listen, options_with(lowest, any_family_));
  } catch (const Error&) {
    return std::make_unique<UdpSocket>(listen, options_with(range_, any_family_));
  }
}

// When the system chooses, every third port number is rejected. However many endpoints a host runs, those stay free for
// listening ports and for other programs.
std::unique_ptr<UdpSocket> SourcePorts::open_other(const Address& local, uint16_t avoided) const {
  constexpr int kTries = 12;
  const bool has_range = range_.first != 0;
  UdpSocket::Options options =
      options_with(has_range ? PortRange{first_source_port(range_), range_.last} : PortRange{});
  options.remember_reply_sources = false;
  options.is_optional = open_others_ >= kVitalSockets;
  options.has_optional_outlets = true;
  for (int tries = 1; tries <= kTries; ++tries) {
    auto socket = std::make_unique<UdpSocket>(local, options);
    const uint16_t number = socket->address().port;
    if (local.port != 0) return socket;
    if (has_range ? number != avoided || tries == kTries : number != avoided && number % 3 != 0) return socket;
  }
  throw Error(ErrorCode::system, "few ports are left, so widen net.ipv4.ip_local_port_range");
}

PortIndex SourcePorts::twin_at(const Address& source) {
  const Address local = source.with_port(listening().address().port);
  const auto known = std::ranges::find(twin_addresses_, local);
  const size_t index = known - twin_addresses_.begin();
  if (known == twin_addresses_.end() && index + 2 < kMaxPaths) twin_addresses_.push_back(local);
  return routed_twin(static_cast<PortIndex>(1 + index));
}

UdpSocket* SourcePorts::find(PortIndex port) {
  const size_t count = limit_ + (port > kMaxPaths ? twin_addresses_.size() : 0);
  if (size_t{port} % kMaxPaths >= count) return nullptr;
  if (!sockets_[port] && std::chrono::steady_clock::now() >= open_again_) open(port);
  return sockets_[port].get();
}

void SourcePorts::open(PortIndex port) {
  try {
    const Address local = port < kMaxPaths ? listening().address().with_port(0)
                          : limit_ == 1    ? twin_addresses_.at(port - routed_twin(1))
                                           : Address::ipv4(0, 0);
    std::unique_ptr<UdpSocket> socket;
    if (const uint16_t wanted = std::exchange(wanted_numbers_[port], 0); wanted != 0)
      despite_exceptions([&] { socket = open_other(local.with_port(wanted), 0); });
    if (!socket) socket = open_other(local, numbers_[port].oldest_among_last(1));
    numbers_[port].add(socket->address().port);
    socket->join(listening());
    epoll_event event{.events = EPOLLIN, .data = {.u32 = port}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket->descriptor(), &event), "cannot watch a socket");
    sockets_[port] = std::move(socket);
    ++open_others_;
  } catch (const Error& error) {
    despite_exceptions([&] {
      shortage_ = fmt::format("only {} source ports could be opened, so flows may use fewer paths: {}",
                              open_others_ + 1, error.what());
    });
    open_again_ = std::chrono::steady_clock::now() + kReopenDelay;
  }
}

void SourcePorts::close(PortIndex port) {
  if (port == kListeningPort || !sockets_[port]) return;
  // Closing alone would leave it in the epoll while a forked child has a copy.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, sockets_[port]->descriptor(), nullptr);
  sockets_[port].reset();
  --open_others_;
}

std::optional<ReceivedBatch> SourcePorts::receive(std::span<std::byte> buffer) {
  if (reads_owed_to_listening_ > 0) {
    std::optional<ReceivedBatch> batch = listening().receive(buffer);
    reads_owed_to_listening_ = batch ? reads_owed_to_listening_ - 1 : 0;
    if (batch) return batch;
  }
  if (std::optional<ReceivedBatch> reply = open_others_ > 0 ? receive_reply(buffer) : std::nullopt) {
    if (++replies_in_a_row_ == kRepliesInARow) reads_owed_to_listening_ = std::exchange(replies_in_a_row_, 0);
    return reply;
  }
  replies_in_a_row_ = 0;
  std::optional<ReceivedBatch> batch = listening().receive(buffer);
  reads_before_asking_ = batch && open_others_ > 0 ? reads_before_asking_ - 1 : 0;
  return batch;
}

std::optional<ReceivedBatch> SourcePorts::receive_at_others(std::span<std::byte> buffer) {
  reads_before_asking_ = 0;
  return open_others_ > 0 ? receive_reply(buffer) : std::nullopt;
}

// Each ready socket is read once. That keeps replies roughly in order of arrival, and spares each socket a read that
// finds nothing. If several were ready then more may wait, so epoll is asked again.
std::optional<ReceivedBatch> SourcePorts::receive_reply(std::span<std::byte> buffer) {
  if (next_ready_ == ready_count_ && reads_before_asking_ <= 0) {
    ready_count_ = std::max(epoll_wait(epoll_.get(), ready_.data(), ready_.size(), 0), 0);
    next_ready_ = 0;
    reads_before_asking_ = ready_count_ > 1 ? 0 : kDataReadsInARow;
  }
  while (next_ready_ < ready_count_) {
    const auto port = static_cast<PortIndex>(ready_[next_ready_++].data.u32);
    if (std::optional<ReceivedBatch> batch = sockets_[port] ? sockets_[port]->receive(buffer) : std::nullopt) {
      batch->port = limit_ == 1 ? 1 : port % kMaxPaths;
      return batch;
    }
  }
  return std::nullopt;
}

}  // namespace taketurns
