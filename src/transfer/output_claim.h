#pragma once

#include <optional>
#include <vector>

#include "transfer/file.h"

namespace taketurns::transfer {

/// A record in the receiver's state folder which says that an unfinished transfer has been writing the output, and from
/// which offset. It does not say that the output still holds what was written. Every change is synced.
class OutputClaim {
 public:
  OutputClaim(const File& output, const std::filesystem::path& state_folder);

  /// Nothing if there is no record, or if it is damaged or about another file.
  std::optional<uint64_t> start() const { return start_; }
  void save(uint64_t start);
  void drop();
  /// Takes the sender's word that more bytes were once acknowledged than the receiver's cursor says. Unless the claim
  /// was made in that knowledge, as in a repair, it is from an old state and is dropped.
  void note_acknowledged(uint64_t bytes);

 private:
  /// The offset, and then a checksum of it with each way of telling the output from other files. One match is enough,
  /// so the output can be renamed, restored in place, or moved together with the state folder. Last comes
  /// `acknowledged_`.
  using Record = std::vector<uint64_t>;

  Record record_for(uint64_t start) const;
  std::optional<uint64_t> start_in(const File& file) const;
  File open(const std::filesystem::path& state_folder) const;

  std::vector<std::string> marks_;
  File file_;
  std::optional<uint64_t> start_;
  uint64_t acknowledged_ = 0;
};

}  // namespace taketurns::transfer
