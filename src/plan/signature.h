// How ranks check that they have made the same collective call.
#pragma once

#include <span>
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

/// What has started a call.
enum class Caller : uint8_t {
  program,
  ordered_callback,  // It has a place, or has overtaken no other, so its calls are in the program's order.
  callback,
};

/// The group to whose operation a callback was attached, as two hashes. Both are zero for a call of no callback.
struct alignas(8) CallbackSource {
  uint32_t name = 0;   // Each host's own group may have the same.
  uint32_t group = 0;  // Of its name, generation and members.

  friend auto operator<=>(const CallbackSource&, const CallbackSource&) = default;
};

/// Text, with zeros after it.
using Label = std::array<char, 63>;

/// Describes a call to a rank that this one is about to exchange data with. It travels as it lies in memory.
struct Signature {
  CallKind kind = CallKind::barrier;
  DataType type = DataType::uint8;
  Reduction reduction = Reduction::sum;
  uint8_t version = 10;
  int32_t root = -1;
  uint64_t size = 0;      // In bytes, if every rank knows it.
  uint64_t layout = 0;    // A hash of the blocks' sizes if every rank knows them, or of the placement when joining.
  uint64_t route = 0;     // A hash of the way that this rank has chosen for large data.
  uint64_t sent = 0;      // The bytes that this rank will send to the other,
  uint64_t expected = 0;  // and those that it expects from it.
  uint64_t callback = 0;  // See CallbackName.
  CallbackSource source;
  ElementType element;  // Stated only by calls that do not reduce.
  Label label{};
  Caller caller = Caller::program;
};
static_assert(std::has_unique_object_representations_v<Signature>);

/// Whether the two ends of a link have made the same call. `rivals` are as in Plan.
bool agree(const Signature& own, const Signature& other, std::span<const CallbackSource> rivals = {});

/// Such as "all_reduce (sum of 1024 float32)".
std::string describe(const Signature& call);

/// Says how two signatures that do not agree differ. `self` and `peer` name their ranks.
std::string describe_mismatch(const Signature& own, const Signature& other, const std::string& self,
                              const std::string& peer, std::span<const CallbackSource> rivals = {});

}  // namespace taketurns::collective
