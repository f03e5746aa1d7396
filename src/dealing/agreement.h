// What the two ends of a dealt stream must work out alike. See Dealer.
#pragma once

#include <algorithm>
#include <vector>

#include "taketurns/stream.h"

namespace taketurns {

/// Says when the ends try to agree on stripes, and names the streams of each attempt. Both count the same messages, so
/// they begin within a round trip of each other.
class Attempts {
 public:
  /// An end gives up an attempt that has come no further after this time.
  static constexpr Duration kPatience = std::chrono::seconds(3);
  static constexpr Bytes kFirst{8 << 20};

  explicit Attempts(std::string_view stream);

  /// Takes all that the first stream has delivered, and returns whether another attempt is due. They come ever more
  /// rarely. Ask during an attempt too, so that both ends skip one that falls due meanwhile.
  bool is_due(uint64_t delivered);
  /// Begins the attempt that is due. The names are its own until the next begins, whatever falls due meanwhile.
  void begin() { attempt_ = last_due_; }
  std::string name_of_offer() const;
  std::string name_of_stripe(size_t stripe) const;

 private:
  uint64_t stream_;
  int last_due_ = 0;
  int attempt_ = 0;
};

/// Says which stripe each message takes. Stripe 0 joins the homes, and takes the small messages. The others take the
/// large ones in turn.
class Rotation {
 public:
  /// A smaller message takes less time to carry than to hand to another thread and back.
  static constexpr size_t kMinDealt = 192'000;

  size_t stripe_for(size_t size, size_t stripes) { return size < kMinDealt ? 0 : 1 + dealt_++ % (stripes - 1); }

 private:
  size_t dealt_ = 0;
};

/// The receiver's message, which lists the port of each stripe after the first.
inline constexpr size_t kMaxStripes = 64;
Payload write_offer(const std::vector<uint16_t>& ports);
/// Returns no ports if the message is malformed.
std::vector<uint16_t> read_offer(std::span<const std::byte> message);

/// The sender's message that ends the dealing. The first stream then repeats every message from the number that this
/// gives, and the receiver drops those that it has had. Their source may have been overwritten since.
struct Recall {
  static Payload write(uint64_t from);
  /// Returns nothing if the message is malformed.
  static std::optional<Recall> read(const Message& message);

  /// Turns a cursor of the first stream into one of the dealt stream.
  Cursor translate(const Cursor& first) const { return {from + std::max(first.messages, end) - end}; }

  uint64_t from = 0;
  uint64_t end = 0;  ///< The first stream's count of messages, with this one.
};

/// What the home knows of a stripe's state.
struct StripeStatus {
  /// For the shard. Returns whether the state has changed.
  bool follow(const Stream& stream);

  StreamState state = StreamState::opening;
  std::shared_ptr<const StreamStatus> trouble;  ///< This is set if it is stalled or has failed.
};

}  // namespace taketurns
