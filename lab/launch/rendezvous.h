// How the hosts of a run agree on its start and its end, and measure the offsets between their clocks.
//
// The hosts form a tree under host 0. Each reports periodically to its parent, which answers with what it knows. A lost
// datagram therefore does no harm, and no host's load grows with the cluster. A datagram carries only flags, times and
// the set of hosts present, never a command. It counts only if it comes from the address listed for its sender.
//
// Each process draws a random incarnation, and tags its datagrams with a key made from that and the user's. A datagram
// must also quote its receiver's incarnation, so none that was recorded in an earlier run or life counts. A report that
// fails to is answered only with a challenge, which gives the incarnation.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <optional>

#include "launch/cluster.h"
#include "sockets/udp_socket.h"
#include "switch/tagged_channel.h"

namespace taketurns {

class Rendezvous {
 public:
  /// Only hosts with one `fingerprint` hear each other. The start comes `lead` after the last is ready. All times are
  /// the system's monotonic ones. Throws Error(system).
  Rendezvous(const Cluster& cluster, uint64_t fingerprint, Duration lead);

  int descriptor() const { return socket_.descriptor(); }
  /// Reads, answers and reports. Returns when it next wants to. Throws Error(incompatible) if an ancestor plays
  /// something else.
  Time serve();

  void set_ready() { phase_ = std::max(phase_, Phase::running); }
  /// A finished host runs again if an event restarts one of its workers.
  void set_finished(bool finished) { phase_ = finished ? Phase::finished : Phase::running; }

  /// A random number that is the same on all hosts. Zero until it is known. Host 0 draws a new one only once it has
  /// heard that no host has one, so that a run which is under way anywhere is never begun afresh.
  uint64_t run() const { return run_; }
  /// On this host's clock, once agreed. A host that knows it before it is ready has rejoined a run under way.
  std::optional<Time> start() const;
  /// Every host has finished.
  bool is_over() const { return is_over_; }
  /// Whether others report to this host, and so need it to stay for kLinger once the run is over.
  bool has_followers() const { return !followers_.empty(); }
  /// Names the hosts that keep the run from starting.
  std::string describe_missing() const;
  /// Sentences to add to that if the hosts' keys may differ.
  std::string advice_on_keys() const;

  /// How far the common clock leads this host's, by the best of the recent samples.
  struct Offset {
    Duration lead{};
    Duration error{};  ///< A bound on the error, in either direction.
    Time taken;
  };
  std::optional<Offset> offset() const;

  static constexpr Duration kLinger = std::chrono::seconds(2);

 private:
  using Presence = std::bitset<kMaxHosts>;
  enum class Phase : uint8_t { preparing, running, finished };
  struct Datagram;
  struct Follower {
    uint64_t run = 0;
    Presence present;
    bool is_finished = false;
    bool is_incompatible = false;
    Time heard;
  };

  Key key_of(uint64_t incarnation) const;
  std::optional<Datagram> authenticate(const ReceivedBatch& batch);
  void take_report(const Datagram& datagram, const ReceivedBatch& batch);
  void take_answer(const Datagram& datagram, const ReceivedBatch& batch);
  void report(Time now);
  void report_to(HostIndex ancestor, Time now);
  void decide(Time now);
  void send(HostIndex to, Datagram datagram, const Presence& present);
  Presence present_in_subtree(Time now) const;
  bool is_subtree_finished() const;

  const Cluster& cluster_;
  uint64_t fingerprint_;
  Duration lead_;
  UdpSocket socket_;
  std::vector<std::byte> buffer_;
  const uint64_t incarnation_;
  TaggedChannel outgoing_;
  uint64_t datagrams_sent_ = 0;
  std::map<uint64_t, TaggedChannel> incoming_;  // By the sender's incarnation.
  std::map<HostIndex, uint64_t> ancestors_;     // Their incarnations.
  std::optional<HostIndex> unauthentic_;        // A host whose last datagram had a wrong tag.
  std::map<HostIndex, Follower> followers_;
  std::deque<Offset> samples_;
  Presence present_;  // From the latest answer.
  uint64_t run_ = 0;
  Time start_{};  // On the common clock. Zero until agreed.
  Time next_report_{};
  Time parent_heard_;
  Phase phase_ = Phase::preparing;  // This host's own.
  bool is_over_ = false;
};

/// Returns an unpredictable number other than zero.
uint64_t draw_run_number();

}  // namespace taketurns
