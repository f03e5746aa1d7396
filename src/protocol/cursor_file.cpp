#include "protocol/cursor_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <isa-l/crc64.h>

#include "protocol/packet.h"

namespace taketurns {
namespace {

// On disk, a copy is a checksum followed by this record, padded with zeros. Every format keeps that layout, with the
// version first.
struct Copy {
  uint64_t version = CursorFile::kVersion;
  uint64_t writes = 0;
  SavedState state;

  static void fields(auto& self, auto& codec) { codec(self.version, self.writes, self.state); }
};

constexpr size_t kCopySize = 128;

// The checksum covers the file's name too, so that one stream's file is not accepted for another stream.
uint64_t checksum(std::string_view file, ByteSpan body) {
  const uint64_t seed = crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(file.data()), file.size());
  return crc64_ecma_refl(seed, reinterpret_cast<const uint8_t*>(body.data()), body.size());
}

std::optional<Copy> read_copy(const std::string& file, ByteSpan contents, size_t offset) {
  if (contents.size() < offset + kCopySize) return std::nullopt;
  const ByteSpan body = contents.subspan(offset, kCopySize).subspan(sizeof(uint64_t));
  if (read_header<uint64_t>(contents.subspan(offset)) != checksum(file, body)) return std::nullopt;
  Copy copy;
  Decoder input(body);
  input(copy);
  if (copy.version != CursorFile::kVersion) {
    throw Error(ErrorCode::storage, fmt::format("the state file {} has format {}, and this release reads format {}",
                                                file, copy.version, CursorFile::kVersion));
  }
  return input.ok() ? std::optional(copy) : std::nullopt;
}

}  // namespace

CursorFile::CursorFile(Disk* disk, std::string file, Disk::Report on_saved, Duration read_timeout)
    : disk_(disk), file_(std::move(file)), on_saved_(std::move(on_saved)), alive_(std::make_shared<CursorFile*>(this)) {
  if (disk_ == nullptr) return;
  // A file with no valid copy is treated as an empty disk. The peer's saved state will reveal what was lost.
  const std::vector<std::byte> contents = disk_->read(file_, read_timeout);
  for (const size_t offset : {size_t{0}, kCopyStride}) {
    if (const auto copy = read_copy(file_, contents, offset); copy && copy->writes > writes_) {
      writes_ = copy->writes;
      saved_ = wanted_ = copy->state;
    }
  }
}

std::string CursorFile::name_for(std::string_view stream, std::string_view suffix) {
  return fmt::format("{:02x}.{}",
                     fmt::join(std::span(reinterpret_cast<const uint8_t*>(stream.data()), stream.size()), ""), suffix);
}

void CursorFile::save(const SavedState& state) {
  wanted_ = state;
  if (disk_ == nullptr) saved_ = state;
  start_write();
}

void CursorFile::start_write() {
  if (phase_ != Phase::idle || wanted_ == saved_) return;
  phase_ = Phase::writing;
  std::vector<std::byte> bytes(kCopySize);
  const std::span body = std::span(bytes).subspan(sizeof(uint64_t));
  Encoder output(body);
  output(Copy{.writes = writes_ + 1, .state = wanted_});
  const uint64_t sum = checksum(file_, body);
  std::memcpy(bytes.data(), &sum, sizeof sum);
  disk_->write(file_, writes_ % 2 * kCopyStride, std::move(bytes),
               [this, alive = std::weak_ptr(alive_), state = wanted_](const std::optional<Error>& error) {
                 if (alive.expired()) return;
                 phase_ = error ? Phase::failed : Phase::idle;
                 if (!error) {
                   ++writes_;
                   saved_ = state;
                   start_write();
                 }
                 on_saved_(error);
               });
}

}  // namespace taketurns
