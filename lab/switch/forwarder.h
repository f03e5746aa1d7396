// The work of one switch process, without sockets or clocks: datagrams and time in; datagrams and a deadline out.
//
// Each packet's way through each port is worked out from the exact time at which it arrived there, and that time goes
// with it to the next process. So a late wake-up costs no link rate, and lateness does not add up from hop to hop.
#pragma once

#include <sys/uio.h>

#include <deque>
#include <map>
#include <queue>
#include <unordered_map>
#include <vector>

#include "scenario/link_samples.h"
#include "scenario/scenario.h"
#include "switch/bundle.h"
#include "switch/packet.h"

namespace taketurns {

/// One process of a switch, which serves some of its output ports.
using PartId = uint32_t;

struct ForwarderOptions {
  PartId part = 0;
  std::span<const PartId> owners;  ///< For each link, the part that serves its port.
  uint64_t run = 0;                ///< The same in all the parts of a run.
  Time origin;                     ///< When the scenario begins, for its link events.
  /// Packets move between ports up to this long before they are due, in order to move together. They keep their
  /// times, and none reaches a worker early.
  Duration lookahead{};
};

/// Datagrams of `stride` bytes for a worker, of which the last may be shorter and was due at `due`.
struct ForwardedBatch {
  WorkerId source = 0;
  WorkerId target = 0;
  PortPair ports;
  std::span<const iovec> datagrams;
  size_t stride = 0;
  Time due;
  int switches = 0;  ///< The number of switches that they crossed.
};

class ForwarderOutput {
 public:
  virtual ~ForwarderOutput() = default;
  virtual Time now() = 0;
  virtual void deliver(std::span<const ForwardedBatch> deliveries) = 0;
  virtual void relay(PartId part, ByteSpan bundle) = 0;
  /// The size past which a bundle for `part` takes no further packet.
  virtual size_t bundle_limit(PartId part) = 0;
  /// For each link between switches that this part serves, at the end of each link_sample_interval().
  virtual void record(size_t interval, const LinkSample& sample) = 0;
};

class Forwarder {
 public:
  Forwarder(const Scenario& scenario, const ForwarderOptions& options, ForwarderOutput& output);

  /// Moves the clock on. Call it before each round of input.
  void set_time(Time now);
  /// Takes in a worker's batch. What is oversized, or has no route from here, is dropped.
  void from_worker(const Headers& headers, ByteSpan datagrams, size_t stride, Time arrived);
  /// Returns the bundle's header, if it is one of this run's. With no time of arrival, its sender shares this clock.
  std::optional<BundleHeader> from_switch(ByteSpan bundle, std::optional<Time> arrived);
  /// Sends what is due, and returns when more will be.
  Time poll(Time now);

 private:
  /// The packets bound for another part. Their arrival times are already known, so they may be sent at any time until
  /// the first is due.
  struct Trunk {
    PartId part = 0;
    size_t limit = 0;
    BundleWriter bundle;
    Time base;  // Its frames' times count from this.
    Time due = kNever;
    bool is_pending = false;
  };
  /// One of the two is null.
  struct Hop {
    Port* port;
    Trunk* trunk;
  };
  /// Packets that have crossed their last link. Those sent together are delivered together, as by a NIC with GRO.
  struct Batch {
    Packet* first = nullptr;
    Packet* last = nullptr;
    size_t count = 0;
    Time due;
    uint64_t number = 0;
  };
  /// The packets of one pair of workers that take the same links and queues, whatever their ports. They keep their
  /// order.
  struct Path {
    WorkerId source;
    WorkerId target;
    uint8_t dscp;
    std::vector<Hop> hops;
    Batch coalescing;
    Time last_entry = Time::min();
  };
  /// A packet on a link, or a batch that awaits delivery to its worker.
  struct Timed {
    Time due;
    uint64_t order;
    Path* path;
    Packet* packet;

    bool operator>(const Timed& other) const { return due != other.due ? due > other.due : order > other.order; }
  };
  using Timeline = std::priority_queue<Timed, std::vector<Timed>, std::greater<>>;

  Path* find_path(const Headers& headers);
  bool enters_here(const Path* path, size_t hop, size_t size) const;
  void sample_links(Time now);
  void cross_link(Path& path, Packet* packet, Time now);
  void leave_link(Path& path, Packet* packet, const Passage& passage);
  void coalesce(Path& path, Packet* packet, Time arrival);
  void close_batch(Path& path);
  Time close_stale_batches(Time now);
  void deliver_due(Time now);
  void relay(Path& path, Packet* packet, Time arrival);
  void send_bundle(Trunk& trunk);
  Time send_due_bundles(Time horizon);

  const Scenario& scenario_;
  ForwarderOptions options_;
  ForwarderOutput& output_;
  size_t max_packet_size_;
  PacketPool pool_;
  std::unordered_map<LinkId, Port> ports_;
  std::map<std::pair<Route, uint8_t>, Path> paths_;  // By route and DSCP.
  std::unordered_map<uint64_t, Path*> paths_by_headers_;
  std::unordered_map<PartId, Trunk> trunks_;
  std::vector<Trunk*> pending_;
  std::deque<Change> link_events_;
  std::vector<std::pair<Port*, LinkMeter>> meters_;
  Duration sample_interval_;
  Time next_sample_ = kNever;
  Timeline on_links_;
  Timeline arriving_;
  std::deque<Timed> coalescing_;  // When to stop waiting for the rest of each batch.
  std::vector<ForwardedBatch> deliveries_;
  std::vector<iovec> pieces_;  // The datagrams of deliveries_. Never reallocated.
  uint64_t order_ = 0;
  Time earliest_ = Time::min();
};

}  // namespace taketurns
