#pragma once

#include "path/peer_name.h"
#include "platform/timer.h"

namespace taketurns {

/// Chooses the address that a flow connects to. If the peer was given by name, it resolves the name repeatedly while
/// the peer is silent, and tries its addresses one after another. Another endpoint of the job may have taken an old
/// address, so the name is also resolved before a stream attaches. See journal/names.md.
class Destination {
 public:
  /// `on_moved` is called when address() has changed.
  Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved);

  /// This is empty until the name has resolved.
  const std::optional<Address>& address() const { return address_; }
  /// Returns the name with its addresses, or with the reason why it has none, for an error message.
  std::string describe() const;

  /// Starts the search for a working address, which goes on until on_answered().
  void on_unanswered();
  /// A handshake with address() is under way, so the search waits for it to finish.
  void on_challenged();
  /// Another responder than the session's has answered at address(). Returns whether it must still wait, since the
  /// outage that has just ended may have hidden both.
  bool holds_back_stranger();
  /// The flow's session is at this address, and has been answered.
  void on_answered(const Address& address);
  /// Call this before on_answered() if the session is with another endpoint than the last one.
  void on_new_responder(const Address& address, uint64_t identity);

  /// The session's own responder has answered at this address, so no standby is there.
  void on_same_responder(const Address& address);
  /// Whether the name lists this address, and the session's responder is not known to be there.
  bool may_lead_to_another(const Address& address) const;

  /// Whether a stream that was opened at `opened` may attach to the session, because the name still leads there. Ask
  /// again for as long as the stream is unanswered. An outage of the name server holds it up only for `patience`.
  bool vouches(Time opened, Duration patience);
  bool has_name() const { return !name_.empty(); }

  enum class Listing : uint8_t { awaited, failed, listed, moved };
  /// The session's responder is back after an absence, in which the name may have moved. `uptime` is Disk::uptime(), by
  /// which the streams of a flow share one lookup.
  void doubt(Duration uptime);
  /// What the name says of the session's address since then. Asking again repeats a lookup that has failed.
  Listing listing();

  bool has_others() const { return name_.addresses().size() > 1; }
  /// The session's endpoint answers none of the streams, so another of the name's addresses may be the peer's. They
  /// are tried for `time`, or until stay().
  void try_others(Duration time);
  void stay();
  /// Whether the session's address is still among the name's, and only try_others() has led away from it.
  bool is_trying_others() const { return is_leaving() && name_.lists(answered_); }
  /// Whether address() is tried although the session is answered.
  bool is_leaving() const { return !silent_since_ && address_ != answered_; }

  /// The peer, which does not answer, has invited this endpoint from that address.
  void on_invitation(const Address& from);

  /// An address to greet as well. For a name, it is the one that worked last, while the others are being tried.
  /// Otherwise it is the one that has invited this endpoint, or the given one once that has been left.
  std::optional<Address> fallback() const;
  void return_to_fallback();

 private:
  /// The last responder at one of the name's addresses.
  struct Sighting {
    Address address;
    uint64_t responder = 0;
    Time since;
  };

  /// Whether a lookup has listed the session's address since its responder first answered.
  bool is_confirmed() const { return name_.addresses_as_of() >= responder_since_; }
  bool is_searching() const;
  void search();
  void take_lookup(Time now);
  void try_next_address(Time now);

  Clock& clock_;
  PeerName name_;
  std::optional<Address> address_;
  std::optional<Address> answered_;
  std::vector<Address> aliases_;  // The session's responder has answered at these too.
  std::optional<Address> given_;
  std::optional<Address> invited_to_;
  Time invited_since_;
  std::function<void()> on_moved_;
  std::optional<Time> silent_since_;
  Time responder_since_ = Time::min();  // Only a lookup that began since then speaks of the session's responder.
  Time doubted_at_ = Time::min();
  std::optional<Duration> doubted_at_uptime_;
  Time stream_waits_until_ = Time::min();
  Time tries_others_until_ = Time::min();
  std::vector<Sighting> sightings_;
  std::optional<Time> stranger_since_;  // At address().
  Duration poll_interval_{};
  Duration lookup_interval_{};
  Duration attempt_time_{};
  Time next_lookup_;
  Time next_move_;
  Timer search_;
};

}  // namespace taketurns
