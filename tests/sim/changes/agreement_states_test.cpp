// Every state that an agreement of three ranks can reach, whatever the failure detector says.
#include <gtest/gtest.h>

#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "membership/agreement.h"

namespace taketurns::collective {
namespace {

constexpr int kRanks = 3;

/// At each step, one rank learns one thing, takes any of the others for lost, and advances.
class Enumeration {
 public:
  struct Limits {
    uint64_t rounds = 0;
    int false_deaths = 0;           // These are what a replacement, a free port or a forged close comes to.
    bool trusts_any_close = false;  // A planted fault: such a death frees a vote.
    std::optional<int> anchor;
  };

  explicit Enumeration(const Limits& limits) : limits_(limits) {
    State first;
    for (int rank = 0; rank < kRanks; ++rank) {
      Local local{rank, {rank, kRanks, {.anchor = limits.anchor}}};
      local.agreement.request({});
      local.agreement.hear({.size = kRanks, .ready = first_ranks(kRanks)});
      first.ranks[rank] = number_of(local);
    }
    add(first);
    for (; !unvisited_.empty() && !has_split_; unvisited_.pop_front()) {
      for (int rank = 0; rank < kRanks; ++rank) step(unvisited_.front(), rank);
    }
  }

  bool has_split() const { return has_split_; }
  size_t states() const { return seen_.size(); }
  /// How many different sets of survivors were decided on.
  size_t outcomes() const { return outcomes_.count(); }
  bool always_keeps(int rank) const {
    for (size_t survivors = 0; survivors < outcomes_.size(); ++survivors) {
      if (outcomes_[survivors] && !Few(survivors)[rank]) return false;
    }
    return true;
  }

 private:
  using Few = std::bitset<kRanks>;
  /// Each rank's own states are few, so they are numbered, and each of their steps is worked out once.
  using Number = uint32_t;
  static constexpr int kNumberBits = 19;

  enum class Event : uint8_t { nothing, withdrawal, message, death, clearance };

  struct Local {
    int rank;
    Agreement agreement;
    Few cleared;
  };

  struct State {
    std::array<Number, kRanks> ranks{};
    Few killed;
    int false_deaths = 0;
  };

  static int bits_of(const auto& set) { return set[0] + 2 * set[1] + 4 * set[2]; }

  Number number_of(const Local& local) {
    std::string key;
    const auto put = [&](auto... numbers) { (key.push_back(static_cast<char>(numbers)), ...); };
    put(local.rank, local.agreement.status(), bits_of(local.cleared), bits_of(local.agreement.bypassed()));
    std::ranges::for_each(encode(local.agreement.knowledge()), put);
    const auto [entry, is_new] = numbers_.try_emplace(key, locals_.size());
    if (is_new) locals_.push_back(local);
    if (locals_.size() >> kNumberBits != 0) throw std::length_error("too many states");
    return entry->second;
  }

  const std::vector<Number>& successors(Number own, Event event, Number other) {
    const int peer = locals_[other].rank;
    const uint64_t key = (uint64_t{own} << kNumberBits | (event == Event::message ? other : peer)) << 8;
    const auto [entry, is_new] = successors_.try_emplace(key | static_cast<uint8_t>(event));
    for (int lost = 0; is_new && lost < 1 << kRanks; ++lost) {
      Local local = locals_[own];
      if (Few(lost)[local.rank]) continue;
      Agreement& agreement = local.agreement;
      if (event == Event::withdrawal) agreement.withdraw();
      if (event == Event::message) agreement.hear(locals_[other].agreement.knowledge());
      if (event >= Event::death) agreement.on_dead(peer);
      if (event == Event::clearance) agreement.on_cleared(peer);
      if (event == Event::clearance) local.cleared.set(peer);
      for (int rank = 0; rank < kRanks; ++rank) agreement.set_lost(rank, Few(lost)[rank]);
      agreement.advance();
      for (int rank = 0; rank < kRanks; ++rank) agreement.set_lost(rank, false);
      if (agreement.knowledge().ballot.round > limits_.rounds) continue;
      if (const Number next = number_of(local); std::ranges::count(entry->second, next) == 0)
        entry->second.push_back(next);
    }
    return entry->second;
  }

  // A rank that is killed only stops, so that matters only once its connection is seen to end.
  void step(const State& state, int rank) {
    const Local& own = locals_[state.ranks[rank]];
    if (state.killed[rank] || own.agreement.status() != Agreement::Status::open) return;
    const auto after = [&](Event event, int other, State next) {
      for (const Number number : successors(state.ranks[rank], event, state.ranks[other])) {
        next.ranks[rank] = number;
        add(next);
      }
    };
    after(Event::nothing, rank, state);
    after(Event::withdrawal, rank, state);
    for (const int other : {(rank + 1) % kRanks, (rank + 2) % kRanks}) {
      after(Event::message, other, state);
      if (!own.cleared[other] && !locals_[state.ranks[other]].agreement.bypassed()[rank])
        after(Event::clearance, other, {state.ranks, Few(state.killed).set(other), state.false_deaths});
      if (state.false_deaths < limits_.false_deaths && !own.agreement.knowledge().dead[other]) {
        after(limits_.trusts_any_close ? Event::clearance : Event::death, other,
              {state.ranks, state.killed, state.false_deaths + 1});
      }
    }
  }

  void add(const State& state) {
    uint64_t key = state.false_deaths << kRanks | bits_of(state.killed);
    for (const Number number : state.ranks) key = key << kNumberBits | number;
    if (!seen_.insert(key).second) return;
    unvisited_.push_back(state);
    decltype(outcomes_) decisions;
    for (const Number number : state.ranks) {
      const Knowledge& known = locals_[number].agreement.knowledge();
      if (known.is_decided) decisions.set(bits_of(known.proposal.survivors));
    }
    has_split_ |= decisions.count() > 1;
    outcomes_ |= decisions;
  }

  const Limits limits_;
  std::deque<Local> locals_;
  std::unordered_map<std::string, Number> numbers_;
  std::unordered_map<uint64_t, std::vector<Number>> successors_;
  std::unordered_set<uint64_t> seen_;
  std::deque<State> unvisited_;
  std::bitset<1 << kRanks> outcomes_;
  bool has_split_ = false;
};

TEST(AgreementStates, NoneHasTwoDecisions) {
  for (const Enumeration::Limits limits : {Enumeration::Limits{.rounds = 1, .false_deaths = 3}, {.rounds = 2}}) {
    const Enumeration all(limits);
    EXPECT_FALSE(all.has_split()) << "after " << all.states() << " states";
    EXPECT_EQ(all.outcomes(), (1 << kRanks) - 1);
  }
}

TEST(AgreementStates, WithAnAnchorEachDecisionIsTheOnlyOneAndHasIt) {
  constexpr int kAnchor = 1;
  for (const Enumeration::Limits limits :
       {Enumeration::Limits{.rounds = 1, .false_deaths = 3, .anchor = kAnchor}, {.rounds = 2, .anchor = kAnchor}}) {
    const Enumeration all(limits);
    EXPECT_FALSE(all.has_split());
    EXPECT_EQ(all.outcomes(), 1 << (kRanks - 1));
    EXPECT_TRUE(all.always_keeps(kAnchor));
  }
}

TEST(AgreementStates, SomeWouldIfAForgedCloseFreedAVote) {
  EXPECT_TRUE(Enumeration({.rounds = 1, .false_deaths = 1, .trusts_any_close = true}).has_split());
}

}  // namespace
}  // namespace taketurns::collective
