#pragma once

#include <algorithm>

#include "platform/platform.h"

namespace taketurns {

/// The addresses of a peer's name, and the lookups that gave them. If a lookup fails, the earlier addresses are kept,
/// because name servers have outages too.
class PeerName {
 public:
  /// `name` is HOST:PORT. It is empty if the peer was given by its address, and is then never looked up.
  PeerName(Network& network, std::string name) : network_(network), name_(std::move(name)) {}

  bool empty() const { return name_.empty(); }
  const std::vector<Address>& addresses() const { return addresses_; }
  bool lists(const std::optional<Address>& address) const {
    return std::ranges::find(addresses_, address) != addresses_.end();
  }
  /// A name server has said that there is no such name, and no lookup has succeeded since.
  bool is_unknown() const { return is_unknown_; }
  /// Returns the name with its addresses, or with the reason why it has none.
  std::string describe() const;

  int lookups() const { return lookups_; }
  bool is_being_looked_up() const { return lookup_.valid(); }
  Time last_began() const { return last_began_; }
  Time last_ended() const { return last_ended_; }
  /// When the lookup that gave the addresses began.
  Time addresses_as_of() const { return addresses_as_of_; }

  void begin_lookup(Time now);
  /// Takes the result of the running lookup, and returns whether there was one.
  bool take_result(Time now);
  void drop_lookup() { lookup_ = {}; }

 private:
  Network& network_;
  const std::string name_;
  std::vector<Address> addresses_;
  std::future<std::vector<Address>> lookup_;
  int lookups_ = 0;
  Time last_began_ = Time::min();
  Time last_ended_ = Time::min();
  Time addresses_as_of_ = Time::min();
  std::string failure_;
  bool is_unknown_ = false;
};

}  // namespace taketurns
