#pragma once

#include <map>

#include "platform/rail.h"

namespace taketurns {

/// The further addresses of peers with several NICs, by the address that each is dialled at. They outlast a flow, so
/// that a new one can connect while the NIC of that address is dead.
class AddressBook {
 public:
  struct Entry {
    AddressList introduced;   ///< By the application. It includes the dialled address.
    AddressList listed;       ///< By the peer, in its last session.
    bool is_partial = false;  ///< There has been no session, and `listed` is the start of the peer's list.
  };

  const Entry& find(const Address& dialled) const {
    const auto entry = entries_.find(dialled);
    return entry != entries_.end() ? entry->second : blank_;
  }

  void introduce(const Address& dialled, const std::vector<Address>& others) {
    if (others.empty()) return;
    AddressList list{{0, dialled}};
    for (const Address& other : others) list.push_back({static_cast<NicIndex>(list.size() % kMaxNics), other});
    entry_for(dialled).introduced = std::move(list);
  }

  /// Those `others`.
  std::vector<Address> introduced_with(const Address& dialled) const {
    std::vector<Address> others;
    for (const NicAddress& each : find(dialled).introduced) {
      if (each.address != dialled) others.push_back(each.address);
    }
    return others;
  }

  void on_listed(const Address& dialled, const AddressList& list) {
    if (list.empty() && !entries_.contains(dialled)) return;
    Entry& entry = entry_for(dialled);
    entry.listed = list;
    entry.is_partial = false;
  }

  void on_relayed(const Address& dialled, const AddressList& list) {
    if (list.empty() || (!find(dialled).listed.empty() && !find(dialled).is_partial)) return;
    on_listed(dialled, list);
    entry_for(dialled).is_partial = true;
  }

 private:
  static constexpr size_t kMaxEntries = 65'536;

  Entry& entry_for(const Address& dialled) {
    if (entries_.size() >= kMaxEntries && !entries_.contains(dialled)) entries_.erase(entries_.begin());
    return entries_[dialled];
  }

  std::map<Address, Entry> entries_;
  Entry blank_;
};

}  // namespace taketurns
