#include "doctor/packet_checks.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr int kLossesToConclude = 5;
constexpr int kMaxAttempts = 12;
constexpr Duration kCompanionTimeout = 500ms;
constexpr Duration kReorderWindow = 2ms;
constexpr Bytes kSmallestMtu{128};
constexpr int kBatchSize = 4;

/// The path was silent, so the check has no result.
struct PathFailed {};

/// Returns the echo of the last of these packets, or nothing if they vanish. A plain companion follows each attempt on
/// the same path, and only an attempt whose companion is answered counts. So an outage or a late peer is not taken for
/// a black hole.
std::optional<Echo> try_packets(Conversation& conversation, const SendOptions& packets) {
  Link& link = conversation.link();
  std::vector<PacketNumber> tried;
  std::optional<Echo> echo;
  int losses = 0;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    tried.push_back(link.send(Probe{packets.port}, packets) + packets.count - 1);
    const PacketNumber companion = link.send(Probe{packets.port}, {.port = packets.port});
    const auto take_echo = [&](const Incoming& incoming) {
      const auto* answer = std::get_if<Echo>(&incoming.message);
      if (answer != nullptr && std::ranges::count(tried, incoming.envelope.request) > 0) echo = *answer;
      return echo || incoming.envelope.request == companion;
    };
    if (!conversation.wait(now() + kCompanionTimeout, take_echo)) continue;
    if (!echo) conversation.wait(now() + kReorderWindow, take_echo);
    if (echo || ++losses == kLossesToConclude) return echo;
  }
  throw PathFailed{};
}

template <class Check>
auto unless_path_fails(const Check& check) -> std::optional<decltype(check())> {
  try {
    return check();
  } catch (const PathFailed&) {
    return std::nullopt;
  }
}

// A UdpSocket falls back to single datagrams in silence, so this counts its system calls. The peer ignores the bytes.
bool kernel_accepts_batch(Link& link, size_t stride) {
  int calls = 0;
  UdpSocket::Options options;
  options.send_message = [&calls](int socket, const msghdr* message, int flags) {
    ++calls;
    return sendmsg(socket, message, flags);
  };
  UdpSocket socket(link.network().socket().address().with_port(0), options);
  socket.send(link.peer(), std::vector<std::byte>(kBatchSize * stride), stride, {link.interface()});
  return calls == 1;
}

}  // namespace

std::vector<WorkingPort> ports_that_pass(Conversation& conversation, std::vector<WorkingPort> ports, int dscp) {
  for (WorkingPort& port : ports) port.dscp = dscp;
  std::erase_if(ports, [&](const WorkingPort& port) {
    // Among so many ports, heavy random loss would now and then fail one try.
    const SendOptions marked{.port = port.index, .dscp = dscp};
    const auto vanishes = [&] { return !try_packets(conversation, marked) && !try_packets(conversation, marked); };
    return dscp != 0 && unless_path_fails(vanishes).value_or(false);
  });
  return ports;
}

std::optional<Mtu> measure_mtu(Conversation& conversation, const std::vector<WorkingPort>& ports) {
  Link& link = conversation.link();
  const auto route_mtu = [&] { return link.network().mtu_toward(link.peer()); };
  const auto passes = [&](const WorkingPort& port, Bytes size) {
    return try_packets(conversation, {.port = port.index, .size = size, .dscp = port.dscp}).has_value();
  };
  return unless_path_fails([&] {
    Mtu mtu{.interface = route_mtu(), .reported = route_mtu()};
    std::vector<WorkingPort> narrow;
    for (size_t next = 0; next < ports.size(); ++next) {
      const WorkingPort& port = ports[next];
      if (passes(port, mtu.reported)) continue;
      if (route_mtu() < mtu.reported) {  // ICMP has named a smaller size, so the search starts again from there.
        mtu.reported = route_mtu();
        narrow.clear();
        next = -1;
      } else {
        narrow.push_back(port);
      }
    }
    mtu.narrow_ports = static_cast<int>(narrow.size());
    mtu.passes = mtu.reported;
    for (const WorkingPort& port : narrow) {
      if (passes(port, mtu.passes)) continue;
      Bytes too_large = std::exchange(mtu.passes, kSmallestMtu);
      while (too_large - mtu.passes > Bytes(1)) {
        const Bytes middle = (mtu.passes + too_large) * 0.5;
        (passes(port, middle) ? mtu.passes : too_large) = middle;
      }
    }
    return mtu;
  });
}

std::optional<Batches> check_batches(Conversation& conversation, const std::vector<WorkingPort>& ports,
                                     Bytes packet_size) {
  Link& link = conversation.link();
  // Among so many ports, heavy random loss would now and then fail one try.
  const auto arrives = [&](const WorkingPort& port) {
    const SendOptions batch{.port = port.index, .size = packet_size, .count = kBatchSize, .dscp = port.dscp};
    return try_packets(conversation, batch) || try_packets(conversation, batch);
  };
  return unless_path_fails([&] {
    return Batches{.accepted = kernel_accepts_batch(link, packet_size.count() - network_overhead(link.peer())),
                   .arrive = std::ranges::all_of(ports, arrives)};
  });
}

}  // namespace taketurns::doctor
