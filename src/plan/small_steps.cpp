#include "plan/small_steps.h"

#include <cassert>
#include <optional>
#include <utility>

#include "plan/nesting.h"
#include "plan/tree.h"

namespace taketurns::collective {
namespace {

/// Small steps bypass congestion control, so in one round a host sends no more than this to other hosts.
constexpr size_t kMaxRoundBytes = 2 * kMaxEagerBytes;
/// Sending to more ranks at once costs more in messages than it saves in hops. A sum's order must not depend on the
/// path, so only other calls send to more on a long one.
constexpr int kMaxPeers = 3;
constexpr int kMaxPeersOnLongPath = 7;

int peers_at_once(size_t size, int most) {
  return static_cast<int>(std::clamp<size_t>(kMaxRoundBytes / std::max<size_t>(size, 1), 1, most));
}

int most_peers(const Plan& plan, const Topology& topology) {
  return plan.kernel == nullptr && topology.crossing().is_long() ? kMaxPeersOnLongPath : kMaxPeers;
}

void send(Steps& steps, int peer, Input data) { steps.push_back({Step::Kind::send, peer, data.size(), data.data()}); }

void receive(Steps& steps, int peer, Output data) {
  steps.push_back({Step::Kind::receive, peer, data.size(), nullptr, data.data()});
}

void copy(Steps& steps, Input from, std::byte* to) {
  if (from.data() != to) steps.push_back({Step::Kind::copy, -1, from.size(), from.data(), to});
}

Output allocate_scratch(Plan& plan, size_t size) {
  plan.scratch = std::make_unique_for_overwrite<std::byte[]>(size);
  return {plan.scratch.get(), size};
}

/// One operand of a sum: what a rank holds for a run of ranks.
struct Term {
  int holder;
  int ranks;
  int first = 0;  // Where the run begins in Topology::order().
};

/// Adds two or more terms in their order, and returns where the sum is: in `result` if it is complete, and otherwise
/// in `partial`. One term is this rank's, and lies at `own`, which must not be `partial`.
Input add_up(Steps& steps, const Topology& topology, std::span<const Term> terms, Input own, std::byte* partial,
             std::byte* result) {
  const bool starts_with_own = terms[0].holder == topology.rank();
  if (!starts_with_own) receive(steps, terms[0].holder, {partial, own.size()});
  const std::byte* sum = starts_with_own ? own.data() : partial;
  int ranks = terms[0].ranks;
  for (const Term& term : terms.subspan(1)) {
    const Operands operands{ranks, term.ranks, ranks + term.ranks == topology.size()};
    std::byte* const to = operands.completes ? result : partial;
    steps.push_back(term.holder == topology.rank()
                        ? Step{Step::Kind::combine, -1, own.size(), own.data(), to, operands, sum}
                        : Step{Step::Kind::reduce, term.holder, own.size(), sum, to, operands});
    sum = to;
    ranks += term.ranks;
  }
  return {sum, own.size()};
}

/// How every rank comes to know the data of all. Each host's first rank collects its host's. Those leaders then stand
/// in nested rows, and on each level every leader learns what the other members of its row know. Last, they tell their
/// hosts. In a small group, or within one host, every rank is a leader. If there are sites, each has one leader, which
/// collects and tells along a tree.
struct Exchange {
  struct Round {
    std::vector<int> recipients;  // Of what this rank knows so far.
    std::vector<Term> terms;      // What it knows afterwards. A rank that is no leader has none.
  };

  Exchange(const Topology& topology, size_t size, int most_peers) : own{topology.rank(), 1, topology.place()} {
    topology.has_sites() ? lead_by_sites(topology, size, most_peers) : lead_by_hosts(topology, size, most_peers);
  }

  void lead_by_sites(const Topology& topology, size_t size, int most_peers) {
    const TreeNode node = TreeNode::in_site(topology, peers_at_once(size, kMaxPeers), kMaxPeers);
    Round in_site{.terms = {own}};
    for (const TreeNode::Child& child : node.children) {
      const Term last = in_site.terms.back();
      in_site.terms.push_back({tells.emplace_back(child.rank), child.ranks, last.first + last.ranks});
    }
    if (!tells.empty()) rounds.push_back(std::move(in_site));
    if (node.parent != TreeNode::kNone) {
      told_by = node.parent;
      rounds.push_back({.recipients = {node.parent}});
      return;
    }
    const std::vector<int>& order = topology.order();
    std::vector<int> leaders{0};
    for (int place = 1; place <= topology.size(); ++place) {
      if (place == topology.size() || topology.site_of(order[place]) != topology.site_of(order[place - 1]))
        leaders.push_back(place);
    }
    add_rounds(order, leaders, topology.site_of(topology.rank()), peers_at_once(size, most_peers) + 1);
  }

