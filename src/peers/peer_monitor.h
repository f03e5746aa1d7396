#pragma once

#include <set>

#include "peers/peer_links.h"
#include "peers/subscription.h"

namespace taketurns {

/// An endpoint's one failure detector. It probes the peers that its Subscriptions watch, judges them by those probes
/// and by the witness, and tells the monitors of the whole job what it finds. Each loss is logged once.
///
/// An end is believed at once. A silence is only a suspicion, since the fault may be the caller's own, and the peer
/// refutes it if it hears of it by any route.
///
/// Like the core, it is used by one thread at a time. The core must not be polled after its destruction.
class PeerMonitor {
 public:
  /// A peer that has not answered for this long is silent.
  static constexpr Duration kSilentAfter = std::chrono::milliseconds(800);

  /// As those of PeerLinks. Without them, messages and greetings are dropped.
  struct Handlers {
    std::function<void(PeerId, ByteSpan message)> on_message = [](PeerId, ByteSpan) {};
    std::function<Blob(PeerId, const Address& from, bool is_reply, ByteSpan greeting)> on_greeting =
        [](PeerId, const Address&, bool, ByteSpan) { return Blob(); };
  };

  /// Returns whether an address is this host's own, has refused a packet since the given time, and has a free port. No
  /// firewall can make that so, and it needs no witness.
  using IsVacant = std::function<bool(const Address&, Time since)>;

  PeerMonitor(Core& core, PeerId id, IsVacant is_vacant = nullptr);

  PeerCard card() const { return {id_, witness_ ? witness_->card() : Witness::Card()}; }
  Time now() const { return core_.now(); }
  /// Without a witness, a death on another host shows only as a silence.
  void set_witness(std::unique_ptr<Witness> witness) { witness_ = std::move(witness); }
  Witness* witness() const { return witness_.get(); }
  /// Without these calls, only the witnesses of peers that miss a probe are looked at.
  void on_witness_change();
  Witness::Sight sight_of(const PeerCard& peer) const;
  /// As Core::introduce().
  void introduce(std::string_view peer) { core_.introduce(peer); }
  /// See Witness::make_room().
  void make_room();
  bool is_vacant(const Address& address, Duration silence) const;
  /// Whether the peer is silent, or has been within the last kSilentAfter.
  bool was_lately_silent(PeerId id) const;

  /// Other layers send their own messages and greetings through these.
  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }
  uint64_t send(PeerId peer, ByteSpan message);
  PeerLinks& links() { return links_; }

 private:
  friend class Subscription;
  using Kind = PeerNews::Kind;

  /// One subscription's view of a peer.
  struct Interest {
    Subscription* owner;
    int member;
    Watch watch = Watch::none;
    bool wants_witness = false;
    Time watched_since{};
    PeerState state = PeerState::alive;
    bool is_unreachable = false;
  };

  /// It is made only once a peer is watched or there is news of it.
  struct Peer {
    PeerCard card;
    std::vector<Interest> interests;
    Duration least_silence = kForever;  // Of those, as of the latest review, which needs it for each of thousands.
    Time probed_since = kNever;
    Time expected_since = kNever;  // From then on it knows that it is probed, and would dial out from behind NAT.
    Time witness_ended = kNever;
    Time next_port_check{};
    bool is_checked = false;  // A suspicion is about to be believed, so it is probed too.
    PeerNews news;
    Time news_came = Time::min();
    Time refuted = Time::min();
    Time last_silent = Time::min();
    bool is_mourned = false;
    bool has_rails = false;        // The witness has been told of them.
    bool is_probed_often = false;  // By the witness.
  };

  /// A subscriber's callback that is due.
  struct Report {
    Subscription* owner;
    int member;
    PeerState state;
    std::optional<bool> may_have_ended;  // It is set for on_unreachable.
  };

  Peer& peer_of(PeerId id);
  std::optional<PeerRoute> route_to(PeerId id) const;
  void on_message(PeerId from, ByteSpan message);
  void on_news(const PeerNews& news, PeerId from);
  /// Makes news of this endpoint's own finding.
  void announce(Peer& peer, Kind kind, Duration silent_for = {});
  /// Logs the loss, and makes it the first cause for the subscriptions that have none.
  void mourn(Peer& peer, const std::string& label, std::string_view fate);

  void review_soon(PeerId id);
  void review_all();
  /// Returns whether the peer needs another review.
  bool review(Peer& peer, std::vector<Report>& reports);
  static Duration probe_interval(const Interest& interest, bool has_witness);
  void update_probing(Peer& peer);
  std::optional<Witness::Target> target_of(const Peer& peer) const;
  /// The same, if a witness is wanted.
  std::optional<Witness::Target> wanted_target(const Peer& peer) const;
  void dial_witness(const Peer& peer);
  void dial_rails(const Peer& peer);
  void redial_witnesses();
  void redial_broken_witnesses();
  bool has_ended(Peer& peer);
  bool has_left_this_host(Peer& peer);
  void suspect_if_due(Peer& peer);
  PeerState state_of(Peer& peer, const Interest& interest);
  bool is_unreachable(const Peer& peer, const Interest& interest) const;

  /// Whether enough probes have gone unanswered that no delay of this endpoint's own explains it.
  bool misses_probes(const Peer& peer) const;
  /// When a probed peer was last reached, or could first have been. It is kNever if it may be behind NAT, and not know.
  Time silent_since(const Peer& peer) const;
  /// No silence before this counts, since the peer was asked too seldom, or not at all.
  Time asked_since(const Peer& peer) const;
  Time last_sign_of_life(const Peer& peer) const;
  static bool is_trusted(const Peer& peer);
  static Duration least_silence(const Peer& peer);

  Core& core_;
  const PeerId id_;
  IsVacant is_vacant_;
  Handlers handlers_;
  std::unique_ptr<Witness> witness_;
  PeerLinks links_;
  std::vector<Subscription*> subscriptions_;
  std::map<PeerId, Peer> peers_;
  std::set<PeerId> in_review_;
  DeadlineTimer review_timer_;
  DeadlineTimer upkeep_timer_;
  DeadlineTimer rails_timer_;
  DeadlineTimer redial_timer_;
};

}  // namespace taketurns
