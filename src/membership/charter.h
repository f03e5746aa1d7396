#pragma once

#include "membership/knowledge.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// Names a generation of a group and the processes in it. Every member of one that comes from a change has this before
/// the join, so the generation can be changed again even if its join fails.
struct Charter {
  struct Member {
    Profile profile;
    std::optional<uint32_t> previous;  // Its rank in the last generation.
    uint64_t admitted = 0;             // The generation that took it in, or zero for a founder.
    uint64_t ticket = 0;               // That of its application.

    static void fields(auto& self, auto& codec) {
      codec(self.profile, self.previous, self.admitted, self.ticket);
      codec.require(self.previous.value_or(0) < kMaxRanksToChange);
    }
  };

  uint64_t id = 0;  // No other generation of any group has it.
  uint64_t generation = 0;
  uint64_t collectives = 0;  // As GroupChange::collectives.
  std::vector<Member> members;
  std::optional<uint32_t> anchor;

  // The rest does not travel.
  /// Members that gave the change up after they had been proposed, as far as this rank knows.
  std::vector<int> absentees;
  std::optional<uint64_t> predecessor;  // The last generation's id.
  RankSet cut_before;                   // As in Standing.
  RankSet blocked_before;               // As Complaints::blocked(), in any earlier generation.
  bool had_unreached = false;           // As in GroupChange.

  /// Whether it has just taken newcomers in. They may be dead already, so they have no vote, and no program sees this
  /// generation. It is changed again at once, and keeps its number unless that loses a rank.
  bool is_probation() const { return !members.empty() && members.front().previous && !members.back().previous; }
  Charter next(const Decision& decision) const;
  /// Replaces the rank, the list, the generation and the anchor in the options of the last generation, or of a
  /// newcomer.
  GroupOptions options_for(int rank, GroupOptions options) const;

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.generation, self.collectives);
    code_list(codec, self.members, kMaxRanksToChange);
    codec(self.anchor);
    codec.require(!self.anchor || *self.anchor < self.members.size());
  }
};

Blob encode(const Charter& charter);

}  // namespace taketurns::collective
