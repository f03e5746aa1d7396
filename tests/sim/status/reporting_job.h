// A training job in virtual time, whose ranks keep status files as real processes do.
#pragma once

#include <fmt/format.h>

#include "collective/simulated_job.h"
#include "status/report.h"

namespace taketurns::status {

using namespace std::chrono_literals;

class ReportingJob : public collective::SimulatedJob {
 public:
  /// What a rank does in place of its next step.
  using Detour = std::function<void(collective::Communicator&)>;

  ReportingJob(uint64_t seed, int size, Duration compute, size_t count)
      : SimulatedJob(size, seed, {.timeout = kLongTimeout}),
        detours(size),
        compute_(compute),
        random_(Random(seed).branch("steps")),
        files_(size),
        steps_(size) {
    name_groups("job");
    for (int rank = 0; rank < size; ++rank) {
      data[rank] = Numbers(count);
      files_[rank].process = {.job = fmt::format("job{}", seed),
                              .is_job_named = true,
                              .rank = rank,
                              .launched = size,
                              .is_supervised = true,
                              .host = fmt::format("h{}", rank)};
      files_[rank].started = unix_now();
      hosts[rank].run(
          [=, this] { core(rank).start_meter([=, this] { after(kTimeToWrite, [=, this] { write(rank); }); }); });
      regroup(rank);
      keep_writing(rank);
      compute_and_call(rank);
    }
  }

  Duration unix_now() const { return 1'800'000'000s + now().time_since_epoch(); }
  std::vector<Snapshot> files() const {
    std::vector<Snapshot> read;
    read.reserve(files_.size());
    for (const Snapshot& file : files_) read.push_back(telemetry::parse_snapshot(telemetry::to_json(file)));
    return read;
  }
  const Snapshot& file(int rank) const { return files_[rank]; }

  /// From their next files on, the ranks say that they share a host.
  void share_a_host(int one, int other) { files_[other].process.host = files_[one].process.host; }

  /// Each rank sends the next so many small messages, and another thread there is always waiting for one.
  void start_heartbeats(Duration interval, int count) {
    for (int rank = 0; rank < size(); ++rank) {
      listen(rank);
      for (int beat = 1; beat <= count; ++beat) {
        after(beat * interval, [=, this] {
          hosts[rank].run([=, this] {
            process(rank).communicator->send(bytes(heartbeat_), (rank + 1) % size(), kHeartbeatTag, {}, completion());
          });
        });
      }
    }
  }

  void exit_with_error(int rank) {
    files_[rank].has_ended = true;
    files_[rank].exit_code = 1;
    write(rank);
    close(rank);
  }

  /// `then` follows a success.
  collective::Completion completion(const std::function<void()>& then = [] {}) {
    return {kLongTimeout, [=](const std::optional<Error>& error, int) { error ? void() : then(); },
            [this, posted = now()] { return collective::Attention{now() - posted}; }};
  }

  std::vector<Detour> detours;

 private:
  static constexpr Duration kLongTimeout = 600s;
  static constexpr Duration kTimeToWrite = 2ms;
  static constexpr int kHeartbeatTag = 7;

  Core& core(int rank) { return process(rank).environment.transport; }

  void listen(int rank) {
    hosts[rank].run([=, this] {
      process(rank).communicator->receive(bytes(heartbeat_), (rank + size() - 1) % size(), kHeartbeatTag, {},
                                          completion([=, this] { after(1ms, [=, this] { listen(rank); }); }));
    });
  }

  void write(int rank) {
    hosts[rank].run([=, this] {
      EndpointActivity activity = core(rank).activity();
      activity.address = to_string(hosts[rank].address());
      files_[rank].written = activity.sampled_unix = unix_now();
      files_[rank].endpoints = {std::move(activity)};
    });
  }

  void keep_writing(int rank) {
    after(telemetry::kInterval + random_.up_to(100ms), [=, this] {
      write(rank);
      keep_writing(rank);
    });
  }

  void compute_and_call(int rank) {
    after(compute_ + random_.up_to(compute_ / 100), [=, this] { hosts[rank].run([=, this] { call(rank); }); });
  }

  int detour_step() {
    if (!detour_step_) detour_step_ = std::ranges::max(steps_);
    return *detour_step_;
  }

  void call(int rank) {
    collective::Communicator& group = *process(rank).communicator;
    // A detour waits for a step that no rank has begun, so that all who take one do so in the same step.
    if (detours[rank] && steps_[rank] == detour_step()) return detours[rank](group);
    ++steps_[rank];
    group.submit(planner(rank).all_reduce(bytes(data[rank]), DataType::int32, Reduction::sum),
                 completion([=, this] { compute_and_call(rank); }));
  }

  const Duration compute_;
  Random random_;
  std::vector<Snapshot> files_;
  std::vector<int> steps_;
  Numbers heartbeat_{0};
  std::optional<int> detour_step_;
};

}  // namespace taketurns::status
