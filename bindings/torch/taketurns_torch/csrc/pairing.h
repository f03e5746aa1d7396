// What the ranks tell each other to find the counterpart of a collective that a callback has started.
#pragma once

#include <cstdint>
#include <span>
#include <thread>
#include <vector>

namespace taketurns::pytorch {

/// Which callback has made a call. A name comes from a callback's code and how often that has been attached, so it is
/// the same on ranks that run the same code.
struct Mark {
  uint64_t name = 0;
  uint64_t outermost_name = 0;  // That of the callback within which it was attached, or its own.
  uint64_t code = 0;            // As code_bits() of the outermost callback's code.
};

/// A callback's right to start a collective.
struct Permit {
  Mark mark;
  std::thread::id attacher;         // The thread that attached the outermost callback.
  std::vector<uint64_t> overtaken;  // The names of the callbacks that were attached earlier and have not returned.
};

/// Two of 64 bits, so that one word can stand for a set of codes.
inline uint64_t code_bits(uint64_t code) { return uint64_t{1} << code % 64 | uint64_t{1} << code / 64 % 64; }

/// Where one rank stands. Calls are counted in the program's Group.
struct Standing {
  bool has_call = false;    // A callback's collective is next, which `mark` describes.
  bool is_checked = false;  // It has overtaken none of the other ranks' calls.
  Mark mark;
  uint64_t started = 0;        // It is at its highest if that call has no place among the program's.
  uint64_t ahead_of_call = 0;  // So many had been made when that callback was attached.
  uint64_t unsure_codes = 0;   // See Turn::unsure_codes().
  /// The program can make no further call before the one with this count has ended. It is zero if it can, and at its
  /// highest if the program waits for a call that has not started.
  uint64_t stuck_until = 0;
  bool is_next_in_program = false;  // No call or unfinished callback can come between its earlier calls and this one.
};

/// Whether every rank has such a call, or else has the same callback on a future that may end much later.
bool has_twins(const Mark& mark, std::span<const Standing> all);
/// Whether some rank has yet to make a call that another made before it attached its callback. That may be the call
/// that the first is making in a callback.
bool is_any_behind(std::span<const Standing> all);
/// Whether the ranks with a callback's collective wait for that, and all others for a call that those have not made.
bool is_deadlocked(std::span<const Standing> all);
/// Whether the ranks' calls are known to be each other's counterparts.
bool are_matched(std::span<const Standing> all);
/// Whether another rank runs a callback that this one has overtaken. Names alone may differ in a right program.
bool has_overtaken_any(const Permit& permit, std::span<const Standing> all);

}  // namespace taketurns::pytorch
