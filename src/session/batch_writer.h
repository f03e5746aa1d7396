#pragma once

#include <functional>

#include "context/context.h"
#include "path/loss_recovery.h"
#include "path/mtu_discovery.h"
#include "taketurns/statistics.h"
#include "wire/session_keys.h"

namespace taketurns {

class Outbox;

/// Packs a stream's next fragments into one batch of datagrams, and then seals and sends it or passes it to a lane.
class BatchWriter final : private SendTask::Owner {
 public:
  /// Says whether a batch should be acknowledged at once, from its size on the wire and whether more data waits.
  using AsksForAck = std::function<bool(Bytes batch, bool has_more)>;
  struct Route {
    const Rail& rail;
    MtuDiscovery& mtu;  ///< It must outlast the writer.
    PortIndex port = kListeningPort;
    bool is_detour = false;
  };
  struct Sent {
    Time time;
    Bytes on_wire;
    bool is_in_lane = false;  ///< A lane has yet to send the batch, so `time` is provisional.
  };

  BatchWriter(Context& context, SessionId session, PacketKeys& sealer, LossRecovery& recovery, FlowStatistics& totals);
  BatchWriter(const BatchWriter&) = delete;
  ~BatchWriter() override;

  /// Sends one batch in IP packets of the current MTU. The outbox must have a fragment ready, which is always sent, and
  /// more follow while they fit `budget`. If there is a `leader`, its next message goes first, and must leave room in
  /// its datagram. Call LossRecovery::on_sent() next.
  Sent send(Route route, Outbox* leader, Outbox& outbox, Bytes budget, bool may_use_lanes,
            const AsksForAck& asks_for_ack);
  /// Gives LossRecovery the actual send times of batches that lanes have sent but not yet reported.
  void note_departures();

 private:
  struct InLane {
    SendTask* task;
    MtuDiscovery* mtu;
  };

  SendTask& begin_task(DigestParts& digest, MtuDiscovery& mtu);
  void plan(PlannedPacket& packet, Outbox& outbox, const Fragment& fragment, uint8_t flags) const;
  void on_finished(SendTask& task) override;
  Time transmit_singly(const Route& route, size_t length, size_t stride);

  Context& context_;
  Network& network_;
  const SessionId session_;
  PacketKeys& sealer_;
  LaneKeys lane_keys_;
  LossRecovery& recovery_;
  FlowStatistics& totals_;
  std::vector<InLane> tasks_;
};

}  // namespace taketurns
