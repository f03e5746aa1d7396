#include "kernel/delay_line.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/prctl.h>

#include <array>

#include "sockets/socket_address.h"

namespace taketurns::kernel {
namespace {

/// A virtio_net_hdr precedes each frame, so that a segmented batch stays whole. Its header file is not valid C++.
constexpr size_t kOffloadHeader = 10;
constexpr size_t kMaxFrame = kOffloadHeader + ETH_HLEN + 65'535;
constexpr int kSocketBuffer = 32 << 20;
constexpr int kFramesAtOnce = 64;

/// The socket receives only frames addressed to another host, and none if `protocol` is zero.
Descriptor open_packet_socket(const CableEnd& end, uint16_t protocol) {
  end.space.enter();
  Descriptor socket(checked(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                            "the kernel fabric needs packet sockets to play a delay"));
  std::array<sock_filter, 4> filter{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OTHERHOST, 0, 1), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  if (!set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()}) ||
      !set_option(socket, SOL_PACKET, PACKET_VNET_HDR, 1) || !set_option(socket, SOL_PACKET, PACKET_QDISC_BYPASS, 1)) {
    throw errno_error("cannot set up a packet socket");
  }
  for (const auto& [forced, plain] : {std::pair(SO_RCVBUFFORCE, SO_RCVBUF), std::pair(SO_SNDBUFFORCE, SO_SNDBUF)}) {
    if (!set_option(socket, SOL_SOCKET, forced, kSocketBuffer)) set_option(socket, SOL_SOCKET, plain, kSocketBuffer);
  }
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(protocol),
                            .sll_ifindex = static_cast<int>(if_nametoindex(end.interface.c_str()))};
  checked(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "cannot bind a packet socket");
  return socket;
}

}  // namespace

DelayLine::DelayLine(const CableEnd& near, const CableEnd& far, std::function<Duration(Time)> delay_at)
    : out_(open_packet_socket(near, 0)), in_(open_packet_socket(far, ETH_P_ALL)), delay_at_(std::move(delay_at)) {}

Time DelayLine::serve(std::span<std::byte> buffer, TransportClock clock, FabricCounters& counters) {
  int count = 0;
  for (; count < kFramesAtOnce; ++count) {
    const ssize_t length = recv(in_.get(), buffer.data(), buffer.size(), 0);
    if (length < 0 && errno == EAGAIN) break;
    checked(length, "cannot read a batch from a packet socket; a delay on the kernel fabric needs Linux 6.2");
    buffer[kOffloadHeader + ETH_ALEN - 1] = std::byte{1};  // Makes kDelayLineAddress into kHardwareAddress.
    const Time now = clock.now();
    frames_.emplace_back(now + delay_at_(now), std::vector(buffer.begin(), buffer.begin() + length));
  }
  tpacket_stats since_last{};
  socklen_t size = sizeof since_last;
  if (count > 1) getsockopt(in_.get(), SOL_PACKET, PACKET_STATISTICS, &since_last, &size);
  counters.overflowed += since_last.tp_drops;
  for (; !frames_.empty(); frames_.pop_front()) {
    const auto& [due, frame] = frames_.front();
    if (due > clock.now()) return due;
    send(out_.get(), frame.data(), frame.size(), 0);
    counters.lateness.add(clock.now() - due);
    ++counters.delivered;
  }
  return kNever;
}

void DelayLine::run(std::vector<DelayLine>& lines, TransportClock clock, FabricCounters& counters) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<pollfd> inputs;
  inputs.reserve(lines.size());
  for (const DelayLine& line : lines) inputs.push_back({line.in_.get(), POLLIN});
  for (std::vector<std::byte> buffer(kMaxFrame);;) {
    Time next = kNever;
    for (DelayLine& line : lines) next = std::min(next, line.serve(buffer, clock, counters));
    const Duration left = std::clamp<Duration>(clock.to_real(next) - std::chrono::steady_clock::now(), {},
                                               std::chrono::milliseconds(500));
    const timespec timeout{0, left.count()};
    ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
  }
}

}  // namespace taketurns::kernel
