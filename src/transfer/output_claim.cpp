#include "transfer/output_claim.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "transfer/disk_watchdog.h"

namespace taketurns::transfer {
namespace {

// The first mark is the only one that the records of releases 0.1 and 0.2 have.
std::vector<std::string> marks_of(const File& output, const std::filesystem::path& state_folder) {
  const DiskCall call("examine", output.name());
  const std::filesystem::path path = std::filesystem::weakly_canonical(output.name());
  return {fmt::format("{} {}", output.inode(), path.string()), fmt::format("inode {}", output.inode()),
          "path " + path.string(), "relative " + std::filesystem::relative(path, state_folder).string()};
}

}  // namespace

OutputClaim::OutputClaim(const File& output, const std::filesystem::path& path)
    : marks_(marks_of(output, path.parent_path())), file_(open(path)), start_(start_in(file_)) {
  const uint64_t offset = (1 + marks_.size()) * sizeof(uint64_t);
  if (!start_ || file_.stamp().size < offset + sizeof(uint64_t)) return;
  std::array<uint64_t, 3> rest{};
  const std::span bytes = std::as_writable_bytes(std::span(rest));
  file_.read(offset, bytes.first(std::min<uint64_t>(bytes.size(), file_.stamp().size - offset)));
  acknowledged_ = rest[0];
  write_ = {rest[1], rest[2]};
}

// Release 0.1 calls this file "output". It is renamed only if it holds a valid record, since it may be the user's.
File OutputClaim::open(const std::filesystem::path& path) const {
  const std::filesystem::path older = path.parent_path() / "output";
  const DiskCall call("examine", path.native());
  std::error_code missing;
  if (!std::filesystem::exists(path, missing) &&
      std::filesystem::file_size(older, missing) <= (4 + marks_.size()) * sizeof(uint64_t) &&
      start_in(File::open_to_read(older))) {
    std::filesystem::rename(older, path);
  }
  return File::open_private(path);
}

OutputClaim::Record OutputClaim::record_for(uint64_t start) const {
  Record record{start};
  for (const std::string& mark : marks_) record.push_back(checksum(fmt::format("{} {}", start, mark)));
  return record;
}

std::optional<uint64_t> OutputClaim::start_in(const File& file) const {
  Record saved(std::min<uint64_t>(file.stamp().size / sizeof(uint64_t), 1 + marks_.size()));
  if (saved.empty()) return std::nullopt;
  file.read(0, std::as_writable_bytes(std::span(saved)));
  const Record present = record_for(saved.front());
  for (size_t mark = 1; mark < saved.size(); ++mark) {
    if (saved[mark] == present[mark]) return saved.front();
  }
  return std::nullopt;
}

void OutputClaim::save(uint64_t start, Write write) {
  Record record = record_for(start);
  acknowledged_ = acknowledged_.value_or(0);
  record.insert(record.end(), {*acknowledged_, write.begin, write.end});
  file_.write(0, std::as_bytes(std::span(record)));
  file_.sync();
  start_ = start;
  write_ = write;
  is_doubtful_ = false;
}

void OutputClaim::note_acknowledged(uint64_t bytes) {
  const std::optional<uint64_t> known = std::exchange(acknowledged_, bytes);
  if (!known && start_) {
    is_doubtful_ = true;
  } else if (known.value_or(0) < bytes) {
    drop();
  }
}

void OutputClaim::drop() {
  start_.reset();
  write_ = {};
  if (file_.stamp().size == 0) return;
  file_.truncate(0);
  file_.sync();
}

}  // namespace taketurns::transfer
