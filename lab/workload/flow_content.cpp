#include "workload/flow_content.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

namespace taketurns {
namespace {

/// Every message is a slice of this, so sending costs nothing and checking is one comparison with cached memory.
std::span<const std::byte> pool() {
  static const std::vector<uint64_t> words = [] {
    std::vector<uint64_t> drawn(2 * FlowContent::kMaxMessage / sizeof(uint64_t));
    Random random(0);
    for (uint64_t& word : drawn) word = random.next();
    return drawn;
  }();
  return std::as_bytes(std::span(words));
}

uint64_t divide_up(uint64_t amount, uint64_t parts) { return (amount + parts - 1) / parts; }

}  // namespace

FlowContent::FlowContent(const Scenario& scenario, const Job& job, const Flow& flow, uint64_t generation,
                         Payloads payloads)
    : generation_(generation),
      stream_name_(fmt::format("bursts-{}-{}-{}", flow.source, flow.target, generation)),
      payloads_(payloads),
      seed_(Random(scenario.seed).branch(job.name).branch(stream_name_).next()),
      starts_{0} {
  for (size_t step = 0; step < job.steps.size(); ++step) {
    sizes_.push_back(flow.share_of(job.steps[(generation + step) % job.steps.size()].burst).count());
    starts_.push_back(starts_.back() + sizes_.back());
  }
  pool();  // Build the table now, not during the first burst.
}

uint64_t FlowContent::offset_of(uint64_t iteration) const {
  const uint64_t bursts = iteration - generation_;
  return bursts / sizes_.size() * starts_.back() + starts_[bursts % sizes_.size()];
}

uint64_t FlowContent::iteration_at(uint64_t offset) const {
  const auto after = std::upper_bound(starts_.begin(), starts_.end(), offset % starts_.back());
  return generation_ + offset / starts_.back() * sizes_.size() + (after - starts_.begin() - 1);
}

std::span<const std::byte> FlowContent::message_at(uint64_t offset) const {
  const uint64_t iteration = iteration_at(offset);
  const uint64_t burst = sizes_[(iteration - generation_) % sizes_.size()];
  const uint64_t even_size = divide_up(burst, divide_up(burst, kMaxMessage));
  const uint64_t size = std::min(even_size, offset_of(iteration + 1) - offset);
  return pool().subspan(is_hollow() ? 0 : Random(seed_ + offset).below(kMaxMessage), size);
}

bool FlowContent::matches(uint64_t offset, std::span<const std::byte> message) const {
  const std::span<const std::byte> expected = message_at(offset);
  return message.size() == expected.size() &&
         (is_hollow() || std::memcmp(message.data(), expected.data(), message.size()) == 0);
}

uint64_t FlowContent::largest_burst() const { return *std::max_element(sizes_.begin(), sizes_.end()); }

}  // namespace taketurns
