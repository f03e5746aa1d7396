#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "membership/directory.h"
#include "membership/messages.h"

namespace taketurns::collective {

/// What all the parts of one group share. Membership keeps it.
struct Roster {
  static constexpr std::string_view kNoFarewell = "the stream is no longer needed";

  int size() const { return static_cast<int>(members.size()); }
  /// The reason that the streams with this rank are closed with.
  const std::string& farewell_to(int peer) const {
    const auto death = deaths.find(peer);
    return farewell == kNoFarewell && death != deaths.end() ? death->second : farewell;
  }

  Core& transport;
  std::string name;
  int rank = 0;
  /// These tell ranks and hosts apart, but need not be addresses to dial; see identity_of().
  std::vector<Address> members;
  Directory& directory;
  bool has_joined = false;
  /// The reason that streams are closed with, once the group has failed or this rank has left it.
  std::string farewell{kNoFarewell};
  /// Until then, that for each rank that counts as dead. It may only be cut off, and hear of its loss this way first.
  std::map<int, std::string> deaths{};
  Duration silence{};

  /// This rank's is always known, a neighbour's once the two have met, and every other once the group has joined.
  std::function<std::optional<Seat>(int rank)> seat_of;
  /// Such as "rank 3 at 10.0.0.4:7000".
  std::function<std::string(int rank)> describe;
  // These report on the streams.
  std::function<void(int peer, const Error&)> on_failed;
  std::function<void(int peer, bool has_opened)> on_stuck;             // It is called again and again.
  std::function<void(int peer, const std::string& cause)> on_blocked;  // It has been stuck for `silence`.
};

}  // namespace taketurns::collective