  void lead_by_hosts(const Topology& topology, size_t size, int most_peers) {
    const std::vector<int>& order = topology.order();
    const bool is_on_one_host = topology.host_count() == 1;
    const bool all_lead =
        is_on_one_host || topology.size() - 1 <= peers_at_once(size * topology.most_on_a_host(), most_peers);
    std::vector<int> leaders;  // Their places in the order, and then its end.
    for (int place = 0; place < topology.size(); ++place) {
      if (all_lead || order[place] == topology.hosts()[topology.host_of(order[place])][0]) leaders.push_back(place);
    }
    leaders.push_back(topology.size());
    const auto leader = static_cast<int>(std::ranges::upper_bound(leaders, own.first) - leaders.begin()) - 1;
    if (leaders[leader] != own.first) {
      told_by = order[leaders[leader]];
      rounds.push_back({.recipients = {*told_by}});
      return;
    }
    Round in_host{.terms = {own}};
    for (int place = own.first + 1; place < leaders[leader + 1]; ++place)
      in_host.terms.push_back({tells.emplace_back(order[place]), 1, place});
    if (!tells.empty()) rounds.push_back(std::move(in_host));
    add_rounds(order, leaders, leader, is_on_one_host ? 2 : peers_at_once(size, most_peers) + 1);
  }

  void add_rounds(const std::vector<int>& order, const std::vector<int>& leaders, int leader, int longest_row) {
    const Nesting nesting = nest(static_cast<int>(leaders.size()) - 1, longest_row);
    int item = leader;
    for (size_t level = 0; level < nesting.size(); item = nesting[level++].row_of(item)) {
      const auto first_leader = [&](int of_item) {
        for (size_t below = level; below-- > 0;) of_item = nesting[below].first_of(of_item);
        return of_item;
      };
      const int row = nesting[level].row_of(item);
      if (nesting[level].length_of(row) == 1) continue;
      const int index = leader - first_leader(item);
      const int own_count = first_leader(item + 1) - first_leader(item);
      Round& round = rounds.emplace_back();
      for (int member = nesting[level].first_of(row); member < nesting[level].first_of(row + 1); ++member) {
        const int first = first_leader(member);
        const int end = first_leader(member + 1);
        round.terms.push_back(
            {order[leaders[first + index % (end - first)]], leaders[end] - leaders[first], leaders[first]});
        for (int other = first + index; member != item && other < end; other += own_count)
          round.recipients.push_back(order[leaders[other]]);
      }
    }
  }

