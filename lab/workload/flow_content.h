// What one flow of a synthetic job carries: how its bursts part into messages, and their bytes.
#pragma once

#include <span>
#include <vector>

#include "base/random.h"
#include "workload/worker.h"

namespace taketurns {

class FlowContent {
 public:
  /// Small enough to check in about ten microseconds.
  static constexpr uint64_t kMaxMessage = 256 << 10;

  FlowContent(const Scenario& scenario, const Job& job, const Flow& flow, uint64_t generation, Payloads payloads);

  uint64_t generation() const { return generation_; }
  const std::string& stream_name() const { return stream_name_; }
  bool is_hollow() const { return payloads_ == Payloads::hollow; }

  /// The stream's offset where this iteration's burst begins.
  uint64_t offset_of(uint64_t iteration) const;
  /// The iteration whose burst holds the byte at `offset`.
  uint64_t iteration_at(uint64_t offset) const;
  /// The message that begins at `offset`. It stays valid as long as the process.
  std::span<const std::byte> message_at(uint64_t offset) const;
  bool matches(uint64_t offset, std::span<const std::byte> message) const;

  uint64_t largest_burst() const;

 private:
  uint64_t generation_;
  std::string stream_name_;
  Payloads payloads_;
  uint64_t seed_;
  std::vector<uint64_t> sizes_;   // The bursts' sizes for one cycle of the job's steps, from the generation's first.
  std::vector<uint64_t> starts_;  // Their offsets, and then the round's end.
};

}  // namespace taketurns
