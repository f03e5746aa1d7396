// Moving the caller's buffers to other memory while the transport uses them.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

namespace taketurns {

/// Maps addresses in some stretches of memory to others, and leaves the rest as they are.
class Relocation {
 public:
  /// The stretches must not overlap, and no buffer may reach across the edge of one.
  void add(std::span<const std::byte> from, std::byte* to) {
    if (!from.empty()) moves_.insert(first_after(from.data()), {from, to});
  }

  Relocation reversed() const {
    Relocation back;
    for (const auto& [from, to] : moves_)
      back.moves_.push_back({{to, from.size()}, const_cast<std::byte*>(from.data())});
    std::ranges::sort(back.moves_, std::less(), &Stretch::start);
    return back;
  }

  void copy() const {
    for (const auto& [from, to] : moves_) std::ranges::copy(from, to);
  }

  template <class Byte>
  Byte* operator()(Byte* address) const {
    const auto next = first_after(address);
    if (next == moves_.begin()) return address;
    const auto& [from, to] = *std::prev(next);
    return std::less()(address, from.data() + from.size()) ? to + (address - from.data()) : address;
  }

  template <class Byte>
  std::span<Byte> operator()(std::span<Byte> buffer) const {
    return {(*this)(buffer.data()), buffer.size()};
  }

 private:
  struct Stretch {
    const std::byte* start() const { return from.data(); }

    std::span<const std::byte> from;
    std::byte* to;
  };

  std::vector<Stretch>::const_iterator first_after(const std::byte* address) const {
    return std::ranges::upper_bound(moves_, address, std::less(), &Stretch::start);
  }

  std::vector<Stretch> moves_;  // By their starts.
};

/// A stream's end, which holds messages to send or posted buffers that lie in the caller's memory.
class Relocatable {
 public:
  /// Uses the new places from now on. A message to send must have been copied there. What has arrived in a posted
  /// buffer moves with it, and the result says whether there was any.
  virtual bool relocate(const Relocation& relocation) = 0;

 protected:
  ~Relocatable() = default;
};

/// For one of a Core's or a Dealer's streams, or null.
inline bool relocate_stream(auto* stream, const Relocation& relocation) {
  return stream != nullptr && dynamic_cast<Relocatable&>(*stream).relocate(relocation);
}

}  // namespace taketurns
