#pragma once

#include <memory>

#include "path/lost_replies.h"
#include "path/mtu_discovery.h"
#include "path/path_set.h"
#include "path/rail_balance.h"

namespace taketurns {

/// One way to a session's peer: a NIC and one of the peer's addresses, and a source port.
struct PathId {
  RailIndex rail = 0;
  PortIndex port = kListeningPort;
};

/// The rails of one session. It finds those that work, and chooses the path of each packet.
///
/// A session begins on the rail of its handshake, and has no other unless either end has several NICs. Another rail
/// carries nothing but small probes until the peer has echoed a secret from one of them. A rail that goes unanswered
/// while another is answered is set aside until its next echo. One that was set aside for its losses must echo a probe
/// of full size too. See journal/many-nics.md.
class RailSet {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    /// Sends a PathProbe, which asks for an echo unless `token` is zero.
    virtual void send_path_probe(PathId path, uint64_t token) = 0;
    /// The same, as `count` IP packets of `size`. Their echoes are as large as a reply can be.
    virtual void send_padded_probes(PathId path, uint64_t token, Bytes size, int count) = 0;
    /// As in MtuDiscovery::Prober.
    virtual PacketNumber send_size_probe(PathId path, Bytes size, int count) = 0;
    virtual Duration reply_time() const = 0;
    /// The NICs in use have this rate together.
    virtual void on_nic_rate(Rate rate) = 0;
    /// The rails that carried most of the data are out of use, so what the flow knows of its rate no longer holds.
    virtual void on_data_moved() = 0;
    /// Frames now take another rail, since the last has been unanswered from `since` on.
    virtual void on_control_moved(Time since) = 0;
  };

  /// The rate of the rail's NIC, as the settings or the host give it.
  static Rate rate_of(Context& context, const Rail& rail);

  /// The handshake with the peer that is dialled at `dialled` went through `first` and `port`.
  RailSet(Context& context, Owner& owner, const PathEstimate& estimate, const Address& dialled, const Rail& first,
          PortIndex port, uint64_t seed);

  const Rail& operator[](RailIndex rail) const { return members_[rail].rail; }
  /// These two exist only for a rail that has been answered, as is each that the calls below return.
  PathSet& ports(RailIndex rail) { return members_[rail].carrier->ports; }
  MtuDiscovery& mtu(RailIndex rail) { return members_[rail].carrier->mtu; }
  /// The greatest MTU of the rails in use.
  Bytes largest_packet() const;
  /// The NICs of the rails in use.
  NicSet nics() const { return nics_; }
  Nic::Use nic_of(RailIndex rail) const { return {members_[rail].rail.nic, members_[rail].rate, fastest_}; }

  /// Whether there may be more rails than one.
  bool is_plural() const { return is_plural_; }
  RailIndex data_rail() const { return in_use_.size() == 1 ? control_ : balance_.next(); }
  RailIndex control_rail() const { return control_; }
  /// As those of PathSet.
  PathId for_control() { return {control_, ports(control_).for_control()}; }
  PathId for_any_probe();
  /// Shortens a batch that was sized for the whole flow, so that it takes as long at the rail's own NICs.
  Bytes batch_on(RailIndex rail, Bytes whole) const;
  /// The bytes in flight that the window should not count, since they only fill the extra length of a rail.
  Bytes on_longer_rails() const { return in_use_.size() > 1 ? balance_.on_longer_rails() : Bytes(); }
  /// As in LossRecovery::Observer.
  Duration patience_for(const SentPacket& packet) const;
  /// Whether the controller should hear of the rail's delays.
  bool is_priced(RailIndex rail) const { return !balance_.is_marginal(rail); }
  bool uses_several() const { return in_use_.size() > 1; }
  /// As in RailBalance.
  Duration mean_queue(RailIndex rail, Duration own) const { return balance_.mean_queue(rail, own); }
  Duration mean_length() const { return balance_.mean_length(); }
  Duration length_of(RailIndex rail) const { return balance_.length(rail); }
  /// The part of a path's delay that is no queue.
  Duration detour(PathId path) const;
  /// A further part, which is too short to treat as a detour. See PortLength.
  Duration length(PathId path) const;

