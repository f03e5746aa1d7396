// Proof that a peer's process has ended, and its last words.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "peers/last_words.h"
#include "platform/rail.h"
#include "taketurns/settings.h"
#include "taketurns/units.h"

namespace taketurns {

/// Keeps an idle TCP connection with each peer. The kernel closes it when the process ends, and not when it is paused.
/// An ICMP error proves neither of these, and nor does a reset, so a connection that fails is only dialled again.
///
/// A box on the path can still close it, so a peer is dead only if it is silent too. Where TCP passes in neither
/// direction, nothing is proved. Any thread may make any call, and none blocks.
///
/// A line is a further connection, which carries words one way. They cannot share the first, because a process that
/// ends with unread data resets the connection, and its own words are then dropped.
class Witness {
 public:
  /// What a peer needs to watch this process. It must reach the peer by an authenticated way.
  struct Card {
    uint64_t id = 0;     // Zero for a process that has no witness.
    uint64_t proof = 0;  // The answer to a greeting, which tells this process from a stranger at its address.
    uint64_t port = 0;
  };

  enum class Sight : uint8_t {
    connecting,  // It lasts under two seconds. A process that ends meanwhile may go unseen.
    none,
    connected,
    ended,
  };

  static constexpr Duration kRedialInterval = std::chrono::seconds(5);

  virtual ~Witness() = default;

  virtual Card card() const = 0;
  /// Connects to the card's port at this host, unless the two are connected. It is enough that either can dial the
  /// other. Call it again every kRedialInterval while the sight is none.
  virtual void watch(const Card& peer, const Address& host) = 0;
  /// The same, unless the connections of either process take a quarter of its descriptors already.
  virtual void watch_if_room(const Card& peer, const Address& host) { watch(peer, host); }
  /// Keeps a further connection on each of these rails, as far as there is room. The end of any is the peer's.
  virtual void watch_rails(const Card& /*peer*/, const std::vector<NamedRail>& /*rails*/) {}
  virtual Sight sight_of(const Card& peer) const = 0;
  /// The peer has been heard well after its connection ended. Forgets that end, and connects again.
  virtual void acquit(const Card& peer, const Address& host) = 0;
  /// If the connections take many descriptors, resets those with all but the cards whose ids `needed` returns. Their
  /// peers do not take that for an end.
  virtual void make_room(const std::function<std::set<uint64_t>()>& /*needed*/) {}

  /// Writes a warning on each connection with the peer, and on all later ones, so that the peer cannot see one of them
  /// end without it.
  virtual void warn(const Card& peer, uint64_t topic) = 0;
  /// Whether a connection has ended that proves that the peer never warned this process on the topic.
  virtual bool has_ended_without_warning(const Card& peer, uint64_t topic) const = 0;

  /// Dials a line to the peer, unless there is one, one was tried lately, or descriptors are scarce. `key` is the
  /// peer's, if that is not this witness's own.
  virtual void open_line(const Card& peer, const Address& host, const std::optional<Key>& key) = 0;
  /// Returns whether the kernel has taken the word, and so delivers it even if this process is killed now.
  virtual bool leave_word(const Card& peer, const Word& word) = 0;
  /// Call it once the packets that the words stand in for have been sent, and before the process may end.
  virtual void protect_words() {}
  virtual std::optional<uint64_t> word_of(const Card& peer, uint64_t topic) const = 0;
  /// Whether a line from the peer is open. Once that of a process that has ended is not, all its words are here.
  virtual bool hears_words(const Card& peer) const = 0;

  /// Waits until `on_change` is not running, and never calls it again. The connections last until destruction.
  virtual void stop() {}
};

/// Listens at the address's TCP port if that is not zero and is free, and takes all others from `ports`. A thread of
/// its own calls `on_change` with no lock held, after a sight has changed, a peer's line has closed or an urgent word
/// has come. Without the endpoint's key there are no lines. Throws Error(system).
std::unique_ptr<Witness> make_witness(const Address& listen, const PortRange& ports, std::function<void()> on_change,
                                      const std::optional<Key>& key = std::nullopt);

}  // namespace taketurns
