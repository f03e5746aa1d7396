#include "transfer/receipts.h"

#include <fmt/format.h>

#include "durable/digest.h"
#include "transfer/disk_watchdog.h"
#include "wire/codec.h"

namespace taketurns::transfer {
namespace {

constexpr size_t kMaxSize = 16 << 10;  // A path of PATH_MAX bytes, the way to it from the folder, and the numbers.
constexpr size_t kRoomForNumbers = 64;

}  // namespace

std::string to_bytes(const Receipt& receipt) {
  std::string bytes(receipt.file.native().size() + kRoomForNumbers, '\0');
  Encoder output(std::as_writable_bytes(std::span(bytes)));
  output(receipt.contents.size, receipt.contents.digest, receipt.first_saved, std::string_view(receipt.file.native()));
  output(crc_of({bytes.data(), output.size()}));
  bytes.resize(output.size());
  return bytes;
}

std::optional<Receipt> parse_receipt(std::string_view bytes) {
  Receipt receipt;
  std::string_view file;
  Decoder input(std::as_bytes(std::span(bytes)));
  input(receipt.contents.size, receipt.contents.digest, receipt.first_saved, file);
  bytes.remove_suffix(input.rest().size());
  uint64_t saved_checksum = 0;
  input(saved_checksum);
  if (!input.ok() || file.empty() || saved_checksum != crc_of(bytes)) return std::nullopt;
  receipt.file = file;
  return receipt;
}

std::filesystem::path Receipts::path_of(uint64_t transfer) const {
  return folder_ / fmt::format("{:016x}.{}", transfer, suffix_);
}

std::optional<Receipt> Receipts::read(uint64_t transfer) const {
  const std::filesystem::path path = path_of(transfer);
  if (const DiskCall call("examine", path.native()); ::access(path.c_str(), F_OK) != 0) return std::nullopt;
  const File file = File::open_to_read(path);
  std::string bytes(std::min<uint64_t>(file.stamp().size, kMaxSize), '\0');
  file.read(0, std::as_writable_bytes(std::span(bytes)));
  return parse_receipt(bytes);
}

std::optional<Receipt> Receipts::find(uint64_t transfer) const {
  std::optional<Receipt> receipt = read(transfer);
  if (receipt) receipt->file = folder_ / receipt->file;
  return receipt;
}

// The path is saved as seen from the folder, so the two can be moved together. Its symbolic links stay unresolved, so
// that a later check sees the file which the same command would.
void Receipts::save(uint64_t transfer, const std::filesystem::path& file, const Contents& contents) const {
  const std::optional<Receipt> earlier = read(transfer);
  const auto now = static_cast<uint64_t>(Duration(std::chrono::system_clock::now().time_since_epoch()).count());
  Receipt receipt{contents, earlier ? earlier->first_saved : now, {}};
  {
    const DiskCall call("examine", folder_.native());
    receipt.file = std::filesystem::absolute(file).lexically_relative(std::filesystem::canonical(folder_));
  }
  if (receipt == earlier) return;
  const std::string bytes = to_bytes(receipt);
  File record = File::open_private(path_of(transfer));
  record.write(0, std::as_bytes(std::span(bytes)));
  record.sync();
}

}  // namespace taketurns::transfer
