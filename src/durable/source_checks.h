#pragma once

#include <map>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/per_process.h"
#include "taketurns/stream.h"

namespace taketurns {

/// Follows the digests that an application has its endpoint compute. One that has run from zero to a cursor's digest
/// shows that the application has just read the bytes before that cursor. It does not say from whose source, so senders
/// that wait for the same bytes pass together, once there has been a digest for each. Any thread may use it.
class SourceChecks {
  enum class Stage : uint8_t { waiting, counted, passed };
  using Awaited = std::multimap<std::pair<uint64_t, uint64_t>, Stage>;  // By digest and length.

 public:
  /// A sender's wait for the bytes before one place. Only digests that end after it has begun count.
  class Check {
   public:
    Check(SourceChecks& all, const Cursor& place);
    Check(const Check&) = delete;
    ~Check();

    uint64_t bytes() const { return entry_->first.second; }
    bool has_passed() const;
    /// How many checks wait for these bytes, this one included.
    size_t waiting() const;

   private:
    SourceChecks& all_;
    Awaited::iterator entry_;
  };

  /// The digest `before` has been continued over `length` bytes, to `after`.
  void on_digested(uint64_t before, uint64_t length, uint64_t after);

 private:
  std::vector<Stage*> unpassed(const Awaited::key_type& bytes);
  void set_unpassed(const Awaited::key_type& bytes, Stage stage) noexcept;

  const uint64_t forks_ = forks_so_far;
  std::mutex mutex_;
  Awaited awaited_;
  std::unordered_multimap<uint64_t, uint64_t> lengths_;  // Of each run of bytes so far, by its digest.
};

}  // namespace taketurns
