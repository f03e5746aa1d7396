// Buffers that are filled and emptied while their operation runs, such as the host's copies of a device's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace taketurns {

/// A group calls these on its network thread, so they must not block or throw. The bytes may include some that are not
/// staged, or that it has named before. It makes no call once the operation has ended.
///
/// Staging changes no result, and ranks need not agree on it.
class Staging {
 public:
  virtual ~Staging() = default;

  /// The group will read these bytes, in about the order of these calls. Returns the value that loaded() has once
  /// they, and all earlier ones, are there. A collective first asks for no bytes, and does nothing before that value.
  /// A receive asks likewise, and neither it nor its send succeeds before.
  virtual uint64_t load(std::span<const std::byte> bytes) = 0;
  /// Call Operation::resume() after it has grown.
  virtual uint64_t loaded() const = 0;
  /// The group has written these bytes for the last time. It names all that it writes, before it succeeds.
  virtual void store(std::span<const std::byte> bytes) = 0;
};

/// Stages the operations that this thread starts while it lives, unless it is given null. The staging must outlive
/// them.
class StagingScope {
 public:
  explicit StagingScope(Staging* staging);
  StagingScope(const StagingScope&) = delete;
  StagingScope& operator=(const StagingScope&) = delete;
  ~StagingScope();

  static Staging* current();

 private:
  Staging* const outer_;
};

}  // namespace taketurns
