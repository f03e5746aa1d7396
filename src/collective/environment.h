#pragma once

#include <functional>

#include "collective/chunk_pool.h"
#include "taketurns/transport.h"

namespace taketurns::collective {

/// What all the groups of one endpoint share. Like the transport, it is used by one thread at a time.
struct Environment {
  /// Runs an action in the transport's next pass, after the acknowledgements that are due now have been sent.
  void post(std::function<void()> action) const { transport.call_at(transport.now(), std::move(action)); }

  /// Runs `work` on any lane, and then `on_done` as a callback of the transport.
  void run_task(std::function<void()> work, std::function<void()> on_done) const {
    post([work = std::move(work), on_done = std::move(on_done)] {
      work();
      on_done();
    });
  }

  Transport& transport;
  /// Returns whether the host at an address has reported, since the given time, that nothing listens there.
  std::function<bool(const Address&, Time since)> was_refused;
  ChunkPool chunks;
};

}  // namespace taketurns::collective
