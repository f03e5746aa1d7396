// How the switch processes of one host pass bundles to each other: through shared memory, with no system call unless
// the reader is idle and must be woken.
#pragma once

#include <map>
#include <vector>

#include "os/descriptor.h"
#include "switch/bundle_ring.h"
#include "switch/forwarder.h"
#include "util/shared_array.h"

namespace taketurns {

/// Made before the processes are forked, so that it outlives each of them.
class LocalTrunks {
  struct alignas(64) Reader {
    std::atomic<bool> wants_wakeup = false;
    std::atomic<uint64_t> overflows = 0;
  };

 public:
  /// One part's view.
  class End {
   public:
    bool reaches(PartId part) const { return part < outputs_.size() && outputs_[part].ring != nullptr; }
    void send(PartId part, ByteSpan bundle);
    /// Calls `take` with each bundle that waits, and returns their number.
    size_t receive(const auto& take) {
      size_t count = 0;
      for (BundleRing* ring : inputs_) count += ring->drain(take);
      return count;
    }

    /// Bundles that were dropped because this part had left too many unread.
    uint64_t overflows() const { return self_->overflows; }

    /// Asks the others to make wakeup_fd() readable when they next send. Returns false if bundles already wait.
    bool listen();
    void stop_listening(bool was_woken);
    int wakeup_fd() const { return wakeup_fd_; }

   private:
    friend LocalTrunks;
    struct Output {
      BundleRing* ring = nullptr;
      Reader* reader = nullptr;
      int wakeup_fd = -1;
    };

    std::vector<BundleRing*> inputs_;
    std::vector<Output> outputs_;  // By PartId.
    Reader* self_ = nullptr;
    int wakeup_fd_ = -1;
  };

  /// Joins those of this host's `parts` that a packet could pass between. Throws Error(system).
  LocalTrunks(const Scenario& scenario, std::span<const PartId> owners, std::span<const PartId> parts);

  End end_of(PartId part) const;

 private:
  std::map<PartId, size_t> numbers_;              // Of each part's reader and wakeup_fd.
  std::vector<std::pair<PartId, PartId>> pairs_;  // The writer and reader of each ring.
  SharedArray<BundleRing> rings_;
  SharedArray<Reader> readers_;
  std::vector<Descriptor> wakeup_fds_;
};

}  // namespace taketurns
