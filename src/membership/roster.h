#pragma once

#include <functional>
#include <string>
#include <vector>

#include "membership/directory.h"

namespace taketurns::collective {

/// What all the Channels of one group share. Membership keeps it.
struct Roster {
  Transport& transport;
  std::string name;
  int rank = 0;
  /// These tell ranks and hosts apart, but need not be addresses to dial; see identity_of().
  std::vector<Address> members;
  Directory& directory;
  /// Drawn by rank 0, and known once the join has succeeded. It is in the name of every stream that opens from then on,
  /// so no rank of another group with this name can ever attach to one.
  std::optional<uint64_t> attempt;
  /// The reason that streams are closed with, once the group has failed or this rank has left it.
  std::string farewell = "the stream is no longer needed";
  Duration silence{};

  /// Whether no stream may open yet, since an earlier group of this name is still saying goodbye.
  std::function<bool()> is_held;
  /// Whether the rank's endpoint has been dialled and does not answer, or its name has no address.
  std::function<bool(int peer)> is_silent;
  /// Another process has the peer's address, so the peer's own has ended.
  std::function<void(int peer)> on_replaced;
  /// Another process sends as the peer, which may be alive too.
  std::function<void(int peer)> on_claimed;
  // These report on the streams that carry data.
  std::function<void(int peer, const Error&)> on_failed;
  std::function<void(int peer, const std::string& cause)> on_stalled;  // It has been for `silence`.
  std::function<void(int peer)> on_slow_to_open;                       // It is called again and again.
};

}  // namespace taketurns::collective
