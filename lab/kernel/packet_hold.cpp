#include "kernel/packet_hold.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/ip.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/udp.h>
#include <netinet/tcp.h>

#include <array>

#include "sockets/netlink.h"

namespace taketurns::kernel {
namespace {

constexpr uint32_t kHeaderBytes = sizeof(iphdr) + sizeof(tcphdr);
constexpr size_t kMaxMessage = 256;
constexpr int kNetlinkBuffer = 32 << 20;
constexpr const char* kUnavailable = "polled links need netfilter's NFQUEUE; try --links tbf";

template <class Value>
struct alignas(NLA_ALIGNTO) Attribute {
  Attribute(uint16_t type, Value given) : header{NLA_HDRLEN + sizeof(Value), type}, value(given) {}

  nlattr header;
  Value value;
};

}  // namespace

void hold_packets_for(const NetworkNamespace& space, std::span<const std::string> interfaces) {
  std::string rules = "*filter\n";
  for (const std::string& name : interfaces) rules += fmt::format("-A FORWARD -o {} -j NFQUEUE\n", name);
  space.run("iptables-restore", rules + "COMMIT\n", "polled links need iptables and NFQUEUE, unlike --links tbf");
}

PacketHold::PacketHold(const NetworkNamespace& space) {
  space.enter();
  const int on = 1;
  stamped_ = Descriptor(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  checked(setsockopt(stamped_.get(), SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on), "cannot ask for timestamps");
  socket_ =
      Descriptor(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_NETFILTER), kUnavailable));
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {  // The second needs privilege.
    setsockopt(socket_.get(), SOL_SOCKET, option, &kNetlinkBuffer, sizeof kNetlinkBuffer);
  }
  checked(setsockopt(socket_.get(), SOL_NETLINK, NETLINK_NO_ENOBUFS, &on, sizeof on), kUnavailable);
  const uint32_t whole_batches = htonl(NFQA_CFG_F_GSO);
  add_request(NFQNL_MSG_CONFIG, Attribute(NFQA_CFG_CMD, nfqnl_msg_config_cmd{.command = NFQNL_CFG_CMD_BIND}),
              Attribute(NFQA_CFG_FLAGS, whole_batches), Attribute(NFQA_CFG_MASK, whole_batches),
              Attribute(NFQA_CFG_QUEUE_MAXLEN, htonl(INT32_MAX)),
              Attribute(NFQA_CFG_PARAMS, nfqnl_msg_config_params{htonl(kHeaderBytes), NFQNL_COPY_PACKET}));
  flush();
}

void PacketHold::add_request(int type, const auto&... attributes) {
  const auto append = [this](const auto& part) {
    const ByteSpan bytes = std::as_bytes(std::span(&part, 1));
    requests_.insert(requests_.end(), bytes.begin(), bytes.end());
  };
  append(nlmsghdr{.nlmsg_len = sizeof(nlmsghdr) + sizeof(nfgenmsg) + (sizeof attributes + ...),
                  .nlmsg_type = static_cast<uint16_t>(NFNL_SUBSYS_QUEUE << 8 | type),
                  .nlmsg_flags = NLM_F_REQUEST});
  append(nfgenmsg{});
  (append(attributes), ...);
  if (requests_.size() >= kBatchesAtOnce * kMaxMessage) flush();
}

void PacketHold::decide(uint32_t id, bool passes) {
  const nfqnl_msg_verdict_hdr verdict{htonl(passes ? NF_ACCEPT : NF_DROP), htonl(id)};
  add_request(NFQNL_MSG_VERDICT, Attribute(NFQA_VERDICT_HDR, verdict));
}

void PacketHold::flush() {
  if (requests_.empty()) return;
  checked(send(socket_.get(), requests_.data(), requests_.size(), 0), "cannot release held packets");
  requests_.clear();
}

std::span<const HeldBatch> PacketHold::take() {
  std::array<std::array<std::byte, kMaxMessage>, kBatchesAtOnce> buffers;
  std::array<iovec, kBatchesAtOnce> pieces;
  std::array<mmsghdr, kBatchesAtOnce> messages;
  for (size_t index = 0; index < kBatchesAtOnce; ++index) {
    pieces[index] = {buffers[index].data(), kMaxMessage};
    messages[index] = {.msg_hdr = {.msg_iov = &pieces[index], .msg_iovlen = 1}};
  }
  taken_.clear();
  const int count = recvmmsg(socket_.get(), messages.data(), messages.size(), 0, nullptr);
  if (count < 0 && errno == EAGAIN) return {};
  checked(count, "cannot read held packets");
  const Time before = std::chrono::steady_clock::now();
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  clock_.compare_clocks(before, wall, std::chrono::steady_clock::now());
  for (int index = 0; index < count; ++index) add_batch(ByteSpan(buffers[index]).first(messages[index].msg_len));
  return taken_;
}

void PacketHold::add_batch(ByteSpan message) {
  if (value_in<nlmsghdr>(message).value().nlmsg_type == NLMSG_ERROR) {
    const int error = -value_in<int>(message.subspan(NLMSG_HDRLEN)).value();
    throw errno_error(kUnavailable, ErrorCode::system, error);
  }
  const ByteSpan attributes = message.subspan(NLMSG_HDRLEN + sizeof(nfgenmsg));
  const uint32_t id = ntohl(value_in<uint32_t>(find_attribute(attributes, NFQA_PACKET_HDR)).value());
  overflows_ += id - std::exchange(next_id_, id + 1);

  const ByteSpan packet = find_attribute(attributes, NFQA_PAYLOAD).value();
  const auto ip = value_in<iphdr>(packet).value();
  const auto ports = value_in<udphdr>(packet.subspan(sizeof ip)).value_or(udphdr{});
  const auto tcp = ip.protocol == IPPROTO_TCP ? value_in<tcphdr>(packet.subspan(sizeof ip)) : std::nullopt;
  const Bytes headers(sizeof ip + (tcp ? tcp->doff * sizeof(uint32_t) : sizeof(udphdr)));
  const auto length = value_in<uint32_t>(find_attribute(attributes, NFQA_CAP_LEN));
  const auto stamp = value_in<nfqnl_msg_packet_timestamp>(find_attribute(attributes, NFQA_TIMESTAMP));
  taken_.push_back({.id = id,
                    .arrived = stamp ? clock_.arrival_of(std::chrono::seconds(be64toh(stamp->sec)) +
                                                         std::chrono::microseconds(be64toh(stamp->usec)))
                                     : clock_.now(),
                    .target_address = ntohl(ip.daddr),
                    .source_port = ntohs(ports.source),
                    .target_port = ntohs(ports.dest),
                    .dscp = ip.tos >> 2,
                    .headers = headers,
                    .payload = std::max(Bytes(length ? ntohl(*length) : packet.size()) - headers, Bytes())});
}

}  // namespace taketurns::kernel
