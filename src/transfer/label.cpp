#include "transfer/label.h"

#include <bit>

#include "transfer/file.h"

namespace taketurns::transfer {
namespace {

// A prime, so that round sizes differ.
constexpr uint64_t kSizeModulus = 65521;

uint64_t checksum_of(const std::filesystem::path& path) {
  return checksum(std::filesystem::absolute(path).lexically_normal().native()) | 1;
}

uint64_t bits_of(uint64_t size) { return size % kSizeModulus << std::countr_zero(kSizeBits); }

}  // namespace

uint64_t label_of(const TransferOptions& options, uint64_t size) {
  return (checksum_of(options.file) & ~(kSizeBits | kFolderBits)) | bits_of(size) |
         (checksum_of(options.endpoint.state_folder / "") & kFolderBits);
}

bool has_size(uint64_t label, uint64_t size) { return (label & kSizeBits) == bits_of(size); }

}  // namespace taketurns::transfer
