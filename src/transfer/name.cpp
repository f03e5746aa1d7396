#include "transfer/name.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "durable/cursor_file.h"

namespace taketurns::transfer {
namespace {

uint64_t first_bits(const Key& key) { return std::bit_cast<std::array<uint64_t, 4>>(key.bytes).front(); }

}  // namespace

std::string checked_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("a transfer's name has 1 to {} bytes, and this one has {}", kMaxNameLength, name.size()));
  }
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; })) {
    throw Error(ErrorCode::invalid_argument, fmt::format("the transfer's name {:?} holds a control character", name));
  }
  return name;
}

// A stream's name must fit into a file's name, so a long one is replaced by 192 bits of its HMAC.
std::string stream_name(const std::string& name) {
  constexpr size_t kMaxLength = 48;
  if (checked_name(name).size() <= kMaxLength) return "file:" + name;
  return "file#" + Key{}.derive(name).to_text().substr(0, kMaxLength);
}

uint64_t transfer_id(const std::string& name) { return first_bits(Key{}.derive(name)); }

uint64_t random_id() { return first_bits(Key::generate()); }

std::filesystem::path state_path(const TransferOptions& options, std::string_view suffix) {
  return options.endpoint.state_folder / CursorFile::name_for(stream_name(options.name), suffix);
}

}  // namespace taketurns::transfer
