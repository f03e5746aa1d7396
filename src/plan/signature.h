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

/// What has started a call, as a set of bits. Those of `kOrders` each name an order that the call is known to be in.
/// Calls that are in the same one need not come from callbacks of the same name.
struct Caller {
  static constexpr uint8_t kCallback = 1;
  static constexpr uint8_t kPlaced = 2;      // The group has kept a place for it.
  static constexpr uint8_t kFirst = 4;       // It has overtaken no on_done(), and does not stem from a notification.
  static constexpr uint8_t kFirstOfAll = 8;  // It has overtaken no callback of any kind.
  static constexpr uint8_t kOrders = kPlaced | kFirst | kFirstOfAll;
  /// The other bits count, modulo 16, the calls without a place that later callbacks have made in this group before it.
  static constexpr uint8_t kOneOvertaking = 16;

  bool is_callback() const { return (bits & kCallback) != 0; }
  bool is_in_order_with(Caller other) const { return (bits & other.bits & kOrders) != 0; }
  /// Whether the two ranks' callbacks have called in different orders, whatever their names.
  bool has_swapped_with(Caller other) const {
    return bits / kOneOvertaking != other.bits / kOneOvertaking && (bits & other.bits & kPlaced) == 0;
  }
  void note_overtaking() { bits &= ~(kFirst | kFirstOfAll); }

  uint8_t bits = 0;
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
  Caller caller;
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
