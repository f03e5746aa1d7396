#pragma once

#include "base/range_set.h"
#include "base/ring.h"
#include "base/spare_buffers.h"
#include "context/pins.h"
#include "durable/digest_parts.h"
#include "wire/frames.h"

namespace taketurns {

/// Puts a stream's fragments together into messages, in posted buffers or its own.
class Reassembly {
 public:
  Reassembly(const Cursor& start, const ReceiverOptions& options, Digest function)
      : handed_over_(start), window_(options.window), max_message_(options.max_message), parts_(function) {
    forget_unreceived();
  }

  const Cursor& handed_over() const { return handed_over_; }
  /// The end of the messages that are here whole.
  const Cursor& whole() const { return whole_; }
  Bytes window() const { return window_; }
  Credit credit() const;
  Bytes arrived() const;
  bool has_message() const { return whole_.messages > handed_over_.messages; }

  /// Says that a device reads the posted buffers while they fill. They then get only genuine fragments of whole lines,
  /// through publish_lines(), and never a message's last line. So a taken message's payload is only its part that is
  /// not in the posted buffer yet, which ends it. The stream must be ephemeral, its buffers cannot be withdrawn, and
  /// its sender needs Outbox::send_whole_lines().
  void place_whole_lines() { places_lines_ = true; }
  bool places_lines() const { return places_lines_; }

  /// Returns where a fragment belongs, or null if only add() can put it there. The bytes there are still missing, so
  /// unless places_lines(), a forged packet may be decrypted into them: the genuine one will overwrite it.
  std::byte* place_for(uint64_t message, uint32_t offset, size_t length);
  /// Takes a genuine fragment, and copies it unless it is in its place. Throws Error if its message cannot be held.
  void add(uint64_t message, const DataHeader& header, ByteSpan bytes);

  /// Reserves the result of place_for() for a task, which must pin the message.
  void reserve(uint64_t message, uint32_t offset, size_t length);
  /// Whether any of these bytes are reserved for a task. If so, nothing may be added there.
  bool is_reserved(uint64_t message, uint32_t offset, size_t length) const;
  /// Ends a reservation whose task has run, and whose pin is still held. Returns where its bytes are now, for add().
  ByteSpan end_reservation(uint64_t message, uint32_t offset, size_t length);
  /// Waits for the tasks, and revokes their pins.
  void cancel_reservations();
  Pins& pins() { return pins_; }
  DigestParts& digest_parts() { return parts_; }

  /// Early messages borrow from `spares` from now on, which must outlast this.
  void post(std::span<std::byte> buffer, SpareBuffers* spares = nullptr);
  /// Requires has_message(). Throws Error(message_too_large).
  Message take();
  /// These drop everything after handed_over(), and after whole().
  void forget_unreceived();
  void forget_incomplete();
  void withdraw();

  /// A message that moves between the transport's memory and a posted buffer may take seconds to copy. Each of these
  /// copies one slice and returns whether more is left, so that the caller can serve the network in between. The first
  /// follows post(). The others are optional, and come before take() and withdraw().
  bool continue_post();
  bool prepare_take();
  bool prepare_withdraw();
  /// The memory that take() may free, which is slow for a large message. Null if there is none.
  std::shared_ptr<const void> storage_of_next() const { return has_message() ? partials_.front().storage : nullptr; }

 private:
  struct Partial {
    bool started = false;
    bool is_end = false;
    std::span<std::byte> buffer;
    std::shared_ptr<std::byte[]> storage;  // This is null if `buffer` was posted by the application.
    bool is_spare = false;                 // The storage is one of `spares_`.
    uint64_t prefix = 0;                   // All the bytes below this offset have arrived.
    RangeSet beyond;                       // These ranges above the prefix have arrived too.
    RangeSet reserved;
    // Under places_lines(), what was reserved when the message moved to a posted buffer stays behind for its tasks.
    std::shared_ptr<std::byte[]> former_storage;
    RangeSet reserved_in_former;
    std::shared_ptr<std::byte[]> last_line;
    bool was_withdrawn = false;  // It stays in `storage` until it is taken, or each deadline would copy it twice.
    std::shared_ptr<std::byte[]> next_storage;  // The place that it is being withdrawn to.
    uint64_t copied = 0;                        // So much of the prefix is in its next place already.
    Cursor end;                                 // This is set once the message and all earlier ones are complete.
  };

  void start(Partial& partial, size_t index, const DataHeader& header);
  /// Returns false, having copied nothing, if at most a slice of the prefix is left.
  static bool copy_slice(Partial& partial, std::byte* to);
  void drop_storage(Partial& partial);
  static void move_arrived(Partial& partial, std::byte* to);
  bool is_in_posted_buffer(size_t index) const { return partials_[index].started && !partials_[index].storage; }
  std::byte* next_storage_of(size_t index);
  void move_to_storage(size_t index);
  static void store_lines(Partial& partial, uint64_t offset, ByteSpan bytes);
  static void move_lines(Partial& partial, std::byte* to);
  void advance_whole();

  Ring<Partial> partials_;  // Index 0 of this and of `posted_` is the message at `handed_over_`.
  Ring<std::span<std::byte>> posted_;
  SpareBuffers* spares_ = nullptr;
  size_t posted_in_a_row_ = 0;   // Bytes posted since a message was last taken.
  bool outgrows_cache_ = false;  // So much was posted at once that the application cannot read it from the cache.
  bool places_lines_ = false;
  Cursor handed_over_;
  Cursor whole_;           // The end of the consecutive messages that are complete.
  uint64_t digested_ = 0;  // How many bytes of the message after `whole_` have been digested.
  Cursor running_;         // This has the digest up to that byte.
  Bytes window_;
  Bytes max_message_;
  // The sender keeps its credit for buffers that were withdrawn, so it may still send messages that would have fitted.
  uint64_t withdrawn_below_ = 0;
  size_t largest_withdrawn_ = 0;
  DigestParts parts_;
  Pins pins_;  // This is destroyed first, so that it waits for tasks before the buffers are freed.
};

}  // namespace taketurns
