#include "plan/planner.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/hash.h"
#include "plan/topology.h"

namespace taketurns::collective {
namespace {

[[noreturn]] void refuse(const std::string& cause) { throw Error(ErrorCode::invalid_argument, cause); }

void check_own_block(Input input, Output output) {
  if (input.size() == output.size()) return;
  refuse(fmt::format("this rank's own block has {} bytes as input and {} as output", input.size(), output.size()));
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

template <class Block>
void record_layout(Signature& call, const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    call.size += block.size();
    call.layout = extend_hash(call.layout, block.size());
  }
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

Planner::Planner(int rank, const std::vector<Address>& members) : rank_(rank), size_(static_cast<int>(members.size())) {
  const Topology by_address(rank, members);
  for (int member = 0; member < size_; ++member) placement_ = extend_hash(placement_, by_address.host_of(member));
}

void Planner::check_blocks(size_t count) const {
  if (count != static_cast<size_t>(size_)) refuse(fmt::format("got {} blocks for a group of {} ranks", count, size_));
}

Plan Planner::join(Output blocks) const {
  return {.call = {.kind = CallKind::join, .size = static_cast<uint64_t>(size_), .layout = placement_},
          .outputs = {blocks}};
}

Plan Planner::barrier() const { return {.call = {.kind = CallKind::barrier}}; }

Plan Planner::broadcast(Output data, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::broadcast, .root = root, .size = data.size()}};
  rank_ == root ? plan.inputs.push_back(data) : plan.outputs.push_back(data);
  return plan;
}

Plan Planner::all_reduce(Output data, DataType type, Reduction reduction) const {
  Plan plan = reduction_plan(CallKind::all_reduce, data.size(), type, reduction);
  plan.inputs = {data};
  plan.outputs = {data};
  return plan;
}

Plan Planner::reduce(Output data, DataType type, Reduction reduction, int root) const {
  check_rank(root, size_, "root");
  Plan plan = reduction_plan(CallKind::reduce, data.size(), type, reduction);
  plan.call.root = root;
  plan.inputs = {data};
  if (rank_ == root) plan.outputs = {data};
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
  plan.inputs = inputs;
  plan.outputs = {output};
  return plan;
}

Plan Planner::all_gather(Input input, const std::vector<Output>& outputs) const {
  check_blocks(outputs.size());
  check_apart({&input, 1}, outputs, 0, rank_);
  check_own_block(input, outputs[rank_]);
  Plan plan{.call = {.kind = CallKind::all_gather}, .inputs = {input}, .outputs = outputs};
  record_layout(plan.call, outputs);
  return plan;
}

Plan Planner::gather(Input input, const std::vector<Output>& outputs, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::gather, .root = root}, .inputs = {input}};
  if (rank_ != root) return plan;
  check_blocks(outputs.size());
  check_apart({&input, 1}, outputs, 0, rank_);
  check_own_block(input, outputs[rank_]);
  plan.outputs = outputs;
  return plan;
}

Plan Planner::scatter(const std::vector<Input>& inputs, Output output, int root) const {
  check_rank(root, size_, "root");
  Plan plan{.call = {.kind = CallKind::scatter, .root = root}, .outputs = {output}};
  if (rank_ != root) return plan;
  check_blocks(inputs.size());
  check_apart(inputs, {&output, 1}, rank_, 0);
  check_own_block(inputs[rank_], output);
  plan.inputs = inputs;
  return plan;
}

Plan Planner::all_to_all(const std::vector<Input>& inputs, const std::vector<Output>& outputs) const {
  check_blocks(inputs.size());
  check_blocks(outputs.size());
  check_apart(inputs, outputs, rank_, rank_);
  check_own_block(inputs[rank_], outputs[rank_]);
  return {.call = {.kind = CallKind::all_to_all}, .inputs = inputs, .outputs = outputs};
}

}  // namespace taketurns::collective
