#include "membership/charter.h"

#include <algorithm>
#include <utility>

#include "durable/digest.h"
#include "membership/control_message.h"
#include "membership/directory.h"

namespace taketurns::collective {

Charter Charter::next(const Decision& decision) const {
  const bool only_confirms = is_probation() && decision.survivors.count() == members.size();
  Charter next{id, generation + (only_confirms ? 0 : 1), std::max<uint64_t>(decision.collectives, 1) - 1};
  for (const int rank : ranks_in(decision.survivors)) next.members.emplace_back(members[rank]).previous = rank;
  for (const Newcomer& newcomer : decision.newcomers)
    next.members.push_back(
        {.card = newcomer.card, .address = newcomer.address, .admitted = next.generation, .ticket = newcomer.ticket});
  next.id = extend_crc(next.id, collective::bytes_of(std::array{next.generation, next.collectives}));
  for (const Member& member : next.members) next.id = extend_crc(next.id, collective::bytes_of(member.card.id));
  return next;
}

GroupOptions Charter::options_for(int rank, GroupOptions options) const {
  const Address own = options.members.at(options.rank);
  const std::vector<int> job_ranks = std::exchange(options.job_ranks, {});
  const bool has_names = std::ranges::any_of(members, [](const Member& member) { return !member.name.empty(); });
  options.rank = rank;
  options.generation = generation;
  options.all_listening = true;
  options.members.clear();
  options.member_names.clear();
  for (const Member& member : members) {
    options.members.push_back(in_zone_of(own, member.address));
    if (has_names)
      options.member_names.push_back(member.name.empty() ? to_string(options.members.back()) : member.name);
    if (!job_ranks.empty() && members.back().previous) options.job_ranks.push_back(job_ranks[member.previous.value()]);
  }
  return options;
}

Blob encode(const Charter& charter) {
  size_t size = 0;
  for (const Charter::Member& member : charter.members) size += sizeof member + member.name.size();
  Blob bytes;
  append_record(bytes, charter, size);
  return bytes;
}

}  // namespace taketurns::collective
