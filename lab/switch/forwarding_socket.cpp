#include "switch/forwarding_socket.h"

#include <linux/sock_diag.h>

namespace taketurns {

bool ForwardingSocket::send_many(std::span<const OutgoingBatch> batches) {
  bool sent_all = true;
  while (!batches.empty()) {
    std::array<MessageParts, kMaxAtOnce> parts;
    std::array<mmsghdr, kMaxAtOnce> messages;
    const size_t count = kernel_segments() ? std::min(batches.size(), kMaxAtOnce) : 0;
    for (size_t index = 0; index < count; ++index) {
      const auto& [source, to, pieces, stride, routers] = batches[index];
      const size_t segment = is_one_datagram(pieces, stride) ? 0 : stride;
      messages[index] = {parts[index].for_sending(family(), {&source, routers}, to, pieces, segment)};
    }
    int sent = count > 0 ? sendmmsg(descriptor(), messages.data(), count, 0) : 0;
    if (sent <= 0) {  // The kernel refused the first batch. send_batch() may succeed without GSO.
      const auto& [source, to, pieces, stride, routers] = batches.front();
      sent_all &= send_batch({&source, routers}, to, pieces, stride) == 0;
      sent = 1;
    }
    batches = batches.subspan(sent);
  }
  return sent_all;
}

uint64_t ForwardingSocket::overflows() const {
  uint32_t counters[SK_MEMINFO_VARS] = {};
  socklen_t length = sizeof counters;
  getsockopt(descriptor(), SOL_SOCKET, SO_MEMINFO, counters, &length);
  return counters[SK_MEMINFO_DROPS];
}

std::span<ReceivedBatch> ForwardingSocket::receive_many(std::span<std::byte> buffer, std::span<ReceivedBatch> batches) {
  std::array<Reading, kMaxAtOnce> readings;
  std::array<mmsghdr, kMaxAtOnce> messages;
  const size_t wanted = std::min({batches.size(), buffer.size() / kReceiveBufferSize, kMaxAtOnce});
  for (size_t index = 0; index < wanted; ++index) {
    messages[index] = {
        readings[index].parts.for_receiving(buffer.subspan(index * kReceiveBufferSize, kReceiveBufferSize))};
  }
  const int got = recvmmsg(descriptor(), messages.data(), wanted, 0, nullptr);
  size_t count = 0;
  for (int index = 0; index < got; ++index) {
    readings[index].message = messages[index].msg_hdr;
    readings[index].length = messages[index].msg_len;
    if (const auto batch = finish(readings[index])) batches[count++] = *batch;
  }
  return batches.first(count);
}

}  // namespace taketurns
