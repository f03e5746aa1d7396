#include "nccl_classes/handle.h"

#include <algorithm>
#include <functional>
#include <span>

#include "taketurns/error.h"

namespace taketurns::nccl::classes {
namespace {

using Plain = std::array<uint8_t, 2 * kHandleSize>;
constexpr size_t kRunHeader = 2;

}  // namespace

Handle Handle::pack(const ByClass<InnerHandle>& inner) {
  Plain plain;
  std::ranges::copy(inner[high].bytes, plain.begin());
  std::ranges::transform(inner[high].bytes, inner[low].bytes, plain.begin() + kHandleSize, std::bit_xor());
  Handle handle;
  std::span<uint8_t> room = handle.runs;
  for (std::span<const uint8_t> rest = plain; std::ranges::any_of(rest, std::identity());) {
    const size_t zeros = std::ranges::find_if(rest, std::identity()) - rest.begin();
    rest = rest.subspan(zeros);
    const size_t length = std::search_n(rest.begin(), rest.end(), kRunHeader + 1, 0) - rest.begin();
    if (kRunHeader + length > room.size())
      throw Error(ErrorCode::incompatible, "the inner plugin's handles are too large for two to fit into one");
    room[0] = static_cast<uint8_t>(zeros);
    room[1] = static_cast<uint8_t>(length);
    std::ranges::copy(rest.first(length), room.begin() + kRunHeader);
    room = room.subspan(kRunHeader + length);
    rest = rest.subspan(length);
  }
  return handle;
}

ByClass<InnerHandle> Handle::unpack() const {
  if (magic != kMagic)
    throw Error(ErrorCode::incompatible, "the peer does not use this version of the two-class plugin");
  Plain plain{};
  std::span<uint8_t> room = plain;
  for (std::span<const uint8_t> rest = runs; rest.size() >= kRunHeader;) {
    const size_t zeros = rest[0], length = rest[1];
    if (kRunHeader + length > rest.size() || zeros + length > room.size())
      throw Error(ErrorCode::incompatible, "the peer's handle is damaged");
    std::ranges::copy(rest.subspan(kRunHeader, length), room.subspan(zeros).begin());
    room = room.subspan(zeros + length);
    rest = rest.subspan(kRunHeader + length);
  }
  ByClass<InnerHandle> inner;
  std::ranges::copy(std::span(plain).first(kHandleSize), inner[high].bytes.begin());
  std::ranges::transform(inner[high].bytes, std::span(plain).last(kHandleSize), inner[low].bytes.begin(),
                         std::bit_xor());
  return inner;
}

}  // namespace taketurns::nccl::classes
