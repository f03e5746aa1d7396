#include "collective/bulk_run.h"

#include <algorithm>
#include <cassert>
#include <cstring>
#include <utility>

#include "base/streaming_copy.h"

namespace taketurns::collective {
namespace {

/// An own block of more chunks than this would not stay in the core's cache, so its copy bypasses the cache.
constexpr size_t kMaxCachedChunks = 2;

}  // namespace

BulkRun::BulkRun(const BulkPlan& plan, ReduceKernel kernel, const EagerExchange::Call& call, const Topology& topology,
                 SendTimer* timer, Staging* staging)
    : steps_(plan.steps),
      kernel_(kernel),
      call_(call),
      topology_(topology),
      timer_(timer),
      staging_(staging),
      progress_(steps_.size()),
      unfinished_(steps_.size()),
      budget_(plan.budget) {
  size_t own_copies = 0;
  for (int number = 0; number < std::ssize(steps_); ++number) {
    const BulkStep& step = steps_[number];
    int& waits = progress_[number].waits;
    waits = static_cast<int>(step.needs.size()) + (step.takes_new_buffer() ? 1 : 0);
    own_copies += step.kind == BulkStep::Kind::copy && waits == 0 ? 1 : 0;
    waits += step.loads > 0 ? 1 : 0;
    if (step.kind != BulkStep::Kind::send) continue;
    ++unfinished_sends_;
    if (!topology.is_remote(step.peer)) continue;
    ++unfinished_remote_sends_;
    remote_bytes_ += Bytes(step.size);
    if (budget_ == BulkPlan::kNoBudget) continue;
    ++waits;
    unbudgeted_.push_back(number);
  }
  for (auto number = static_cast<int>(steps_.size()); number-- > 0;) {
    for (const int needed : steps_[number].needs) {
      assert(needed < number);
      ++progress_[needed].readers;
      dependents_.push_back(
          {number, std::exchange(progress_[needed].first_dependent, static_cast<int>(dependents_.size()))});
    }
  }
  bypasses_cache_ = own_copies > kMaxCachedChunks;
  divide_bid(plan);
}

// A flow's part is that of the bytes that are in flight. Under a budget, only some flows are at a time.
void BulkRun::divide_bid(const BulkPlan& plan) {
  struct Load {
    double first_chunk;
    size_t rivals;  // It divides a bid with the flows that have the same.
    double bytes = 0;
  };
  std::map<int, Load> loads;
  std::map<size_t, double> totals;
  const auto crosses = [&](int peer) { return plan.crossing_part > 0 && topology_.is_at_other_site(peer); };
  for (const BulkStep& step : steps_) {
    if (step.kind != BulkStep::Kind::send || !topology_.is_remote(step.peer)) continue;
    const auto size = static_cast<double>(step.size);
    const size_t rivals = plan.has_bid_for_each_level ? step.round : crosses(step.peer) ? 1 : 0;
    Load& load = loads.try_emplace(step.peer, Load{size, rivals}).first->second;
    load.bytes += size;
    totals[load.rivals] += size;
  }
  for (const auto& [peer, load] : loads) {
    const double of_rivals = crosses(peer) ? plan.crossing_part : totals.contains(1) ? 1 - plan.crossing_part : 1;
    const double part = of_rivals * load.bytes / totals[load.rivals];
    FlowSplit& split = flows_[peer] = plan.split;
    (plan.sends_side_by_side ? split.part : split.bid) *=
        std::max(part, load.first_chunk / (load.first_chunk + static_cast<double>(plan.budget)));
  }
}

bool BulkRun::has_same_flows(const BulkRun& other) const {
  const auto peer = [](const auto& flow) { return flow.first; };
  return std::min(budget_, other.budget_) == BulkPlan::kNoBudget &&
         std::ranges::equal(flows_, other.flows_, {}, peer, peer);
}

// A sum's final value has come through links that were all verified. So a site adds up its own data while the
// signatures of distant peers are still on their way.
bool BulkRun::may_take(const BulkStep& receive) const {
  return may_write_ || (kernel_ != nullptr && receive.to.empty() && call_.has_verified(receive.peer));
}

std::byte* BulkRun::destination_of(int receive) const {
  return steps_[receive].to.empty() ? progress_[receive].buffer.get() : steps_[receive].to[0].memory;
}

std::byte* BulkRun::address_of(const Piece& piece) const {
  return piece.is_scratch() ? progress_[piece.maker].buffer.get() + piece.offset : piece.memory;
}

// This runs on any lane. Nothing that it reads changes before the step has finished.
void BulkRun::work(int number) const {
  const BulkStep& step = steps_[number];
  Input from;
  Output to(progress_[number].buffer.get(), step.to.empty() ? step.size : 0);
  auto next_from = step.from.begin();
  auto next_to = step.to.begin();
  const auto take = [this](auto& next) {
    const Piece& piece = *next++;
    return Output(address_of(piece), piece.size);
  };
  for (size_t offset = 0; offset < step.size;) {
    if (from.empty()) from = take(next_from);
    if (to.empty()) to = take(next_to);
    const size_t size = std::min(from.size(), to.size());
    if (step.kind == BulkStep::Kind::reduce) {
      kernel_(to.data(), progress_[step.left].buffer.get() + offset, from.data(), size, step.operands);
    } else if (bypasses_cache_ && !step.to.empty()) {
      streaming_copy(from.first(size), to.data());
    } else {
      std::memcpy(to.data(), from.data(), size);
    }
    from = from.subspan(size);
    to = to.subspan(size);
    offset += size;
  }
}

}  // namespace taketurns::collective
