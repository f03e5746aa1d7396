// Runs one group of real processes, with a network namespace for each host, and prints what each step costs.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>

#include "kernel/network_namespace.h"
#include "taketurns/group.h"
#include "util/shared_array.h"

namespace taketurns {
namespace {

struct Job {
  int ranks = 4;
  int per_host = 1;
  int calls = 3;
  double silence = 60;
  std::vector<std::string> steps;
  Key key = Key::generate();
};

double seconds(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

/// What this host has sent so far. A batch counts as one.
double packets_sent() {
  constexpr int kColumn = 10;
  std::ifstream file("/proc/self/net/dev");
  std::string word;
  while (file >> word && word != "eth0:") {
  }
  for (int column = 0; column < kColumn; ++column) file >> word;
  return std::stod(word);
}

std::string subnet_of(int host) { return fmt::format("10.{}.{}", 78 + host / 256, host % 256); }

/// How the ranks meet and add up their figures, outside the group.
class Board {
 public:
  explicit Board(int ranks) : barrier_(1), figures_(ranks) {
    pthread_barrierattr_t between_processes;
    pthread_barrierattr_init(&between_processes);
    pthread_barrierattr_setpshared(&between_processes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(barrier_.data(), &between_processes, ranks);
  }

  std::vector<double> gather(int rank, double figure) {
    figures_[rank] = figure;
    pthread_barrier_wait(barrier_.data());
    std::vector<double> all(figures_.begin(), figures_.end());
    pthread_barrier_wait(barrier_.data());
    return all;
  }

 private:
  SharedArray<pthread_barrier_t> barrier_;
  SharedArray<double> figures_;
};

class Rank {
 public:
  Rank(const Job& job, int rank, Board& board, Board& survivors)
      : job_(job), rank_(rank), board_(&board), survivors_(survivors) {}

  void run() {
    time("join", 1, [this] { join(); });
    time("first barrier", 1, [this] { group_->barrier().wait(); });
    for (const std::string& step : job_.steps) {
      const size_t colon = step.find(':');
      const std::string kind = step.substr(0, colon);
      const double amount = colon == std::string::npos ? 0 : std::stod(step.substr(colon + 1));
      if (kind == "kill") return see_a_death();
      if (kind == "shrink") return go_on_after_a_death();
      kind == "idle" ? idle(amount) : repeat(step, kind, static_cast<size_t>(amount));
    }
  }

 private:
  double mean(double figure) {
    const std::vector<double> all = board_->gather(rank_, figure);
    return std::reduce(all.begin(), all.end()) / static_cast<double>(all.size());
  }

  double packets_since(double packets) { return (mean(packets_sent()) - packets) / job_.per_host; }

  void print(const std::string& line) const {
    if (rank_ == 0) fmt::print("{}\n", line);
    std::fflush(stdout);
  }

  void time(const std::string& step, int calls, const std::function<void()>& action) {
    const double packets = mean(packets_sent());
    const double began = seconds();
    const double cpu_began = seconds(CLOCK_PROCESS_CPUTIME_ID);
    for (int call = 0; call < calls; ++call) action();
    const double ended = seconds();
    const double cpu = mean(seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_began);
    const double first = std::ranges::min(board_->gather(rank_, began));
    const double last = std::ranges::max(board_->gather(rank_, ended));
    print(fmt::format("{}: {:.3f} ms; a rank: {:.3f} ms of CPU, {:.1f} packets", step, 1e3 * (last - first) / calls,
                      1e3 * cpu / calls, packets_since(packets) / calls));
  }

  /// No message passes before all ranks have joined.
  void join() {
    GroupOptions options{.rank = rank_, .silence = from_seconds(job_.silence)};
    for (int rank = 0; rank < job_.ranks; ++rank) {
      options.members.push_back(
          Address::resolve(fmt::format("{}.2:{}", subnet_of(rank / job_.per_host), 7000 + rank % job_.per_host)));
    }
    GroupEndpointOptions place{{.listen = options.members[rank_], .key = job_.key}};
    place.local_processes = job_.ranks;
    group_ = std::make_unique<Group>(GroupEndpoint(place), options);
    pass_round({}, {});
  }

  void pass_round(Input input, Output output) {
    const Operation sent = group_->send(input, (rank_ + 1) % job_.ranks, 0);
    group_->receive(output, (rank_ + job_.ranks - 1) % job_.ranks, 0).wait();
    sent.wait();
  }

  void idle(double length) {
    const double packets = mean(packets_sent());
    const double began = seconds(CLOCK_PROCESS_CPUTIME_ID);
    std::this_thread::sleep_for(from_seconds(length));
    const double part = mean((seconds(CLOCK_PROCESS_CPUTIME_ID) - began) / length);
    const auto descriptors = std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
    print(fmt::format("idle; a rank: {:.3f}% of a core, {:.0f} packets/s, {:.0f} descriptors", 100 * part,
                      packets_since(packets) / length, mean(static_cast<double>(descriptors))));
  }

  /// Filling and checking the numbers is part of the time.
  void repeat(const std::string& step, const std::string& kind, size_t bytes) {
    const auto ranks = static_cast<uint32_t>(job_.ranks);
    const size_t block = bytes / sizeof(uint32_t) / ranks;
    std::vector<uint32_t> own(block * ranks);
    std::vector<uint32_t> other(own.size());
    const Output input = std::as_writable_bytes(std::span(own));
    const Output output = std::as_writable_bytes(std::span(other));
    uint32_t round = 0;
    const auto check = [&](const std::vector<uint32_t>& result, auto expected) {
      for (size_t index = 0; index < result.size(); ++index) {
        if (result[index] != static_cast<uint32_t>(expected(index)))
          throw std::runtime_error(step + " gave a wrong answer");
      }
    };
    const auto call = [&] {
      std::iota(own.begin(), own.end(), ++round + rank_);
      if (kind == "barrier") {
        group_->barrier().wait();
      } else if (kind == "all_reduce") {
        group_->all_reduce(input, DataType::uint32).wait();
        check(own, [&](size_t index) { return (round + index) * ranks + ranks * (ranks - 1) / 2; });
      } else if (kind == "broadcast") {
        group_->broadcast(input, 0).wait();
        check(own, [&](size_t index) { return round + index; });
      } else if (kind == "all_to_all") {
        group_->all_to_all(split_evenly(Input(input), job_.ranks), split_evenly(output, job_.ranks)).wait();
        check(other, [&](size_t index) { return round + index / block + rank_ * block + index % block; });
      } else if (kind == "send") {
        pass_round(input, output);
        check(other, [&](size_t index) { return round + index + (rank_ + ranks - 1) % ranks; });
      } else {
        throw std::invalid_argument("there is no step " + kind);
      }
    };
    time("first " + step, 1, call);
    time(step, job_.calls, call);
  }

  void see_a_death() {
    const int victim = job_.ranks - 1;
    mean(0);
    if (rank_ == victim) std::_Exit(0);
    board_ = &survivors_;
    time("kill", 1, [&] {
      const Operation barrier = group_->barrier();
      barrier.wait_for(kForever);
      const Error error = barrier.error().value();
      if (!std::ranges::equal(error.failed_ranks(), std::array{victim})) throw Error(error);
    });
  }

  /// Rank 0 dies, and the others take the numbers that they will have.
  void go_on_after_a_death() {
    mean(0);
    if (rank_-- == 0) std::_Exit(0);
    board_ = &survivors_;
    const auto shrink = [&] {
      *group_ = group_->shrink();
      std::array sum{1};
      group_->all_reduce(std::as_writable_bytes(std::span(sum)), DataType::int32).wait();
      if (group_->rank() != rank_ || sum[0] != job_.ranks - 1)
        throw std::runtime_error("shrinking gave a wrong answer");
    };
    time("kill, shrink and sum", 1, [&] {
      group_->barrier().wait_for(kForever);
      shrink();
    });
    time("shrink and sum", job_.calls, shrink);
  }

  const Job& job_;
  int rank_;
  Board* board_;
  Board& survivors_;
  std::unique_ptr<Group> group_;
};

void enter_new_host(const kernel::NetworkNamespace& router, int host) {
  const kernel::NetworkNamespace own;
  const std::string subnet = subnet_of(host);
  router.run_batch("ip", fmt::format("link add port{0} mtu 9000 type veth peer name eth0 mtu 9000 netns {1}\n"
                                     "address add {2}.1/24 dev port{0}\nlink set port{0} up\n",
                                     host, own.path(), subnet));
  own.run_batch("ip", fmt::format("address add {0}.2/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
                                  "route add default via {0}.1\n",
                                  subnet));
}

int run(int argc, char** argv) {
  Job job;
  CLI::App app("Times the steps of one group of real processes on this machine, and checks every answer.");
  app.add_option("steps", job.steps,
                 "barrier, all_reduce:BYTES, all_to_all:BYTES, broadcast:BYTES, send:BYTES, idle:SECONDS, and lastly "
                 "kill or shrink");
  app.add_option("--ranks", job.ranks)->check(CLI::Range(2, 16'384));
  app.add_option("--per-host", job.per_host)->check(CLI::PositiveNumber);
  app.add_option("--calls", job.calls, "How often each call is repeated")->check(CLI::PositiveNumber);
  app.add_option("--silence", job.silence, "In seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  Board board(job.ranks);
  Board survivors(job.ranks - 1);
  const kernel::NetworkNamespace router;
  router.set("ipv4/ip_forward", "1");
  for (int index = 0; index < job.ranks; ++index) {
    if (index % job.per_host == 0) enter_new_host(router, index / job.per_host);
    if (checked(::fork(), "cannot fork") != 0) continue;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    Rank rank(job, index, board, survivors);
    rank.run();
    std::_Exit(0);
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  return 0;
}

}  // namespace
}  // namespace taketurns

int main(int argc, char** argv) try { return taketurns::run(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
