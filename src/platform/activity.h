// What an endpoint tells of its recent work, for the status files. Times are on the endpoint's clock.
#pragma once

#include <string>
#include <vector>

#include "taketurns/units.h"

namespace taketurns {

/// A stretch of time in which an endpoint was sending, or was waiting for other ranks.
struct Segment {
  Time start;
  Time end;
  Duration busy{};  ///< It is less than the length if short gaps lie within.
  Bytes delivered;
  Duration queue{};       ///< The mean queueing delay.
  Duration overlapped{};  ///< The part of `busy` in which the job still computed, so that a delay cost it nothing.
};

/// A log drops older ones.
inline constexpr size_t kMaxSegments = 1024;

struct TrafficCounts {
  Bytes delivered;
  Bytes retransmitted;
  Bytes lost_without_queue;  ///< The losses that no full queue explains.
  Duration busy{};           ///< The time with data that the receiver had room for.
  Duration contested{};      ///< The part of `busy` in which the flow competed with TCP or the like.
  /// The mean queueing delays of the data and of its acks, each times the seconds of `busy`.
  Duration queue_there{};
  Duration queue_back{};

  TrafficCounts operator+(const TrafficCounts& other) const {
    return {delivered + other.delivered,
            retransmitted + other.retransmitted,
            lost_without_queue + other.lost_without_queue,
            busy + other.busy,
            contested + other.contested,
            queue_there + other.queue_there,
            queue_back + other.queue_back};
  }
  TrafficCounts operator-(const TrafficCounts& other) const {
    return {delivered - other.delivered,
            retransmitted - other.retransmitted,
            lost_without_queue - other.lost_without_queue,
            busy - other.busy,
            contested - other.contested,
            queue_there - other.queue_there,
            queue_back - other.queue_back};
  }
  TrafficCounts& operator+=(const TrafficCounts& other) { return *this = *this + other; }
};

/// What an endpoint has sent to another.
struct PeerActivity {
  uint64_t endpoint = 0;
  std::string address;
  int rank = -1;  ///< Negative if no group has named it.
  TrafficCounts total;
  TrafficCounts recent;   ///< Over the last half minute or so.
  Rate nic_rate;          ///< Zero if the interface states none.
  Duration round_trip{};  ///< On an empty path. Zero if unknown.
  Duration noise{};       ///< By how much hosts and tunnels vary the delay, as the control law reckons it.
  /// The peer's clock less this one's, modulo kClockPeriod. It is negative if unknown.
  Duration clock_offset{-1};
  bool is_silent = false;
  bool has_unread = false;  ///< Messages wait for the peer's application.
  bool is_delivering =
      false;  ///< Data has been on its way without a pause since the last sample, and some has arrived.
};

/// The times in acks wrap around with this period.
inline constexpr Duration kClockPeriod{int64_t{16} << 32};

/// The application's wait for an unfinished send or receive.
struct MessageWait {
  int peer = -1;  ///< Negative for any.
  Duration length{};
  bool is_listening = false;  ///< Collectives have come and gone during the last wait of this peer and size.
};

/// A message of at most this size may only be a heartbeat.
inline constexpr Bytes kMaxHeartbeat{256};

/// One rank's view of one group.
struct GroupActivity {
  uint64_t id = 0;  ///< The same on all its ranks.
  int rank = 0;
  int size = 0;
  bool has_job_ranks = false;  ///< Otherwise the ranks here are only the group's own.
  bool is_successor = false;   ///< It is not the group's first generation.
  bool is_over = false;        ///< It has failed, been closed, or gone on as its next generation.
  Time opened;
  uint64_t called = 0;  ///< Collectives, with the join as the first, and a change of generation as the last.
  uint64_t finished = 0;
  Duration collective_wait{};              ///< For how long the oldest unfinished one has been the oldest.
  std::vector<MessageWait> message_waits;  ///< The first few.
  uint64_t successes = 0;                  ///< Of collectives, sends and receives.
  Duration since_success{};
  Bytes carried;                   ///< The sizes of the buffers that its calls were given.
  uint64_t failed_collective = 0;  ///< The first to fail, counted as in `called`.
  int failed_peer = -1;            ///< That of the first send or receive to fail.
  std::vector<int> dead;           ///< The first few, in the order in which they were noticed.
  std::vector<int> gone;  ///< The first two whose connections closed without a goodbye. That shows sooner than a death.
  /// The ranks whose leaving may have failed the group, or its first message to fail, even one that nothing awaited.
  std::vector<int> missed;
  bool has_aborted = false;  ///< This rank ended the group.
  bool is_excluded = false;  ///< The others have gone on without this rank, or may have.
  bool is_outlived = false;  ///< It is closed, and a call has since begun and succeeded in another.
};

struct EndpointActivity {
  uint64_t id = 0;  ///< The shards of an endpoint report separately, under one id.
  std::string address;
  uint64_t site = 0;  ///< A hash of the site that it states, or zero.
  bool is_closed = false;
  Time sampled;
  Duration sampled_unix{};  ///< The same moment as a Unix time.
  TrafficCounts total;
  Duration waited{};  ///< The sum over `waiting`, since the start.
  Bytes received;
  uint64_t bursts = 0;
  uint64_t collectives = 0;
  /// Those that the application waited for in under half of their time. A job that says when it computes has none,
  /// since DDP waits where the library cannot see it.
  uint64_t unawaited = 0;
  uint64_t packets_rejected = 0;
  Duration time_lost{};
  Duration timer_lateness{};
  int nics_down = 0;
  bool expects_data = false;  ///< The application has asked for a message that has not come.
  std::string failure;        ///< The error of the latest operation or stream to fail.
  Time failed;
  bool has_failed_call = false;  ///< That error ended a call of the application, and none has succeeded since.
  std::vector<Segment> sending;
  std::vector<Segment> waiting;  ///< In collectives, and in the sends and receives of groups.
  std::vector<PeerActivity> peers;
  std::vector<GroupActivity> groups;
};

}  // namespace taketurns
