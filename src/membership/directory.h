// Where a group's ranks are dialled.
#pragma once

#include <future>
#include <map>

#include "membership/charter.h"
#include "taketurns/group.h"
#include "taketurns/transport.h"

namespace taketurns::collective {

/// Starts Address::resolve_all(), or the search for a PublicMember, without blocking.
using LookUp = std::function<std::future<std::vector<Address>>(const std::string& name)>;

/// What stands for a member in GroupOptions::members: its address, or for a name one that is made from the text. So all
/// ranks agree on which members share a host, whatever their name servers say. Throws Error(invalid_argument).
Address identity_of(const std::string& member);

/// A name need not resolve yet, and is looked up again until a stream to its rank has opened. A later generation
/// begins with all that the last one knew.
class Directory {
 public:
  /// `charter` is null for a first generation.
  Directory(Core& transport, const GroupOptions& options, const Charter* charter, LookUp look_up);

  /// The rank has told of its NICs. Two ranks may first talk after one of those has died.
  void on_nics(int rank, const NicList& nics);
  Profile profile_of(int rank, const PeerCard& card);

  bool is_named(int rank) const { return names_.contains(rank); }
  /// The rank's listed address, or the one that its name leads to if it has resolved.
  std::optional<Address> listed(int rank);
  /// The same, but a name's address counts only once the rank has answered.
  std::optional<Address> certain(int rank) const;
  /// As listed(), unless the rank has been diverted.
  std::optional<Address> dialled(int rank);
  /// The same, for the monitor.
  std::optional<PeerRoute> route_to(int rank);
  /// As Transport::shares_memory_with(), which is asked only once for a rank that has an address.
  bool shares_memory_with(int rank);
  /// Another endpoint answers at the listed address, and the rank has been heard from this one.
  void divert(int rank, const Address& address) { diverted_[rank] = address; }
  /// Call this now and then while a stream to the rank is opening. It may change the address.
  void review(int rank, bool is_silent);
  /// A stream to the rank has opened, so its address stays.
  void settle(int rank);

  /// The rank as it is listed, for an error.
  std::string describe(int rank) const;
  /// Why the rank's name has no address.
  std::string failure_of(int rank) const;

 private:
  struct Name {
    int rank;
    std::string text;
    std::future<std::vector<Address>> lookup;
    Time next_lookup{};
    std::vector<Address> inherited;  // From the last generation. They stay among the candidates.
    std::vector<Address> candidates;
    std::string failure = "its lookup has not ended";
    std::optional<Address> address;
    Time next_move{};
    bool is_settled = false;
  };

  void refresh(Name& name);
  void move(Name& name, const Address& address);
  void inherit(int rank, const Profile& profile);

  Core& transport_;
  LookUp look_up_;
  std::vector<Address> members_;
  std::map<int, Address> routes_;  // Where those differ for this host, as loopback does.
  std::map<int, NicList> nics_;
  std::map<int, Name> names_;
  std::map<int, Address> diverted_;
  std::map<int, bool> shares_memory_;
};

}  // namespace taketurns::collective
