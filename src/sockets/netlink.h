// Queries of the kernel's routing tables (rtnetlink). They need no privilege, and are answered at once.
#pragma once

#include <linux/rtnetlink.h>

#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "os/descriptor.h"
#include "platform/platform.h"

namespace taketurns {

/// It is empty if netlink is forbidden, or there is no descriptor to spare.
Descriptor open_netlink_socket();

/// While it lives, this thread's queries use the given socket, which they open if need be. Opening and closing one
/// takes a lock that all the host's processes share, and costs far more than a query when many start together.
class NetlinkSocketUse {
 public:
  explicit NetlinkSocketUse(Descriptor& socket);
  NetlinkSocketUse(const NetlinkSocketUse&) = delete;
  ~NetlinkSocketUse();

  /// Whether a query has got no answer at all, so that what was concluded from it must not be kept.
  bool has_failed() const { return has_failed_; }

 private:
  friend class NetlinkMessage;

  Descriptor& socket_;
  NetlinkSocketUse* outer_;
  bool has_failed_ = false;
};

/// A value of fixed layout from the front of `bytes`, if they are long enough.
template <typename Value>
std::optional<Value> value_in(std::optional<ByteSpan> bytes) {
  Value value;
  if (!bytes || bytes->size() < sizeof value) return std::nullopt;
  std::memcpy(&value, bytes->data(), sizeof value);
  return value;
}

/// A text that ends with a zero. It is empty if there are no bytes.
std::string text_in(std::optional<ByteSpan> bytes);

/// The value of the first attribute of this type in a list of them.
std::optional<ByteSpan> find_attribute(ByteSpan attributes, uint16_t type);

/// The body of a message: a header of the kind that its type calls for, and then attributes.
class NetlinkMessage {
 public:
  template <typename Header>
  explicit NetlinkMessage(const Header& header) : header_size_(sizeof header) {
    append(std::as_bytes(std::span(&header, 1)));
  }

  void add(uint16_t type, ByteSpan value);
  void add(uint16_t type, uint32_t value) { add(type, std::as_bytes(std::span(&value, 1))); }
  /// Sends it as a request of this type, such as RTM_GETROUTE. Returns nothing if the kernel answers with an error.
  std::optional<NetlinkMessage> ask(uint16_t type) const;
  /// Asks for a whole table. Returns nothing, and sets errno, if that fails.
  std::optional<std::vector<NetlinkMessage>> ask_for_all(uint16_t type) const { return exchange(type, NLM_F_DUMP); }

  template <typename Header>
  Header header() const {
    return value_in<Header>(body_).value_or(Header{});
  }
  std::optional<ByteSpan> find(uint16_t type) const {
    return find_attribute(ByteSpan(body_).subspan(header_size_), type);
  }

 private:
  enum class Outcome : uint8_t { answered, refused, failed, interrupted };

  void append(ByteSpan bytes);
  std::optional<std::vector<NetlinkMessage>> exchange(uint16_t type, uint16_t flags) const;
  Outcome read_answers(int socket, std::vector<NetlinkMessage>& answers) const;

  size_t header_size_;
  std::vector<std::byte> body_;
};

}  // namespace taketurns
