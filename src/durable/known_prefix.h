#pragma once

#include "durable/commit_history.h"
#include "durable/digest.h"

namespace taketurns {

/// What a stream is known to have carried. A sender that queues those bytes again checks them here, at the end of the
/// prefix and at each place of its history, and sends none before it has been checked.
class KnownPrefix {
 public:
  KnownPrefix() = default;
  /// Unless it `holds_back`, bytes are sent at once, and checked as the digest passes them.
  KnownPrefix(const Cursor& end, const CommitHistory& history, bool holds_back)
      : end_(end), history_(&history), holds_back_(holds_back) {}

  const Cursor& end() const { return end_; }
  bool is_contradicted() const { return is_contradicted_; }
  bool holds_back() const { return holds_back_; }
  /// Whether nothing is known from this byte on, not even the stream's end.
  bool ends_by(uint64_t bytes) const { return bytes >= end_.bytes && !end_.ended; }
  /// Whether a message that starts at this byte must be digested as soon as it is queued.
  bool must_check(uint64_t start) const { return holds_back_ && !ends_by(start); }
  /// Whether the bytes up to here may be sent.
  bool lets_pass(uint64_t bytes) const { return !holds_back_ || passed_ >= std::min(bytes, end_.bytes); }

  /// The queue now starts at `base`.
  void start_at(const Cursor& base);
  /// The stream has come as far as `end`, and the queue starts at `base`.
  void extend_to(const Cursor& end, const Cursor& base);
  /// Moves `running` past the bytes, and checks it at the places among them.
  void digest(const Digest& function, Cursor& running, ByteSpan bytes);
  /// Nothing is known any more.
  void forget() { *this = {{}, *history_, holds_back_}; }
  void on_end(uint64_t bytes) { is_contradicted_ |= bytes < end_.bytes; }
  /// Lets the bytes before the next place pass unchecked.
  void skip_gap() { passed_ = next_place(passed_).bytes; }

 private:
  void check_base(const Cursor& base);
  /// `bytes` must lie before the end.
  const Cursor& next_place(uint64_t bytes) const;

  Cursor end_;
  const CommitHistory* history_ = nullptr;  // This is set if the prefix has any bytes.
  bool holds_back_ = false;
  uint64_t passed_ = 0;  // The bytes before this one may be sent.
  bool is_contradicted_ = false;
};

}  // namespace taketurns
