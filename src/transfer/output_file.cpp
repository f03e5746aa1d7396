#include "transfer/output_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace taketurns::transfer {

OutputFile::OutputFile(const std::filesystem::path& path, const std::filesystem::path& state_folder)
    : file_(File::open_to_write(path)), ownership_(open_ownership_file(state_folder)), size_(file_.stamp().size) {
  const std::optional<uint64_t> preexisting_size = preexisting_size_in(ownership_);
  if (preexisting_size && *preexisting_size <= size()) {
    preexisting_size_ = *preexisting_size;
    ownership_saved_ = true;
  } else {
    disown();
  }
}

// Older state folders call this file "output". It is renamed only if it holds a valid record, since it may be the
// user's.
File OutputFile::open_ownership_file(const std::filesystem::path& state_folder) const {
  const std::filesystem::path path = state_folder / "output.claim";
  const std::filesystem::path older = state_folder / "output";
  std::error_code missing;
  if (!std::filesystem::exists(path, missing) &&
      std::filesystem::file_size(older, missing) == sizeof(OwnershipRecord) &&
      preexisting_size_in(File::open_to_read(older))) {
    std::filesystem::rename(older, path);
  }
  return File::open_to_write(path);
}

std::optional<uint64_t> OutputFile::preexisting_size_in(const File& ownership) const {
  OwnershipRecord record{};
  if (ownership.stamp().size != sizeof record) return std::nullopt;
  ownership.read(0, std::as_writable_bytes(std::span(record)));
  return record == ownership_record(record[0]) ? std::optional(record[0]) : std::nullopt;
}

void OutputFile::disown() {
  preexisting_size_ = size();
  ownership_saved_ = false;
  ownership_.truncate(0);
  ownership_.sync();
}

void OutputFile::resume_at(const Cursor& place) {
  if (place.ended && size() != place.bytes) {
    refuse(fmt::format("it has {} bytes, and the file received had {}", size(), place.bytes));
  }
  require_digest(place);
  // After a failed sync the cache may show bytes that never reached the disk.
  file_.drop_cache_from(place.bytes);
}

void OutputFile::store(const Message& message) {
  notice_other_writers();
  if (message.end.ended) return finish(message.end);
  const ByteSpan bytes = message.payload.bytes;
  const uint64_t offset = message.end.bytes - bytes.size();
  const size_t held = length_already_held(offset, bytes);
  if (held == bytes.size()) return;
  if (offset + held < preexisting_size_) refuse(fmt::format("byte {} differs from the sender's", offset + held));
  if (!ownership_saved_) save_ownership();
  file_.write(offset + held, bytes.subspan(held));
  size_ = std::max(size_, message.end.bytes);
}

void OutputFile::notice_other_writers() const {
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

void OutputFile::finish(const Cursor& end) {
  if (end.bytes < preexisting_size_) refuse(fmt::format("it has {} bytes, and the sender's has {}", size(), end.bytes));
  require_digest(end);  // The file's times cannot tell another program's writes from ours.
  if (size() > end.bytes) file_.truncate(end.bytes);  // The remains of a write that was never acknowledged.
}

void OutputFile::require_digest(const Cursor& place) const {
  if (file_.digest_range(0, 0, place.bytes) != place.digest) {
    refuse(fmt::format("its first {} bytes differ from those received", place.bytes));
  }
}

OwnershipRecord OutputFile::ownership_record(uint64_t preexisting_size) const {
  const std::string text = fmt::format("{} {} {}", preexisting_size, file_.inode(),
                                       std::filesystem::weakly_canonical(file_.name()).string());
  return {preexisting_size, extend_digest(0, std::as_bytes(std::span(text)))};
}

void OutputFile::save_ownership() {
  const auto record = ownership_record(preexisting_size_);
  ownership_.write(0, std::as_bytes(std::span(record)));
  ownership_.sync();
  ownership_saved_ = true;
}

void OutputFile::refuse(std::string_view difference) const {
  throw Error(ErrorCode::diverged, fmt::format("{} holds other data, which is left as it is: {}. Remove it or name "
                                               "another output file",
                                               file_.name(), difference));
}

}  // namespace taketurns::transfer
