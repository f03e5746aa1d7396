#include "durable/state_copy.h"

#include <fmt/format.h>

#include "base/ensure.h"
#include "durable/digest.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

// The header is followed by a second checksum and the body.
constexpr size_t kChecksumSize = sizeof(uint64_t);
constexpr size_t kBodyOffset = StateCopy::kHeaderSize + kChecksumSize;
constexpr size_t kMaxStateSize = 416;
constexpr size_t kMaxCursorSize = 27;
constexpr size_t kMaxLengthSize = 2;
static_assert(kBodyOffset + 2 * kMaxLengthSize + kMaxStateSize + StateCopy::kMaxPlaces * kMaxCursorSize <=
              StateCopy::kMaxSize);

// It covers the file's name too, so that one stream's file is not accepted for another stream.
uint64_t header_checksum(std::string_view file, ByteSpan block) {
  const uint64_t of_name = crc_of(file);
  return extend_crc(of_name, block.first(StateCopy::kHeaderSize).subspan(kChecksumSize));
}

StateCopy decode_copy(Decoder& header, Decoder& body) {
  StateCopy copy;
  ByteSpan state;
  uint8_t count = 0;
  header(copy.writes);
  body(state, count);
  copy.places.resize(count);
  for (Cursor& place : copy.places) body(place);
  // Fields that the writer did not know read as zeros, and those that only the writer knew are skipped.
  std::array<std::byte, kMaxStateSize> padded{};
  std::copy_n(state.begin(), std::min(state.size(), padded.size()), padded.begin());
  Decoder fields(padded);
  fields(copy.state);
  body.require(fields.ok());
  return copy;
}

}  // namespace

std::optional<StateCopy> read_copy(std::string_view file, ByteSpan block) {
  if (block.size() < StateCopy::kHeaderSize) return std::nullopt;
  const auto header_sum = read_header<uint64_t>(block);
  if (header_sum != header_checksum(file, block)) return std::nullopt;
  Decoder header(block.first(StateCopy::kHeaderSize).subspan(kChecksumSize));
  uint64_t version = 0;
  header(version);
  if (version == 0 || version > StateCopy::kVersion) {
    throw Error(ErrorCode::storage,
                fmt::format("the state file {} has format {}, and this release reads formats 1 to {}", file, version,
                            StateCopy::kVersion));
  }
  const ByteSpan rest = block.subspan(std::min(kBodyOffset, block.size()));
  Decoder body(rest);
  StateCopy copy = version == StateCopy::kVersion ? decode_copy(header, body) : migrate_copy(version, header, body);
  if (!header.ok() || !body.ok()) return std::nullopt;
  const ByteSpan used = rest.first(rest.size() - body.rest().size());
  if (!used.empty() && extend_crc(header_sum, used) != read_header<uint64_t>(block.subspan(StateCopy::kHeaderSize)))
    return std::nullopt;
  return copy;
}

std::vector<std::byte> write_copy(std::string_view file, const StateCopy& copy) {
  std::array<std::byte, kMaxStateSize> state{};
  Encoder fields(state);
  fields(copy.state);
  std::vector<std::byte> block(StateCopy::kMaxSize);
  Encoder(std::span(block).first(StateCopy::kHeaderSize).subspan(kChecksumSize))(StateCopy::kVersion, copy.writes);
  Encoder body{std::span(block).subspan(kBodyOffset)};
  body(ByteSpan(state).first(fields.size()), copy.places.size());
  for (const Cursor& place : copy.places) body(place);
  ensure(fields.ok() && body.ok(), "a state fits its file");
  block.resize(kBodyOffset + body.size());
  const uint64_t header_sum = header_checksum(file, block);
  const uint64_t body_sum = extend_crc(header_sum, ByteSpan(block).subspan(kBodyOffset));
  std::memcpy(block.data(), &header_sum, kChecksumSize);
  std::memcpy(&block[StateCopy::kHeaderSize], &body_sum, kChecksumSize);
  return block;
}

}  // namespace taketurns
