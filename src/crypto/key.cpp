#include "taketurns/key.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

#include "base/text.h"
#include "crypto/key_file.h"
#include "crypto/system_crypto.h"

namespace taketurns {

Key Key::generate() {
  Key key;
  make_system_crypto()->randomize(key.bytes);
  return key;
}

// No message here quotes the text, which may be all but one digit of a secret.
Key Key::from_text(std::string_view text) {
  text = trimmed(without_byte_order_mark(text));
  Key key;
  if (text.size() != 2 * key.bytes.size()) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("a key is 64 hexadecimal digits, as `taketurns keygen` prints, but this has {} characters",
                            text.size()));
  }
  for (size_t i = 0; i < key.bytes.size(); ++i) {
    const char* pair = &text[2 * i];
    uint8_t value = 0;
    const char* stop = std::from_chars(pair, pair + 2, value, 16).ptr;
    if (stop != pair + 2) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("character {} of the key is not a hexadecimal digit", stop - text.data() + 1));
    }
    key.bytes[i] = std::byte{value};
  }
  return key;
}

Descriptor open_key_file(const std::filesystem::path& path, int flags) {
  Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags));
  if (file) return file;
  const std::string_view name = trimmed(path.native());
  if (name.size() == 2 * Key{}.bytes.size() && name.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos)
    throw Error(ErrorCode::invalid_argument, "a key was given in place of a key file's name");
  throw errno_error("cannot read the key file " + path.string(), ErrorCode::invalid_argument);
}

Key read_key(const Descriptor& file, const std::filesystem::path& path) {
  const std::string name = "the key file " + path.string();
  char text[4096];
  size_t length = 0;
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), text + length, sizeof text - length))) {
    if (count < 0) throw errno_error("cannot read " + name, ErrorCode::invalid_argument);
    length += count;
  }
  if (length == sizeof text) throw Error(ErrorCode::invalid_argument, name + " is far too long to be a key");
  try {
    return Key::from_text({text, length});
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}: {}", name, error.what()));
  }
}

Key Key::from_file(const std::filesystem::path& path) { return read_key(open_key_file(path), path); }

// The prefix keeps these keys apart from those that the handshake derives.
Key Key::derive(std::string_view label) const {
  const std::string message = "taketurns key for " + std::string(label);
  return {make_system_crypto()->authenticate(bytes, std::as_bytes(std::span(message)))};
}

std::string Key::to_text() const {
  std::string text;
  for (const std::byte byte : bytes) text += fmt::format("{:02x}", std::to_integer<int>(byte));
  return text;
}

}  // namespace taketurns
