#include "transfer/file_digest.h"

#include <sys/resource.h>

#include <atomic>
#include <future>
#include <vector>

#include "base/despite_exceptions.h"
#include "crypto/fingerprint.h"
#include "lanes/lane_count.h"

namespace taketurns::transfer {
namespace {

constexpr size_t kBufferSize = 256 << 10;  // It stays in the processor's cache between the copy and the digest.
constexpr uint64_t kPartSize = 4 << 20;    // Reading so much takes several times as long as starting a thread.

uint64_t digest_in_order(const File& file, DigestKind kind, uint64_t digest, uint64_t begin, uint64_t end,
                         std::span<std::byte> buffer) {
  for (; begin < end; begin += buffer.size()) {
    const std::span piece = buffer.first(std::min<uint64_t>(buffer.size(), end - begin));
    file.read(begin, piece);
    digest = extend_digest(kind, digest, piece);
  }
  return digest;
}

long blocks_read_by_this_thread() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock;
}

/// The fingerprint of a range of a file, in parts that any thread may take.
class SharedFingerprint {
 public:
  SharedFingerprint(const File& file, uint64_t begin, uint64_t end)
      : file_(file), begin_(begin), end_(end), parts_((end - begin + kPartSize - 1) / kPartSize) {}

  size_t size() const { return parts_.size(); }
  bool has_more() const { return next_ < size(); }

  /// Returns whether there was a part, and all of it was cached. A failure leaves no part for any thread.
  bool digest_next(std::span<std::byte> buffer) try {
    const size_t part = next_++;
    if (part >= size()) return false;
    const long blocks = blocks_read_by_this_thread();
    parts_[part] = digest_in_order(file_, DigestKind::fingerprint, 0, start_of(part), start_of(part + 1), buffer);
    return blocks_read_by_this_thread() == blocks;
  } catch (...) {
    next_ = size();
    throw;
  }

  uint64_t joined_to(uint64_t digest) const {
    for (size_t part = 0; part < size(); ++part) {
      digest = join_fingerprints(digest, parts_[part], start_of(part + 1) - start_of(part));
    }
    return digest;
  }

 private:
  uint64_t start_of(size_t part) const { return std::min(begin_ + part * kPartSize, end_); }

  const File& file_;
  const uint64_t begin_;
  const uint64_t end_;
  std::vector<uint64_t> parts_;
  std::atomic<size_t> next_ = 0;
};

}  // namespace

// A helper stops once it has had to read the disk, since several readers would make that seek.
uint64_t digest_range(const File& file, DigestKind kind, uint64_t digest, uint64_t begin, uint64_t end) {
  std::vector<std::byte> buffer(kBufferSize);
  if (kind == DigestKind::crc64) return digest_in_order(file, kind, digest, begin, end, buffer);
  SharedFingerprint shared(file, begin, end);
  std::vector<std::future<void>> helpers;
  if (shared.digest_next(buffer) && shared.has_more()) {
    despite_exceptions([&] {  // The threads that exist can do all the work.
      const size_t threads = std::min<size_t>(choose_lanes({}), shared.size() - 1);
      helpers.reserve(threads);
      while (helpers.size() + 1 < threads) {
        helpers.push_back(std::async(std::launch::async, [&shared, buffer]() mutable {
          while (shared.digest_next(buffer)) {
          }
        }));
      }
    });
  }
  while (shared.has_more()) shared.digest_next(buffer);
  for (std::future<void>& helper : helpers) helper.get();
  return shared.joined_to(digest);
}

uint64_t digest_on_disk(const File& file, DigestKind kind, uint64_t size) {
  uint64_t digest = 0;
  file.read_past_cache({0, size}, [&](ByteSpan bytes) { digest = extend_digest(kind, digest, bytes); });
  return digest;
}

}  // namespace taketurns::transfer
