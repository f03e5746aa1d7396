#include "plan/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "plan/chunk_pool.h"

namespace taketurns::collective {
namespace {

/// A ring that reduces works on one segment of its data at a time, and takes a block of that segment from each rank all
/// the way round. Within one host the blocks are small, so that each is still in the cache when it is forwarded. Across
/// a network they must not limit the bytes in flight, and serve only to bound the memory for partial results.
constexpr size_t kMaxLocalBlockSize = 2 * kChunkSize;
constexpr size_t kMaxRemoteBlockSize = 64 * kChunkSize;

/// In a larger group, sending to every rank costs more in sessions than it saves in hops.
constexpr int kMaxDirectRanks = 8;

[[noreturn]] void refuse(const std::string& cause) { throw Error(ErrorCode::invalid_argument, cause); }

int add(Steps& steps, const Step& step) {
  steps.push_back(step);
  return static_cast<int>(steps.size()) - 1;
}

void send(Steps& steps, int peer, Input data, int forwards = Step::kNone) {
  add(steps, {Step::Kind::send, peer, data.size(), data.data(), nullptr, forwards});
}

/// Sends the result of an earlier step.
void forward(Steps& steps, int peer, int earlier) {
  add(steps, {Step::Kind::send, peer, steps[earlier].size, steps[earlier].to, nullptr, earlier});
}

int receive(Steps& steps, int peer, Output data) {
  return add(steps, {Step::Kind::receive, peer, data.size(), nullptr, data.data()});
}

/// The peer's data is the left operand.
int receive_and_reduce(Steps& steps, int peer, Input own, std::byte* result, Operands operands) {
  return add(steps, {Step::Kind::reduce, peer, own.size(), own.data(), result, Step::kNone, false, operands});
}

void check_own_block(Input input, Output output) {
  if (input.size() == output.size()) return;
  refuse(fmt::format("this rank's own block has {} bytes as input and {} as output", input.size(), output.size()));
}

void copy_own_block(Steps& steps, Input input, Output output) {
  check_own_block(input, output);
  if (input.data() == output.data()) return;
  add(steps, {Step::Kind::copy, -1, input.size(), input.data(), output.data()});
}

/// What is received must not land on what is still to be sent. Only a rank's own block may be in place.
void check_apart(std::span<const Input> inputs, std::span<const Output> outputs, size_t own_input, size_t own_output) {
  struct Extent {
    uintptr_t start;
    size_t size;
    bool written;
  };
  std::vector<Extent> extents;
  for (const Output& output : outputs)
    extents.push_back({reinterpret_cast<uintptr_t>(output.data()), output.size(), true});
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (index == own_input && inputs[index].data() == outputs[own_output].data()) continue;
    extents.push_back({reinterpret_cast<uintptr_t>(inputs[index].data()), inputs[index].size(), false});
  }
  std::erase_if(extents, [](const Extent& extent) { return extent.size == 0; });
  std::sort(extents.begin(), extents.end(), [](const Extent& a, const Extent& b) { return a.start < b.start; });
  uintptr_t used_end = 0;
  uintptr_t written_end = 0;
  for (const Extent& extent : extents) {
    if (extent.start < (extent.written ? used_end : written_end)) refuse("an output block overlaps another block");
    used_end = std::max(used_end, extent.start + extent.size);
    if (extent.written) written_end = extent.start + extent.size;
  }
}

void check_whole_elements(size_t size, DataType type) {
  if (size % size_of(type) != 0) refuse(fmt::format("{} bytes are not a whole number of {}", size, to_string(type)));
}

Plan reduction_plan(CallKind kind, size_t size, DataType type, Reduction reduction) {
  check_whole_elements(size, type);
  return {.call = {.kind = kind, .type = type, .reduction = reduction, .size = size},
          .kernel = find_reduce_kernel(type, reduction)};
}

void add_to_hash(uint64_t& hash, uint64_t value) { hash = std::rotl(hash ^ value, 29) * 0x9e37'79b9'7f4a'7c15; }

template <class Block>
void record_layout(Signature& call, const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    call.size += block.size();
    add_to_hash(call.layout, block.size());
  }
}

/// One of `count` parts of whole elements, whose sizes differ by one element at most.
template <class Buffer>
Buffer part_of(Buffer data, size_t element_size, size_t part, size_t count) {
  const auto edge = [&](size_t index) { return data.size() / element_size * index / count * element_size; };
  return data.subspan(edge(part), edge(part + 1) - edge(part));
}

Output allocate_scratch(Plan& plan, size_t size) {
  plan.scratch = std::make_unique<std::byte[]>(size);
  return {plan.scratch.get(), size};
}

/// In a binomial tree whose root is place 0, the children of `place` are nearer than this, and its parent is this far.
int tree_reach(int place, int size) {
  return place == 0 ? static_cast<int>(std::bit_ceil<unsigned>(size)) : place & -place;
}

}  // namespace

