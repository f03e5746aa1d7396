// Every kind of plan, on both sides of each size at which the choice changes.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <cfenv>

#include "plan/grid_steps.h"
#include "plan/tree_steps.h"
#include "plans/paper_group.h"
#include "plans/random_shapes.h"
#include "plans/symbols.h"

namespace taketurns::collective {
namespace {

using enum CallKind;

constexpr size_t kLargestCall = 48 << 20;

/// Addresses for an input and an output of each rank. They must not be touched.
Output unusable_memory(int rank, bool is_output, size_t size) {
  static void* const start =
      mmap(nullptr, 2 * Symbols::Ranks().size() * kLargestCall, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<std::byte*>(start) + (2 * rank + (is_output ? 1 : 0)) * kLargestCall, size};
}

/// One kind of call in one group. Its size is given in units, which are elements, or an element for each rank.
struct Case {
  int ranks() const { return static_cast<int>(placement.size()); }
  bool is_in_place() const { return kind == all_reduce || kind == reduce || kind == broadcast; }
  size_t unit() const { return size_of(type) * (is_in_place() ? 1 : ranks()); }
  Topology topology() const { return {root, locations_of(placement, path), std::vector<Address>(ranks())}; }

  Plan call(size_t units, const Planner& planner, int rank) const {
    const Output data = unusable_memory(rank, false, units * unit());
    if (kind == all_reduce) return planner.all_reduce(data, type, Reduction::sum);
    if (kind == reduce) return planner.reduce(data, type, Reduction::sum, root);
    if (kind == broadcast) return planner.broadcast(data, root);
    const std::vector<Input> inputs = split_evenly(Input(data), ranks());
    const std::vector<Output> outputs = split_evenly(unusable_memory(rank, true, data.size()), ranks());
    if (kind == reduce_scatter) return planner.reduce_scatter(inputs, outputs[rank], type, Reduction::sum);
    if (kind == scatter) return planner.scatter(inputs, outputs[root], root);
    if (kind == all_gather) return planner.all_gather(inputs[rank], outputs);
    if (kind == gather) return planner.gather(inputs[root], outputs, root);
    return planner.all_to_all(inputs, outputs);
  }

  Plan call_of_root(size_t units) const {
    Plan plan = call(units, Planner(root, std::vector<Address>(ranks())), root);
    plan.megabits = path.megabits_per_second;
    return plan;
  }

  /// Whatever tells one choice of a plan from another.
  auto choice(Layout& layout, size_t units) const {
    Plan plan = call_of_root(units);
    layout.add_steps(plan);
    return std::tuple(plan.call.route, plan.eager.size(), plan.bulk[0].steps.empty(), plan.bulk[1].steps.empty());
  }

  /// The least size, the largest, and the two beside each change of the choice.
  std::set<size_t> sizes() const {
    Layout layout(topology(), Settings().queue_budget);
    std::set<size_t> sizes{1, kLargestCall / unit()};
    for (std::vector spans{std::pair<size_t, size_t>(1, kLargestCall / unit())}; !spans.empty();) {
      const auto [low, high] = spans.back();
      spans.pop_back();
      if (choice(layout, low) == choice(layout, high)) continue;
      if (low + 1 == high) {
        sizes.insert({low, high});
      } else {
        spans.insert(spans.end(), {{low, (low + high) / 2}, {(low + high) / 2, high}});
      }
    }
    return sizes;
  }

  void check_result(size_t units, Random& random) const {
    BasicPaperGroup<Symbols> group(placement, path, std::bind_front(&Case::call, this, units));
    Symbols& memory = group.medium;
    const auto only = [](int rank) { return Symbols::Ranks().set(rank); };
    const size_t size = units * unit();
    memory.element_size = size_of(type);
    for (int rank = 0; rank < ranks(); ++rank) {
      memory.everyone.set(rank);
      memory.write(unusable_memory(rank, false, size).data(), {{size, 0, only(rank)}});
    }
    group.run(random.branch("turns", random.next()));
    for (int rank = 0; rank < ranks(); ++rank) {
      const auto expect = [&](Output buffer, size_t position, Symbols::Ranks makers) {
        EXPECT_EQ(memory.read(buffer.data(), buffer.size()), Symbols::Buffer({{buffer.size(), position, makers}}))
            << rank;
      };
      const bool has_sum = kind == all_reduce || (kind == reduce && rank == root);
      expect(unusable_memory(rank, false, size), 0, has_sum ? memory.everyone : only(kind == broadcast ? root : rank));
      if (is_in_place()) continue;
      const std::vector<Output> blocks = split_evenly(unusable_memory(rank, true, size), ranks());
      const size_t block = blocks[0].size();
      if (kind == reduce_scatter) expect(blocks[rank], rank * block, memory.everyone);
      for (int from = 0; from < ranks(); ++from) {
        if (kind == all_gather) expect(blocks[from], from * block, only(from));
        if (kind == all_to_all || (kind == gather && rank == root) || (kind == scatter && from == root))
          expect(blocks[from], rank * block, only(from));
      }
    }
  }

