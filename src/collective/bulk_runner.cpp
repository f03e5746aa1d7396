#include "collective/bulk_runner.h"

#include <algorithm>
#include <set>

namespace taketurns::collective {
namespace {

using Kind = BulkStep::Kind;

/// Scratch buffers that are kept posted on a stream. A chunk that finds none is held by the transport, and copied.
constexpr size_t kStagedAhead = 4;
constexpr size_t kMaxTasks = 32;
/// A rank's own block is copied only with fewer tasks than this, so that it fills the gaps in the network's work.
constexpr size_t kMaxTasksForCopy = 2;
/// Two copies at once wake another lane, which pays only if more than so many are left.
constexpr size_t kCopiesWorthALane = 32;
/// What a peer sends before its buffers are posted must be copied once more. Through shared memory there is no long
/// round trip to cover, so a peer that calls first sends only enough to start the pipeline.
constexpr Bytes kSharedMemoryWindow{kChunkSize};
/// The streams that a call opens share this, since all their senders may call before this rank does.
constexpr Bytes kWindowsInAll{64 << 20};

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

void BulkRunner::start(BulkRun& run, bool may_be_patient) {
  run.is_patient_ = may_be_patient && run.timer_ == nullptr && run.budget_ == BulkPlan::kNoBudget;
  std::set<int> senders;
  for (const BulkStep& step : run.steps_) {
    if (step.kind == Kind::receive) senders.insert(step.peer);
  }
  const Bytes share = kWindowsInAll * (1 / static_cast<double>(std::max<size_t>(senders.size(), 1)));
  channels_.set_window(std::clamp(share, Bytes(kChunkSize), ReceiverOptions().window) *
                       static_cast<double>(run.topology_.crossing().window_factor()));
  runs_.push_back(&run);
  wanting_.push_back(&run);
  if (!run.flows_.empty()) {
    sending_.push_back(&run);
    environment_.transport.on_call_begun(run.remote_bytes_);
  }
  for (int number = 0; number < std::ssize(run.steps_); ++number) {
    const Item item{&run, number};
    const BulkStep& step = item.step();
    if (step.kind == Kind::copy && item.progress().waits == 0) own_copies_.push_back(item);
    if (step.kind != Kind::send && step.kind != Kind::receive) continue;
    Queue& queue = step.kind == Kind::send ? links_[step.peer].sends : links_[step.peer].receives;
    // All hops open together, and not each when its data comes.
    if (queue.items.empty()) step.kind == Kind::send ? channels_.open_to(step.peer) : channels_.open_from(step.peer);
    queue.items.push_back(item);
    mark(step.peer);
  }
}

void BulkRunner::on_signatures(BulkRun& run, bool are_earlier_runs_verified) {
  if (!are_earlier_runs_verified || std::exchange(run.unverified_, run.call_.unverified()) == run.call_.unverified())
    return;
  run.may_write_ = run.call_.is_verified();
  review_links();
}

void BulkRunner::on_loaded(BulkRun& run) {
  if (run.staging_ == nullptr) return;
  const uint64_t loaded = run.staging_->loaded();
  for (size_t& next = run.first_unloaded_; next < run.steps_.size() && run.steps_[next].loads <= loaded; ++next) {
    if (run.steps_[next].loads > 0) release({&run, static_cast<int>(next)});
  }
}

void BulkRunner::review_links() {
  for (const auto& [peer, link] : links_) mark(peer);
}

void BulkRunner::mark(int peer) {
  const auto link = links_.find(peer);
  if (link != links_.end() && !std::exchange(link->second.is_pending, true)) pending_peers_.push_back(peer);
}

void BulkRunner::advance() {
  for (;;) {
    grant_scratch();
    grant_sending();
    if (pending_peers_.empty()) break;
    const int peer = pending_peers_.front();
    pending_peers_.pop_front();
    Link& link = links_.at(peer);
    link.is_pending = false;
    receive_chunks(peer, link);
    send_chunks(peer, link);
    if (link.sends.items.empty() && link.receives.items.empty() && !link.is_pending) links_.erase(peer);
  }
  start_tasks(ready_tasks_, kMaxTasks * width());
  start_tasks(own_copies_, (own_copies_.size() > kCopiesWorthALane ? kMaxTasksForCopy : 1) * width());
}

void BulkRunner::release(Item item) {
  if (--item.progress().waits > 0) return;
  const BulkStep& step = item.step();
  step.kind == Kind::send || step.kind == Kind::receive ? mark(step.peer) : ready_tasks_.push_back(item);
}

void BulkRunner::finish(Item item) {
  BulkRun& run = *item.run;
  const BulkStep& step = item.step();
  item.progress().is_done = true;
  --run.unfinished_;
  run.unfinished_sends_ -= step.kind == Kind::send ? 1 : 0;
  has_news_ |= step.kind == Kind::send ? run.is_done() : run.has_result();
  if (run.staging_ != nullptr) {
    for (const Piece& piece : step.to) run.staging_->store({piece.memory, piece.size});
  }
  for (const int needed : step.needs) {
    if (--run.progress_[needed].readers == 0) run.progress_[needed].buffer.reset();
  }
  for (int entry = item.progress().first_dependent; entry != kNoStep; entry = run.dependents_[entry].next)
    release({&run, run.dependents_[entry].step});
  for (size_t& first = run.first_unfinished_; first < run.steps_.size() && run.progress_[first].is_done; ++first)
    scratch_ahead_ -= run.scratch_of(first);
  if (!run.is_done()) return;
  std::erase(runs_, &run);
  std::erase(wanting_, &run);
}

void BulkRunner::grant_scratch() {
  for (; !wanting_.empty(); wanting_.pop_front()) {
    BulkRun& run = *wanting_.front();
    for (size_t& next = run.scratch_horizon_; next < run.steps_.size(); ++next) {
      const size_t size = run.scratch_of(next);
      if (size == 0) continue;
      const bool is_earliest =
          &run == runs_.front() && run.steps_[next].round <= run.steps_[run.first_unfinished_].round;
      if (scratch_ahead_ + size > kMaxScratchAhead && !is_earliest) return;
      scratch_ahead_ += size;
      release({&run, static_cast<int>(next)});
    }
  }
}

void BulkRunner::grant_sending() {
  for (; allowed_to_send_ < sending_.size(); ++allowed_to_send_) {
    BulkRun& run = *sending_[allowed_to_send_];
    if (allowed_to_send_ > 0 && !run.has_same_flows(*sending_.front())) break;
    run.may_send_ = true;
    for (const auto& [peer, split] : run.flows_) mark(peer);
  }
  if (sending_.empty()) return;
  for (BulkRun& run = *sending_.front(); !run.unbudgeted_.empty() && run.in_flight_ < run.budget_;
       run.unbudgeted_.pop_front()) {
    run.in_flight_ += run.steps_[run.unbudgeted_.front()].size;
    release({&run, run.unbudgeted_.front()});
  }
}

// A closed link is done with a message at once, so the acknowledgements are looked at last.
void BulkRunner::send_chunks(int peer, Link& link) {
  Queue& queue = link.sends;
  for (; queue.begun < queue.items.size() && queue.items[queue.begun].progress().waits == 0; ++queue.begun) {
    const BulkRun& run = *queue.items[queue.begun].run;
    const auto flow = run.flows_.find(peer);
    if (flow != run.flows_.end() && !run.may_send_) break;
    if (run.timer_ != nullptr) queue.items[queue.begun].progress().queued = environment_.transport.now();
    const Piece& piece = queue.items[queue.begun].step().from[0];
    channels_.send(
        peer, {{run.address_of(piece), piece.size}, piece.is_scratch() ? run.progress_[piece.maker].buffer : nullptr},
        flow != run.flows_.end() ? flow->second : FlowSplit(), run.is_patient_ && runs_.size() == 1);
  }
  for (; queue.begun > 0 && channels_.is_done_with(peer, channels_.messages_sent(peer) - queue.begun + 1);
       --queue.begun) {
    const Item item = queue.items.front();
    queue.items.pop_front();
    if (BulkRun& run = *item.run; run.flows_.contains(peer)) {
      if (run.budget_ != BulkPlan::kNoBudget) run.in_flight_ -= item.step().size;
      if (run.timer_ != nullptr) {
        run.timer_->on_acknowledged(item.step().size, item.progress().queued, environment_.transport.now(),
                                    run.topology_.round_trip_to(peer));
      }
      if (--run.unfinished_remote_sends_ == 0) {
        allowed_to_send_ -= std::erase(sending_, &run);
        environment_.transport.on_call_ended();
      }
    }
    finish(item);
  }
}

void BulkRunner::post_buffers(int peer, Link& link) {
  for (Queue& queue = link.receives; queue.begun < queue.items.size(); ++queue.begun) {
    const Item item = queue.items[queue.begun];
    const BulkStep& step = item.step();
    if (step.to.empty()) {
      if (item.progress().waits > 0 || link.staged >= kStagedAhead * width()) return;
      item.progress().buffer = environment_.chunks.take(step.size);
      ++link.staged;
    } else if (!item.run->may_write_) {
      return;
    }
    channels_.post(peer, {item.run->destination_of(item.number), step.size});
  }
}

void BulkRunner::receive_chunks(int peer, Link& link) {
  for (Queue& queue = link.receives; !queue.items.empty(); --queue.begun) {
    post_buffers(peer, link);
    const Item item = queue.items.front();
    if (!item.run->may_take(item.step()) || queue.begun == 0) return;
    const std::optional<Message> message = channels_.receive(peer);
    if (!message) return;
    if (message->payload.bytes.size() != item.step().size)
      throw Error(ErrorCode::incompatible, "a peer sent a chunk that does not fit the operation");
    if (message->payload.bytes.data() != item.run->destination_of(item.number))
      throw Error(ErrorCode::system, "a chunk did not arrive in the buffer that was posted for it");
    if (item.step().to.empty()) --link.staged;
    channels_.commit(peer);
    queue.items.pop_front();
    finish(item);
  }
}

void BulkRunner::start_tasks(std::deque<Item>& ready, size_t limit) {
  for (; !ready.empty() && tasks_.size() < limit; ready.pop_front()) {
    const Item item = ready.front();
    const BulkStep& step = item.step();
    if (step.to.empty()) {
      item.progress().buffer =
          step.takes_new_buffer() ? environment_.chunks.take(step.size) : item.run->progress_[step.left].buffer;
    }
    TaskHandle& handle = tasks_[item];
    const auto run = [item] { item.run->work(item.number); };
    const auto done = [this, item] {
      tasks_.erase(item);
      finish(item);
      on_change_();
    };
    handle =
        dealer_ != nullptr ? dealer_->start_task(step.size, run, done) : environment_.transport.start_task(run, done);
  }
}

void BulkRunner::stop() {
  channels_.close_all();
  tasks_.clear();
  runs_.clear();
  for (; !sending_.empty(); sending_.pop_back()) environment_.transport.on_call_ended();
  links_.clear();
}

}  // namespace taketurns::collective