void check_whole_elements(size_t size, const ElementType& element) {
  for (auto type = DataType::boolean; type <= DataType::float64 && !element.name().empty();
       type = static_cast<DataType>(static_cast<int>(type) + 1)) {
    if (element.name() == to_string(type)) check_whole_elements(size, type);
  }
}

void check_rank(int rank, int size, std::string_view role) {
  if (rank < 0 || rank >= size)
    refuse(fmt::format("the {} is {}, but the group's ranks are 0 to {}", role, rank, size - 1));
}

void Planner::check_blocks(size_t count) const {
  if (count != static_cast<size_t>(size_)) refuse(fmt::format("got {} blocks for a group of {} ranks", count, size_));
}

// Bruck's algorithm, by the ranks' numbers, since the ring is not agreed yet.
Plan Planner::join(Output blocks) const {
  Plan plan{.call = {.kind = CallKind::join, .size = static_cast<uint64_t>(size_)}};
  // The other plans depend on both of these.
  add_to_hash(plan.call.layout, ring_.hosts());
  for (const int rank : ring_.order()) add_to_hash(plan.call.layout, rank);
  const size_t block = blocks.size() / size_;
  for (int distance = 1; distance < size_; distance *= 2) {
    const size_t size = block * std::min(distance, size_ - distance);
    send(plan.eager, (rank_ + size_ - distance) % size_, blocks.first(size));
    receive(plan.eager, (rank_ + distance) % size_, blocks.subspan(block * distance, size));
  }
  return plan;
}

/// Every collective ends with a barrier, so this one has no steps.
Plan Planner::barrier() const { return {.call = {.kind = CallKind::barrier}}; }

Plan Planner::broadcast(Output data, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::broadcast, .root = root, .size = data.size()}};
  const int place = ring_.distance_from(root);
  Steps& steps = plan.steps_for(data.size());
  if (data.size() > kMaxEagerBytes) {
    const int arrival = place == 0 ? Step::kNone : receive(steps, ahead(-1), data);
    if (place + 1 < size_) send(steps, ahead(1), data, arrival);
    return plan;
  }
  const int reach = tree_reach(place, size_);
  if (place != 0) receive(steps, ahead(-reach), data);
  for (int distance = reach / 2; distance > 0; distance /= 2) {
    if (place + distance < size_) send(steps, ahead(distance), data);
  }
  return plan;
}

Plan Planner::all_reduce(Output data, DataType type, Reduction reduction) const {
  Plan plan = reduction_plan(CallKind::all_reduce, data.size(), type, reduction);
  if (data.size() <= kMaxEagerBytes) {
    double_recursively(plan, data);
    return plan;
  }
  const size_t segments = segments_for(data.size() / size_);
  for (size_t segment = 0; segment < segments; ++segment)
    reduce_round_ring(plan.steps_for(data.size()), part_of(data, size_of(type), segment, segments), size_of(type));
  return plan;
}

size_t Planner::segments_for(size_t block_size) const {
  const size_t limit = ring_.hosts() == 1 ? kMaxLocalBlockSize : kMaxRemoteBlockSize;
  return std::max<size_t>(1, (block_size + limit - 1) / limit);
}

/// A reduce-scatter followed by an all-gather.
void Planner::reduce_round_ring(Steps& steps, Output data, size_t element_size) const {
  std::vector<Output> blocks(size_);
  for (int block = 0; block < size_; ++block) blocks[block] = part_of(data, element_size, block, size_);
  int last = Step::kNone;
  for (int hop = 1; hop < size_; ++hop) {
    hop == 1 ? send(steps, ahead(1), blocks[ahead(-1)]) : forward(steps, ahead(1), last);
    const Output block = blocks[ahead(-hop - 1)];
    const bool completes = hop + 1 == size_;
    last = receive_and_reduce(steps, ahead(-1), block, completes ? block.data() : nullptr, {hop, 1, completes});
  }
  circulate(steps, blocks, blocks[rank_], last);
}

