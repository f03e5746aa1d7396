// What the ranks tell each other to find the counterpart of a collective that a callback has started.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace taketurns::pytorch {

/// Which callback has made a call. Each number is the same on ranks that run the same code.
struct Mark {
  uint64_t name = 0;            // It comes from the callback's code, and how often that has been attached.
  uint64_t outermost_name = 0;  // That of the callback within which it was attached, or its own.
  uint64_t site = 0;            // It comes from the callback's code, and the lines that led to its attachment.
};

/// Where the outermost callback was attached: in the code, and among the program's calls in one group.
struct Attachment {
  uint64_t site = 0;
  uint64_t calls_before = 0;  // See Sequencer::calls_before_attachment().

  bool operator==(const Attachment&) const = default;
};

/// A callback's right to start a collective.
struct Permit {
  Mark mark;
  Attachment attachment;
  std::vector<uint64_t> overtaken;  // The names of the callbacks that were attached earlier and have not returned.
};

/// When a callback made its call, among the program's calls in the group.
struct Position {
  uint64_t calls_before = 0;
  bool is_racing = false;     // The last of those had not returned, so it could as well have come later.
  bool is_reordered = false;  // The backend has run callbacks in another order than PyTorch would.
};

/// Where one rank stands.
struct Standing {
  bool has_call = false;  // A callback's collective is next, which the following three describe.
  Mark mark;
  Attachment attachment;
  Position position;
  bool is_checked = false;  // It has overtaken none of the other ranks' calls.
  uint64_t started = 0;     // The calls in the program's Group.
  /// It has no such call, but `attachment` is another rank's of the last round, and also that of a callback here whose
  /// future may end much later.
  bool has_twin = false;
};

/// Whether every rank has a call, or else a twin, with this attachment.
bool has_twins(const Attachment& attachment, std::span<const Standing> all);
/// Whether every rank has attached the same callback at the same place. Its calls belong together whenever they come.
bool are_same_callback(std::span<const Standing> all);
/// Whether a backend that goes only by the order of the calls, as Gloo does, could pair the ranks' calls too.
bool are_in_same_position(std::span<const Standing> all);
/// Whether the ranks' calls are known to have overtaken none of each other.
bool are_matched(std::span<const Standing> all);
/// Whether another rank runs a callback that this one has overtaken. Names alone may differ in a right program.
bool has_overtaken_any(const Permit& permit, std::span<const Standing> all);

}  // namespace taketurns::pytorch
