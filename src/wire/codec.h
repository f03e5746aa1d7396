// Encodes and decodes records. Each record lists its fields once, in `static void fields(auto& self, auto& codec)`.
// Numbers are little-endian base-128 varints, a digest is 8 bytes, times are in microseconds, and text has its length
// in front.
#pragma once

#include <bit>
#include <concepts>
#include <cstring>
#include <limits>
#include <string_view>

#include "platform/platform.h"
#include "taketurns/stream.h"

namespace taketurns {

/// Larger counts are rejected, so that a count that was read can keep growing without overflow.
inline constexpr uint64_t kMaxCount = uint64_t{1} << 62;

inline bool is_possible(const Cursor& place) {
  return place.messages < kMaxCount && place.bytes < kMaxCount && (!place.ended || place.messages > 0);
}

template <class Self>
class Codec {
 public:
  template <class... Fields>
  void operator()(Fields&&... fields) {
    (visit(fields), ...);
  }
  bool ok() const { return ok_; }
  void require(bool condition) { ok_ = ok_ && condition; }

 private:
  template <class Field>
  void visit(Field& field) {
    auto& self = static_cast<Self&>(*this);
    if constexpr (std::same_as<std::remove_const_t<Field>, Cursor>) {
      auto digest = std::bit_cast<std::array<std::byte, sizeof field.digest>>(field.digest);
      self(field.messages, field.bytes, digest, field.ended);
      if constexpr (!std::is_const_v<Field>) field.digest = std::bit_cast<uint64_t>(digest);
      require(is_possible(field));
    } else if constexpr (std::same_as<std::remove_const_t<Field>, Address>) {
      auto host = std::bit_cast<std::array<std::byte, sizeof field.host>>(field.host);
      self(host, field.port);  // A zone means nothing to another host.
      if constexpr (!std::is_const_v<Field>) field.host = std::bit_cast<decltype(field.host)>(host);
    } else if constexpr (requires { field.has_value(); }) {
      bool present = field.has_value();
      self(present);
      if constexpr (!std::is_const_v<Field>) field = present ? Field(typename Field::value_type{}) : std::nullopt;
      if (field) self(*field);
    } else if constexpr (std::same_as<std::remove_const_t<Field>, Duration>) {
      auto microseconds = static_cast<uint64_t>(std::chrono::duration_cast<std::chrono::microseconds>(field).count());
      self(microseconds);
      require(microseconds <= uint64_t{kForever / std::chrono::microseconds(1)});
      if constexpr (!std::is_const_v<Field>) field = std::chrono::microseconds(ok_ ? microseconds : 0);
    } else if constexpr (std::is_enum_v<Field>) {
      auto number = static_cast<std::underlying_type_t<Field>>(field);
      self(number);
      if constexpr (!std::is_const_v<Field>) field = static_cast<Field>(number);
    } else if constexpr (requires { Field::fields(field, self); }) {
      Field::fields(field, self);
    } else {
      self.primitive(field);
    }
  }

  bool ok_ = true;
};

class Encoder : public Codec<Encoder> {
 public:
  explicit Encoder(std::span<std::byte> buffer) : buffer_(buffer) {}
  size_t size() const { return size_; }
  static bool has_more(bool is_set) { return is_set; }

  void primitive(uint64_t number) {
    for (; number >= 0x80; number >>= 7) put(static_cast<std::byte>(number | 0x80));
    put(static_cast<std::byte>(number));
  }
  void primitive(ByteSpan bytes) {
    primitive(bytes.size());
    for (const std::byte byte : bytes) put(byte);
  }
  void primitive(std::string_view text) { primitive(std::as_bytes(std::span(text))); }
  template <size_t N>
  void primitive(const std::array<std::byte, N>& bytes) {
    for (const std::byte byte : bytes) put(byte);
  }

 private:
  void put(std::byte byte) {
    require(size_ < buffer_.size());
    if (ok()) buffer_[size_++] = byte;
  }

  std::span<std::byte> buffer_;
  size_t size_ = 0;
};

/// Reads records. The text and byte fields that it returns point into its input.
class Decoder : public Codec<Decoder> {
 public:
  explicit Decoder(ByteSpan input) : rest_(input) {}
  ByteSpan rest() const { return rest_; }
  /// Guards a record's last field, which its writer leaves out if it is not set.
  bool has_more(bool /*is_set*/) const { return !rest_.empty(); }

  template <std::unsigned_integral Number>
  void primitive(Number& number) {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      require(shift < 64);
      const ByteSpan next = take(1);
      if (next.empty()) break;
      value |= static_cast<uint64_t>(next[0] & std::byte{0x7f}) << shift;
      if (next[0] < std::byte{0x80}) break;
    }
    require(value <= std::numeric_limits<Number>::max());
    number = static_cast<Number>(value);
  }
  void primitive(ByteSpan& bytes) {
    size_t length = 0;
    primitive(length);
    bytes = take(length);
  }
  void primitive(std::string_view& text) {
    ByteSpan bytes;
    primitive(bytes);
    text = {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  }
  template <size_t N>
  void primitive(std::array<std::byte, N>& bytes) {
    const ByteSpan source = take(N);
    std::copy(source.begin(), source.end(), bytes.begin());
  }

 private:
  ByteSpan take(size_t count) {
    require(count <= rest_.size());
    if (!ok()) return {};
    const ByteSpan taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }

  ByteSpan rest_;
};

}  // namespace taketurns
