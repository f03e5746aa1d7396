// How two witnesses prove to each other that they hold the key now.
#pragma once

#include <optional>
#include <vector>

#include "platform/platform.h"
#include "taketurns/key.h"

namespace taketurns {

/// The secret of all connections to the witness that has this key and this id.
Secret witness_secret(const Key& key, uint64_t id);

/// One end's part in four greetings, of which the dialler sends the first and the third. Each has a fresh nonce, and a
/// tag over all greetings so far, so a recorded one answers no other connection's challenge. The fourth tells the
/// dialler that the listener counts the connection.
class WitnessHandshake {
 public:
  /// Why a connection is wanted. A listener that is short of descriptors takes only those that are vital.
  enum class Need : uint8_t { vital, spare, rail };

  using Nonce = std::array<std::byte, 16>;
  using Tag = std::array<std::byte, 16>;

  struct Greeting {
    uint8_t step = 0;
    Need need = Need::vital;
    uint8_t is_signed = 0;
    uint8_t has_own_syn = 0;  // The listener has seen that the dial came from the dialler's own kernel.
    uint32_t tcp_clock = 0;
    uint64_t dialler = 0;
    uint64_t view = 0;  // A digest of the two addresses, as the sender's kernel has them.
    Nonce nonce{};
    Tag tag{};
  };

  /// A connection, as one end sees it.
  struct Path {
    Address own;
    Address peer;
    bool is_signed = false;
    uint32_t tcp_clock = 0;      // What this end's kernel would put in a timestamp now.
    std::vector<std::byte> syn;  // The headers of the dial, if this end has accepted it.
  };

  /// `secret` is the listener's.
  WitnessHandshake(Crypto& crypto, const Secret& secret, const Path& path);

  /// Makes this end the dialler.
  Greeting open(uint64_t own_id, Need need);
  /// Returns false unless the greeting is the one that is due.
  bool read(const Greeting& greeting);
  /// Call it after each greeting that was read. The last has no reply.
  std::optional<Greeting> reply();

  bool is_done() const { return steps_ == kSteps; }
  /// Whether both ends have opened. Two that dial from their listening ports at once get one connection.
  bool is_crossed_by(const Greeting& greeting) const { return steps_ == 1 && greeting.step == 0; }
  /// The first greeting, once there has been one.
  const Greeting& opening() const { return opening_; }
  /// Whether the two ends see different addresses, as through NAT or a proxy.
  bool is_translated() const { return is_translated_; }
  /// NAT passes on a dial's timestamp, which has a random offset. A proxy makes its own.
  bool is_proxied() const { return is_translated_ && !has_own_syn_; }

 private:
  static constexpr uint8_t kSteps = 4;

  Tag tag_of(Greeting greeting) const;
  Greeting write();
  void record(const Greeting& greeting);

  Crypto& crypto_;
  Secret secret_;
  Path path_;
  uint64_t view_;
  uint8_t steps_ = 0;
  Greeting opening_;
  Tag last_tag_{};
  bool is_translated_ = false;
  bool has_own_syn_ = false;
};

}  // namespace taketurns
