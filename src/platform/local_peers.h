// What the core needs from the world to share memory with other endpoints on its host. See journal/shared-memory.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "taketurns/address.h"
#include "taketurns/key.h"

namespace taketurns {

/// The unit that a shared-memory link carries, in place of a packet.
struct LinkRecord {
  enum class Kind : uint8_t { token = 1, proof, frames, data };

  /// Only data uses the fields after `kind`.
  struct Header {
    Kind kind{};
    uint8_t is_end = 0;
    uint16_t slot = 0;
    uint32_t binding = 0;
    uint64_t message = 0;
    uint32_t message_length = 0;
    uint32_t offset = 0;
  };

  /// Small enough that the reader copies one record out while the writer copies the next in.
  static constexpr size_t kMaxPayload = 64 << 10;

  Header header;
  std::span<const std::byte> payload;
};

/// Carries records both ways between two endpoints on one host. It loses none and keeps their order.
class LocalLink {
 public:
  enum class State : uint8_t {
    open,
    closed,   ///< The peer has closed it or died, and all that the peer wrote has been read.
    corrupt,  ///< Something else has written to the memory.
  };

  virtual ~LocalLink() = default;

  /// Where the peer listens.
  virtual const Address& peer() const = 0;
  virtual State state() const = 0;
  /// Returns false if there is no room. Data leaves some room for the other kinds, and once a record has been refused,
  /// the endpoint is woken when there is room again.
  virtual bool write(const LinkRecord& record) = 0;
  /// The oldest unread record. Its payload lies in memory that the peer can change, and lasts until consume().
  virtual std::optional<LinkRecord> peek() = 0;
  virtual void consume() = 0;
};

/// The other endpoints on this host that run as the same user and share memory.
class LocalPeers {
 public:
  virtual ~LocalPeers() = default;

  /// Whether a local peer with this key listens at the address now. This endpoint counts as one.
  virtual bool includes(const Address& peer, const Key& key) = 0;
  /// Whether one is bound to this very address, and not to a wildcard.
  virtual bool is_bound_to(const Address& peer, const Key& key) = 0;
  /// Returns null if no other endpoint listens at the address, or if no memory can be shared with it.
  virtual std::unique_ptr<LocalLink> connect(const Address& peer, const Key& key) = 0;
  /// Learns of new and closed links. The core calls it at the start of each poll.
  virtual void refresh() = 0;
  /// The next link that a local peer has made, or null.
  virtual std::unique_ptr<LocalLink> accept() = 0;
  /// Records why memory could not be shared.
  virtual void warn(std::string_view cause) = 0;
  /// Why memory could not be shared, if that has happened.
  virtual std::optional<std::string> warning() const = 0;
};

}  // namespace taketurns
