#include "membership/charter.h"

#include <algorithm>
#include <utility>

#include "base/wildcard.h"
#include "durable/digest.h"
#include "membership/control_message.h"
#include "membership/directory.h"

namespace taketurns::collective {
namespace {

/// For a process that is reached wherever its sponsor is, but for the port.
Profile beside(const Profile& sponsor, Profile newcomer) {
  const Address loopback = newcomer.route();
  newcomer.listed = sponsor.listed.with_port(loopback.port);
  if (!sponsor.name.empty())
    newcomer.name = sponsor.name.substr(0, sponsor.name.rfind(':') + 1) + std::to_string(loopback.port);
  newcomer.routes = sponsor.routes;
  newcomer.introduced = sponsor.introduced;
  for (std::vector<Address>* list : {&newcomer.routes, &newcomer.introduced}) {
    for (Address& address : *list) address = is_loopback(address) ? loopback : address.with_port(loopback.port);
  }
  return newcomer;
}

/// Each host finds its own way to such a process, so the sponsor's is not passed on.
Profile with_public_host(const Address& host, Profile newcomer) {
  const std::string outside = to_string(host);
  newcomer.name = outside.substr(0, outside.rfind(':')) + '=' + to_string(newcomer.listed);
  newcomer.listed = identity_of(newcomer.name);
  newcomer.routes.clear();
  return newcomer;
}

}  // namespace

Charter Charter::next(const Decision& decision) const {
  const bool only_confirms = is_probation() && decision.survivors.count() == members.size();
  Charter next{id, generation + (only_confirms ? 0 : 1), std::max<uint64_t>(decision.collectives, 1) - 1};
  for (const int rank : ranks_in(decision.survivors)) next.members.emplace_back(members[rank]).previous = rank;
  next.had_unreached = decision.had_unreached;
  if (anchor) next.anchor = (decision.survivors & first_ranks(*anchor)).count();
  for (const Newcomer& newcomer : decision.newcomers) {
    Member& member = next.members.emplace_back(Member{newcomer.profile, {}, next.generation, newcomer.ticket});
    if (is_wildcard(newcomer.profile.listed) && newcomer.sponsor < members.size()) {
      member.profile = beside(members[newcomer.sponsor].profile, newcomer.profile);
    } else if (newcomer.public_host && !is_loopback(newcomer.profile.listed)) {
      member.profile = with_public_host(*newcomer.public_host, newcomer.profile);
    }
  }
  next.id = extend_crc(next.id, collective::bytes_of(std::array{next.generation, next.collectives}));
  for (const Member& member : next.members) next.id = extend_crc(next.id, collective::bytes_of(member.profile.card.id));
  return next;
}

GroupOptions Charter::options_for(int rank, GroupOptions options) const {
  const Address own = options.members.at(options.rank);
  const std::vector<int> job_ranks = std::exchange(options.job_ranks, {});
  const bool has_names =
      std::ranges::any_of(members, [](const Member& member) { return !member.profile.name.empty(); });
  options.rank = rank;
  options.generation = generation;
  options.anchor = anchor;
  options.all_listening = true;
  options.members.clear();
  options.member_names.clear();
  for (const Member& member : members) {
    const Profile& profile = member.profile;
    options.members.push_back(in_zone_of(own, in_zone_of(profile.route(), profile.listed)));
    if (has_names)
      options.member_names.push_back(profile.name.empty() ? to_string(options.members.back()) : profile.name);
    if (!job_ranks.empty() && members.back().previous) options.job_ranks.push_back(job_ranks[member.previous.value()]);
  }
  return options;
}

Blob encode(const Charter& charter) {
  size_t size = 0;
  for (const Charter::Member& member : charter.members) size += sizeof member + member.profile.text_size();
  Blob bytes;
  append_record(bytes, charter, size);
  return bytes;
}

}  // namespace taketurns::collective
