#include "collective/bulk_runner.h"

#include <algorithm>
#include <cassert>
#include <cstring>
#include <utility>

#include "base/streaming_copy.h"

namespace taketurns::collective {
namespace {

using Kind = BulkStep::Kind;

/// Scratch buffers that are kept posted on a stream. A chunk that finds none is held by the transport, and copied.
constexpr size_t kStagedAhead = 4;
constexpr size_t kMaxTasks = 32;
/// A rank's own block is copied only with fewer tasks than this, so that it fills the gaps in the network's work.
constexpr size_t kMaxTasksForCopy = 2;
/// An own block of more chunks than this would not stay in the core's cache, so its copy bypasses the cache.
constexpr size_t kMaxCachedChunks = 2;
/// What a peer sends before its buffers are posted must be copied once more. Through shared memory there is no long
/// round trip to cover, so a peer that calls first sends only enough to start the pipeline.
constexpr Bytes kSharedMemoryWindow{kChunkSize};

}  // namespace

BulkRunner::BulkRunner(Environment& environment, const Roster& roster, std::string kind, Dealer* dealer,
                       std::function<void()> on_change)
    : environment_(environment),
      dealer_(dealer),
      on_change_(std::move(on_change)),
      channels_(roster, {.kind = std::move(kind),
                         .shared_memory_window = kSharedMemoryWindow,
                         .on_change =
                             [this](int peer) {
                               mark(peer);
                               on_change_();
                             },
                         .dealer = dealer}) {}

void BulkRunner::start(const BulkPlan& plan, ReduceKernel kernel, const Topology& topology) {
  assert(is_done() && in_flight_ == 0 && tasks_.empty());
  steps_ = plan.steps;
  kernel_ = kernel;
  budget_ = plan.budget;
  is_on_one_host_ = topology.host_count() == 1;
  may_receive_ = has_written_ = false;
  progress_.assign(steps_.size(), {});
  dependents_.clear();
  links_.clear();
  pending_peers_.clear();
  unfinished_ = steps_.size();
  first_unfinished_ = scratch_horizon_ = scratch_ahead_ = 0;
  for (int number = 0; number < std::ssize(steps_); ++number) {
    const BulkStep& step = steps_[number];
    int& waits = progress_[number].waits;
    waits = static_cast<int>(step.needs.size()) + (step.takes_new_buffer() ? 1 : 0);
    if (step.kind == Kind::copy && waits == 0) own_copies_.push_back(number);
    if (step.kind != Kind::send && step.kind != Kind::receive) continue;
    Link& link = links_[step.peer];
    (step.kind == Kind::send ? link.sends : link.receives).steps.push_back(number);
    mark(step.peer);
    if (step.kind != Kind::send) continue;
    ++unfinished_sends_;
    link.is_metered = budget_ != BulkPlan::kNoBudget && topology.is_remote(step.peer);
    if (!link.is_metered) continue;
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
  bypasses_cache_ = own_copies_.size() > kMaxCachedChunks;
  divide_bid(plan, topology);
}

// A flow's part is that of the bytes that are in flight. Under a budget, only some flows are at a time.
void BulkRunner::divide_bid(const BulkPlan& plan, const Topology& topology) {
  const auto bytes_of = [this](const Link& link) {
    double bytes = 0;
    for (const int number : link.sends.steps) bytes += static_cast<double>(steps_[number].size);
    return bytes;
  };
  double total = 0;
  for (const auto& [peer, link] : links_) total += topology.is_remote(peer) ? bytes_of(link) : 0;
  for (auto& [peer, link] : links_) {
    if (!topology.is_remote(peer) || link.sends.steps.empty()) continue;
    const auto chunk = static_cast<double>(steps_[link.sends.steps[0]].size);
    const double part = std::max(bytes_of(link) / total, chunk / (chunk + static_cast<double>(plan.budget)));
    link.split = plan.split;
    (plan.sends_side_by_side ? link.split.part : link.split.bid) *= part;
  }
}

void BulkRunner::allow_receiving() {
  if (!std::exchange(may_receive_, true)) review_links();
}

void BulkRunner::review_links() {
  for (const auto& [peer, link] : links_) mark(peer);
}

void BulkRunner::mark(int peer) {
  const auto link = links_.find(peer);
  if (link != links_.end() && !std::exchange(link->second.is_pending, true)) pending_peers_.push_back(peer);
}

void BulkRunner::advance() {
  environment_.local_events += is_on_one_host_ && width() == 1 ? 1 : 0;
  for (;;) {
    grant_scratch();
    grant_budget();
    if (pending_peers_.empty()) break;
    const int peer = pending_peers_.front();
    pending_peers_.pop_front();
    Link& link = links_.at(peer);
    link.is_pending = false;
    receive_chunks(peer, link);
    send_chunks(peer, link);
  }
  start_tasks(ready_tasks_, kMaxTasks * width());
  start_tasks(own_copies_, kMaxTasksForCopy * width());
}

void BulkRunner::release(int step) {
  if (--progress_[step].waits > 0) return;
  const Kind kind = steps_[step].kind;
  kind == Kind::send || kind == Kind::receive ? mark(steps_[step].peer) : ready_tasks_.push_back(step);
}

void BulkRunner::finish(int step) {
  progress_[step].is_done = true;
  --unfinished_;
  has_written_ |= !steps_[step].to.empty() && (steps_[step].kind == Kind::receive || !steps_[step].needs.empty());
  for (const int needed : steps_[step].needs) {
    if (--progress_[needed].readers == 0) progress_[needed].buffer.reset();
  }
  for (int entry = progress_[step].first_dependent; entry != kNoStep; entry = dependents_[entry].next)
    release(dependents_[entry].step);
}

void BulkRunner::grant_scratch() {
  const auto scratch_of = [this](size_t step) { return steps_[step].takes_new_buffer() ? steps_[step].size : 0; };
  for (; first_unfinished_ < steps_.size() && progress_[first_unfinished_].is_done; ++first_unfinished_)
    scratch_ahead_ -= scratch_of(first_unfinished_);
  for (; scratch_horizon_ < steps_.size(); ++scratch_horizon_) {
    const size_t size = scratch_of(scratch_horizon_);
    if (size == 0) continue;
    if (scratch_ahead_ + size > kMaxScratchAhead && steps_[scratch_horizon_].round > steps_[first_unfinished_].round)
      return;
    scratch_ahead_ += size;
    release(static_cast<int>(scratch_horizon_));
  }
}

void BulkRunner::grant_budget() {
  for (; !unbudgeted_.empty() && in_flight_ < budget_; unbudgeted_.pop_front()) {
    in_flight_ += steps_[unbudgeted_.front()].size;
    release(unbudgeted_.front());
  }
}

// A closed link is done with a message at once, so the acknowledgements are looked at last.
void BulkRunner::send_chunks(int peer, Link& link) {
  Queue& queue = link.sends;
  for (; queue.begun < queue.steps.size() && progress_[queue.steps[queue.begun]].waits == 0; ++queue.begun) {
    const Piece& piece = steps_[queue.steps[queue.begun]].from[0];
    channels_.send(peer,
                   {{address_of(piece), piece.size}, piece.is_scratch() ? progress_[piece.maker].buffer : nullptr},
                   link.split);
  }
  const uint64_t earlier = channels_.messages_sent(peer) - queue.begun;
  for (; queue.done < queue.begun && channels_.is_done_with(peer, earlier + queue.done + 1); ++queue.done) {
    if (link.is_metered) in_flight_ -= steps_[queue.steps[queue.done]].size;
    --unfinished_sends_;
    finish(queue.steps[queue.done]);
  }
}

void BulkRunner::post_buffers(int peer, Link& link) {
  for (Queue& queue = link.receives; queue.begun < queue.steps.size(); ++queue.begun) {
    const BulkStep& step = steps_[queue.steps[queue.begun]];
    Progress& progress = progress_[queue.steps[queue.begun]];
    if (step.to.empty()) {
      if (progress.waits > 0 || link.staged >= kStagedAhead * width()) return;
      progress.buffer = environment_.chunks.take(step.size);
      ++link.staged;
    } else if (!may_receive_) {
      return;
    }
    channels_.post(peer, {destination_of(queue.steps[queue.begun]), step.size});
  }
}

void BulkRunner::receive_chunks(int peer, Link& link) {
  for (Queue& queue = link.receives; queue.done < queue.steps.size(); ++queue.done) {
    post_buffers(peer, link);
    if (!may_receive_ || queue.done == queue.begun) return;
    const std::optional<Message> message = channels_.receive(peer);
    if (!message) return;
    const BulkStep& step = steps_[queue.steps[queue.done]];
    if (message->payload.bytes.size() != step.size)
      throw Error(ErrorCode::incompatible, "a peer sent a chunk that does not fit the operation");
    if (message->payload.bytes.data() != destination_of(queue.steps[queue.done]))
      throw Error(ErrorCode::system, "a chunk did not arrive in the buffer that was posted for it");
    if (step.to.empty()) --link.staged;
    channels_.commit(peer);
    finish(queue.steps[queue.done]);
  }
}

void BulkRunner::start_tasks(std::deque<int>& ready, size_t limit) {
  for (; !ready.empty() && tasks_.size() < limit; ready.pop_front()) {
    const int number = ready.front();
    if (const BulkStep& step = steps_[number]; step.to.empty()) {
      progress_[number].buffer =
          step.takes_new_buffer() ? environment_.chunks.take(step.size) : progress_[step.left].buffer;
    }
    TaskHandle& handle = tasks_[number];
    const auto run = [this, number] { work(number); };
    const auto done = [this, number] {
      tasks_.erase(number);
      finish(number);
      on_change_();
    };
    handle = dealer_ != nullptr ? dealer_->start_task(steps_[number].size, run, done)
                                : environment_.transport.start_task(run, done);
  }
}

std::byte* BulkRunner::destination_of(int receive) const {
  return steps_[receive].to.empty() ? progress_[receive].buffer.get() : steps_[receive].to[0].memory;
}

std::byte* BulkRunner::address_of(const Piece& piece) const {
  return piece.is_scratch() ? progress_[piece.maker].buffer.get() + piece.offset : piece.memory;
}

// This runs on any lane. Nothing that it reads changes before the step has finished.
void BulkRunner::work(int number) const {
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
    if (step.kind == Kind::reduce) {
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

bool BulkRunner::relocate_buffers(const Relocation& relocation) {
  const bool has_moved_bytes = channels_.relocate_buffers(relocation);
  has_written_ |= has_moved_bytes;
  return has_moved_bytes;
}

void BulkRunner::stop() {
  channels_.close_all();
  tasks_.clear();
  steps_ = {};
  progress_.clear();
  links_.clear();
}

}  // namespace taketurns::collective
