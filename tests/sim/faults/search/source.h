#pragma once

#include <vector>

#include "base/random.h"
#include "platform/platform.h"
#include "taketurns/stream.h"

namespace taketurns::faults {

/// One version of all that a sender has to send.
class Source {
 public:
  explicit Source(Random& random) { add_messages(random); }
  /// The same up to some place, and then different.
  Source changed(Random& random) const;

  size_t message_count() const { return ends_.size(); }
  ByteSpan bytes() const { return bytes_; }
  ByteSpan message(size_t index) const { return bytes().first(ends_[index]).subspan(start_of(index)); }
  /// `place` with the digest and the end that this source has there.
  Cursor own_form_of(const Cursor& place) const;
  /// Whether `place` is one of this source's. With `any_cut`, messages may part anywhere.
  bool passes_through(const Cursor& place, bool any_cut) const;

  static constexpr size_t kMaxMessage = 60'000;
  static size_t draw_message_size(Random& random);

 private:
  size_t start_of(size_t index) const { return index == 0 ? 0 : ends_[index - 1]; }
  void add_messages(Random& random);

  std::vector<std::byte> bytes_;
  std::vector<size_t> ends_;
};

}  // namespace taketurns::faults
