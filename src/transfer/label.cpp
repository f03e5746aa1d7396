#include "transfer/label.h"

#include <bit>

#include "transfer/file.h"

namespace taketurns::transfer {
namespace {

uint64_t checksum_of(const std::filesystem::path& path) {
  return checksum(std::filesystem::absolute(path).lexically_normal().native()) | 1;
}

// The leading bits of a float keep the order of sizes, and tell those apart that differ by four in a million.
uint64_t bits_of(uint64_t size) {
  const uint32_t above_one = std::bit_cast<uint32_t>(static_cast<float>(size + 1)) - std::bit_cast<uint32_t>(1.0F);
  return uint64_t{above_one >> 5} << std::countr_zero(kSizeBits);
}

}  // namespace

uint64_t label_of(const TransferOptions& options, uint64_t size) {
  return (checksum_of(options.file) & ~(kSizeBits | kFolderBits)) | bits_of(size) |
         (checksum_of(options.endpoint.state_folder / "") & kFolderBits);
}

bool may_be_whole(uint64_t label, uint64_t size) { return label != 0 && bits_of(size) >= (label & kSizeBits); }

}  // namespace taketurns::transfer
