// Turns each of PyTorch's calls into Group's.
#include <c10/util/hash.h>

#include "backend.h"

namespace taketurns::pytorch {
namespace {

using c10d::OpType;

template <class Item>
const Item& only(const std::vector<Item>& items) {
  TORCH_CHECK(items.size() == 1, "taketurns takes one tensor, or one list of them, for each call, and got ",
              items.size());
  return items[0];
}

void check_same_type(const at::Tensor& model, at::TensorList others) {
  for (const at::Tensor& other : others) {
    TORCH_CHECK(other.scalar_type() == model.scalar_type(),
                "taketurns needs one type for all the tensors of a call, and got ", model.scalar_type(), " and ",
                other.scalar_type());
  }
}

/// With no row counts, into equal blocks.
template <class Bytes>
std::vector<Bytes> split_rows(Bytes bytes, const at::Tensor& tensor, const std::vector<int64_t>& rows, int ranks) {
  TORCH_CHECK(tensor.dim() > 0, "taketurns cannot split a scalar among the ranks");
  c10d::checkSplitSizes(rows, tensor, ranks);
  if (rows.empty()) return split_evenly(bytes, ranks);
  const size_t row = tensor.size(0) == 0 ? 0 : bytes.size() / tensor.size(0);
  std::vector<Bytes> blocks;
  for (const int64_t count : rows) {
    TORCH_CHECK(count >= 0 && count * row <= bytes.size(), "a split size is negative or too large");
    blocks.push_back(bytes.first(count * row));
    bytes = bytes.subspan(count * row);
  }
  return blocks;
}

/// Dimensions of one say nothing of how the elements lie.
std::vector<int64_t> squeezed(std::vector<int64_t> shape) {
  std::erase(shape, 1);
  return shape;
}

/// Blocks may differ in size from rank to rank. One of the same size and another shape would be scrambled.
void check_same_shape(const at::Tensor& model, at::TensorList blocks) {
  check_same_type(model, blocks);
  for (const at::Tensor& block : blocks) {
    if (block.sizes() == model.sizes() || block.numel() != model.numel() || block.numel() == 0) continue;
    TORCH_CHECK(squeezed(block.sizes().vec()) == squeezed(model.sizes().vec()), "taketurns expected a tensor of shape ",
                model.sizes(), ", and got ", block.sizes());
  }
}

/// Columns side by side have the shape of stacked rows if there are as many rows as ranks.
bool is_joined_further_in(const at::Tensor& whole, const at::Tensor& block, int ranks) {
  if (ranks == 1 || whole.dim() != block.dim()) return false;
  for (int64_t dimension = 0, rows = 1; dimension < block.dim(); rows *= block.size(dimension++)) {
    std::vector<int64_t> joined = block.sizes().vec();
    joined[dimension] *= ranks;
    if (whole.sizes().equals(joined)) return rows > 1;
  }
  return false;
}

/// The whole must be flat, or hold the blocks stacked or joined along its first dimension.
void check_one_block_each(const at::Tensor& whole, const at::Tensor& block, int ranks) {
  check_same_type(whole, block);
  TORCH_CHECK(whole.numel() == block.numel() * ranks, "taketurns expected a tensor of ", ranks, " x ", block.numel(),
              " elements, and got ", whole.numel());
  std::vector<int64_t> part = squeezed(whole.sizes().vec());
  if (part.size() < 2 || whole.numel() == 0) return;
  part[0] = part[0] % ranks == 0 ? part[0] / ranks : 0;
  TORCH_CHECK(squeezed(part) == squeezed(block.sizes().vec()) && !is_joined_further_in(whole, block, ranks),
              "taketurns expected ", ranks, " tensors of shape ", block.sizes(),
              " stacked or joined along the first dimension, and got ", whole.sizes());
}

/// Appends a reduction to `calls`. The sum that stands for an average of integers shows neither that nor their type,
/// so an empty broadcast before it makes the ranks compare both. The group must then not refuse the sum.
std::vector<Operations::Call> reducing(const Buffers::Arithmetic& by, Operations::Call reduction,
                                       std::vector<Operations::Call> calls = {}) {
  if (by.averaged) {
    const ElementType type("average of " + std::string(to_string(*by.averaged)));
    calls.emplace_back([type](Group& group) { return group.broadcast({}, 0, type); });
  }
  calls.push_back(std::move(reduction));
  return calls;
}

int root_of(const auto& options) {
  TORCH_CHECK(std::in_range<int>(options.rootRank), "taketurns: the root is ", options.rootRank, ", which is no rank");
  return static_cast<int>(options.rootRank);
}

ElementType sizes_of(const Tensors& tensors) {
  std::string sizes;
  for (const at::Tensor& tensor : tensors) sizes += std::to_string(tensor.numel()) + ",";
  return ElementType("sizes #" + c10::sha1(sizes).str().substr(0, 17));
}

void check_pairs(const Tensors& outputs, const Tensors& inputs) {
  TORCH_CHECK(outputs.size() == inputs.size(), "taketurns got ", inputs.size(), " inputs for ", outputs.size(),
              " outputs");
}

}  // namespace

Backend::Result Backend::barrier(const c10d::BarrierOptions& options) {
  Buffers none;
  return start({OpType::BARRIER, "taketurns:barrier"}, none, terms_of(options),
               {[](Group& group) { return group.barrier(); }});
}

Backend::Result Backend::broadcast(Tensors& tensors, const c10d::BroadcastOptions& options) {
  Buffers buffers;
  const int root = root_of(options);
  const Output data = rank_ == root ? buffers.shown(only(tensors)) : buffers.written(only(tensors));
  return start({OpType::BROADCAST, "taketurns:broadcast"}, buffers, terms_of(options),
               {[=, type = type_of(tensors[0])](Group& group) { return group.broadcast(data, root, type); }});
}

Backend::Result Backend::allreduce(Tensors& tensors, const c10d::AllreduceOptions& options) {
  if (only(tensors).is_sparse()) return sum_sparse(tensors[0], options);
  return allreduce_coalesced(tensors, {options});
}

Backend::Result Backend::allreduce_coalesced(Tensors& tensors, const c10d::AllreduceCoalescedOptions& options) {
  TORCH_CHECK(!tensors.empty(), "taketurns:all_reduce needs at least one tensor");
  check_same_type(tensors[0], tensors);
  Buffers buffers;
  const Buffers::Arithmetic by = buffers.reduce_by(options.reduceOp, tensors[0], size_);
  const Output data = buffers.updated_together(tensors);
  std::vector<Call> calls = reducing(by, [=](Group& group) { return group.all_reduce(data, by.type, by.reduction); });
  // The sum sees only the total size. An empty broadcast makes the ranks compare how they cut it.
  if (tensors.size() > 1)
    calls.emplace_back([=, type = sizes_of(tensors)](Group& group) { return group.broadcast({}, 0, type); });
  return start({OpType::ALLREDUCE, "taketurns:all_reduce"}, buffers, terms_of(options), std::move(calls));
}

Backend::Result Backend::reduce(Tensors& tensors, const c10d::ReduceOptions& options) {
  Buffers buffers;
  const Buffers::Arithmetic by = buffers.reduce_by(options.reduceOp, only(tensors), size_);
  const int root = root_of(options);
  TORCH_CHECK(!by.averaged || (root >= 0 && root < size_), "taketurns: the root is ", root,
              ", but the group's ranks are 0 to ", size_ - 1);
  const Output data = rank_ == root ? buffers.updated(only(tensors)) : buffers.shown(only(tensors));
  return start({OpType::REDUCE, "taketurns:reduce"}, buffers, terms_of(options),
               reducing(by, [=](Group& group) { return group.reduce(data, by.type, by.reduction, root); }));
}

Backend::Result Backend::allgather(TensorLists& outputs, Tensors& inputs, const c10d::AllgatherOptions& options) {
  check_same_shape(only(inputs), only(outputs));
  Buffers buffers;
  const std::vector<Output> blocks = buffers.written(outputs[0]);
  const Input input = buffers.read(inputs[0]);
  return start({OpType::ALLGATHER, "taketurns:all_gather"}, buffers, terms_of(options),
               {[=, type = type_of(inputs[0])](Group& group) { return group.all_gather(input, blocks, type); }});
}

Backend::Result Backend::allgather_coalesced(TensorLists& outputs, Tensors& inputs,
                                             const c10d::AllgatherOptions& options) {
  for (const Tensors& of_rank : outputs) check_pairs(of_rank, inputs);
  Buffers buffers;
  std::vector<Call> calls;
  for (size_t index = 0; index < inputs.size(); ++index) {
    Tensors column;
    for (const Tensors& of_rank : outputs) column.push_back(of_rank[index]);
    check_same_shape(inputs[index], column);
    const std::vector<Output> blocks = buffers.written(column);
    calls.emplace_back([blocks, input = buffers.read(inputs[index]), type = type_of(inputs[index])](Group& group) {
      return group.all_gather(input, blocks, type);
    });
  }
  return start({OpType::ALLGATHER_COALESCED, "taketurns:all_gather"}, buffers, terms_of(options), std::move(calls));
}

Backend::Result Backend::_allgather_base(at::Tensor& output, at::Tensor& input, const c10d::AllgatherOptions& options) {
  Tensors outputs{output};
  Tensors inputs{input};
  return allgather_into_tensor_coalesced(outputs, inputs, options);
}

Backend::Result Backend::allgather_into_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                         const c10d::AllgatherOptions& options) {
  check_pairs(outputs, inputs);
  Buffers buffers;
  std::vector<Call> calls;
  for (size_t index = 0; index < inputs.size(); ++index) {
    check_one_block_each(outputs[index], inputs[index], size_);
    const std::vector<Output> blocks = split_evenly(buffers.written(outputs[index]), size_);
    const Input input = buffers.read(inputs[index], blocks[rank_].data());
    calls.emplace_back(
        [=, type = type_of(inputs[index])](Group& group) { return group.all_gather(input, blocks, type); });
  }
  return start({OpType::_ALLGATHER_BASE, "taketurns:all_gather"}, buffers, terms_of(options), std::move(calls));
}

