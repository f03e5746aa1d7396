// The agreement alone, against a scheduler that loses, repeats and reorders messages, and lies about silences and
// deaths.
#include "membership/agreement.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace taketurns::collective {
namespace {

using Status = Agreement::Status;

/// Each breaks one thing that safety rests on, to show that the search would notice.
enum class Planted : uint8_t {
  nothing,
  garbles_proposals,
  takes_silence_for_death,
  forgets_progress,
  forges_votes,
  clears_all_the_dead,
  warns_none_of_the_dead
};

class Trial {
 public:
  Trial(uint64_t seed, Planted planted)
      : random_(seed), planted_(planted), size_(1 + pick(7)), has_false_silences_(random_.chance(0.7)) {
    const RankSet on_probation = has_false_silences_ && random_.chance(0.2) ? ~first_ranks(1 + pick(size_)) : RankSet();
    for (int rank = 0; rank < size_; ++rank) {
      ranks_.emplace_back(rank, size_, Standing{on_probation});
      held_.push_back(5 + random_.below(3));
    }
  }

  /// Returns the promise that was broken, or nothing.
  std::string run() {
    const double faults = random_.uniform() * 0.2;
    for (int step = pick(30 * size_ * size_); step > 0; --step) random_.chance(faults) ? strike() : act();
    heal();
    return check();
  }

  bool has_decided() const { return decision_.has_value(); }

 private:
  int pick(int bound) { return static_cast<int>(random_.below(bound)); }

  void advance(int rank) {
    if (!killed_[rank]) ranks_[rank].advance();
  }

  void ask(int rank) {
    if (asked_[rank] || killed_[rank]) return;
    asked_.set(rank);
    Agreement::Request request{.progress = {held_[rank], 5}, .newcomers = static_cast<uint32_t>(pick(3))};
    if (random_.chance(0.05)) request.excluded.set(pick(size_));
    if (random_.chance(0.2)) request.unreached.set(pick(size_));
    if (random_.chance(0.2)) ranks_[rank].set_applicants({{.profile = {{random_.next()}}, .ticket = 1}});
    ranks_[rank].request(request);
    advance(rank);
  }

  void deliver(const Blob& message, int to) {
    if (killed_[to] || ranks_[to].status() != Status::open) return;
    Knowledge knowledge = parse_knowledge(message).value();
    if (planted_ == Planted::garbles_proposals && !knowledge.is_decided) knowledge.proposal.collectives = 0;
    if (planted_ == Planted::forgets_progress) knowledge.progress = {};
    if (planted_ == Planted::forges_votes && knowledge.is_accepting()) knowledge.votes = first_ranks(size_);
    ranks_[to].hear(knowledge);
    advance(to);
  }

  void act() {
    const int rank = pick(size_);
    if (random_.chance(0.5)) ask(rank);
    if (random_.chance(0.3)) ranks_[rank].stop_awaiting_newcomers();
    // The worst moment for a rank to be cut off is when it alone knows the decision.
    if (has_false_silences_ && hides_decisions_ && ranks_[rank].knowledge().is_decided) {
      for (int other = 0; other < size_; ++other) {
        ranks_[other].set_lost(rank, true);
        advance(other);
      }
      return;
    }
    if (!killed_[rank]) sent_.push_back(encode(ranks_[rank].knowledge()));
    if (!sent_.empty()) deliver(random_.chance(0.7) ? sent_.back() : sent_[random_.below(sent_.size())], pick(size_));
  }

  // The news of a death says nothing of the dead rank's votes. Only its connection, if there is one, may clear it.
  void show_death(int dead, int to) {
    if (killed_[to] || ranks_[to].status() != Status::open) return;
    ranks_[to].on_dead(dead);
    const bool is_connected = !has_false_silences_ || random_.chance(0.8);
    const bool is_warned = ranks_[dead].bypassed()[to] &&
                           !(planted_ == Planted::warns_none_of_the_dead && ranks_[dead].knowledge().dead[to]);
    if (planted_ == Planted::clears_all_the_dead || (is_connected && !is_warned)) ranks_[to].on_cleared(dead);
    advance(to);
  }

  void strike() {
    const int rank = pick(size_);
    const int other = pick(size_);
    if (random_.chance(has_false_silences_ ? deadliness_ : 0.2)) killed_.set(rank);
    if (killed_[rank] || rank == other) return;
    if (random_.chance(0.02)) ranks_[rank].withdraw();
    if (killed_[other]) show_death(other, rank);
    if (!has_false_silences_) return;
    const bool is_lost = random_.chance(0.6);
    ranks_[rank].set_lost(other, is_lost);
    // A live rank seems dead if it has been replaced, or if a box or a stranger has closed a plain connection.
    if (random_.chance(false_deaths_)) ranks_[rank].on_dead(other);
    if (is_lost && planted_ == Planted::takes_silence_for_death) {
      ranks_[rank].on_dead(other);
      ranks_[rank].on_cleared(other);
    }
    advance(rank);
  }

  void heal() {
    for (int rank = 0; rank < size_; ++rank) {
      for (int other = 0; other < size_; ++other) ranks_[rank].set_lost(other, false);
      for (const int dead : ranks_in(killed_)) show_death(dead, rank);
      ranks_[rank].stop_awaiting_newcomers();
      ask(rank);
    }
    exchange_all();
    for (const int rank : ranks_in(first_ranks(size_) & ~killed_)) {
      if (ranks_[rank].awaits_clearance()) ranks_[rank].give_up_on_quorum();
    }
  }

