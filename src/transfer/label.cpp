#include "transfer/label.h"

#include "transfer/file.h"

namespace taketurns::transfer {
namespace {

uint64_t checksum_of(const std::filesystem::path& path) {
  return checksum(std::filesystem::absolute(path).lexically_normal().native()) | 1;
}

}  // namespace

uint64_t label_of(const TransferOptions& options) {
  return (checksum_of(options.file) & ~(kUnusedBits | kFolderBits)) |
         (checksum_of(options.endpoint.state_folder / "") & kFolderBits);
}

}  // namespace taketurns::transfer
