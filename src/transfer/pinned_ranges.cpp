#include "transfer/pinned_ranges.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "transfer/disk_watchdog.h"
#include "transfer/optional_calls.h"
#include "transfer/pieces.h"

namespace taketurns::transfer {
namespace {

// A read that goes straight to a disk must be aligned. A file in memory has no disk that could differ.
bool cache_can_hide_the_disk(const File& own) {
  const DiskCall call("examine", own.name());
  struct statfs system {};
  if (::fstatfs(own.descriptor(), &system) == 0 && (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC)) {
    return false;
  }
  std::byte byte;
  return ::fcntl(own.descriptor(), F_SETFL, O_DIRECT) != 0 || ::read(own.descriptor(), &byte, 1) >= 0;
}

}  // namespace

std::vector<FileRange> pinned_ranges(const File& file, const FileRange& range) {
  if (range.size == 0 || !cache_can_hide_the_disk(file.reopened())) return {};
  {
    const DiskCall call("examine", file.name());
    file.advise({}, POSIX_FADV_DONTNEED);
  }
  std::vector<FileRange> pinned;
  for (uint64_t offset = range.offset - range.offset % ::getpagesize(); offset < range.end(); offset += kPieceSize) {
    const DiskCall call("examine", file.name());
    const size_t length = std::min<uint64_t>(kPieceSize, range.end() - offset);
    std::vector<unsigned char> pages(length / ::getpagesize() + 1);
    void* const mapping = ::mmap(nullptr, length, PROT_READ, MAP_PRIVATE, file.descriptor(), offset);
    if (mapping == MAP_FAILED && errno == ENODEV) break;  // Its file system has no pages to map.
    const bool is_known = mapping != MAP_FAILED && ::mincore(mapping, length, pages.data()) == 0;
    if (!is_known) note_if_unavailable(mapping == MAP_FAILED ? "mmap" : "mincore", "resuming writes the output again");
    if (mapping != MAP_FAILED) ::munmap(mapping, length);
    if (!is_known || std::ranges::any_of(pages, [](unsigned char page) { return (page & 1) != 0; })) {
      pinned.push_back({offset, length});
    }
  }
  return pinned;
}

}  // namespace taketurns::transfer
