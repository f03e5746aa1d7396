#include "batch.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>

namespace taketurns::noisy_path {
namespace {

constexpr size_t kMaxBatch = 65536;
constexpr size_t kMaxHeaders = 120;

size_t ip_header_size(const uint8_t* ip) { return size_t{4} * reinterpret_cast<const iphdr*>(ip)->ihl; }

uint16_t checksum_of(const uint8_t* ip) {
  uint32_t sum = 0;
  for (size_t at = 0; at < ip_header_size(ip); at += 2) sum += ip[at] << 8 | ip[at + 1];
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return htons(~sum);
}

}  // namespace

std::shared_ptr<const Batch> Batch::read(int device) {
  alignas(iphdr) static std::array<uint8_t, kMaxBatch> bytes;
  const auto& ip = *reinterpret_cast<const iphdr*>(bytes.data());
  Offload offload{};
  const std::array<iovec, 2> parts{{{&offload, sizeof offload}, {bytes.data(), bytes.size()}}};
  ssize_t size = 0;
  do {
    size = readv(device, parts.data(), parts.size()) - static_cast<ssize_t>(sizeof offload);
    if (size < 0) return nullptr;
  } while (ip.version != 4);

  auto batch = std::make_shared<Batch>();
  batch->offload_ = offload;
  batch->ip_.assign(bytes.begin(), bytes.begin() + size);
  batch->headers_ = ip_header_size(bytes.data());
  batch->segment_ = size - batch->headers_;
  if (offload.gso_type != 0) {
    const auto& tcp = *reinterpret_cast<const tcphdr*>(&bytes[batch->headers_]);
    batch->headers_ += ip.protocol == IPPROTO_TCP ? size_t{4} * tcp.doff : sizeof(udphdr);
    batch->segment_ = offload.gso_size;
    batch->packets_ = static_cast<int>((size - batch->headers_ + batch->segment_ - 1) / batch->segment_);
  }
  return batch;
}

size_t Batch::size_of(int packet) const { return std::min(ip_.size() - packet * segment_, headers_ + segment_); }

// The kernel does not verify a checksum that is marked as still to be made, so only the IP header's is mended.
bool Batch::write(int device, int first, int end) const {
  const size_t offset = first * segment_;
  const size_t size = std::min(end * segment_, ip_.size() - headers_) - offset;
  Offload offload = offload_;
  alignas(iphdr) std::array<uint8_t, kMaxHeaders> headers{};
  std::copy_n(ip_.begin(), headers_, headers.begin());
  if (end - first < packets_) {
    if (end - first == 1) offload.gso_type = offload.gso_size = 0;
    offload.header_size = headers_;
    auto& ip = *reinterpret_cast<iphdr*>(headers.data());
    ip.tot_len = htons(headers_ + size);
    ip.check = 0;
    ip.check = checksum_of(headers.data());
    uint8_t* const transport = &headers[ip_header_size(headers.data())];
    if (ip.protocol == IPPROTO_TCP) {
      auto& tcp = *reinterpret_cast<tcphdr*>(transport);
      tcp.seq = htonl(ntohl(tcp.seq) + offset);
      if (end < packets_) tcp.fin = tcp.psh = 0;
    } else {
      reinterpret_cast<udphdr*>(transport)->len = htons(sizeof(udphdr) + size);
    }
  }
  const std::array<iovec, 3> parts{
      {{&offload, sizeof offload}, {headers.data(), headers_}, {const_cast<uint8_t*>(&ip_[headers_ + offset]), size}}};
  return writev(device, parts.data(), parts.size()) >= 0;
}

}  // namespace taketurns::noisy_path