Backend::Result Backend::gather(TensorLists& outputs, Tensors& inputs, const c10d::GatherOptions& options) {
  const int root = root_of(options);
  const Tensors& targets = rank_ == root ? only(outputs) : Tensors();
  check_same_shape(only(inputs), targets);
  Buffers buffers;
  const std::vector<Output> blocks = buffers.written(targets);
  const Input input = buffers.read(inputs[0]);
  return start({OpType::GATHER, "taketurns:gather"}, buffers, terms_of(options),
               {[=, type = type_of(inputs[0])](Group& group) { return group.gather(input, blocks, root, type); }});
}

Backend::Result Backend::scatter(Tensors& outputs, TensorLists& inputs, const c10d::ScatterOptions& options) {
  const int root = root_of(options);
  const Tensors& sources = rank_ == root ? only(inputs) : Tensors();
  check_same_shape(only(outputs), sources);
  Buffers buffers;
  const Output output = buffers.written(outputs[0]);
  const std::vector<Input> blocks = buffers.read(sources);
  return start({OpType::SCATTER, "taketurns:scatter"}, buffers, terms_of(options),
               {[=, type = type_of(outputs[0])](Group& group) { return group.scatter(blocks, output, root, type); }});
}

Backend::Result Backend::reduce_scatter(Tensors& outputs, TensorLists& inputs,
                                        const c10d::ReduceScatterOptions& options) {
  check_same_shape(only(outputs), only(inputs));
  Buffers buffers;
  const Buffers::Arithmetic by = buffers.reduce_by(options.reduceOp, only(outputs), size_);
  const Output output = buffers.written(outputs[0]);
  const std::vector<Input> blocks = buffers.read(inputs[0]);
  TORCH_CHECK(!by.averaged || (std::ssize(blocks) == size_ && blocks[rank_].size() == output.size()),
              "taketurns needs one block for each of ", size_,
              " ranks, and this rank's must be as large as its output");
  return start({OpType::REDUCE_SCATTER, "taketurns:reduce_scatter"}, buffers, terms_of(options),
               reducing(by, [=](Group& group) { return group.reduce_scatter(blocks, output, by.type, by.reduction); }));
}

