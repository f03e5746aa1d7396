#pragma once

#include <gmock/gmock.h>

#include "protocol/testbed.h"

namespace taketurns {

inline const StreamOptions kDurable{.durable = true, .no_rivals = true, .at_least_once = true};
inline const StreamOptions kSeekable{.durable = true, .no_rivals = true, .seekable = true};
inline const StreamOptions kAccepting{.durable = true, .seekable = true, .accepts_new_peer = true};

struct TwoMachines {
  void send_all(SendStream& stream) const {
    for (const std::vector<std::byte>& message : messages) stream.send({message});
  }
  bool finishes(const Stream& sender, const Sink& sink) {
    return bed.run_until([&] {
      return sender.state() == StreamState::finished && sink.stream->state() == StreamState::finished;
    }) != kForever;
  }
  /// For a test that loses a state, and kills each process before it starts the next.
  void accept_new_peers() { a.accepts_new_peer = b.accepts_new_peer = true; }
  void cut_both_ways() {
    bed.filter = [](const sim::Datagram&) { return false; };
  }

  const std::vector<std::vector<std::byte>> messages = {random_bytes(1), {}, random_bytes(9000), random_bytes(100)};
  Testbed bed;
  Machine& a = bed.add_machine();
  Machine& b = bed.add_machine();
};

}  // namespace taketurns
