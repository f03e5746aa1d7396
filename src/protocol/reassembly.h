#pragma once

#include "protocol/frames.h"
#include "protocol/pins.h"
#include "protocol/range_set.h"
#include "protocol/ring.h"

namespace taketurns {

/// Puts a stream's fragments together into messages, in posted buffers or its own.
class Reassembly {
 public:
  /// With no `crypto`, no digest is kept.
  Reassembly(const Cursor& start, const ReceiverOptions& options, Crypto* crypto)
      : handed_over_(start), window_(options.window), max_message_(options.max_message), crypto_(crypto) {
    forget_unreceived();
  }

  const Cursor& handed_over() const { return handed_over_; }
  Bytes window() const { return window_; }
  Credit credit() const;
  bool has_message() const { return whole_.messages > handed_over_.messages; }

  /// Where a fragment can be opened before it is known to be genuine, since a good one will overwrite it. Else null.
  std::byte* place_for(uint64_t message, uint32_t offset, size_t length);
  /// Takes a genuine fragment, and copies it unless it is in its place. Throws Error if its message cannot be held.
  void add(uint64_t message, const DataHeader& header, ByteSpan bytes);

  /// Keeps a place that place_for() gave for a task, which must pin its message.
  void reserve(uint64_t message, uint32_t offset, size_t length);
  /// Whether a task has any of this place. Nothing may be added there.
  bool is_reserved(uint64_t message, uint32_t offset, size_t length) const;
  /// Ends a reservation whose task has run, and whose pin is still held. Returns the bytes, which may have moved.
  ByteSpan end_reservation(uint64_t message, uint32_t offset, size_t length);
  /// Waits for the tasks, and revokes their pins.
  void cancel_reservations();
  Pins& pins() { return pins_; }

  void post(std::span<std::byte> buffer);
  /// Requires has_message(). Throws Error(message_too_large).
  Message take();
  /// The sender will go on from handed_over().
  void forget_unreceived();
  void withdraw();

 private:
  struct Partial {
    bool started = false;
    bool is_end = false;
    std::span<std::byte> buffer;
    std::shared_ptr<std::byte[]> storage;  // Unless the room was posted.
    uint64_t prefix = 0;                   // All below this is here,
    RangeSet beyond;                       // and these.
    RangeSet reserved;
    Cursor end;  // Once it and all before it are whole.
  };

  void start(Partial& partial, size_t index, const DataHeader& header);
  static void move_arrived(Partial& partial, std::byte* to);
  void advance_whole();

  Ring<Partial> partials_;  // Both count from handed_over_.
  Ring<std::span<std::byte>> posted_;
  size_t posted_in_a_row_ = 0;   // Bytes, since a message was last taken.
  bool outgrows_cache_ = false;  // So much was posted at once that the application cannot read it from the cache.
  Cursor handed_over_;
  Cursor whole_;           // The end of the messages that are whole, in order.
  uint64_t digested_ = 0;  // Of the message after those,
  uint64_t digest_ = 0;    // and the digest up to there.
  Bytes window_;
  Bytes max_message_;
  Crypto* crypto_;
  Pins pins_;  // Last, so that it waits before the buffers go.
};

}  // namespace taketurns
