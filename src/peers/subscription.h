#pragma once

#include "peers/peer_links.h"
#include "peers/witness.h"

namespace taketurns {

class PeerMonitor;

/// What a monitor needs to know of another. It must travel by an authenticated way.
struct PeerCard {
  PeerId id = 0;
  Witness::Card witness;

  static void fields(auto& self, auto& codec) { codec(self.id, self.witness.id, self.witness.port); }
};

enum class PeerState : uint8_t {
  alive,     // As far as is known.
  silent,    // It has not answered this endpoint's probes for most of a second.
  lost,      // It has answered nobody for the subscription's silence. It may be frozen or cut off, and come back.
  left,      // The subscriber has said so, or has not added it.
  ended,     // Its process has.
  replaced,  // Another process has its address.
};

enum class Watch : uint8_t {
  none,       // Only other endpoints' news of it counts.
  probe,      // It is probed.
  neighbour,  // It also has a witness, and news is exchanged with it. Neighbours must connect the whole job.
  // These two are neighbours that are probed less while their witness is connected, so its changes must be reported.
  next,     // Up to a second apart. Every member should be this for some other.
  distant,  // Up to a quarter of the silence apart.
};

struct PeerLoss {
  PeerId peer;
  std::string label;
  std::string text;  // A sentence that begins with the label.
};

/// A numbered set of peers whose fate somebody wants to know. It must not outlive its monitor.
class Subscription {
 public:
  /// on_change and on_unreachable are called as the transport's callbacks are, and never from within a call of the
  /// subscriber's.
  struct Callbacks {
    std::function<std::optional<PeerRoute>(int member)> route_to;
    std::function<std::string(int member)> describe;
    std::function<void(int member, PeerState)> on_change;
    /// A watched member has not been reached for the silence. Others may still hear it. If nothing shows that its
    /// process exists, it `may_have_ended`.
    std::function<void(int member, bool may_have_ended)> on_unreachable;
    /// A member's witness has ended, which proves nothing yet, or it no longer has. This must change no subscription.
    std::function<void(int member, bool has_vanished)> on_vanished = [](int, bool) {};
  };

  /// Unless it `trusts_closed_ports`, it uses no witness, and a member that has ended is lost after the silence.
  Subscription(PeerMonitor& monitor, size_t size, Duration silence, bool trusts_closed_ports, Callbacks callbacks);
  Subscription(const Subscription&) = delete;
  ~Subscription();

  void set_silence(Duration silence);
  /// Lets news from before this subscription count, for members that have not shown since that they live.
  void believe_earlier_news() { created_ = Time::min(); }
  /// Says which process a member is. News of its end from before this subscription counts as disproved.
  void add(int member, const PeerCard& card);
  bool has(int member) const { return cards_[member].id != 0; }
  /// The member's fate no longer matters here.
  void remove(int member);
  /// The same for one that has said goodbye, so that nobody takes its silence for a loss.
  void excuse(int member);
  void clear();

  void watch(int member, Watch watch);
  /// A watched member is known to watch this endpoint too. Otherwise it may be behind NAT, so its silence counts only
  /// once it has answered or has been asked to dial out.
  void expect(int member);
  /// Keeps a witness of the member, if there is room for one, and probes it if that ends. It is enough if one end
  /// `dials_now`.
  void witness(int member, bool dials_now);
  /// Whether a witness is still being connected.
  bool is_connecting() const;
  /// The subscriber has found that another process has taken the member's place.
  void report_replaced(int member);
  /// The subscriber has heard of the member's death by its own means, and has it logged unless it has been.
  void mourn(int member);

  PeerState state(int member) const;
  /// Whether it has been silent here for half of the silence, or there is news of its end, reported yet or not.
  bool seems_gone(int member) const;
  /// The first process of the whole job that has been lost since this subscription began.
  const std::optional<PeerLoss>& first_loss() const { return first_loss_; }
  void forget_first_loss() { first_loss_.reset(); }

 private:
  friend class PeerMonitor;

  /// Enters the member in the monitor's record of its process.
  void attach(int member);
  /// Calls `action` with that record and this subscription's part of it.
  template <class Action>
  void change(int member, Action action);

  PeerMonitor& monitor_;
  Time created_;
  Duration silence_;
  const bool trusts_closed_ports_;
  const Callbacks callbacks_;
  std::vector<PeerCard> cards_;
  std::optional<PeerLoss> first_loss_;
};

}  // namespace taketurns
