#pragma once

#include "path/peer_name.h"

namespace taketurns {

/// A flow's visits to the other addresses of its peer's name, at which a standby may have taken over. It says where to
/// go next, and Destination says when. See docs/internals/protocol.md.
class Tour {
 public:
  explicit Tour(const PeerName& name) : name_(name) {}

  bool is_owed() const { return phase_ == Phase::owed; }
  bool is_under_way() const { return phase_ == Phase::under_way; }
  /// Whether a session at this address is a visit.
  bool is_away_at(const std::optional<Address>& address) const { return is_under_way() && address != home_; }
  /// Whether trying this address is the return from the last visit.
  bool ends_at(const std::optional<Address>& address) const { return address == home_ && unvisited_.empty(); }
  bool has_yet_to_visit(const std::optional<Address>& address) const;

  /// Plans a tour from `home`, unless one is under way that was planned after `stale`. Both times are values of
  /// Destination::time_absent().
  void owe(const std::optional<Address>& home, Duration now, Duration stale);
  /// Returns the first address to visit. If there is none, the tour is over.
  std::optional<Address> begin();
  /// The address `tried` has had its time, and the session is at `answered`. Returns where to go, which is home after
  /// the last visit. If that is nowhere, the tour is over.
  std::optional<Address> go_on(const std::optional<Address>& tried, const std::optional<Address>& answered);

  void strike_off(const std::optional<Address>& address) { std::erase(unvisited_, address); }
  void on_answered(const Address& address);
  /// The name has been resolved again, and may no longer lead home.
  void on_lookup();

 private:
  enum class Phase : uint8_t {
    none,
    owed,  // It begins once the name has been resolved again.
    under_way,
  };

  void end();

  const PeerName& name_;
  Phase phase_ = Phase::none;
  std::optional<Address> home_;
  std::vector<Address> unvisited_;
  Duration planned_at_{};
};

}  // namespace taketurns