  Term own;
  std::vector<Round> rounds;
  std::optional<int> told_by;
  std::vector<int> tells;
};

/// `scratch` has room for the data twice.
void all_reduce(Steps& steps, const Topology& topology, Output data, std::byte* scratch) {
  const Exchange exchange(topology, data.size(), kMaxPeers);
  Input sum = data;
  for (const Exchange::Round& round : exchange.rounds) {
    for (const int recipient : round.recipients) send(steps, recipient, sum);
    std::byte* const partial = sum.data() == scratch ? scratch + data.size() : scratch;
    if (!round.terms.empty()) sum = add_up(steps, topology, round.terms, sum, partial, data.data());
  }
  if (exchange.told_by) receive(steps, *exchange.told_by, data);
  for (const int rank : exchange.tells) send(steps, rank, data);
}

void all_gather(Plan& plan, const Topology& topology) {
  // Steps in a row to one peer share a message, so each end may join the blocks that are adjacent in its memory.
  const auto move = [&](auto add_step, int peer, const Term& term) {
    Output run;
    for (const int rank : std::span(topology.order()).subspan(term.first, term.ranks)) {
      const Output block = plan.outputs[rank];
      if (!run.empty() && run.data() + run.size() != block.data()) add_step(plan.eager, peer, std::exchange(run, {}));
      run = run.empty() ? block : Output(run.data(), run.size() + block.size());
    }
    add_step(plan.eager, peer, run);
  };
  copy(plan.eager, plan.inputs[0], plan.outputs[topology.rank()].data());
  // What a leader sends in one round is about the whole data at most, unless one block makes up most of that.
  const Exchange exchange(topology, std::ranges::max(plan.outputs, {}, &Output::size).size(),
                          most_peers(plan, topology));
  Term known = exchange.own;
  for (const Exchange::Round& round : exchange.rounds) {
    for (const int recipient : round.recipients) move(send, recipient, known);
    for (const Term& term : round.terms) {
      if (term.holder == topology.rank()) continue;
      move(receive, term.holder, term);
      known = {topology.rank(), known.ranks + term.ranks, std::min(known.first, term.first)};
    }
  }
  const Term all{topology.rank(), topology.size()};
  if (exchange.told_by) move(receive, *exchange.told_by, all);
  for (const int rank : exchange.tells) move(send, rank, all);
}

// In a small group, sending each block straight to its rank takes hardly more messages than an all-reduce does.
void reduce_scatter(Plan& plan, const Topology& topology) {
  const Output output = plan.outputs[0];
  if (topology.size() - 1 <= kMaxPeersOnLongPath && !topology.has_sites() &&
      (topology.host_count() == 1 || plan.call.size * topology.most_on_a_host() <= kMaxRoundBytes)) {
    std::vector<Term> terms{{topology.rank(), 1}};
    for (int distance = 1; distance < topology.size(); ++distance) {
      const int peer = (topology.rank() + distance) % topology.size();
      send(plan.eager, peer, plan.inputs[peer]);
      terms.push_back({peer, 1});
    }
    add_up(plan.eager, topology, terms, plan.inputs[topology.rank()], allocate_scratch(plan, output.size()).data(),
           output.data());
    return;
  }
  const Output sums = allocate_scratch(plan, 3 * plan.call.size).first(plan.call.size);
  Input own;
  size_t offset = 0;
  for (int rank = 0; rank < topology.size(); offset += plan.inputs[rank++].size()) {
    copy(plan.eager, plan.inputs[rank], sums.data() + offset);
    if (rank == topology.rank()) own = sums.subspan(offset, output.size());
  }
  all_reduce(plan.eager, topology, sums, sums.data() + sums.size());
  copy(plan.eager, own, output.data());
}

void follow_tree(Plan& plan, const Topology& topology) {
  const int radix = peers_at_once(plan.call.size, most_peers(plan, topology));
  const TreeNode node(topology, plan.call.root, {.radix = radix, .radix_in_host = 3, .radix_of_sites = radix});
  Input data = plan.inputs.empty() ? plan.outputs[0] : plan.inputs[0];
  const bool is_root = node.parent == TreeNode::kNone;
  if (plan.call.kind == CallKind::broadcast) {
    if (!is_root) receive(plan.eager, node.parent, plan.outputs[0]);
    for (auto child = node.children.rbegin(); child != node.children.rend(); ++child)
      send(plan.eager, child->rank, data);
    return;
  }
  if (!node.children.empty()) {
    std::vector<Term> terms{{topology.rank(), 1}};
    for (const TreeNode::Child& child : node.children) terms.push_back({child.rank, child.ranks});
    data = add_up(plan.eager, topology, terms, data, allocate_scratch(plan, data.size()).data(),
                  is_root ? plan.outputs[0].data() : nullptr);
  }
  if (!is_root) send(plan.eager, node.parent, data);
}

}  // namespace

// Bruck's algorithm.
void add_join_steps(Steps& steps, int rank, int size, Output blocks) {
  const size_t block = blocks.size() / size;
  for (int distance = 1; distance < size; distance *= 2) {
    const size_t length = block * std::min(distance, size - distance);
    send(steps, (rank + size - distance) % size, blocks.first(length));
    receive(steps, (rank + distance) % size, blocks.subspan(block * distance, length));
  }
}

void add_small_steps(Plan& plan, const Topology& topology) {
  assert(topology.size() > 1 && plan.call.size <= kMaxEagerBytes);
  switch (plan.call.kind) {
    case CallKind::all_reduce:
      return all_reduce(plan.eager, topology, plan.outputs[0], allocate_scratch(plan, 2 * plan.call.size).data());
    case CallKind::all_gather:
      return all_gather(plan, topology);
    case CallKind::reduce_scatter:
      return reduce_scatter(plan, topology);
    default:
      return follow_tree(plan, topology);
  }
}

}  // namespace taketurns::collective
