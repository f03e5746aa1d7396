#include "collective/bulk_runner.h"

#include <algorithm>
#include <cassert>
#include <utility>

namespace taketurns::collective {
namespace {

/// Staging buffers that are kept posted on a stream. A chunk that finds none is held by the transport, and copied.
constexpr size_t kStagedAhead = 4;
/// With more reductions waiting than this, further chunks are left to the stream's flow control.
constexpr size_t kMaxTasks = 32;
/// A local copy begins only with fewer tasks waiting than this, so that it fills the gaps in the network's work.
constexpr size_t kMaxTasksForCopy = 2;
/// What a peer sends before its buffers are posted must be copied once more. Through shared memory there is no long
/// round trip to cover, so a peer that calls first sends only enough to start the pipeline.
constexpr Bytes kSharedMemoryWindow{kChunkSize};

}  // namespace

BulkRunner::BulkRunner(Environment& environment, const Roster& roster, std::string kind,
                       std::function<void()> on_change)
    : environment_(environment),
      on_change_(std::move(on_change)),
      is_on_one_host_(Ring(roster.rank, roster.members).hosts() == 1),
      channels_(roster, {.kind = std::move(kind),
                         .shared_memory_window = kSharedMemoryWindow,
                         .on_change = [this](int) { on_change_(); }}) {}

void BulkRunner::start(const Steps& steps, ReduceKernel kernel) {
  assert(is_done() && partial_results_.empty());
  steps_ = steps;
  kernel_ = kernel;
  may_receive_ = false;
  produced_.assign(steps.size(), 0);
  outbound_.clear();
  inbound_.clear();
  copies_ = {};
  for (int index = 0; index < std::ssize(steps); ++index) {
    const Step& step = steps[index];
    assert(step.forwards < index && (step.forwards == Step::kNone || steps[step.forwards].size == step.size));
    if (step.size == 0) continue;
    Queue& queue = step.kind == Step::Kind::copy ? copies_ : (step.is_inbound() ? inbound_ : outbound_)[step.peer];
    for (size_t offset = 0; offset < step.size; offset += kChunkSize)
      queue.chunks.push_back({index, offset, std::min(kChunkSize, step.size - offset)});
  }
}

void BulkRunner::advance() {
  environment_.local_events += is_on_one_host_ ? 1 : 0;
  for (auto& [peer, queue] : inbound_) receive_chunks(peer, queue);
  for (auto& [peer, queue] : outbound_) send_chunks(peer, queue);
  copy_chunks();
}

void BulkRunner::send_chunks(int peer, Queue& queue) {
  for (; !queue.is_drained(); ++queue.next) {
    const Chunk& chunk = queue.chunks[queue.next];
    const Step& step = steps_[chunk.step];
    if (step.forwards != Step::kNone && produced_[step.forwards] <= chunk.offset) return;
    if (step.from != nullptr) {
      channels_.send(peer, {{step.from + chunk.offset, chunk.size}});
    } else {
      const ChunkPool::Buffer& partial = partial_results_.front();
      channels_.send(peer, {{partial.get(), chunk.size}, partial});
      partial_results_.pop_front();
    }
  }
}

void BulkRunner::post_buffers(int peer, Queue& queue) {
  for (; queue.posted < queue.chunks.size(); ++queue.posted) {
    Chunk& chunk = queue.chunks[queue.posted];
    const Step& step = steps_[chunk.step];
    if (step.kind == Step::Kind::reduce) {
      if (queue.staged == kStagedAhead) return;
      chunk.staging = environment_.chunks.take();
      ++queue.staged;
    }
    channels_.post(peer, {chunk.staging ? chunk.staging.get() : step.to + chunk.offset, chunk.size});
  }
}

void BulkRunner::receive_chunks(int peer, Queue& queue) {
  while (!queue.is_drained()) {
    post_buffers(peer, queue);
    if (!may_receive_ || tasks_.size() >= kMaxTasks) return;
    const std::optional<Message> message = channels_.receive(peer);
    if (!message) return;
    Chunk& chunk = queue.chunks[queue.next++];
    if (message->payload.bytes.size() != chunk.size)
      throw Error(ErrorCode::incompatible, "a peer sent a chunk that does not fit the operation");
    if (chunk.staging) {
      --queue.staged;
      start_task(std::move(chunk), message->payload.bytes);
    } else {
      produced_[chunk.step] += chunk.size;
    }
    channels_.commit(peer);
  }
}

void BulkRunner::copy_chunks() {
  while (!copies_.is_drained() && tasks_.size() < kMaxTasksForCopy) {
    const Chunk& chunk = copies_.chunks[copies_.next++];
    start_task(chunk, {steps_[chunk.step].from + chunk.offset, chunk.size});
  }
}

void BulkRunner::start_task(Chunk chunk, Input source) {
  Task& task = tasks_.emplace_back(Task{std::move(chunk)});
  const Step& step = steps_[task.chunk.step];
  const size_t offset = task.chunk.offset;
  std::byte* const out = step.to != nullptr ? step.to + offset : task.chunk.staging.get();
  const auto work = [&step, kernel = kernel_, offset, source, out] { apply(step, kernel, offset, source, out); };
  task.handle = environment_.transport.start_task(work, [this, &task] {
    task.is_finished = true;
    retire_tasks();
  });
}

void BulkRunner::retire_tasks() {
  for (; !tasks_.empty() && tasks_.front().is_finished; tasks_.pop_front()) {
    Chunk& chunk = tasks_.front().chunk;
    produced_[chunk.step] += chunk.size;
    if (steps_[chunk.step].to == nullptr) partial_results_.push_back(std::move(chunk.staging));
  }
  on_change_();
}

bool BulkRunner::has_result() const {
  return tasks_.empty() && copies_.is_drained() &&
         std::ranges::all_of(inbound_, [](const auto& entry) { return entry.second.is_drained(); });
}

bool BulkRunner::is_done() const {
  return has_result() && std::ranges::all_of(outbound_, [this](const auto& entry) {
           return entry.second.is_drained() && channels_.is_done_with_all(entry.first);
         });
}

void BulkRunner::stop() {
  channels_.close_all();
  tasks_.clear();
  partial_results_.clear();
  outbound_.clear();
  inbound_.clear();
  copies_ = {};
}

}  // namespace taketurns::collective
