#include "faults/search/source.h"

#include "crypto/fingerprint.h"

namespace taketurns::faults {

size_t Source::draw_message_size(Random& random) {
  constexpr std::array<size_t, 8> kLimits = {0, 1, 100, 100, 1500, 3000, 10'000, kMaxMessage};
  return random.below(kLimits[random.below(kLimits.size())] + 1);
}

void Source::add_messages(Random& random) {
  for (uint64_t left = random.below(random.chance(0.2) ? 3 : (random.chance(0.98) ? 24 : 200)); left > 0; --left) {
    const size_t start = bytes_.size();
    bytes_.resize(start + draw_message_size(random));
    for (std::byte& byte : std::span(bytes_).subspan(start)) byte = static_cast<std::byte>(random.next());
    ends_.push_back(bytes_.size());
  }
}

Source Source::changed(Random& random) const {
  Source other = *this;
  if (!bytes_.empty() && random.chance(0.5)) {
    other.bytes_[random.below(bytes_.size())] ^= std::byte{1};
    return other;
  }
  other.ends_.resize(random.below(ends_.size() + 1));
  other.bytes_.resize(start_of(other.ends_.size()));
  other.add_messages(random);
  return other;
}

Cursor Source::own_form_of(const Cursor& place) const {
  const size_t length = std::min(place.bytes, bytes_.size());
  return {place.messages, length, extend_fingerprint(0, bytes().first(length)), place.ended && length == bytes_.size()};
}

bool Source::passes_through(const Cursor& place, bool any_cut) const {
  if (own_form_of(place) != place) return false;
  if (any_cut) return true;
  if (place.ended) return place.messages == ends_.size() + 1;
  return place.messages <= ends_.size() && start_of(place.messages) == place.bytes;
}

}  // namespace taketurns::faults
