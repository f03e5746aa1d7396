#include "switch/tagged_channel.h"

#include <algorithm>
#include <cstring>

#include "crypto/system_crypto.h"

namespace taketurns {

TaggedChannel::TaggedChannel(const Key& key, size_t readable_size) : readable_size_(readable_size) {
  static const std::unique_ptr<Crypto> crypto = make_system_crypto();
  cipher_ = crypto->make_cipher(key.bytes);
}

ByteSpan TaggedChannel::tag(uint64_t number, ByteSpan contents, std::vector<std::byte>& buffer) {
  const size_t size = contents.size() + kOverhead;
  if (buffer.size() < size) buffer.resize(size);
  const ByteSpan readable = contents.first(std::min(readable_size_, contents.size()));
  std::ranges::copy(readable, buffer.begin());
  cipher_->seal(number, readable, contents.subspan(readable.size()), &buffer[readable.size()]);
  std::memcpy(&buffer[size - sizeof number], &number, sizeof number);
  return {buffer.data(), size};
}

std::optional<ByteSpan> TaggedChannel::accept(ByteSpan datagram, std::vector<std::byte>& buffer, uint64_t lowest) {
  if (datagram.size() < kOverhead) return std::nullopt;
  if (buffer.size() < datagram.size()) buffer.resize(datagram.size());
  const size_t size = datagram.size() - kOverhead;
  const ByteSpan readable = datagram.first(std::min(readable_size_, size));
  const ByteSpan sealed = datagram.first(size + kTagSize).subspan(readable.size());
  const auto number = read_header<uint64_t>(datagram.subspan(size + kTagSize));
  if (number < lowest || !cipher_->open(number, readable, sealed, &buffer[readable.size()]) || accepted_.has(number)) {
    return std::nullopt;
  }
  accepted_.add(number);
  return ByteSpan(buffer).first(size);
}

}  // namespace taketurns
