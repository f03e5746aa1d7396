// What the ranks of a group tell each other while they agree on its next generation.
#pragma once

#include <bitset>

#include "membership/profile.h"

namespace taketurns::collective {

/// With these, any Knowledge fits in one of the monitor's messages.
inline constexpr int kMaxRanksToChange = 4096;
inline constexpr int kMaxNewcomers = 128;
inline constexpr size_t kMaxCuts = 1024;

using RankSet = std::bitset<kMaxRanksToChange>;

inline RankSet first_ranks(size_t count) { return ~RankSet() >> (kMaxRanksToChange - count); }
std::vector<int> ranks_in(const RankSet& set);

/// A process that asks to become a member.
struct Newcomer {
  /// It is listed at a wildcard if it listens on all addresses of its sponsor's host.
  Profile profile;
  uint64_t ticket = 0;   // It tells this request from the process's others.
  uint32_t sponsor = 0;  // The rank that it has asked.
  uint64_t lapses = 0;   // It grows each time that it falls silent, and each time that it is heard again.
  std::optional<Address> public_host;

  bool is(const Newcomer& other) const { return profile.card.id == other.profile.card.id && ticket == other.ticket; }
  bool is_silent() const { return lapses % 2 != 0; }
  bool operator==(const Newcomer& other) const { return is(other) && lapses == other.lapses; }

  static void fields(auto& self, auto& codec) {
    codec(self.profile, self.ticket, self.sponsor, self.lapses, self.public_host);
    codec.require(self.profile.name.empty() && self.profile.text_size() <= sizeof(Address));
  }
};

/// What one rank has found out, during the change, about reaching another.
struct Cut {
  enum class Kind : uint8_t {
    probed,
    recurring,  // It has blocked data in an earlier generation too, so no probe disproves it.
    mended,     // It has since exchanged data with every rank of that one's host.
  };

  uint32_t from = 0;
  uint32_t to = 0;
  Kind kind = Kind::probed;

  auto operator<=>(const Cut&) const = default;

  static void fields(auto& self, auto& codec) {
    codec(self.from, self.to, self.kind);
    codec.require(std::max(self.from, self.to) < kMaxRanksToChange && self.kind <= Kind::mended);
  }
};

/// How far one rank has come, or several. The counts include the join.
struct Progress {
  uint64_t held = kMaxCount;  // Each holds the results of so many collectives, and one will hold no more.
  uint64_t passed = 0;        // One has succeeded in so many.

  void merge(const Progress& other);
  bool operator==(const Progress&) const = default;

  static void fields(auto& self, auto& codec) { codec(self.held, self.passed); }
};

struct Ballot {
  uint64_t round = 0;
  uint32_t leader = 0;

  auto operator<=>(const Ballot&) const = default;

  static void fields(auto& self, auto& codec) { codec(self.round, self.leader); }
};

/// The next generation: the survivors in their old order, and then the newcomers.
struct Decision {
  RankSet survivors;
  std::vector<Newcomer> newcomers;
  uint64_t collectives = 0;  // As Progress::held, so no rank can have succeeded in more.
  bool had_unreached = false;

  bool operator==(const Decision&) const = default;
};

/// All that one rank knows of the agreement. It is the only kind of message, so whoever learns of a vote also learns
/// all that the voter knew. Merging is idempotent, so messages may be lost, repeated, reordered and relayed.
struct Knowledge {
  uint32_t size = 0;
  RankSet ready;     // These have asked for the change.
  RankSet excluded;  // Some rank wants these left out.
  RankSet left;      // These have said that they vote no more.
  RankSet dead;      // These processes seem to have ended. That may be wrong, so it frees no vote.
  Progress progress;
  uint32_t wanted = kMaxNewcomers;   // The fewest newcomers that a ready rank asks for.
  std::vector<Newcomer> applicants;  // In the order of their ids.

  Ballot ballot;    // The highest that has begun.
  RankSet voters;   // Each of its phases needs all of these, and no other rank takes part.
  RankSet cleared;  // One of the voters has seen each of these end, and knows that it never voted without that one.
  Ballot proposed;  // The highest that has a proposal. Its round is zero if none has.
  Decision proposal;
  RankSet votes;  // For `ballot`: its promises until it has a proposal, and then those who have accepted that.
  bool is_decided = false;

  bool is_impatient = false;  // Some rank waits for no further applicants.
  std::vector<Cut> cuts;      // In order.
  RankSet asked;              // Those of the ready whose requests are not provisional.
  RankSet doubted;            // These are on the hosts of a cut. No proposal is made until all have probed again,
  RankSet rechecked;          // as these have.

  bool has_unreached = false;  // Some rank has given ChangeOptions::unreached.

  bool is_accepting() const { return ballot.round > 0 && proposed == ballot; }
  void add_applicant(const Newcomer& applicant);
  void add_cut(const Cut& cut);
  /// The sizes must be equal.
  void merge(const Knowledge& other);
  bool operator==(const Knowledge&) const = default;
};

Blob encode(const Knowledge& knowledge);
std::optional<Knowledge> parse_knowledge(ByteSpan bytes);

}  // namespace taketurns::collective
