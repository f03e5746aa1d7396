#include "stream/outbox_table.h"

#include <bit>

#include "stream/outbox.h"

namespace taketurns {

static_assert(kMaxStreamsPerPeer - 1 <= std::numeric_limits<decltype(Binding::slot)>::max());

Outbox* OutboxTable::find(const Binding& binding) const {
  Outbox* outbox = binding.slot < slots_.size() ? slots_[binding.slot].outbox : nullptr;
  return outbox != nullptr && outbox->binding() == binding ? outbox : nullptr;
}

uint16_t OutboxTable::add(Outbox& outbox) {
  if (free_.empty()) {
    free_.reserve(std::bit_ceil(slots_.size() + 1));  // Freeing a slot must need no memory.
    slots_.emplace_back();
    free_.push_back(static_cast<uint16_t>(slots_.size() - 1));
  }
  const uint16_t slot = free_.back();
  free_.pop_back();
  slots_[slot].outbox = &outbox;
  if (!outbox.urgent()) ++bulk_streams_;
  return slot;
}

void OutboxTable::remove(const Outbox& outbox) {
  slots_[outbox.binding().slot].outbox = nullptr;
  if (!outbox.urgent()) --bulk_streams_;
}

void OutboxTable::mark_ready(const Outbox& outbox) {
  const uint16_t slot = outbox.binding().slot;
  if (!std::exchange(slots_[slot].is_listed[outbox.urgent()], true)) ready_[outbox.urgent()].push_back(slot);
}

bool OutboxTable::lists_all_ready() const {
  return std::ranges::all_of(slots_, [](const Slot& slot) {
    return slot.outbox == nullptr || slot.is_listed[slot.outbox->urgent()] || !slot.outbox->peek(1);
  });
}

Outbox* OutboxTable::next_ready(bool urgent) {
  for (Ring<uint16_t>& ready = ready_[urgent]; !ready.empty(); ready.pop_front()) {
    Slot& slot = slots_[ready.front()];
    if (slot.outbox != nullptr && slot.outbox->urgent() == urgent && slot.outbox->peek(1)) return slot.outbox;
    slot.is_listed[urgent] = false;
  }
  return nullptr;
}

}  // namespace taketurns
