// How ranks check that they have made the same collective call.
#pragma once

#include <string>

#include "taketurns/group.h"

namespace taketurns::collective {

enum class CallKind : uint8_t {
  join,
  barrier,
  broadcast,
  all_reduce,
  reduce,
  reduce_scatter,
  all_gather,
  gather,
  scatter,
  all_to_all
};

/// Text, with zeros after it.
using Label = std::array<char, 63>;

/// Describes a call to a rank that this one is about to exchange data with. It travels as it lies in memory.
struct Signature {
  /// The route of a call whose rate the ranks could no longer agree on.
  static constexpr uint64_t kNoRoute = UINT64_MAX;

  CallKind kind = CallKind::barrier;
  DataType type = DataType::uint8;
  Reduction reduction = Reduction::sum;
  uint8_t version = 13;
  int32_t root = -1;      // When joining, the anchor.
  uint64_t size = 0;      // In bytes, if every rank knows it.
  uint64_t layout = 0;    // A hash of the blocks' sizes if every rank knows them, or of the placement when joining.
  uint64_t route = 0;     // A hash of the way that this rank has chosen for large data.
  uint64_t sent = 0;      // The bytes that this rank will send to the other,
  uint64_t expected = 0;  // and those that it expects from it.
  ElementType element;    // Stated only by calls that do not reduce.
  Label label{};
  uint8_t is_from_callback = 0;
  /// A call that has waited for a callback may have overtaken one which that handed to another thread. If it did not on
  /// all ranks, it meets a call from that thread.
  uint32_t was_held = 0;
  uint32_t thread = 0;  // How many others have made a collective since the calling one did.
};
static_assert(std::has_unique_object_representations_v<Signature>);

/// Whether the two ends of a link have made the same call.
bool agree(const Signature& own, const Signature& other);

std::string_view describe(const ElementType& type);
/// Such as "all_reduce (sum of 1024 float32)".
std::string describe(const Signature& call);

/// Says how two signatures that do not agree differ. `self` and `peer` name their ranks.
std::string describe_mismatch(const Signature& own, const Signature& other, const std::string& self,
                              const std::string& peer);

}  // namespace taketurns::collective
