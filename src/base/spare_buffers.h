#pragma once

#include <memory>
#include <vector>

namespace taketurns {

/// Holds messages that arrive just before their buffers are posted. The heap would give such memory back to the system
/// each time, and the page faults cost several times what the message does.
class SpareBuffers {
 public:
  using Buffer = std::shared_ptr<std::byte[]>;

  static bool suit(size_t length) { return length > kSize / 8 && length <= kSize; }

  Buffer take() {
    spares_.reserve(kMaxSpares);  // So that giving back cannot throw.
    if (spares_.empty()) return std::make_shared_for_overwrite<std::byte[]>(kSize);
    Buffer buffer = std::move(spares_.back());
    spares_.pop_back();
    return buffer;
  }

  /// Takes a result of take(), which need not be given back.
  void give_back(Buffer buffer) {
    if (buffer.use_count() == 1 && spares_.size() < kMaxSpares) spares_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kSize = 256 << 10;
  static constexpr size_t kMaxSpares = 16;

  std::vector<Buffer> spares_;
};

}  // namespace taketurns
