#include "collective/step_runner.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace taketurns::collective {
namespace {

/// A chunk is still in the cache when it is folded, and is large enough to make its own cost small. It is just under
/// four full batches.
constexpr size_t kChunk = 256'000;

}  // namespace

StepRunner::StepRunner(Transport& transport, Channels::Options options, Callbacks callbacks)
    : transport_(transport),
      urgent_(options.urgent),
      channels_(transport, (
                               options.on_change = [this](int) { advance(); }, std::move(options))),
      callbacks_(std::move(callbacks)) {}

void StepRunner::start(std::span<const Step> steps, Fold fold, int lane, Striping striping, bool may_receive) {
  running_ = true;
  may_receive_ = may_receive;
  fold_ = fold;
  // A packet is decrypted before it is known to be genuine. In a reduction, that could spoil input which is still
  // needed.
  unposted_ = !urgent_ && fold == nullptr;
  unverified_ = 0;
  steps_.clear();
  queues_.clear();
  done_.assign(steps.size(), 0);
  std::map<std::pair<Step::Kind, int>, size_t> queue_of;
  for (const Step& whole : steps) {
    const Step& step = steps_.emplace_back(part_of(whole, lane, striping));
    if (step.size == 0) continue;
    unverified_ += step.kind == Step::Kind::expect ? 1 : 0;
    const Step::Kind kind = step.kind == Step::Kind::expect ? Step::Kind::receive : step.kind;
    const auto [entry, is_new] = queue_of.try_emplace({kind, step.peer}, queues_.size());
    if (is_new) queues_.push_back({kind, step.peer});
    queues_[entry->second].steps.push_back(static_cast<int>(steps_.size()) - 1);
  }
  advance();
}

void StepRunner::allow_receiving() {
  may_receive_ = true;
  advance();
}

void StepRunner::release(int peer) {
  channels_.close(peer);
  advance();
}

void StepRunner::release_stalled() {
  if (std::ranges::any_of(queues_, [](const Queue& queue) { return queue.next < queue.steps.size(); })) return;
  for (const Queue& queue : queues_) {
    if (channels_.status(queue.peer).state == StreamState::stalled) channels_.close(queue.peer);
  }
  advance();
}

void StepRunner::fail_for_lack_of(int peer, const Error& error) {
  dead_.emplace(peer, error);
  release(peer);
}

void StepRunner::stop() {
  running_ = false;
  channels_.close_all();
}

void StepRunner::advance() {
  if (!running_) return;
  const bool was_verified = unverified_ == 0;
  try {
    for (const Queue& queue : queues_) {
      const auto dead = dead_.find(queue.peer);
      if (dead != dead_.end() && queue.next < queue.steps.size()) throw Error(dead->second);
    }
    if (may_receive_ && std::exchange(unposted_, false)) post_destinations();
    for (bool moved = true; moved && !mismatch_;) {
      moved = false;
      for (Queue& queue : queues_) moved |= advance(queue);
    }
  } catch (const Error& error) {
    running_ = false;
    return callbacks_.on_error(error);
  }
  if (mismatch_) {
    running_ = false;
    return callbacks_.on_mismatch(mismatch_->first, mismatch_->second.bytes);
  }
  if (!was_verified && unverified_ == 0) callbacks_.on_verified();
  if (running_ && finished()) {
    running_ = false;
    callbacks_.on_done();
  }
}

bool StepRunner::advance(Queue& queue) {
  bool moved = false;
  while (queue.next < queue.steps.size()) {
    const int index = queue.steps[queue.next];
    const Step& step = steps_[index];
    const size_t more = perform(step, done_[index], ready(step));
    if (more == 0) break;
    moved = true;
    done_[index] += more;
    if (done_[index] < step.size) continue;
    if (++queue.next == queue.steps.size() && queue.kind == Step::Kind::receive) channels_.commit(queue.peer);
  }
  return moved;
}

/// Takes a step on from `done`, to `ready` at most. Returns by how much.
size_t StepRunner::perform(const Step& step, size_t done, size_t ready) {
  if (step.kind == Step::Kind::copy) return copy_piece(step, done);
  if (step.kind != Step::Kind::send) return may_receive_ && ready == step.size ? take_message(step, done) : 0;
  const Input chunk(step.from + done, std::min(ready - done, kChunk));
  if (!chunk.empty()) channels_.send(step.peer, urgent_ ? Payload::copy_of(chunk) : Payload{chunk});
  return chunk.size();
}

/// Chunks then arrive where they belong, with no copy.
void StepRunner::post_destinations() {
  for (const Step& step : steps_) {
    if (step.kind != Step::Kind::receive) continue;
    for (size_t start = 0; start < step.size; start += kChunk)
      channels_.post(step.peer, {step.to + start, std::min(kChunk, step.size - start)});
  }
}

size_t StepRunner::take_message(const Step& step, size_t done) {
  const std::optional<Message> message = channels_.receive(step.peer);
  if (!message) return 0;
  const Input got = message->payload.bytes;
  if (step.kind == Step::Kind::expect) {
    if (!agree({step.from, step.size}, got)) {
      mismatch_ = {step, message->payload};
      return 0;
    }
    --unverified_;
  } else if (got.empty() || got.size() > step.size - done) {
    throw Error(ErrorCode::incompatible, "a peer sent a chunk that does not fit the operation");
  } else if (step.from) {
    const std::byte* own = step.from + done;
    fold_(step.to + done, step.own_first ? own : got.data(), step.own_first ? got.data() : own, got.size(),
          step.operands);
  } else if (got.data() != step.to + done) {
    std::memcpy(step.to + done, got.data(), got.size());
  }
  return got.size();
}

/// A long copy gives the network its turn between pieces.
size_t StepRunner::copy_piece(const Step& step, size_t done) {
  if (resting_) return 0;
  const size_t piece = std::min(step.size - done, 2 * kChunk);
  std::memcpy(step.to + done, step.from + done, piece);
  if (done + piece < step.size) {
    resting_ = true;
    transport_.call_at(transport_.now() + Duration(1), [weak = std::weak_ptr(self_)] {
      if (const auto self = weak.lock()) {
        (*self)->resting_ = false;
        (*self)->advance();
      }
    });
  }
  return piece;
}

bool StepRunner::finished() const {
  return std::all_of(queues_.begin(), queues_.end(), [this](const Queue& queue) {
    return queue.next == queue.steps.size() && (queue.kind != Step::Kind::send || channels_.all_delivered(queue.peer));
  });
}

}  // namespace taketurns::collective
