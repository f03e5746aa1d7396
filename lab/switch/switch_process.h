// A Forwarder on real sockets and the real clock.
#pragma once

#include <map>
#include <vector>

#include "os/transport_clock.h"
#include "switch/edge_ports.h"
#include "switch/forwarder.h"
#include "switch/forwarding_socket.h"
#include "switch/local_trunks.h"
#include "switch/trunk_tags.h"
#include "util/lateness.h"

namespace taketurns {

/// A busy switch runs this many rounds in one buffer time. The round sets its timing noise and the size of its bundles.
inline constexpr int kRoundsPerBuffer = 80;

/// They can outlive a process, so that a restarted switch has its old addresses.
struct SwitchSockets {
  /// Throws Error(system).
  explicit SwitchSockets(const Address& trunk_address);

  ForwardingSocket edge;   ///< Workers send to each other through this port.
  ForwardingSocket trunk;  ///< For the switch processes that shared memory does not reach.
};

/// Plain data, so that the launcher can read it even after a SIGKILL.
struct SwitchCounters {
  Lateness lateness;        ///< How late batches reached the workers, in scenario time.
  Lateness transit;         ///< Bundles' transit times, above the minimum from the same process.
  uint64_t delivered = 0;   ///< Packets handed to workers.
  uint64_t overflowed = 0;  ///< Batches and bundles that were dropped before the switch could read them.
};

struct SwitchSetup {
  PartId part = 0;
  std::span<const PartId> owners;   ///< By LinkId.
  LocalTrunks::End neighbours;      ///< On this host.
  std::span<const Address> trunks;  ///< By PartId, for the rest. Empty if there can be none.
  /// By interval, then by link between switches. Each part fills in its own links'.
  std::span<LinkSample> link_samples;
  uint16_t worker_port = 0;
  uint64_t run = 0;
  Key key;      ///< For this run alone.
  Time origin;  ///< Scenario time zero, on the system's monotonic clock divided by `slow`.
  double slow = 1;
};

class SwitchProcess : ForwarderOutput {
 public:
  /// Drops whatever reached the sockets before now.
  SwitchProcess(const Scenario& scenario, const SwitchSetup& setup, SwitchSockets& sockets, SwitchCounters& counters);

  /// Serves until the process is killed.
  [[noreturn]] void run();
  /// One round without waiting: reads what has arrived, sends what is due, and returns when more will be.
  Time serve();

 private:
  /// A batch that waits for its place in the order of arrival.
  struct Reply {
    Headers headers;
    size_t offset;  // In reply_bytes_.
    size_t size;
    size_t stride;
    Time arrived;
  };

  Time now() override;
  void deliver(std::span<const ForwardedBatch> deliveries) override;
  void relay(PartId part, ByteSpan bundle) override;
  size_t bundle_limit(PartId part) override;
  void record(size_t interval, const LinkSample& sample) override;

  size_t read(ForwardingSocket& socket, const auto& take);
  size_t read_workers();
  Headers headers_of(const ReceivedBatch& batch, PortSlot target);
  void take_bundle(const Address& from, ByteSpan datagram, Time arrived);
  void wait(Time until, bool wake_for_input);
  uint64_t overflows() const;
  Duration real_time_played() const;

  const Scenario& scenario_;
  SwitchSetup setup_;
  TransportClock clock_;
  SwitchSockets& sockets_;
  EdgeSockets edges_;
  PortSlots slots_;
  SwitchCounters& counters_;
  size_t trunk_count_;
  Duration quantum_;
  Forwarder forwarder_;
  std::vector<std::byte> buffer_;
  std::map<Address, PartId> part_at_;
  TrunkTags tags_{setup_.key, setup_.part, real_time_played()};
  /// By sender: the recent minimum transit time, clock offset included, and when it was last updated.
  std::map<Address, std::pair<Duration, Time>> min_transit_;
  std::vector<const Event*> switch_pauses_;  // Of any switch, since its backlog is late at the next one too.
  std::vector<OutgoingBatch> outgoing_;
  std::vector<Reply> replies_;
  std::vector<std::byte> reply_bytes_;
  bool has_workers_ = false;

  size_t batches_read_ = 0;  // In the last round.
  uint64_t overflows_seen_ = 0;
};

}  // namespace taketurns
