// The attempts of one end of a stream, as files named 0, 1, 2 and so on, in a folder that hosts share. Each holds its
// opening's token until a successor overwrites it. These calls block, and throw Error(storage).
#pragma once

#include <atomic>
#include <compare>

#include "platform/platform.h"

namespace taketurns {

struct Attempt {
  uint32_t number = 0;
  uint64_t token = 0;  // The incarnation that took it.

  bool operator==(const Attempt&) const = default;
};

/// What the folder says of an attempt.
enum class Standing : uint8_t { latest, replaced, absent };

/// How many messages a replaced receiver has taken. The commit of the last is news again, since the effect precedes it.
struct ActedOn {
  uint64_t messages = 0;
  bool is_committed = false;

  auto operator<=>(const ActedOn&) const = default;
};

class AttemptFiles {
 public:
  struct Taken {
    uint32_t number = 0;
    std::vector<uint32_t> recent;  // The earlier attempts that may yet leave a count.
  };

  AttemptFiles(SharedFiles& files, std::string folder) : files_(files), folder_(std::move(folder)) {}

  /// Takes a number that no other process gets, and ends all earlier attempts. Once `is_cancelled`, it ends no more.
  Taken take(uint64_t token, const std::atomic<bool>& is_cancelled);
  Standing standing_of(const Attempt& attempt);
  /// A receiver, if it has been replaced, says how far it may have acted, for its successors to read.
  void leave_count(const Attempt& attempt, const ActedOn& count);
  /// Returns that attempt's count if it goes beyond `messages`, and no successor has failed for it yet.
  std::optional<ActedOn> new_count_of(uint32_t number, uint64_t messages);
  /// A successor is about to fail for this count, so the next will have read its cursor later.
  void heed_count(uint32_t number, const ActedOn& count);

 private:
  std::string file_of(uint32_t number) const;
  /// In rising order.
  std::vector<uint32_t> numbers();
  /// Returns how many there were to end.
  size_t end_attempts(std::span<const uint32_t> earlier, const std::atomic<bool>& is_cancelled);

  SharedFiles& files_;
  const std::string folder_;
};

}  // namespace taketurns
