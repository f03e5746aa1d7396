#include "sim/late_lanes.h"

#include <algorithm>

namespace taketurns::sim {
namespace {

class SimulatedTransmitter final : public Transmitter {
 public:
  explicit SimulatedTransmitter(Network& network) : network_(network) {}

  void prepare(PortIndex from, const Rail& to, size_t /*length*/) override {
    from_ = from;
    to_ = to;
  }
  // Not the Network's buffer, which the core may be using when it waits for a task.
  std::byte* buffer(LaneIndex /*lane*/) override { return buffer_.data(); }
  Time transmit(ByteSpan datagrams, size_t stride, std::atomic<Time>& sent) override {
    const auto batch = std::span(buffer_).first(datagrams.size());
    std::ranges::swap_ranges(batch, network_.batch_buffer());
    const Time time = sent = network_.transmit(from_, to_, batch.size(), stride);
    std::ranges::swap_ranges(batch, network_.batch_buffer());
    return time;
  }
  void finish() noexcept override {}

 private:
  Network& network_;
  PortIndex from_ = kListeningPort;
  Rail to_;
  std::array<std::byte, kMaxBatchBytes> buffer_;
};

}  // namespace

std::unique_ptr<Transmitter> LateLanes::make_transmitter() { return std::make_unique<SimulatedTransmitter>(network_); }

Time LateLanes::draw_due() { return now_ + random_.exponential(random_.chance(0.01) ? 100 * lateness_ : lateness_); }

void LateLanes::submit(Task& task, LaneIndex /*near*/) { submitted_.push_back({&task, draw_due()}); }

void LateLanes::run(Submitted& submitted) {
  if (std::exchange(submitted.has_run, true)) return;
  submitted.due = draw_due();
  submitted.task->run(static_cast<LaneIndex>(random_.below(count_)));
}

void LateLanes::wait(Task& task) { run(*std::ranges::find(submitted_, &task, &Submitted::task)); }

void LateLanes::withdraw(Task& task) {
  if (random_.chance(0.5)) wait(task);  // It had already begun.
  submitted_.erase(std::ranges::find(submitted_, &task, &Submitted::task));
}

void LateLanes::run_due() {
  while (next_due() <= now_) {
    const auto first = std::ranges::min_element(submitted_, {}, &Submitted::due);
    if (!first->has_run) {
      run(*first);
      continue;
    }
    Task& task = *first->task;
    submitted_.erase(first);
    task.on_finished();
  }
}

Time LateLanes::next_due() const {
  return submitted_.empty() ? kNever : std::ranges::min_element(submitted_, {}, &Submitted::due)->due;
}

}  // namespace taketurns::sim
