// Status files of a job whose times are drawn from a seed, so that the truth is known.
#pragma once

#include <fmt/format.h>

#include <random>

#include "platform/meter.h"
#include "status/report.h"

namespace taketurns::status {

using namespace std::chrono_literals;

inline constexpr Duration kNow = 1'800'000'000s;
inline constexpr Time kSampled{1000s};

/// A ring with a rank on each host, which has computed and reduced until just now.
struct ModelledJob {
  std::string name = "job";
  int size = 4;
  double jitter = 0.02;
  int slow_rank = -1;  ///< It computes for a tenth longer.
  unsigned seed = 1;
  Duration history = 100s;
  Duration stopped_for{};

  std::vector<Snapshot> files() const {
    const uint64_t id = std::hash<std::string>()(name) >> 8;
    std::vector<Snapshot> all;
    for (int rank = 0; rank < size; ++rank) {
      const int next = (rank + 1) % size;
      const PeerActivity peer{.endpoint = id + next,
                              .address = fmt::format("10.0.0.{}:1", next),
                              .rank = next,
                              .recent = {.delivered = Bytes(100'000'000), .busy = 1s}};
      all.push_back({.process = {.job = name,
                                 .is_job_named = true,
                                 .rank = rank,
                                 .launched = size,
                                 .is_supervised = true,
                                 .host = fmt::format("h{}", rank)},
                     .started = kNow - 500s,
                     .written = kNow,
                     .endpoints = {{.id = id + rank,
                                    .address = fmt::format("10.0.0.{}:1", rank),
                                    .sampled = kSampled,
                                    .sampled_unix = kNow,
                                    .peers = {peer},
                                    .groups = {{.id = id, .rank = rank, .size = size, .called = 9, .finished = 9}}}}});
    }
    add_iterations(all);
    return all;
  }

 private:
  void add_iterations(std::vector<Snapshot>& all) const {
    std::mt19937 random(seed);
    std::normal_distribution<double> noise(1, jitter);
    std::vector<SegmentLog> logs(size);
    for (Time start = kSampled - history; start < kSampled - stopped_for - 500ms;) {
      Time last = start;
      for (int rank = 0; rank < size; ++rank) {
        const Time call = start + from_seconds((rank == slow_rank ? 0.22 : 0.2) * std::max(noise(random), 0.0));
        logs[rank].update(call, 1);
        last = std::max(last, call);
      }
      start = last + 30ms;
      for (SegmentLog& log : logs) log.update(start, -1);
    }
    for (int rank = 0; rank < size; ++rank) all[rank].endpoints[0].waiting = logs[rank].recent(kSampled);
  }
};

/// Makes a file as old as this.
inline void age(Snapshot& file, Duration by) {
  file.written -= by;
  file.endpoints[0].sampled -= by;
  file.endpoints[0].sampled_unix -= by;
}

/// Replaces the files by what a reader gets from their JSON. The report points into them.
inline Report read(std::vector<Snapshot>& files) {
  for (Snapshot& file : files) file = telemetry::parse_snapshot(telemetry::to_json(file));
  return analyze(files, kNow);
}

/// Such as "stuck: rank 1 on h1".
inline std::string verdict(std::vector<Snapshot> files) {
  const Report report = read(files);
  std::string text;
  for (size_t job = 0; job < report.jobs.size(); ++job) {
    for (const Finding& each : report.findings[job])
      text += fmt::format("{}: {}", to_string(each.kind), name_ranks(report.jobs[job], each.ranks));
  }
  return text;
}

}  // namespace taketurns::status
