// How the hosts of a run learn that all are there, when it starts and when it is over, and how their clocks stand.
//
// They form a tree under host 0. Each keeps reporting to its parent, which answers with what it knows, so a lost note
// does no harm and no host's load grows with the cluster. A note carries no command: only flags, times and who is
// there.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <optional>

#include "launch/cluster.h"
#include "runtime/udp_socket.h"

namespace taketurns {

class HostRollCall {
 public:
  /// Only hosts with one `fingerprint` hear each other. The start comes `lead` after the last is ready. All times are
  /// the system's monotonic ones. Throws Error(system).
  HostRollCall(const Cluster& cluster, uint64_t fingerprint, Duration lead);

  int descriptor() const { return socket_.descriptor(); }
  /// Reads, answers and reports. Returns when it next wants to. Throws Error(incompatible) if an ancestor plays
  /// something else.
  Time serve();

  void set_ready() { is_ready_ = true; }
  void set_finished(bool finished) { is_finished_ = finished; }

  /// A random number that is the same on all hosts. Zero until it is known.
  uint64_t run() const { return run_; }
  /// On this host's clock, once agreed. A host that knows it before it is ready has rejoined a run under way.
  std::optional<Time> start() const;
  /// Every host has finished.
  bool is_over() const { return is_over_; }
  /// Whether others report to this host, and so need it to stay for kLinger once the run is over.
  bool has_followers() const { return !followers_.empty(); }
  /// Names the hosts that keep the run from starting.
  std::string describe_missing() const;

  /// How far the common clock leads this host's, by the best of the recent samples.
  struct Offset {
    Duration lead{};
    Duration error{};  ///< At most, either way.
    Time taken;
  };
  std::optional<Offset> offset() const;

  static constexpr Duration kLinger = std::chrono::seconds(2);

 private:
  using Presence = std::bitset<kMostHosts>;
  struct Note;
  struct Follower {
    Presence present;
    bool is_finished = false;
    bool plays_another = false;
    Time heard;
  };

  void take_report(const Note& note, const ReceivedBatch& batch);
  void take_answer(const Note& note, const ReceivedBatch& batch);
  void report(Time now);
  void decide(Time now);
  void send(const Address& to, Note note, const Presence& present);
  Presence present_below(Time now) const;
  bool is_finished_below() const;

  const Cluster& cluster_;
  uint64_t fingerprint_;
  Duration lead_;
  UdpSocket socket_;
  std::vector<std::byte> room_;
  std::map<HostIndex, Follower> followers_;
  std::deque<Offset> samples_;
  Presence present_;  // As an ancestor last told.
  uint64_t run_ = 0;
  Time start_{};  // On the common clock. Zero until agreed.
  Time next_report_{};
  Time parent_heard_;
  bool is_ready_ = false;
  bool is_finished_ = false;
  bool is_over_ = false;
};

/// Not zero, and not to be guessed.
uint64_t draw_run_number();

}  // namespace taketurns
