#include "taketurns/key.h"

#include <fmt/format.h>

#include <charconv>
#include <cstdio>

#include "base/text.h"
#include "crypto/system_crypto.h"
#include "os/descriptor.h"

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

Key Key::from_file(const std::filesystem::path& path) {
  const std::string name = "the key file " + path.string();
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  char text[4096];
  const size_t length = file ? std::fread(text, 1, sizeof text, file.get()) : 0;
  if (!file || std::ferror(file.get()) != 0) throw errno_error("cannot read " + name, ErrorCode::invalid_argument);
  if (length == sizeof text) throw Error(ErrorCode::invalid_argument, name + " is far too long to be a key");
  try {
    return from_text({text, length});
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("{}: {}", name, error.what()));
  }
}

std::string Key::to_text() const {
  std::string text;
  for (const std::byte byte : bytes) text += fmt::format("{:02x}", std::to_integer<int>(byte));
  return text;
}

}  // namespace taketurns
