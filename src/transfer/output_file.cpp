#include "transfer/output_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "transfer/name.h"
#include "transfer/pieces.h"

namespace taketurns::transfer {
namespace {

/// A file that begins with this many of the sender's bytes is taken for the one that the claim was made on.
constexpr uint64_t kTellingPrefix = 64 << 10;

}  // namespace

OutputFile::OutputFile(const TransferOptions& options)
    : file_(File::open_to_write(options.file)),
      state_folder_(options.endpoint.state_folder),
      warn_(options.on_warning),
      claim_(file_, state_path(options, OutputClaim::kSuffix)),
      size_(file_.stamp().size) {
  if (!claim_.start() || *claim_.start() > size()) disown();
}

void OutputFile::resume_at(const Cursor& place, DigestKind kind) {
  if (place.ended) {
    disown();
    return finish(place, kind);
  }
  // After a failed sync the cache may show bytes that never reached the disk, also in the page where `place` lies.
  file_.drop_cache();
  require_digest(place, kind);
  resumed_ = place.bytes > 0;
}

void OutputFile::store(const Message& message, DigestKind kind) {
  require_in_place();
  if (message.end.ended) return finish(message.end, kind);
  const ByteSpan bytes = message.payload.bytes;
  const size_t held = length_already_held(message.end.bytes - bytes.size(), bytes);
  if (held == bytes.size()) return;
  const uint64_t offset = message.end.bytes - bytes.size() + held;
  if (offset < size()) discard_from(offset, fmt::format("byte {} differs from the sender's", offset));
  claim_for({offset, message.end.bytes});
  file_.write(offset, bytes.subspan(held));
  size_ = message.end.bytes;
}

// Until some bytes are synced, only its size can tell a file that a power cut has spoiled whole from a user's.
void OutputFile::claim_for(OutputClaim::Write write) {
  const bool is_first = !resumed_ && !has_synced_;
  const bool is_new = !claim_.start() || claim_.is_doubtful();
  if (!is_new && !is_first && !claim_.announces_write()) return;
  claim_.save(is_new ? write.begin : *claim_.start(), is_first ? write : OutputClaim::Write{});
}

void OutputFile::sync() {
  file_.sync();
  has_synced_ = true;
}

void OutputFile::require_in_place() const {
  if (file_.stamp().size != size() || !file_.is_still_at_its_path()) {
    throw Error(ErrorCode::diverged, fmt::format("{} was resized, moved or removed during the transfer", file_.name()));
  }
}

size_t OutputFile::length_already_held(uint64_t offset, ByteSpan bytes) {
  if (offset >= size()) return 0;
  held_.resize(std::min<uint64_t>(bytes.size(), size() - offset));
  file_.read(offset, held_);
  if (held_.empty() || std::memcmp(held_.data(), bytes.data(), held_.size()) == 0) return held_.size();
  return std::mismatch(held_.begin(), held_.end(), bytes.begin()).first - held_.begin();
}

// A power cut can spoil only what this transfer wrote and had not yet synced. So the bytes must lie under the claim,
// and be no more than can be in flight. The claim knows the file only by its name and inode, which `cp` keeps, so the
// contents must tell too, unless only zeros would go. Even so they may be the user's, if both ends' states are old.
void OutputFile::discard_from(uint64_t offset, std::string_view difference) {
  if (!claim_.start() || offset < *claim_.start() || size() - offset > kMaxUnacknowledgedPieces * kPieceSize) {
    refuse(difference);
  }
  std::vector<std::byte> remains(size() - offset);
  for (size_t done = 0; done < remains.size(); done += kPieceSize) {
    file_.read(offset + done, std::span(remains).subspan(done, std::min(kPieceSize, remains.size() - done)));
  }
  if (std::ranges::any_of(remains, [](std::byte byte) { return byte != std::byte{0}; })) {
    const bool is_known = resumed_ || offset >= kTellingPrefix || claim_.expects_size(size());
    if (!is_known || claim_.is_doubtful()) refuse(difference);
    try {
      keep_copy((state_folder_ / "").string(), offset, remains);
    } catch (const Error&) {  // The state folder may be on a small disk.
      keep_copy(file_.name() + ".", offset, remains);
    }
  }
  file_.truncate(offset);
  size_ = offset;
}

void OutputFile::keep_copy(const std::string& prefix, uint64_t offset, ByteSpan bytes) const {
  for (int number = 1;; ++number) {
    File copy = File::open_private(fmt::format("{}replaced-{}-at-{}", prefix, number, offset));
    if (copy.stamp().size > 0) continue;
    try {
      copy.write(0, bytes);
      copy.sync();
    } catch (const Error&) {
      std::remove(copy.name().c_str());
      throw;
    }
    return warn_(fmt::format("{} held {} other bytes from byte {} on, as after a power cut. They are now in {}",
                             file_.name(), bytes.size(), offset, copy.name()));
  }
}

void OutputFile::finish(const Cursor& end, DigestKind kind) {
  if (size() != end.bytes) {
    const std::string difference = fmt::format("it has {} bytes, and the sender's has {}", size(), end.bytes);
    if (size() < end.bytes) refuse(difference);
    discard_from(end.bytes, difference);
  }
  // The file's times cannot tell another program's earlier writes from ours, so all of it is read again.
  if (!file_.read_at_rest([&] { require_digest(end, kind); })) refuse("another program keeps writing it");
  require_in_place();
  disown();
}

void OutputFile::require_digest(const Cursor& place, DigestKind kind) {
  if (digest_range(file_, kind, 0, 0, place.bytes) != place.digest) {
    refuse(fmt::format("its first {} bytes differ from those received", place.bytes));
  }
}

void OutputFile::refuse(std::string_view difference) {
  throw Error(ErrorCode::diverged, fmt::format("{} holds other data, which is left as it is: {}. Remove it or name "
                                               "another output file",
                                               file_.name(), difference));
}

}  // namespace taketurns::transfer
