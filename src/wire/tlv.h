// Frames and handshake options are a type, a length and a value. Readers skip types that they do not know, and
// whatever follows the fields that they do, so later releases can add both.
#pragma once

#include <variant>

#include "wire/codec.h"
#include "wire/packet.h"

namespace taketurns {

/// Gathers the frames of one control packet, or the options of one handshake packet. Each has its type as `kType`.
class TlvWriter {
 public:
  /// Returns false if the body does not fit.
  template <class Body>
  bool add(const Body& body) {
    FrameBuffer buffer;
    Encoder value(buffer);
    value(body);
    Encoder output{std::span(buffer_).subspan(size_)};
    output(uint64_t{Body::kType}, ByteSpan(buffer.data(), value.size()));
    if (value.ok() && output.ok()) size_ += output.size();
    return value.ok() && output.ok();
  }
  template <class... Bodies>
  bool add(const std::variant<Bodies...>& any) {
    return std::visit([this](const auto& body) { return this->add(body); }, any);
  }
  bool add_all(const TlvWriter& others) {
    if (size_ + others.size_ > buffer_.size()) return false;
    std::ranges::copy(others.bytes(), buffer_.begin() + size_);
    size_ += others.size_;
    return true;
  }

  ByteSpan bytes() const { return std::span(buffer_).first(size_); }
  void clear() { size_ = 0; }

 private:
  FrameBuffer buffer_;
  size_t size_ = 0;
};

/// Reads the next value of one of these types from `input`. Returns false at the end, or at a malformed value.
template <class... Bodies>
bool read_tlv(Decoder& input, std::variant<Bodies...>& any) {
  for (;;) {
    uint64_t type = 0;
    ByteSpan bytes;
    input(type, bytes);
    if (!input.ok()) return false;
    Decoder value(bytes);
    if (((type == Bodies::kType && (value(any.template emplace<Bodies>()), true)) || ...)) return value.ok();
  }
}

}  // namespace taketurns