  void name_features(size_t units, std::set<std::string>& names) const {
    const Plan plan = call_of_root(units);
    if (kind == gather || kind == scatter || kind == all_to_all) return;
    if (plan.call.size <= kMaxEagerBytes || topology().host_count() == 1) {
      names.insert(plan.call.size <= kMaxEagerBytes ? "small" : "one host");
    } else if (kind == reduce || kind == broadcast) {
      const std::vector<TreeShape> trees = choose_trees(plan, topology()).trees;
      const std::string shape = trees.size() == 2 ? "twins" : trees[0].radix == 1 ? "chain" : "tree";
      names.insert(trees[0].has_relays && topology().most_on_a_host() > 1 ? shape + " with relays" : shape);
      names.insert(trees[0].radix_in_host == 1 ? "chain in a host" : "tree in a host");
    } else {
      const GridRoute route = choose_route(plan, topology());
      for (const bool is_ring : route.is_ring) names.insert(is_ring ? "ring" : "direct");
      names.insert(route.shape.in_sites[0].size() > 1 ? "nested" : "one row");
      names.insert(route.segments > 1 ? "segments" : "one segment");
      if (route.slices > 1) names.insert("slices");
      if (route.shape.has_host_level) names.insert(route.shape.has_gateways ? "gateways" : "no gateways");
      if (route.shape.feeds_ring) names.insert("feeds a ring");
    }
  }

  CallKind kind;
  DataType type;
  std::vector<int> placement;
  Location path;
  int root;
};

std::vector<int> hosts_with(const std::vector<int>& ranks_by_host) {
  std::vector<int> placement;
  for (int host = 0; host < std::ssize(ranks_by_host); ++host)
    placement.insert(placement.end(), ranks_by_host[host], host);
  return placement;
}

class EveryThreshold : public testing::TestWithParam<CallKind> {
 protected:
  /// The fixed placements reach every kind of plan, whatever the seeds.
  static void for_cases(const std::function<void(const Case&, size_t units, Random&)>& test) {
    const auto play = [&](const std::vector<int>& placement, Location path, Random& random) {
      constexpr std::array kTypes{DataType::uint8, DataType::float16, DataType::float32, DataType::float64};
      const Case each{GetParam(), kTypes[random.below(kTypes.size())], placement, path,
                      static_cast<int>(random.below(placement.size()))};
      for (const size_t units : each.sizes()) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(placement, each.root, units * each.unit())));
        if (!HasFailure()) test(each, units, random);
      }
    };
    for_seeds(1, [&](Random& random) {
      for (const std::vector<int>& placement :
           {even_placement(1, 5), even_placement(2, 2), even_placement(3, 2), even_placement(8, 1),
            hosts_with({2, 9, 1, 3}), hosts_with({1, 2, 1, 1, 2, 1, 2, 1, 1, 1, 1, 2, 1, 1, 1, 1, 1, 1})}) {
        for (const Location& path : kPaths) play(placement, path, random);
      }
      if (GetParam() == broadcast || GetParam() == reduce) play(even_placement(64, 2), kUsualPath, random);
    });
    for_seeds(3, [&](Random& random) { play(random_placement(random), kSlowPath, random); });
    for_seeds(4, [&](Random& random) { play(random_placement(random), kPaths[random.below(kPaths.size())], random); });
    for_seeds(2, [&](Random& random) {
      for (const std::vector<int>& placement : {alternating_placement({3, 1, 2}, 2), alternating_placement({2, 9}),
                                                at_random_sites(random_placement(random), random)}) {
        play(placement, kPaths[random.below(kPaths.size())], random);
      }
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Plans, EveryThreshold,
                         testing::Values(broadcast, all_reduce, reduce, reduce_scatter, all_gather, gather, scatter,
                                         all_to_all));

TEST_P(EveryThreshold, HasPlansThatSuitEveryReduction) {
  std::set<std::string> reached;
  for_cases([&](const Case& each, size_t units, Random& random) {
    each.check_result(units, random);
    each.name_features(units, reached);
  });
  if (GetParam() == broadcast || GetParam() == reduce) {
    EXPECT_THAT(reached, testing::IsSupersetOf({"small", "one host", "chain", "tree", "twins", "chain with relays",
                                                "twins with relays", "chain in a host", "tree in a host"}));
  } else if (GetParam() == all_reduce || GetParam() == reduce_scatter || GetParam() == all_gather) {
    EXPECT_THAT(reached, testing::IsSupersetOf({"small", "one host", "ring", "direct", "nested", "one row", "segments",
                                                "one segment", "gateways", "no gateways", "feeds a ring", "slices"}));
  }
}

TEST_P(EveryThreshold, IsTheSameInEveryRoundingMode) {
  for_cases([](const Case& each, size_t units, Random&) {
    const auto choice_in = [&](int mode) {
      std::fesetround(mode);
      Layout layout(each.topology(), Settings().queue_budget);
      const auto choice = each.choice(layout, units);
      std::fesetround(FE_TONEAREST);
      return choice;
    };
    for (const int mode : {FE_UPWARD, FE_DOWNWARD}) EXPECT_EQ(choice_in(mode), choice_in(FE_TONEAREST));
  });
}

// In a row of two, a ring and a direct exchange move as many bytes over the same links.
TEST(Plans, ThatDifferMakeTheSignaturesDiffer) {
  for (const CallKind kind : {broadcast, reduce_scatter}) {
    const auto signature_on = [&](Location path) {
      const Case each{kind, DataType::uint8, even_placement(kind == broadcast ? 8 : 2, 2), path, 0};
      Plan plan = each.call_of_root(1'000'000);
      Layout(each.topology(), Settings().queue_budget).add_steps(plan);
      return plan.call;
    };
    EXPECT_FALSE(agree(signature_on(kShortPath), signature_on(kLongPath)));
    EXPECT_THAT(describe_mismatch(signature_on(kShortPath), signature_on(kLongPath), "rank 0", "rank 1"),
                testing::HasSubstr("chose different algorithms"));
  }
}

}  // namespace
}  // namespace taketurns::collective