/// Partners combine the same operands in the same order, so they get the same bits. Ranks beyond a power of two hand
/// their data in first and get the result last.
void Planner::double_recursively(Plan& plan, Output data) const {
  Steps& steps = plan.eager;
  const auto inner = static_cast<int>(std::bit_floor<unsigned>(size_));
  if (rank_ >= inner) {
    send(steps, rank_ - inner, data);
    receive(steps, rank_ - inner, data);
    return;
  }
  const bool has_outer = rank_ + inner < size_;
  const Output partial = size_ > 2 ? allocate_scratch(plan, data.size()) : Output();
  if (has_outer) receive_and_reduce(steps, rank_ + inner, data, partial.data(), {.completes = false});
  for (int bit = 1; bit < inner; bit *= 2) {
    // So far, each run of `bit` ranks has reduced its own data and that of its outer ranks.
    const auto ranks_in_run = [&](int first) { return bit + std::clamp(size_ - inner - first, 0, bit); };
    const int lower = rank_ & -(2 * bit);
    const Operands operands{ranks_in_run(lower), ranks_in_run(lower + bit), 2 * bit == inner};
    const int partner = rank_ ^ bit;
    const Output own = bit == 1 && !has_outer ? data : partial;
    send(steps, partner, own);
    receive_and_reduce(steps, partner, own, operands.completes ? data.data() : partial.data(), operands);
    steps.back().own_first = rank_ < partner;
  }
  if (has_outer) send(steps, rank_ + inner, data);
}

/// Passes every rank's block round the ring.
void Planner::circulate(Steps& steps, const std::vector<Output>& blocks, Input own, int own_ready) const {
  int last = own_ready;
  for (int hop = 1; hop < size_; ++hop) {
    send(steps, ahead(1), hop == 1 ? own : blocks[ahead(1 - hop)], last);
    last = receive(steps, ahead(-1), blocks[ahead(-hop)]);
  }
}

Plan Planner::reduce(Output data, DataType type, Reduction reduction, int root) const {
  check_rank(root, size_, "root");
  Plan plan = reduction_plan(CallKind::reduce, data.size(), type, reduction);
  plan.call.root = root;
  const int place = ring_.distance_from(root);
  // A chain is a tree in which each rank's only child is the next.
  const bool chain = data.size() > kMaxEagerBytes;
  const int reach = chain ? 2 : tree_reach(place, size_);
  const auto has_child = [&](int distance) { return distance < reach && place + distance < size_; };
  Steps& steps = plan.steps_for(data.size());
  std::byte* const partial = !chain && has_child(1) ? allocate_scratch(plan, data.size()).data() : nullptr;
  int last = Step::kNone;
  for (int distance = 1; has_child(distance); distance *= 2) {
    const int beyond = size_ - place - distance;
    const Operands operands{chain ? beyond : std::min(distance, beyond), distance,
                            place == 0 && !has_child(2 * distance)};
    last = receive_and_reduce(steps, ahead(distance), distance == 1 ? data : Input(partial, data.size()),
                              operands.completes ? data.data() : partial, operands);
  }
  if (place == 0) return plan;
  const int parent = ahead(chain ? -1 : -reach);
  last == Step::kNone ? send(steps, parent, data) : forward(steps, parent, last);
  return plan;
}

Plan Planner::reduce_scatter(const std::vector<Input>& inputs, Output output, DataType type,
                             Reduction reduction) const {
  check_blocks(inputs.size());
  for (const Input& input : inputs) check_whole_elements(input.size(), type);
  check_own_block(inputs[rank_], output);
  check_apart(inputs, {&output, 1}, rank_, 0);
  Plan plan = reduction_plan(CallKind::reduce_scatter, 0, type, reduction);
  record_layout(plan.call, inputs);
  if (size_ == 1) {
    copy_own_block(plan.steps_for(output.size()), inputs[0], output);
    return plan;
  }
  Steps& steps = plan.steps_for(plan.call.size);
  const size_t largest = std::ranges::max(inputs, {}, &Input::size).size();
  // Eager steps run one at a time, so they can all keep their partial results in one buffer.
  std::byte* const partial = plan.call.size <= kMaxEagerBytes ? allocate_scratch(plan, largest).data() : nullptr;
  const size_t segments = segments_for(largest);
  for (size_t segment = 0; segment < segments; ++segment) {
    const auto part = [&](auto block) { return part_of(block, size_of(type), segment, segments); };
    send(steps, ahead(1), part(inputs[ahead(-1)]));
    for (int hop = 1; hop < size_; ++hop) {
      const bool completes = hop + 1 == size_;
      const int reduction_step = receive_and_reduce(steps, ahead(-1), part(inputs[ahead(-hop - 1)]),
                                                    completes ? part(output).data() : partial, {hop, 1, completes});
      if (!completes) forward(steps, ahead(1), reduction_step);
    }
  }
  return plan;
}

