#include "bare_udp.h"

#include "crypto/ocb_cipher.h"
#include "wire/packet.h"

namespace taketurns::bench {
namespace {

constexpr size_t kBatchesInFlight = 16;

template <typename Byte>
std::span<Byte> take(std::span<Byte>& bytes, size_t most) {
  const std::span taken = bytes.first(std::min(most, bytes.size()));
  bytes = bytes.subspan(taken.size());
  return taken;
}

}  // namespace

BareUdpPair::BareUdpPair(int mtu, bool is_sealed)
    : stride_(std::min(mtu - network_overhead(endpoint_options(mtu).listen), kMaxBatchBytes)),
      is_sealed_(is_sealed),
      sockets_{UdpSocket(endpoint_options(mtu).listen), UdpSocket(endpoint_options(mtu).listen)} {}

void BareUdpPair::exchange(size_t end, ByteSpan source, std::span<std::byte> target) {
  UdpSocket& socket = sockets_[end];
  const std::unique_ptr<Cipher> cipher = make_ocb_cipher({});
  const size_t payload = stride_ - (is_sealed_ ? kTagSize : 0);
  const size_t datagrams = std::min(kMaxBatchDatagrams, kMaxBatchBytes / stride_);
  const size_t window = std::clamp<size_t>(socket.receive_capacity().count() / kMaxBatchBytes, 1, kBatchesInFlight);
  std::vector<std::byte> sealed(UdpSocket::kReceiveBufferSize);

  const auto send = [&] {
    ByteSpan batch = take(source, datagrams * payload);
    size_t length = 0;
    while (is_sealed_ && !batch.empty()) {
      const ByteSpan plain = take(batch, payload);
      cipher->seal(0, {}, plain, &sealed[length]);
      length += plain.size() + kTagSize;
    }
    if (!socket.send(sockets_[1 - end].address(), is_sealed_ ? ByteSpan(sealed).first(length) : batch, stride_))
      throw std::runtime_error("the kernel refused a batch");
    ++sent_;
  };
  const auto receive = [&] {
    std::optional<ReceivedBatch> batch = socket.receive(is_sealed_ ? sealed : target);
    if (!batch) return;
    ++read_[end].batches;
    if (!is_sealed_) take(target, batch->datagrams.size());
    while (is_sealed_ && !batch->datagrams.empty()) {
      const ByteSpan datagram = take(batch->datagrams, stride_);
      if (!cipher->open(0, {}, datagram, take(target, datagram.size() - kTagSize).data()))
        throw std::runtime_error("a datagram did not open");
    }
  };
  for (const Time deadline = now() + std::chrono::seconds(60); !source.empty() || !target.empty();) {
    if (!source.empty() && sent_ < read_[1 - end].batches + window) send();
    if (!target.empty()) receive();
    if (now() > deadline) throw std::runtime_error("a batch was lost");
  }
}

}  // namespace taketurns::bench
