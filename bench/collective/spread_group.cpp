// Runs this machine's ranks of one group that spans many. The group times its calls, and then outlives lost machines.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <numeric>

#include "os/descriptor.h"
#include "taketurns/group.h"

namespace taketurns {
namespace {

struct Job {
  std::vector<std::string> hosts;
  int host = 0;
  int per_host = 8;
  int port = 7000;
  std::vector<size_t> sizes{4'000, 4'000'000, 25'000'000};
  int calls = 5;
  double silence = 60;
  int losses = 0;
  size_t load = 4'000'000;
};

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

Group join(const Job& job, int rank) {
  GroupOptions options{.rank = rank, .silence = from_seconds(job.silence)};
  for (const std::string& host : job.hosts) {
    for (int place = 0; place < job.per_host; ++place)
      options.members.push_back(Address::resolve(fmt::format("{}:{}", host, job.port + place)));
  }
  GroupEndpointOptions place{{.listen = options.members[rank], .key = find_user_key().key}};
  place.local_processes = job.per_host;
  return {GroupEndpoint(place), options};
}

class Rank {
 public:
  Rank(const Job& job, int rank) : job_(job), group_(join(job, rank)), first_ranks_(group_.size()) {
    std::iota(first_ranks_.begin(), first_ranks_.end(), 0U);
  }

  void run() {
    group_.barrier().wait();
    report("join and barrier", now() - started_);
    for (const size_t size : job_.sizes) {
      for (int call = 0; call < job_.calls; ++call) {
        fill(size);
        group_.barrier().wait();
        const double began = now();
        add().wait();
        report(fmt::format("all_reduce:{}", size), now() - began);
        check();
      }
    }
    if (job_.losses > 0) report("waiting for losses, since the start", now() - started_);
    while (group_.size() > (std::ssize(job_.hosts) - job_.losses) * job_.per_host) step_or_shrink();
  }

 private:
  void fill(size_t size) {
    data_.resize(size / sizeof(uint32_t));
    std::iota(data_.begin(), data_.end(), steps_ + first_ranks_[group_.rank()]);
  }

  Operation add() { return group_.all_reduce(std::as_writable_bytes(std::span(data_)), DataType::uint32); }

  /// The sum also shows whether all ranks have applied as many steps, and agree on the members.
  void check() {
    const uint32_t of_ranks = std::reduce(first_ranks_.begin(), first_ranks_.end());
    for (size_t index = 0; index < data_.size(); ++index) {
      if (data_[index] != static_cast<uint32_t>((steps_ + index) * first_ranks_.size() + of_ranks))
        throw std::runtime_error(fmt::format("step {} gave a wrong answer", steps_));
    }
    ++steps_;
  }

  void step_or_shrink() {
    fill(job_.load);
    const double began = now();
    const Operation step = add();
    step.wait_for(kForever);
    if (!step.error()) return check();
    const double failed = now();
    if (group_.rank() == 0) fmt::print("step {}: {}\n", steps_, step.error()->what());
    group_ = group_.shrink();
    if (step.took_effect()) check();
    std::vector<uint32_t> survivors;
    for (const int rank : group_.change().previous_ranks) survivors.push_back(first_ranks_[rank]);
    first_ranks_ = std::move(survivors);
    fill(sizeof(uint32_t));
    add().wait();
    check();
    report("from the error to the next generation's first sum", now() - failed);
    report("from the failed step's start to its error", failed - began);
  }

  void report(const std::string& what, double seconds) {
    std::array ends{-seconds, seconds};
    group_.all_reduce(std::as_writable_bytes(std::span(ends)), DataType::float64, Reduction::max).wait();
    if (group_.rank() == 0)
      fmt::print("{} ranks, {}: {:.1f} to {:.1f} ms\n", group_.size(), what, -1e3 * ends[0], 1e3 * ends[1]);
    std::fflush(stdout);
  }

  const Job& job_;
  double started_ = now();
  std::vector<uint32_t> data_;
  Group group_;
  std::vector<uint32_t> first_ranks_;
  uint32_t steps_ = 0;
};

int run(int argc, char** argv) {
  Job job;
  CLI::App app(
      "Start this once on each machine. It checks every sum, and prints the least and the most time that a rank took. "
      "The least time of the join is that of the rank which started last.");
  app.add_option("hosts", job.hosts, "The machines' names, in the same order on all")->required();
  app.add_option("--host", job.host, "This machine's place among them")->required()->check(CLI::NonNegativeNumber);
  app.add_option("--per-host", job.per_host, "Ranks on each machine")->check(CLI::PositiveNumber);
  app.add_option("--port", job.port, "The first rank's port on each machine");
  app.add_option("--sizes", job.sizes, "Of the timed all-reduces, in bytes")->delimiter(',')->allow_extra_args(false);
  app.add_option("--calls", job.calls, "How often each size is timed");
  app.add_option("--silence", job.silence, "In seconds")->check(CLI::PositiveNumber);
  app.add_option("--losses", job.losses, "Then go on reducing until you have stopped or cut off so many machines");
  app.add_option("--load", job.load, "The size of those all-reduces");
  CLI11_PARSE(app, argc, argv);
  if (job.host >= std::ssize(job.hosts)) throw std::invalid_argument("--host is beyond the list of machines");

  for (int place = 0; place < job.per_host; ++place) {
    if (checked(::fork(), "cannot fork") != 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    Rank(job, job.host * job.per_host + place).run();
    return 0;
  }
  bool failed = false;
  for (int status = 0; ::wait(&status) > 0;) failed |= status != 0;
  return failed ? 1 : 0;
}

}  // namespace
}  // namespace taketurns

int main(int argc, char** argv) try { return taketurns::run(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
