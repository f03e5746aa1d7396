// The clusters that the training tests and the training benchmark play. Most ask for 80% to 110% of their link.
#pragma once

#include <map>
#include <string>

#include "training/simulated_training.h"

namespace taketurns::training {

inline Bytes megabytes(double count) { return Bytes(1'000'000) * count; }
inline Rate gbit(double rate) { return Rate::bits_per_second(rate * 1e9); }

/// Each bucket is milliseconds of computing, and then megabytes.
inline Job job(std::initializer_list<std::pair<double, double>> buckets, int ranks = 2) {
  std::vector<Bucket> all;
  for (const auto& [compute, size] : buckets) all.push_back({from_seconds(compute / 1e3), megabytes(size)});
  return data_parallel(all, ranks);
}

inline Job without_hints(Job job) {
  for (Program& program : job.ranks) std::erase_if(program, [](Step& step) { return holds_alternative<Hint>(step); });
  return job;
}

inline Job through_nccl(Job job) {
  job.max_queued = megabytes(1);
  return without_hints(job);
}

inline std::map<std::string, Cluster> clusters() {
  using namespace std::chrono_literals;
  const Job example = job({{64, 2.1}, {81, 14.7}});
  const Job slower = job({{82, 2.1}, {112, 14.7}});
  const Model small{.forward = 8ms, .size = megabytes(0.75)};
  const Model large{.layers = 6, .forward = 30ms, .size = megabytes(4), .optimizer = 80ms};
  const Model wide{.layers = 6, .forward = 20ms, .size = megabytes(1.6), .ranks = 4, .optimizer = 10ms};
  const Job ddp = job({{134, 1.24}, {187, 8.68}});
  std::vector<Bucket> layers(8, {27ms, megabytes(1.24)});
  layers[0].compute = 134ms;
  return {
      {"example", {std::vector(4, example), gbit(3)}},
      {"ddp", {.jobs = std::vector(4, ddp), .link = gbit(1), .jitter = {0, 0.015}}},
      {"buckets", {.jobs = std::vector(4, data_parallel(layers)), .link = gbit(1), .jitter = {0, 0.015}}},
      {"ddp-no-hints", {.jobs = std::vector(4, without_hints(ddp)), .link = gbit(1), .jitter = {0, 0.015}}},
      {"long-bursts",
       {.jobs = std::vector(4, job({{430, 2.8}, {400, 27.5}})), .link = gbit(1), .jitter = {.step = 0.005}}},
      {"longer-bursts", {.jobs = std::vector(3, job({{2000, 20}})), .link = gbit(0.2), .jitter = {.step = 0.005}}},
      {"slower", {std::vector(4, slower), gbit(3)}},
      {"jittery", {.jobs = std::vector(4, slower), .link = gbit(3), .jitter = {.step = 0, .iteration = 0.1}}},
      {"jittery-one-bucket",
       {.jobs = std::vector(4, job({{194, 14.7}})), .link = gbit(3), .jitter = {.step = 0, .iteration = 0.1}}},
      {"long-backward", {std::vector(4, job({{50, 2.1}, {120, 14.7}})), gbit(3)}},
      {"one-bucket", {std::vector(4, job({{160, 16.8}})), gbit(3)}},
      {"five-buckets", {std::vector(3, job({{80, 1}, {25, 5}, {25, 5}, {25, 5}, {25, 8}})), gbit(2.8)}},
      {"heavy-tail", {std::vector(3, job({{150, 1}, {40, 6}, {40, 6}, {20, 20}})), gbit(2.8)}},
      {"two-jobs", {std::vector(2, job({{100, 1}, {100, 15}})), gbit(0.7)}},
      {"six-jobs", {std::vector(6, job({{60, 1}, {70, 22}})), gbit(8)}},
      {"four-ranks", {std::vector(3, job({{70, 2}, {90, 12}}, 4)), gbit(2.5)}},
      {"unlike", {{example, slower, job({{50, 1}, {40, 7}}), job({{200, 1}, {100, 10}, {60, 20}})}, gbit(3)}},
      {"nccl-buckets", {std::vector(4, through_nccl(job({{125, 2.1}, {42, 2.1}, {42, 2.1}, {42, 2.1}}))), gbit(1)}},
      {"by-layer", {std::vector(4, layer_by_layer(small)), gbit(1)}},
      {"fsdp", {std::vector(4, fully_sharded(small)), gbit(1)}},
      {"fsdp-large", {std::vector(4, fully_sharded(large)), gbit(1.3)}},
      {"fsdp-wide", {std::vector(4, fully_sharded(wide)), gbit(1.3)}},
      {"fsdp-prefetch", {std::vector(4, prefetching(large)), gbit(1.8)}},
      {"fsdp-nccl", {std::vector(4, through_nccl(prefetching(large))), gbit(1.8)}},
      {"tensor", {std::vector(4, tensor_parallel(wide)), gbit(2)}},
      {"tensor-nccl", {std::vector(4, through_nccl(tensor_parallel(large))), gbit(2)}},
      {"pipeline", {std::vector(4, pipeline({.forward = 2ms, .size = megabytes(1)}, 16)), gbit(1.1)}},
      {"short-pipeline", {std::vector(4, pipeline({.forward = 4ms, .size = megabytes(2)}, 4)), gbit(1)}},
      {"ddp-beside-fsdp", {{slower, slower, fully_sharded(small), fully_sharded(small)}, gbit(2)}},
  };
}

}  // namespace taketurns::training