Plan Planner::all_gather(Input input, const std::vector<Output>& outputs) const {
  check_blocks(outputs.size());
  Plan plan{.call = {.kind = CallKind::all_gather}};
  record_layout(plan.call, outputs);
  check_apart({&input, 1}, outputs, 0, rank_);
  Steps& steps = plan.steps_for(plan.call.size);
  copy_own_block(steps, input, outputs[rank_]);
  if (plan.call.size > kMaxEagerBytes) {
    // Sending straight to every rank takes one hop. Within a host it also reads the block from memory only once. Across
    // hosts it is kept to short transfers, and to groups where it sends no more by any NIC than a ring would.
    const bool is_direct = ring_.hosts() == 1 || (ring_.hosts() == size_ && plan.call.size <= kSizeClassLimits[0]);
    if (!is_direct || size_ > kMaxDirectRanks) {
      circulate(steps, outputs, input, Step::kNone);
      return plan;
    }
    for (int distance = 1; distance < size_; ++distance) {
      send(steps, ahead(distance), input);
      receive(steps, ahead(-distance), outputs[ahead(-distance)]);
    }
    return plan;
  }
  // Bruck's algorithm: each round doubles the run of blocks that a rank holds.
  for (int held = 1; held < size_; held *= 2) {
    const int count = std::min(held, size_ - held);
    for (int back = 0; back < count; ++back) send(steps, ahead(held), outputs[ahead(-back)]);
    for (int back = 0; back < count; ++back) receive(steps, ahead(-held), outputs[ahead(-held - back)]);
  }
  return plan;
}

Plan Planner::gather(Input input, const std::vector<Output>& outputs, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::gather, .root = root}};
  if (rank_ != root) {
    send(plan.steps_for(input.size()), root, input);
    return plan;
  }
  check_blocks(outputs.size());
  check_apart({&input, 1}, outputs, 0, rank_);
  copy_own_block(plan.steps_for(input.size()), input, outputs[rank_]);
  for (int distance = 1; distance < size_; ++distance) {
    const Output block = outputs[ahead(distance)];
    receive(plan.steps_for(block.size()), ahead(distance), block);
  }
  return plan;
}

Plan Planner::scatter(const std::vector<Input>& inputs, Output output, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::scatter, .root = root}};
  if (rank_ != root) {
    receive(plan.steps_for(output.size()), root, output);
    return plan;
  }
  check_blocks(inputs.size());
  check_apart(inputs, {&output, 1}, rank_, 0);
  copy_own_block(plan.steps_for(inputs[rank_].size()), inputs[rank_], output);
  for (int distance = 1; distance < size_; ++distance) {
    const Input block = inputs[ahead(distance)];
    send(plan.steps_for(block.size()), ahead(distance), block);
  }
  return plan;
}

Plan Planner::all_to_all(const std::vector<Input>& inputs, const std::vector<Output>& outputs) const {
  check_blocks(inputs.size());
  check_blocks(outputs.size());
  Plan plan{.call = {.kind = CallKind::all_to_all}};
  check_apart(inputs, outputs, rank_, rank_);
  copy_own_block(plan.steps_for(inputs[rank_].size()), inputs[rank_], outputs[rank_]);
  for (int distance = 1; distance < size_; ++distance) {
    const Input outgoing = inputs[ahead(distance)];
    send(plan.steps_for(outgoing.size()), ahead(distance), outgoing);
  }
  for (int distance = 1; distance < size_; ++distance) {
    const Output incoming = outputs[ahead(-distance)];
    receive(plan.steps_for(incoming.size()), ahead(-distance), incoming);
  }
  return plan;
}

}  // namespace taketurns::collective
