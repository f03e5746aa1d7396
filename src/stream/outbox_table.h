#pragma once

#include <array>
#include <vector>

#include "base/ring.h"
#include "wire/stream_frames.h"

namespace taketurns {

class Outbox;

/// The streams to one peer, indexed by slot. Those that may have something to send are on a ready list, so that idle
/// streams add no cost for each packet.
class OutboxTable {
 public:
  size_t size() const { return slots_.size() - free_.size(); }
  bool empty() const { return free_.size() == slots_.size(); }
  bool full() const { return free_.empty() && slots_.size() == kMaxStreamsPerPeer; }
  bool has_bulk_stream() const { return bulk_streams_ > 0; }
  /// The stream that is still under this binding, or null.
  Outbox* find(const Binding& binding) const;
  void for_each(const auto& action) const {
    for (const Slot& slot : slots_) {
      if (slot.outbox != nullptr) action(*slot.outbox);
    }
  }

  /// Returns the stream's slot.
  uint16_t add(Outbox& outbox);
  /// The slot stays taken until it is freed.
  void remove(const Outbox& outbox);
  void free(uint16_t slot) { free_.push_back(slot); }
  Binding rebind(uint16_t slot) { return slots_[slot].binding = Binding{slot, slots_[slot].binding.number}.next(); }

  /// Call it after anything that may have given the stream something to send.
  void mark_ready(const Outbox& outbox);
  /// Returns the first stream on the ready list that has something to send, or null.
  Outbox* next_ready(bool urgent);
  /// Whether every stream that has something to send is on the ready list.
  bool lists_all_ready() const;
  /// Moves the first stream on the ready list to its back.
  void rotate(bool urgent) { ready_[urgent].push_back(ready_[urgent].pop_front()); }

 private:
  struct Slot {
    Outbox* outbox = nullptr;
    Binding binding;  // The latest one that was given out.
    std::array<bool, 2> is_listed{};
  };

  std::vector<Slot> slots_;
  std::vector<uint16_t> free_;
  int bulk_streams_ = 0;
  std::array<Ring<uint16_t>, 2> ready_;  // Index 0 lists bulk streams, and index 1 urgent ones.
};

}  // namespace taketurns
