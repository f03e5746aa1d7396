// Training jobs as programs, and the programs of the usual styles of training.
#pragma once

#include <variant>
#include <vector>

#include "taketurns/units.h"

namespace taketurns::training {

struct Compute {
  Duration time;
};

/// Computes until the clock next shows a multiple of the period, so the job cannot move out of another's way.
struct Beat {
  Duration period;
};

/// Starts a collective on the ring of all ranks. Collectives run in order, while the rank goes on with its program.
struct Collective {
  Bytes size;  ///< The size of the whole tensor.
  int passes;  ///< Around the ring: two for an all-reduce, and one for an all-gather or a reduce-scatter.
};

/// Transport::set_computing(). The styles say it where the PyTorch backend does, and a Wait says false.
struct Hint {
  bool is_computing = true;
};

/// Blocks until all collectives have finished, except for the newest `pending`.
struct Wait {
  size_t pending = 0;
  bool is_said = true;  ///< A wait on a lock is not.
};

enum class Neighbour : uint8_t { next, previous };

/// Does not block.
struct Send {
  Neighbour to;
  Bytes size;
};

/// Blocks until the neighbour's next Send has arrived.
struct Receive {
  Neighbour from;
};

using Step = std::variant<Compute, Beat, Collective, Hint, Wait, Send, Receive>;
/// One iteration of one rank.
using Program = std::vector<Step>;

struct Job {
  std::vector<Program> ranks;
  /// A rank hands the transport at most this much of a collective before some of it is acknowledged, as NCCL does.
  Bytes max_queued{1'000'000'000};
};

inline Collective all_reduce(Bytes size) { return {size, 2}; }
inline Collective all_gather(Bytes size) { return {size, 1}; }
inline Collective reduce_scatter(Bytes size) { return {size, 1}; }

/// Gradients that are all-reduced together.
struct Bucket {
  Duration compute;  ///< The computing before it is ready.
  Bytes size;
};

/// DistributedDataParallel all-reduces each bucket while it computes the next, and waits once.
inline Job data_parallel(const std::vector<Bucket>& buckets, int ranks = 2) {
  Program program;
  for (const Bucket& bucket : buckets)
    program.insert(program.end(), {Compute{bucket.compute}, Hint{}, all_reduce(bucket.size)});
  program.emplace_back(Wait{});
  return {std::vector(ranks, program)};
}

struct Model {
  int layers = 8;
  Duration forward;  ///< One layer's forward pass. Its backward pass takes twice as long.
  Bytes size;        ///< One layer's weights or activations, whichever the style sends.
  int ranks = 2;
  Duration optimizer{};  ///< Once in an iteration.
};

/// A hand-written loop, which ends the backward pass and then calls a blocking all-reduce for each layer.
inline Job layer_by_layer(const Model& model) {
  Program program{Compute{3 * model.layers * model.forward + model.optimizer}};
  for (int layer = 0; layer < model.layers; ++layer) program.insert(program.end(), {all_reduce(model.size), Wait{}});
  return {std::vector(model.ranks, program)};
}

/// FSDP gathers each layer's weights for both passes, and scatters its gradients. On a CPU each of these calls blocks.
inline Job fully_sharded(const Model& model) {
  const Compute bookkeeping{model.forward / 4};
  Program program;
  for (int layer = 0; layer < model.layers; ++layer)
    program.insert(program.end(), {all_gather(model.size), Wait{}, Compute{model.forward}});
  for (int layer = 0; layer < model.layers; ++layer) {
    program.insert(program.end(), {all_gather(model.size), Wait{}, Compute{2 * model.forward},
                                   reduce_scatter(model.size), Wait{}, bookkeeping});
  }
  program.emplace_back(Compute{model.optimizer});
  return {std::vector(model.ranks, program)};
}

/// On a GPU, FSDP gathers the next layer's weights while it computes, and waits for gradients only at the end.
inline Job prefetching(const Model& model) {
  Program program{all_gather(model.size)};
  for (int layer = 0; layer < model.layers; ++layer)
    program.insert(program.end(), {Wait{}, all_gather(model.size), Compute{model.forward}});
  for (int layer = 0; layer < model.layers; ++layer) {
    program.emplace_back(Wait{layer == 0 ? 0U : 1U});
    if (layer == 0) program.emplace_back(Hint{});
    if (layer + 1 < model.layers) program.emplace_back(all_gather(model.size));
    program.insert(program.end(), {Compute{2 * model.forward}, reduce_scatter(model.size)});
  }
  program.insert(program.end(), {Wait{}, Compute{model.optimizer}});
  return {std::vector(model.ranks, program)};
}

/// Tensor parallelism all-reduces each layer's activations, and later their gradients, and waits for each.
inline Job tensor_parallel(const Model& model) {
  Program program;
  for (const Duration time : {model.forward, 2 * model.forward}) {
    for (int layer = 0; layer < model.layers; ++layer)
      program.insert(program.end(), {Compute{time}, all_reduce(model.size), Wait{}});
  }
  program.emplace_back(Compute{model.optimizer});
  return {std::vector(model.ranks, program)};
}

/// Each rank is a stage with its share of the layers. Once the pipeline is full, it runs one forward pass and one
/// backward pass by turns (1F1B).
inline Job pipeline(const Model& model, int microbatches) {
  Job job;
  const Duration forward = model.forward * model.layers / model.ranks;
  for (int stage = 0; stage < model.ranks; ++stage) {
    Program& program = job.ranks.emplace_back();
    const bool is_first = stage == 0;
    const bool is_last = stage + 1 == model.ranks;
    const int ahead = std::min(model.ranks - 1 - stage, microbatches);
    for (int index = 0; index < microbatches + ahead; ++index) {
      if (index < microbatches) {
        if (!is_first) program.emplace_back(Receive{Neighbour::previous});
        program.emplace_back(Compute{forward});
        if (!is_last) program.emplace_back(Send{Neighbour::next, model.size});
      }
      if (index < ahead) continue;
      if (!is_last) program.emplace_back(Receive{Neighbour::next});
      program.emplace_back(Compute{2 * forward});
      if (!is_first) program.emplace_back(Send{Neighbour::previous, model.size});
    }
    program.emplace_back(Compute{model.optimizer});
  }
  return job;
}

}  // namespace taketurns::training
