#pragma once

#include <map>

#include "core/core.h"
#include "peers/deadline_timer.h"
#include "peers/locator.h"
#include "peers/message_pipe.h"

namespace taketurns {

/// How a peer is dialled.
struct PeerRoute {
  Address address;
  bool is_certain = true;  ///< Otherwise the address is one of several that a name leads to.
  std::optional<Key> key;  ///< As SenderOptions::peer_key.
  bool is_dialled = true;  ///< Otherwise it serves only the witness, and the peer must do the probing.
};

/// An endpoint's probes of other endpoints, which also carry its messages to them. It is enough that one end of a pair
/// can dial the other, since replies carry messages too. All times are by Transport::awake().
class PeerLinks {
 public:
  struct Contact {
    Time heard = Time::min();    // The last note from the peer.
    Time reached = Time::min();  // The last that showed that notes pass both ways.
    int missed = 0;              // How many probes have gone unanswered since that one.
    Time asked{};                // When the first of them was sent.
    Time dialled = Time::min();  // The last reply to a probe of this end's, or the first probe since.
    Address address;             // Where the last note came from. Its port need not be one to dial.
  };

  struct Callbacks {
    std::function<std::optional<PeerRoute>(PeerId)> route_to;
    std::function<void(PeerId, ByteSpan message)> on_message;
    /// Returns the reply, which is dropped if this is one itself.
    std::function<Blob(PeerId, const Address& from, bool is_reply, ByteSpan greeting)> on_greeting;
    std::function<void(PeerId)> on_missed;
    /// Another endpoint has answered where this one used to.
    std::function<void(PeerId)> on_replaced;
  };

  PeerLinks(Core& core, PeerId own, Callbacks callbacks);

  /// Probes the peer at this interval, or no longer if that is kForever. The two may also exchange news.
  void probe(PeerId peer, Duration interval, Duration silence, bool exchanges_news);
  /// Probes the peer for as long as it asks for that.
  void call(PeerId peer);
  Contact contact(PeerId peer) const;

  /// Sends a greeting once.
  void greet(const Address& address, ByteSpan greeting);
  /// Returns a number for has_delivered(). A message is repeated while the peer is probed, and for a second at least.
  /// After that it waits for the peer's own probes.
  uint64_t send(PeerId peer, ByteSpan message);
  bool has_delivered(PeerId peer, uint64_t number) const;
  /// Repeats what has been sent to the peer for this long.
  void persist(PeerId peer, Duration time);
  /// The peers that exchange news with this endpoint.
  std::vector<PeerId> neighbours() const;
  Locator& locator() { return locator_; }

 private:
  struct Link {
    MessagePipe pipe;
    Time used;
    Contact contact;
    std::optional<PeerRoute> route;  // The last that was known.
    std::optional<Address> answered_at;
    Duration interval = kForever;
    Duration most_patience = kForever;
    bool wants_news = false;
    Time gives_news_until = Time::min();
    Time calls_until = Time::min();
    Time repeats_until = Time::min();
    Time due = Time::min();  // The next probe.
    int unanswered = 0;      // Rounds of probes since the last reply,
    int unheard = 0;         // and since the last note of any kind.
    int credit = 1;          // How many notes may leave before the next reply or round.
    bool owes_acknowledgement = false;
  };

  Link& link_to(PeerId peer);
  bool is_active(const Link& link) const;
  NoteHeader header_for(PeerId peer, const Link& link) const;
  Blob greeting_note(ByteSpan greeting) const;
  Blob on_request(const Address& from, ByteSpan note);
  void on_reply(const Address& asked, ByteSpan note);
  void note_contact(Link& link, const Address& from, bool is_mutual);
  void serve_all();
  void serve(PeerId peer, Link& link);
  void transmit(PeerId peer, Link& link);
  Duration patience_with(const Link& link) const;
  Duration retry_time(const Link& link) const;

  Core& core_;
  const PeerId own_;
  Callbacks callbacks_;
  std::map<PeerId, Link> links_;
  uint64_t highest_piece_ = 0;
  DeadlineTimer timer_;
  Locator locator_;
};

}  // namespace taketurns