  /// Takes the peer's latest list from the AddressBook.
  void read_addresses();
  /// Probes a rail that is not in use, if one is due. Call it before sending anything else.
  void explore(bool has_bulk) {
    if (is_plural_) explore_rails(has_bulk);
  }
  /// Returns the rails in use, and explores as a flow with bulk data would.
  std::vector<Rail> validate();
  void on_sent(PathId path, Bytes size, Time sent);
  void on_bulk_sent(RailIndex rail, Bytes size) { balance_.on_sent(rail, size); }
  /// The next three are about this reply.
  void on_reply(const Rail& from, PortIndex port, PacketNumber number);
  void on_echo(uint64_t token);
  void on_ack(const Ack& ack);
  /// As PathSet::on_arrival() and on_timing().
  void on_timing(const SentBatch& batch, uint32_t arrival, Duration delay, Duration in_network);
  void on_received(const SentPacket& packets);
  /// Returns false if the rail seems dead, so that the loss is no sign of congestion.
  bool on_lost(const SentPacket& packet);
  /// Call this for a packet of frames, in place of those two.
  void on_settled(const SentPacket& packet, bool has_arrived);

  void describe(FlowStatistics& statistics) const;

 private:
  enum class State : uint8_t { untried, working, silent };

  /// What a rail needs to carry data.
  struct Carrier final : MtuDiscovery::Prober {
    Carrier(RailSet& set, RailIndex index, PortIndex port);
    PacketNumber send_size_probe(PortIndex port, Bytes size, int count) override {
      return owner.send_size_probe({rail, port}, size, count);
    }
    Duration reply_time() const override { return owner.reply_time(); }
    PortIndex live_port() override { return ports.for_control(); }

    Owner& owner;
    const RailIndex rail;
    MtuDiscovery mtu;
    PathSet ports;
  };

  struct Member {
    /// Whether it keeps losing all packets of some size in either direction, although the peer answers.
    bool is_failing() const;
    bool needs_full_probe() const;
    uint64_t full_token() const { return token ^ 2; }

    Rail rail;
    Reach reach = Reach::direct;
    State state = State::untried;
    Rate rate;
    uint64_t token = 0;
    std::unique_ptr<Carrier> carrier;  // Null until it is first answered.
    Time unanswered_since = kNever;
    Time last_probe = Time::min();
    int probes = 0;        // Since it was last answered,
    int missed = 0;        // and those of them after which another rail was.
    int lost_batches = 0;  // In a row.
    int full_probes = 0;   // Since it was set aside.
    LossRun losses;
    Time last_failure = Time::min();
    Time taken_up = Time::min();
    int lost_echoes = 0;  // Large ones in a row, each of which a small one followed.
    bool awaits_large_echo = false;
    Time last_settled = Time::min();  // When the latest batch that has arrived or is lost was sent.
    Time last_arrived = Time::min();
    Time last_lost = Time::min();
    Time logs_from = Time::min();
    bool is_logged = false;
  };

  static constexpr RailIndex kNoRail = UINT8_MAX;

  void plan_if_stale();
  void choose_rails();
  void take_up(RailIndex rail, PortIndex port);
  void set_aside(Member& member);
  void explore_rails(bool has_bulk);
  uint64_t token_of(Member& member);
  void probe(RailIndex rail);
  void probe_in_full(PathId path);
  void test_replies(RailIndex rail);
  void on_tested(RailIndex rail, bool is_large);
  void on_failure(Member& member);
  bool leave_failing_rails();
  void review();
  void search(Duration silence);
  Duration timeout() const;
  Time probe_due(const Member& member) const;

  Context& context_;
  Owner& owner_;
  const PathEstimate& estimate_;
  const Address dialled_;
  AddressList addresses_;
  const PortIndex first_port_;
  const uint64_t seed_;
  std::vector<Member> members_;  // A rail keeps its index for as long as the session lasts.
  std::vector<RailIndex> in_use_{0};
  RailBalance balance_;
  LostReplies lost_replies_;
  NicSet nics_;
  Rate rate_;
  Rate fastest_;
  RailIndex control_ = 0;
  PathId replied_;          // Where the latest reply came.
  bool is_plural_ = false;  // Either end has a list of NICs.
  bool has_had_bulk_ = false;
  std::optional<uint32_t> planned_for_;  // The generation of the NicTable.
  Time last_answer_;
  Time next_exploration_ = Time::min();
  Time next_search_ = Time::min();
  size_t plan_turn_ = 0;
  size_t search_turn_ = 0;
  size_t probe_turn_ = 0;
  Timer review_;
};

}  // namespace taketurns