  void exchange_all() {
    for (int round = 0; round < 8; ++round) {
      for (const int from : ranks_in(first_ranks(size_) & ~killed_)) {
        const Blob message = encode(ranks_[from].knowledge());
        for (int to = 0; to < size_; ++to) deliver(message, to);
      }
    }
  }

  std::string check() {
    for (int rank = 0; rank < size_; ++rank) {
      const Knowledge& known = ranks_[rank].knowledge();
      const Status status = ranks_[rank].status();
      if (!killed_[rank] && status == Status::open) return "it never ends";
      if (!has_false_silences_ && status == Status::no_quorum) return "a quorum was refused";
      if (!known.is_decided) continue;
      if (decision_.value_or(known.proposal) != known.proposal) return "two decisions";
      decision_ = known.proposal;
      if ((status == Status::decided) != known.proposal.survivors[rank]) return "a wrong status";
      for (const int survivor : ranks_in(known.proposal.survivors)) {
        if (!asked_[survivor]) return "a survivor has not asked";
        if (held_[survivor] < known.proposal.collectives) return "a survivor lacks a result";
      }
    }
    return "";
  }

  Random random_;
  Planted planted_;
  int size_;
  bool has_false_silences_;
  bool hides_decisions_ = random_.chance(0.5);
  double deadliness_ = random_.chance(0.5) ? 0.03 : 0.2;
  double false_deaths_ = random_.chance(0.5) ? 0 : 0.2;
  std::vector<Agreement> ranks_;
  std::vector<uint64_t> held_;
  RankSet asked_;
  RankSet killed_;
  std::vector<Blob> sent_;
  std::optional<Decision> decision_;
};

constexpr uint64_t kSeeds = 20'000;

TEST(AgreementSearch, EveryRankDecidesAlikeAndInTheEnd) {
  const uint64_t first = kSeeds * GTEST_FLAG_GET(random_seed);
  uint64_t decided = 0;
  for (uint64_t seed = first; seed < first + kSeeds; ++seed) {
    Trial trial(seed, Planted::nothing);
    ASSERT_EQ(trial.run(), "") << "seed " << seed;
    decided += trial.has_decided() ? 1 : 0;
  }
  EXPECT_GT(decided, kSeeds / 2);
}

TEST(AgreementSearch, FindsPlantedFaults) {
  for (const auto& [planted, symptom] : {std::pair(Planted::garbles_proposals, "two decisions"),
                                         {Planted::takes_silence_for_death, "two decisions"},
                                         {Planted::forges_votes, "two decisions"},
                                         {Planted::clears_all_the_dead, "two decisions"},
                                         {Planted::warns_none_of_the_dead, "two decisions"},
                                         {Planted::forgets_progress, "a survivor lacks a result"}}) {
    uint64_t seed = 0;
    while (seed < kSeeds && Trial(seed, planted).run() != symptom) ++seed;
    EXPECT_LT(seed, kSeeds) << static_cast<int>(planted);
  }
}

TEST(Agreement, AQuorumIsMoreThanHalfOfTheLivingOrHalfWithTheLowest) {
  constexpr unsigned kAll = 0b111111;
  for (unsigned dead = 0; dead < kAll; ++dead) {
    const unsigned living = kAll & ~dead;
    Agreement agreement(std::countr_zero(living), std::popcount(kAll));
    for (const int rank : ranks_in(dead)) agreement.on_dead(rank);
    for (unsigned side = living; side > 0; side = (side - 1) & living) {
      const int lead = std::popcount(side) - std::popcount(living & ~side);
      EXPECT_EQ(agreement.may_be_quorum(side),
                lead > 0 || (lead == 0 && std::countr_zero(side) == std::countr_zero(living)));
      EXPECT_NE(agreement.may_be_quorum(side), agreement.may_be_quorum(living & ~side));
    }
  }
}

TEST(Knowledge, TheLargestFitsInOneMessage) {
  RankSet every_other;
  for (int rank = 0; rank < kMaxRanksToChange; rank += 2) every_other.set(rank);
  const Address address = Address().with_port(65'535);
  Profile profile{{UINT64_MAX, {UINT64_MAX, UINT64_MAX}}, address, "", {address}};
  profile.nics.fill(std::byte{1});
  const std::vector newcomers(kMaxNewcomers, Newcomer{profile, UINT64_MAX, UINT32_MAX, UINT64_MAX, address});
  const Knowledge largest{kMaxRanksToChange,
                          every_other,
                          every_other,
                          every_other,
                          every_other,
                          {},
                          kMaxNewcomers,
                          newcomers,
                          {kMaxCount - 1},
                          every_other,
                          every_other,
                          {kMaxCount - 1},
                          {every_other, newcomers, kMaxCount},
                          every_other,
                          false,
                          true,
                          std::vector(kMaxCuts, Cut{kMaxRanksToChange - 1, kMaxRanksToChange - 1}),
                          every_other,
                          every_other,
                          every_other};
  EXPECT_LT(encode(largest).size(), MessagePipe::kMaxMessageSize - 100);
  EXPECT_TRUE(parse_knowledge(encode(largest)) == largest);
}

}  // namespace
}  // namespace taketurns::collective
