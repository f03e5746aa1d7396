// Evidence that a peer's process has ended.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "platform/rail.h"
#include "taketurns/key.h"
#include "taketurns/settings.h"
#include "taketurns/units.h"

namespace taketurns {

/// Keeps an idle TCP connection with each peer. The kernel closes it when the process ends, and not when it is paused.
/// An ICMP error proves neither of these, and nor does a reset, so a connection that fails is only dialled again.
///
/// A connection counts once each end has answered a fresh challenge under the key. Where the path and both kernels
/// allow, its segments are signed too, so that only the peer's kernel can close it. Any box on the path can close a
/// plain one, so that end needs a failed dial to confirm it, and even then proves nothing. Any thread may make any
/// call, and none blocks.
class Witness {
 public:
  /// What a peer needs to watch this process, beside the key. It is no secret.
  struct Card {
    uint64_t id = 0;  // Zero for a process that has no witness.
    uint64_t port = 0;
  };

  struct Target {
    Card card;
    Address host;
    std::optional<Key> key;  // The peer's, if that is not this witness's own.
  };

  enum class Sight : uint8_t {
    connecting,  // It lasts under three seconds. A process that ends meanwhile may go unseen.
    none,
    connected,
    closed,   // A plain connection was closed in order. Call recheck().
    refused,  // So was one through a proxy. The new dial was refused, as if only the proxy had ended.
    ended,    // A signed connection was closed in order, or a plain one was and the new dial has failed.
  };

  static constexpr Duration kRedialInterval = std::chrono::seconds(5);

  virtual ~Witness() = default;

  virtual Card card() const = 0;
  /// Connects to the peer, unless the two are connected. It is enough that either can dial the other. Call it again
  /// every kRedialInterval while the sight is none.
  virtual void watch(const Target& peer) = 0;
  /// The same, unless the connections of either process take a quarter of its descriptors already.
  virtual void watch_if_room(const Target& peer) { watch(peer); }
  /// Keeps a further connection on each of these rails, as far as there is room. The end of any is the peer's.
  virtual void watch_rails(const Target& /*peer*/, const std::vector<NamedRail>& /*rails*/) {}
  /// Connections are probed so seldom that a group's thousands cost little. Those with this peer are from now on probed
  /// often or not, so that even a firewall with a short memory lets its end through.
  virtual void probe_often(const Card& /*peer*/, bool /*is_often*/) {}
  virtual Sight sight_of(const Card& peer) const = 0;
  /// Whether the last connection has failed in the last few seconds, so that a new dial is likely to work.
  virtual bool has_just_broken(const Card& /*peer*/) const { return false; }
  /// Whether there has never been a connection, and the last dial was answered with a reset, as at a closed port.
  virtual bool is_refused_outright(const Card& /*peer*/) const { return false; }
  /// Dials a peer whose sight is `closed`, unless that is under way.
  virtual void recheck(const Target& peer) = 0;
  /// The peer has been heard well after its connection ended. Forgets that end, and connects again.
  virtual void acquit(const Target& peer) = 0;
  /// If the connections take many descriptors, resets those with all but the cards whose ids `needed` returns. Their
  /// peers do not take that for an end.
  virtual void make_room(const std::function<std::set<uint64_t>()>& /*needed*/) {}

  /// Writes a warning on each connection with the peer, and on all later ones, so that the peer cannot see one of them
  /// end without it.
  virtual void warn(const Card& peer, uint64_t topic) = 0;
  /// The topics on which this process has been warned, each with the host that did so.
  virtual std::map<uint64_t, Address> warnings() const { return {}; }
  /// Whether a signed connection has ended that proves that the peer never warned this process on the topic.
  virtual bool has_ended_without_warning(const Card& peer, uint64_t topic) const = 0;

  /// Waits until `on_change` is not running, and never calls it again. The connections last until destruction.
  virtual void stop() {}
};

/// Listens at the address's TCP port if that is not zero and is free, and takes all others from `ports`. A thread of
/// its own calls `on_change` with no lock held, after a sight has changed. Throws Error(system).
std::unique_ptr<Witness> make_witness(const Address& listen, const PortRange& ports, std::function<void()> on_change,
                                      const Key& key);

}  // namespace taketurns
