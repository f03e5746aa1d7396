#include "plan/signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace taketurns::collective {
namespace {

std::string describe(const Label& label) {
  const std::string_view text(label.begin(), std::ranges::find(label, '\0'));
  return text.empty() ? "no label" : fmt::format("the label \"{}\"", text);
}

bool differ_in_thread(const Signature& own, const Signature& other) {
  return (own.was_held != 0 || other.was_held != 0) && own.thread != other.thread;
}

}  // namespace

std::string_view describe(const ElementType& type) { return type.name().empty() ? "plain bytes" : type.name(); }

bool agree(const Signature& own, const Signature& other) {
  return std::memcmp(&own, &other, offsetof(Signature, sent)) == 0 && own.sent == other.expected &&
         own.expected == other.sent && own.element == other.element && own.label == other.label &&
         own.is_from_callback == other.is_from_callback && !differ_in_thread(own, other);
}

std::string describe(const Signature& call) {
  static constexpr std::array<std::string_view, 10> kNames{"joining", "barrier",        "broadcast",  "all_reduce",
                                                           "reduce",  "reduce_scatter", "all_gather", "gather",
                                                           "scatter", "all_to_all"};
  const auto index = static_cast<size_t>(call.kind);
  if (call.version != Signature().version || index >= kNames.size()) return "a call of another version of Taketurns";
  const std::string_view name = kNames[index];
  const std::string root = call.root < 0 || call.kind == CallKind::join ? "" : fmt::format(" with root {}", call.root);
  switch (call.kind) {
    case CallKind::all_reduce:
    case CallKind::reduce:
    case CallKind::reduce_scatter:
      return fmt::format("{} ({} of {} {}){}", name, to_string(call.reduction), call.size / size_of(call.type),
                         to_string(call.type), root);
    case CallKind::broadcast:
    case CallKind::all_gather:
      return fmt::format("{} ({} bytes){}", name, call.size, root);
    default:
      return fmt::format("{}{}", name, root);
  }
}

std::string describe_mismatch(const Signature& own, const Signature& other, const std::string& self,
                              const std::string& peer) {
  const std::string call = describe(own);
  if (call != describe(other)) return fmt::format("{} called {}, but {} called {}", self, call, peer, describe(other));
  constexpr std::string_view kRule = "The ranks must make each call in the same place, and in the same order";
  if (const bool is_own = own.is_from_callback != 0; own.is_from_callback != other.is_from_callback) {
    return fmt::format("{} called {} in a callback, but {} did not. {}", is_own ? self : peer, call,
                       is_own ? peer : self, kRule);
  }
  if (differ_in_thread(own, other)) {
    return fmt::format(
        "{} called {} on another thread than {} did, while a callback was pending. A callback must make its "
        "collectives on its own thread. If all do, set callbacks_keep_their_calls",
        self, call, peer);
  }
  // The labels come first, since ranks that are told of the failure get only its beginning.
  if (own.label != other.label)
    return fmt::format("{} has {}, but {} {}, in {}. {}", self, describe(own.label), peer, describe(other.label), call,
                       kRule);
  if (own.element != other.element) {
    return fmt::format("in {}, {} has {}, but {} has {}", call, self, describe(own.element), peer,
                       describe(other.element));
  }
  if (own.root != other.root) {
    const auto anchor = [](int rank) { return rank < 0 ? "none" : fmt::format("rank {}", rank); };
    return fmt::format("all ranks must name the same anchor, but {} names {}, and {} names {}", self, anchor(own.root),
                       peer, anchor(other.root));
  }
  if (own.kind == CallKind::join) {
    return fmt::format("{} and {} disagree on {}", self, peer,
                       own.size != other.size ? "the size of the group" : "which members share an address");
  }
  if (own.layout != other.layout)
    return fmt::format("{} and {} called {} with blocks of different sizes", self, peer, call);
  if (own.route != other.route)
    return fmt::format("{} and {} chose different algorithms for {}. Do they run the same build?", self, peer, call);
  constexpr std::string_view kSizesDiffer = "in {}, {} sends {} bytes to {}, which expects {}";
  return own.sent != other.expected ? fmt::format(kSizesDiffer, call, self, own.sent, peer, other.expected)
                                    : fmt::format(kSizesDiffer, call, peer, other.sent, self, own.expected);
}

}  // namespace taketurns::collective
