#pragma once

#include <optional>

#include "transfer/file_digest.h"

namespace taketurns::transfer {

/// Says that an end once had a transfer's whole file. It does not say that the file is still so.
struct Receipt {
  Contents contents;
  uint64_t first_saved = 0;  ///< By the wall clock. It only orders the transfers of a batch.
  std::filesystem::path file;

  bool operator==(const Receipt&) const = default;
};

std::string to_bytes(const Receipt& receipt);
/// Returns nothing for a damaged record. Bytes after the record are ignored.
std::optional<Receipt> parse_receipt(std::string_view bytes);

/// The receipts in a state folder, by transfer_id(). Any thread may use it. Its calls throw Error(storage).
class Receipts {
 public:
  /// `suffix` keeps a sender's files apart from a receiver's.
  Receipts(std::filesystem::path folder, std::string suffix) : folder_(std::move(folder)), suffix_(std::move(suffix)) {}

  std::optional<Receipt> find(uint64_t transfer) const;
  /// Returns once the receipt is synced.
  void save(uint64_t transfer, const std::filesystem::path& file, const Contents& contents) const;

 private:
  std::filesystem::path path_of(uint64_t transfer) const;
  std::optional<Receipt> read(uint64_t transfer) const;

  const std::filesystem::path folder_;
  const std::string suffix_;
};

}  // namespace taketurns::transfer