Backend::Result Backend::_reduce_scatter_base(at::Tensor& output, at::Tensor& input,
                                              const c10d::ReduceScatterOptions& options) {
  Tensors outputs{output};
  Tensors inputs{input};
  return reduce_scatter_tensor_coalesced(outputs, inputs, options);
}

Backend::Result Backend::reduce_scatter_tensor_coalesced(Tensors& outputs, Tensors& inputs,
                                                         const c10d::ReduceScatterOptions& options) {
  check_pairs(outputs, inputs);
  Buffers buffers;
  std::vector<Call> calls;
  for (size_t index = 0; index < inputs.size(); ++index) {
    check_one_block_each(inputs[index], outputs[index], size_);
    const Buffers::Arithmetic by = buffers.reduce_by(options.reduceOp, outputs[index], size_);
    const Output output = buffers.written(outputs[index]);
    const Input input = buffers.read(inputs[index], output.data(), rank_ * output.size());
    const auto call = [=, blocks = split_evenly(input, size_)](Group& group) {
      return group.reduce_scatter(blocks, output, by.type, by.reduction);
    };
    calls = reducing(by, call, std::move(calls));
  }
  return start({OpType::_REDUCE_SCATTER_BASE, "taketurns:reduce_scatter"}, buffers, terms_of(options),
               std::move(calls));
}

