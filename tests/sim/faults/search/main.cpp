#include <CLI/CLI.hpp>

#include <atomic>
#include <mutex>
#include <thread>

#include "faults/search/trial.h"

int main(int argc, char** argv) {
  using namespace taketurns::faults;
  uint64_t first = 0;
  uint64_t count = 2000;
  unsigned threads = std::thread::hardware_concurrency();
  bool traced = false;
  NicFaults nics = NicFaults::none;
  CLI::App program("Plays random faults against the transport in virtual time, and checks its promises.");
  program.add_option("--seed", first, "The first seed");
  program.add_option("--count", count, "How many seeds");
  program.add_option("--threads", threads);
  program.add_flag("--trace", traced, "Play one seed, and print all that happens");
  program.add_flag_callback(
      "--nics", [&] { nics = NicFaults::outages; }, "Give the nodes several NICs, which fail too");
  program.add_flag_callback(
      "--all-nic-faults", [&] { nics = NicFaults::all; }, "As --nics, with partial faults too");
  CLI11_PARSE(program, argc, argv);
  if (traced) count = 1;

  std::atomic<uint64_t> next = first;
  std::mutex mutex;
  Counts counts;
  uint64_t violations = 0;
  const auto search = [&] {
    for (uint64_t seed = next++; seed < first + count; seed = next++) {
      const TrialResult result = run_trial(seed, traced, nics);
      const std::lock_guard lock(mutex);
      for (const auto& [situation, times] : result.counts) counts[situation] += times;
      if (result.violation.empty()) continue;
      ++violations;
      fmt::print("seed {}: {}\n", seed, result.violation);
    }
  };
  {
    std::vector<std::jthread> searchers;
    searchers.reserve(threads);
    for (unsigned i = 0; i < threads; ++i) searchers.emplace_back(search);
  }
  for (const auto& [situation, times] : counts) fmt::print("{:10} {}\n", times, situation);
  fmt::print("{} of {} seeds broke a promise\n", violations, count);
  return violations == 0 ? 0 : 1;
}
