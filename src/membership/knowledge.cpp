#include "membership/knowledge.h"

#include <algorithm>
#include <cassert>

namespace taketurns::collective {
namespace {

// A set travels as the lengths of its runs, beginning with one of ranks that it lacks.
void code_set(Encoder& codec, const RankSet& set, uint32_t size) {
  if (set.none()) return codec(size);
  bool is_in = false;
  for (uint32_t rank = 0; rank < size; is_in = !is_in) {
    uint32_t run = 0;
    for (; rank < size && set[rank] == is_in; ++rank) ++run;
    codec(run);
  }
}

void code_set(Decoder& codec, RankSet& set, uint32_t size) {
  bool is_in = false;
  for (uint32_t rank = 0; rank < size && codec.ok(); is_in = !is_in) {
    uint32_t run = 0;
    codec(run);
    codec.require(run <= size - rank);
    for (uint32_t step = 0; is_in && codec.ok() && step < run; ++step) set[rank + step] = true;
    rank += run;
  }
}

void code(auto& codec, auto& self) {
  codec(self.size, self.progress, self.wanted, self.ballot, self.proposed, self.proposal.collectives, self.is_decided,
        self.is_impatient, self.has_unreached, self.proposal.had_unreached);
  codec.require(self.size <= kMaxRanksToChange && self.wanted <= kMaxNewcomers && self.proposed <= self.ballot &&
                std::max(self.ballot.leader, self.proposed.leader) < self.size &&
                (!self.is_decided || self.is_accepting()));
  for (auto* set : {&self.ready, &self.asked, &self.excluded, &self.left, &self.dead, &self.voters, &self.cleared,
                    &self.proposal.survivors, &self.votes, &self.doubted, &self.rechecked}) {
    code_set(codec, *set, self.size);
  }
  for (auto* list : {&self.applicants, &self.proposal.newcomers}) code_list(codec, *list, kMaxNewcomers);
  code_list(codec, self.cuts, kMaxCuts);
}

}  // namespace

std::vector<int> ranks_in(const RankSet& set) {
  std::vector<int> ranks;
  const size_t count = set.count();
  for (int rank = 0; ranks.size() < count; ++rank) {
    if (set[rank]) ranks.push_back(rank);
  }
  return ranks;
}

void Progress::merge(const Progress& other) {
  held = std::min(held, other.held);
  passed = std::max(passed, other.passed);
}

void Knowledge::add_applicant(const Newcomer& applicant) {
  const auto place = std::ranges::lower_bound(applicants, applicant.profile.card.id, {},
                                              [](const Newcomer& each) { return each.profile.card.id; });
  if (place == applicants.end() || place->profile.card.id != applicant.profile.card.id) {
    applicants.insert(place, applicant);
    if (applicants.size() > kMaxNewcomers) applicants.pop_back();
  } else if (std::tie(place->ticket, place->lapses, place->sponsor) <
             std::tie(applicant.ticket, applicant.lapses, applicant.sponsor)) {
    *place = applicant;
  }
}

void Knowledge::add_cut(const Cut& cut) {
  const auto place = std::ranges::lower_bound(cuts, cut);
  if (place == cuts.end() || *place != cut) cuts.insert(place, cut);
  if (cuts.size() > kMaxCuts) cuts.pop_back();
}

void Knowledge::merge(const Knowledge& other) {
  assert(size == other.size);
  ready |= other.ready;
  asked |= other.asked;
  excluded |= other.excluded;
  left |= other.left;
  dead |= other.dead;
  progress.merge(other.progress);
  wanted = std::min(wanted, other.wanted);
  for (const Newcomer& applicant : other.applicants) add_applicant(applicant);
  is_impatient |= other.is_impatient;
  has_unreached |= other.has_unreached;
  for (const Cut& cut : other.cuts) add_cut(cut);
  doubted |= other.doubted;
  rechecked |= other.rechecked;
  if (is_decided) return;

  const std::pair stage(ballot, is_accepting());
  const std::pair other_stage(other.ballot, other.is_accepting());
  if (other_stage == stage) votes |= other.votes;
  if (other.ballot == ballot) cleared |= other.cleared;
  if (other.ballot > ballot) cleared = other.cleared;
  if (other_stage > stage || other.is_decided) {
    ballot = other.ballot;
    voters = other.voters;
    votes = other.votes;
  }
  if (other.proposed > proposed || other.is_decided) {
    proposed = other.proposed;
    proposal = other.proposal;
  }
  is_decided = other.is_decided;
}

Blob encode(const Knowledge& knowledge) {
  const size_t newcomers = knowledge.applicants.size() + knowledge.proposal.newcomers.size();
  Blob bytes(128 + 12 * size_t{knowledge.size} + 2 * sizeof(Newcomer) * newcomers +
             sizeof(Cut) * knowledge.cuts.size());
  Encoder output(bytes);
  code(output, knowledge);
  assert(output.ok());
  bytes.resize(output.size());
  return bytes;
}

std::optional<Knowledge> parse_knowledge(ByteSpan bytes) {
  Decoder input(bytes);
  Knowledge knowledge;
  code(input, knowledge);
  input.require(knowledge.ballot.round < kMaxCount);
  return input.ok() ? std::optional(std::move(knowledge)) : std::nullopt;
}

}  // namespace taketurns::collective