Backend::Result Backend::alltoall_base(at::Tensor& output, at::Tensor& input, std::vector<int64_t>& output_rows,
                                       std::vector<int64_t>& input_rows, const c10d::AllToAllOptions& options) {
  check_same_type(output, input);
  Buffers buffers;
  const std::vector<Output> incoming = split_rows(buffers.written(output), output, output_rows, size_);
  const std::vector<Input> outgoing = split_rows(buffers.read(input), input, input_rows, size_);
  return start({OpType::ALLTOALL_BASE, "taketurns:all_to_all"}, buffers, terms_of(options),
               {[=, type = type_of(input)](Group& group) { return group.all_to_all(outgoing, incoming, type); }});
}

Backend::Result Backend::alltoall(Tensors& outputs, Tensors& inputs, const c10d::AllToAllOptions& options) {
  check_pairs(outputs, inputs);
  TORCH_CHECK(!inputs.empty(), "taketurns:all_to_all needs at least one tensor");
  check_same_type(inputs[0], inputs);
  check_same_type(inputs[0], outputs);
  if (rank_ < std::ssize(inputs)) check_same_shape(inputs[rank_], outputs[rank_]);
  Buffers buffers;
  const std::vector<Output> incoming = buffers.written(outputs);
  const std::vector<Input> outgoing = buffers.read(inputs);
  return start({OpType::ALLTOALL, "taketurns:all_to_all"}, buffers, terms_of(options),
               {[=, type = type_of(inputs[0])](Group& group) { return group.all_to_all(outgoing, incoming, type); }});
}

Backend::Result Backend::send(Tensors& tensors, int destination, int tag) {
  before_a_call(id(), getBackendName(), Envelope(true, destination, tag));
  Buffers buffers;
  const Input data = buffers.shown(only(tensors));
  return start({OpType::SEND, "taketurns:send"}, buffers, {},
               {[=, type = type_of(tensors[0])](Group& group) { return group.send(data, destination, tag, type); }});
}

Backend::Result Backend::recv(Tensors& tensors, int source, int tag) {
  TORCH_CHECK(source != Group::kAnySource, "taketurns: the source is -1, which is no rank; pass None for any source");
  return receive(tensors, source, tag);
}

Backend::Result Backend::receive(Tensors& tensors, int source, int tag) {
  before_a_call(id(), getBackendName(), Envelope(false, source, tag));
  Buffers buffers;
  const Output data = buffers.written(only(tensors));
  const OpType type = source == Group::kAnySource ? OpType::RECVANYSOURCE : OpType::RECV;
  return start({type, "taketurns:recv"}, buffers, {},
               {[=, type = type_of(tensors[0])](Group& group) { return group.receive(data, source, tag, type); }});
}

}  // namespace taketurns::pytorch
