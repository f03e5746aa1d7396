// What the data path's benchmarks share.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "side.h"
#include "taketurns/endpoint.h"

namespace taketurns::bench {

struct Options {
  Bytes size{1'000'000'000};
  Bytes message{64'000'000};
  Bytes ping{64};
  std::vector<int> mtus = {1500, 9000, 65'535};
  int rounds = 5;
  int threads = 8;
  int trips = 5000;
  int peers = 1000;
  bool polling_peers = false;
  std::string only;  ///< A regular expression for the names of the contenders to run.

  bool selects(const std::string& name) const;
};

void measure_throughput(const Options& options);
void measure_latency(const Options& options);
void measure_peers(const Options& options);
void measure_memory(const Options& options);

inline const Wait kWait = std::chrono::seconds(60);

inline Time now() { return std::chrono::steady_clock::now(); }
/// On loopback, with one key for the whole process.
EndpointOptions endpoint_options(int mtu);

/// Runs each job on a thread of its own, and waits for them. They take the allowed processors in order, from `first`.
void run_pinned(const std::vector<Side::Job>& jobs, size_t first = 0, size_t processors_each = 1);

/// Random bytes, and room for a copy of them. Sides share them.
class Burst {
 public:
  explicit Burst(Bytes size);

  /// One of `count` nearly equal parts.
  std::span<const std::byte> source(size_t part = 0, size_t count = 1) const;
  std::span<std::byte> target(size_t part = 0, size_t count = 1);
  /// Throws unless the target equals the source. Then clears it.
  void check_and_clear();

 private:
  size_t size_;
  std::shared_ptr<std::byte[]> source_;
  std::shared_ptr<std::byte[]> target_;
};

double quantile(std::vector<double> values, double fraction);
/// "MEDIAN [LEAST-MOST]".
std::string spread(const std::vector<double>& values, int decimals);

/// One way to carry a burst.
struct Carrier {
  void carry() const;

  std::string name;
  std::shared_ptr<Side> receiving;
  std::shared_ptr<Side> sending;
};

/// Runs the carriers in turn, after a round of warming up, and prints a row for each, with its ratio to the first.
void compare_rates(std::vector<Carrier> carriers, Burst& burst, const Options& options);

}  // namespace taketurns::bench
