#pragma once

#include <functional>
#include <string>
#include <vector>

#include "membership/directory.h"
#include "membership/messages.h"

namespace taketurns::collective {

/// What all the parts of one group share. Membership keeps it.
struct Roster {
  int size() const { return static_cast<int>(members.size()); }

  Core& transport;
  std::string name;
  int rank = 0;
  /// These tell ranks and hosts apart, but need not be addresses to dial; see identity_of().
  std::vector<Address> members;
  Directory& directory;
  bool has_joined = false;
  /// The reason that streams are closed with, once the group has failed or this rank has left it.
  std::string farewell = "the stream is no longer needed";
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
