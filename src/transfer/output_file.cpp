#include "transfer/output_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "transfer/name.h"
#include "transfer/pieces.h"
#include "transfer/pinned_ranges.h"

namespace taketurns::transfer {
namespace {

/// A file that begins with this many of the sender's bytes is taken for the one that the claim was made on.
constexpr uint64_t kTellingPrefix = 64 << 10;

/// After a failed write or sync, the output may hold garbage although the host has not rebooted.
auto noting_failure(const std::filesystem::path& claim, const auto& write) try {
  return write();
} catch (const Error&) {
  OutputClaim::note_failure(claim);
  throw;
}

}  // namespace

OutputFile::OutputFile(const TransferOptions& options)
    : claim_path_(state_path(options, OutputClaim::kSuffix)),
      file_(File::open_to_write(options.file)),
      state_folder_(options.endpoint.state_folder),
      warn_(options.on_warning),
      claim_(file_, claim_path_),
      size_(file_.stamp().size) {
  noting_failure(claim_path_, [this] { file_.sync_with_its_name(); });  // That of a killed run may show only now.
  if (!options.has_no_other_writers) file_.require_sight_of_other_hosts();
  if (!claim_.start() || *claim_.start() > size()) disown();
}

void OutputFile::resume_at(const Cursor& place, DigestKind kind) {
  if (place.ended) disown();
  require_on_disk(place, kind);
  resumed_ = place.bytes > 0;
}

void OutputFile::confirm(const Contents& contents) try {
  require_on_disk(contents.end(), DigestKind::fingerprint);
} catch (const Error& error) {
  if (error.code() != ErrorCode::diverged || !claim_.start()) throw;
  throw Error(ErrorCode::diverged, fmt::format("{} is unfinished, and its sender has gone on to another transfer. To "
                                               "resume, run both ends again",
                                               file_.name()));
}

// What cannot be read from the disk is written to it again.
void OutputFile::require_on_disk(const Cursor& place, DigestKind kind) {
  const std::vector<FileRange> pinned = pinned_ranges(file_, {0, place.bytes});
  const auto read_digest = [&] { return digest_on_disk(file_, kind, place.bytes); };
  place.ended ? finish(place, read_digest) : require_digest(place, read_digest());
  for (const FileRange& range : pinned) {
    held_.resize(range.size);
    file_.read(range.offset, held_);
    file_.rewrite(range.offset, held_);
  }
  if (pinned.empty()) return;
  noting_failure(claim_path_, [this] { file_.sync(); });
  require_digest(place, read_digest());  // A page may have left the cache before it was copied.
}

void OutputFile::release() {
  disown();
  claim_.end_other_claims();
}

// After a failed write the cache may hold bytes although the disk does not. So each byte is either read from the disk
// or written in this run, and the last check may use the cache.
void OutputFile::store(const Message& message, DigestKind kind) {
  require_in_place();
  const uint64_t end = message.end.bytes;
  if (message.end.ended) return finish(message.end, [&] { return digest_range(file_, kind, 0, 0, end); });
  const ByteSpan bytes = message.payload.bytes;
  const uint64_t begin = end - bytes.size();
  const File::Stamp compared = file_.stamp();
  if (const uint64_t offset = begin + harmless_length(begin, bytes); offset < end) {
    if (offset < size()) discard_from(offset, fmt::format("byte {} differs from the sender's", offset));
    claim_for({offset, end});
  } else {
    claim_.end_other_claims();
  }
  if (claim_.start()) {  // Any change takes a claim.
    noting_failure(claim_path_, [&] { file_.write(begin, bytes); });
  } else if (!is_on_disk(begin, bytes)) {
    if (file_.stamp() != compared) refuse("another program has written it");
    file_.rewrite(begin, bytes);
  }
  size_ = std::max(size(), end);
}

bool OutputFile::is_on_disk(uint64_t offset, ByteSpan bytes) const {
  const FileRange range{offset, bytes.size()};
  if (!pinned_ranges(file_, range).empty()) return false;
  bool is_equal = true;
  file_.read_past_cache(range, [&](ByteSpan read) {
    is_equal = is_equal && std::memcmp(read.data(), bytes.data(), read.size()) == 0;
    bytes = bytes.subspan(read.size());
  });
  return is_equal;
}

// Until some bytes are synced, only its size can tell a file that a power cut has spoiled whole from a user's.
void OutputFile::claim_for(OutputClaim::Write write) {
  const bool is_first = !resumed_ && !has_synced_;
  const bool is_new = !claim_.start() || claim_.is_doubtful();
  const bool becomes_sound = write.begin >= size() && !std::exchange(is_sound_, true);
  if (std::exchange(has_claimed_, true) && !is_new && !is_first && !claim_.announces_write() && !becomes_sound) return;
  claim_.save(is_new ? write.begin : *claim_.start(), is_first ? write : OutputClaim::Write{}, becomes_sound);
}

void OutputFile::sync() {
  noting_failure(claim_path_, [this] { file_.sync(); });
  has_synced_ = true;
}

void OutputFile::require_in_place() const {
  if (file_.stamp().size != size() || !file_.is_still_at_its_path()) {
    throw Error(ErrorCode::diverged, fmt::format("{} was resized, moved or removed during the transfer", file_.name()));
  }
}

// Returns how many of the bytes would replace only their equals, or zeros under the claim.
size_t OutputFile::harmless_length(uint64_t offset, ByteSpan bytes) {
  if (offset >= size()) return 0;
  held_.resize(std::min<uint64_t>(bytes.size(), size() - offset));
  if (!is_within_reach(offset)) {
    file_.read(offset, held_);
  } else if (!file_.read_unless_lost(offset, held_)) {
    return 0;
  }
  if (held_.empty() || std::memcmp(held_.data(), bytes.data(), held_.size()) == 0) return held_.size();
  const uint64_t claimed = is_within_reach(offset + held_.size() - 1) ? *claim_.start() : UINT64_MAX;
  for (size_t at = 0; at < held_.size(); ++at) {
    if (held_[at] != bytes[at] && (held_[at] != std::byte{0} || offset + at < claimed)) return at;
  }
  return held_.size();
}

// A power cut can spoil only what this transfer wrote and had not yet synced. So the byte must lie under the claim,
// and no more may follow it than can be in flight.
bool OutputFile::is_within_reach(uint64_t offset) const {
  return claim_.start() && offset >= *claim_.start() && size() - offset <= kMaxUnacknowledgedPieces * kPieceSize;
}

// Anything but zeros goes only if the output's mark shows that no transfer has finished it since. `cp` keeps the mark
// of a file that it overwrites, so the contents must tell too. Unless a reboot or a failed write came between, it
// is the user's edit.
void OutputFile::discard_from(uint64_t offset, std::string_view difference) {
  if (!is_within_reach(offset)) refuse(difference);
  std::vector<std::byte> remains(size() - offset);
  bool is_lost = false;
  for (size_t done = 0; done < remains.size(); done += kPieceSize) {
    const std::span piece = std::span(remains).subspan(done, std::min(kPieceSize, remains.size() - done));
    is_lost |= !file_.read_unless_lost(offset + done, piece);
  }
  if (is_lost || std::ranges::any_of(remains, [](std::byte byte) { return byte != std::byte{0}; })) {
    const bool is_known = resumed_ || offset >= kTellingPrefix || claim_.expects_size(size());
    if (!is_known) refuse(difference);
    if (!claim_.is_marked() || !(is_lost || claim_.may_be_spoiled())) {
      refuse(fmt::format(
          "{}. If a crash or a disk error left that data, shorten the file to {} bytes, and the transfer resumes",
          difference, offset));
    }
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
    return warn_(
        fmt::format("{} held {} other bytes from byte {} on, as after a crash or a disk error. They are now in {}",
                    file_.name(), bytes.size(), offset, copy.name()));
  }
}

void OutputFile::finish(const Cursor& end, const std::function<uint64_t()>& read_digest) {
  if (size() != end.bytes) {
    const std::string difference = fmt::format("it has {} bytes, and the sender's has {}", size(), end.bytes);
    if (size() < end.bytes) refuse(difference);
    discard_from(end.bytes, difference);
  }
  // The file's times cannot tell another program's earlier writes from ours, so all of it is read again.
  if (!file_.read_at_rest([&] { require_digest(end, read_digest()); })) refuse("another program keeps writing it");
  require_in_place();
}

void OutputFile::require_digest(const Cursor& place, uint64_t digest) {
  if (digest != place.digest) {
    refuse(fmt::format("its first {} bytes differ from those received", place.bytes));
  }
}

void OutputFile::refuse(std::string_view difference) {
  throw Error(ErrorCode::diverged,
              fmt::format("{} holds other data, which is left as it is: {}. To start anew, remove it or "
                          "name another output file",
                          file_.name(), difference));
}

}  // namespace taketurns::transfer
