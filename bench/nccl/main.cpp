// One job on two hosts behind a plugin's table. In each iteration its ranks compute, and then each exchanges bytes both
// ways at once with its partner on the other host. It prints the mean and median iteration in milliseconds, over the
// last two thirds.
//
// Every slice of an iteration has memory of its own, so a large iteration finds none of it in a cache, as if a GPU had
// written or read it. Every byte is new in each iteration and is checked, at a time that does not count.
#include <CLI/CLI.hpp>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <list>
#include <numeric>
#include <random>

#include "nccl/rank.h"
#include "taketurns/units.h"

namespace taketurns::nccl {
namespace {

using Clock = std::chrono::steady_clock;

struct Job {
  std::string plugin;
  size_t bytes = 100'000'000;
  size_t slice = 1 << 20;
  size_t in_flight = 4;
  size_t channels = 2;
  size_t ranks = 1;
  size_t buckets = 1;
  int cores = 0;
  int iterations = 30;
  double compute_ms = 0;
  bool logs = false;
  std::vector<std::string> namespaces;
  unsigned seed = std::random_device()();
};

/// Zeroed memory that lasts as long as the process.
template <class Value>
std::span<Value> map_memory(size_t count, int sharing) {
  void* const start = mmap(nullptr, count * sizeof(Value), PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  checked(start == MAP_FAILED ? -1 : 0, "mmap");
  madvise(start, count * sizeof(Value), MADV_HUGEPAGE);  // NCCL's own buffers are small enough to stay in the TLB.
  return {static_cast<Value*>(start), count};
}

/// Stands in for NCCL's bootstrap, among the processes that are forked later.
class Meeting {
 public:
  explicit Meeting(const Job& job)
      : channels_(job.channels), handles_(map_memory<HandleBytes>(2 * job.ranks * job.channels, MAP_SHARED)) {
    pthread_barrierattr_t shared;
    pthread_barrierattr_init(&shared);
    pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(barrier_, &shared, 2 * job.ranks);
  }

  void wait_for_all() const { pthread_barrier_wait(barrier_); }
  size_t number_of(int host, size_t rank, size_t channel) const { return (2 * rank + host) * channels_ + channel; }
  HandleBytes& handle(size_t number) const { return handles_[number]; }

 private:
  size_t channels_;
  std::span<HandleBytes> handles_;
  pthread_barrier_t* barrier_ = map_memory<pthread_barrier_t>(1, MAP_SHARED).data();
};

/// One end of a connection, and the memory that it carries in each iteration.
class Transfer {
 public:
  Transfer(const Job& job, const Net& net, bool sends, void* comm, size_t connection)
      : job_(job),
        net_(net),
        sends_(sends),
        comm_(comm),
        seed_(job.seed + (connection << 56)),
        bucket_(std::max<size_t>(job.bytes / job.ranks / job.channels / job.buckets / 8, 1) * 8),
        words_(map_memory<uint64_t>(bucket_ / 8 * job.buckets, MAP_PRIVATE)),
        region_(net.register_memory(comm, std::as_writable_bytes(words_))) {
    std::ranges::fill(words_, 0);
  }
  Transfer(const Transfer&) = delete;
  ~Transfer() {
    net_.deregister_memory(comm_, region_);
    sends_ ? net_.close_sender(comm_) : net_.close_receiver(comm_);
  }

  /// Checks what the last iteration has received, or writes what the next will send.
  void renew() {
    uint64_t wrong = 0;
    for (size_t i = 0; !sends_ && i < ready_ / 8; ++i) wrong |= words_[i] ^ word_at(i);
    if (wrong != 0) throw std::logic_error("a slice has the wrong bytes");
    seed_ += words_.size();
    for (size_t i = 0; sends_ && i < words_.size(); ++i) words_[i] = word_at(i);
    ready_ = started_ = 0;
  }

  void add_bucket() { ready_ += bucket_; }

  /// Starts a slice, or else tests the oldest, as NCCL does. Returns whether one has started or finished.
  bool progress() {
    if (started_ < ready_ && requests_.size() < job_.in_flight) {
      const std::span slice =
          std::as_writable_bytes(words_).subspan(started_, std::min(job_.slice, bucket_ - started_ % bucket_));
      requests_.emplace_back(sends_ ? net_.isend(comm_, slice, region_) : net_.irecv(comm_, slice, region_),
                             slice.size());
      started_ += slice.size();
    } else if (const int size = requests_.empty() ? -1 : net_.test(requests_.front().first); size >= 0) {
      if (std::cmp_not_equal(size, requests_.front().second)) throw std::logic_error("a slice has the wrong size");
      requests_.pop_front();
    } else {
      return false;
    }
    return true;
  }
  bool is_done() const { return started_ == ready_ && requests_.empty(); }

 private:
  uint64_t word_at(size_t index) const { return (seed_ + index) * 0x9e3779b97f4a7c15; }

  const Job& job_;
  const Net& net_;
  const bool sends_;
  void* const comm_;
  uint64_t seed_;
  const size_t bucket_;
  const std::span<uint64_t> words_;
  void* const region_;
  size_t ready_ = 0;
  size_t started_ = 0;
  std::deque<std::pair<void*, size_t>> requests_;
};

// NCCL's proxy yields after an idle round, and after every eighth.
void poll_until(std::list<Transfer>& transfers, Clock::time_point until) {
  for (int round = 1; Clock::now() < until && !std::ranges::all_of(transfers, &Transfer::is_done);
       round = (round + 1) % 8) {
    bool has_moved = false;
    for (Transfer& each : transfers) has_moved |= each.progress();
    if (!has_moved || round == 0) std::this_thread::yield();
  }
}

// NCCL listens on all channels before it connects. It posts a collective's receives at once, and its sends only when
// the GPU has filled them.
std::list<Transfer> connect_to_partner(const Job& job, const Net& net, const Meeting& meeting, int host, size_t rank) {
  std::vector<void*> listeners(job.channels);
  for (size_t channel = 0; channel < job.channels; ++channel)
    listeners[channel] = net.listen(meeting.handle(meeting.number_of(host, rank, channel)));
  meeting.wait_for_all();
  std::list<Transfer> transfers;
  for (size_t channel = 0; channel < job.channels; ++channel) {
    const size_t theirs = meeting.number_of(1 - host, rank, channel);
    const auto [sender, receiver] = connect_and_accept(net, meeting.handle(theirs), listeners[channel]);
    transfers.emplace_front(job, net, false, receiver, meeting.number_of(host, rank, channel));
    transfers.emplace_back(job, net, true, sender, theirs);
  }
  return transfers;
}

void run_rank(const Job& job, const Meeting& meeting, int host, size_t rank) {
  const Net net(job.plugin.c_str());
  std::list<Transfer> transfers = connect_to_partner(job, net, meeting, host, rank);
  const auto renew = [&] { std::ranges::for_each(transfers, &Transfer::renew); };
  // Otherwise renewing is a part of the computing, or takes less time than a barrier would.
  const bool stops_clock = job.compute_ms == 0 && job.bytes > 64 << 10;
  std::mt19937 random(job.seed);
  std::vector<double> times;
  for (int i = 0; i < job.iterations; ++i) {
    Clock::time_point began = Clock::now();
    renew();
    if (stops_clock) {
      meeting.wait_for_all();
      began = Clock::now();
      meeting.wait_for_all();  // No rank starts before any clock does.
    }
    const double compute = job.compute_ms / 1e3 * std::uniform_real_distribution(0.97, 1.03)(random);
    // Buckets become ready at even steps through the last two thirds of the computing.
    for (size_t ready = 1; ready <= job.buckets; ++ready) {
      const Clock::time_point due = began + from_seconds(compute * (1 + 2.0 * ready / job.buckets) / 3);
      poll_until(transfers, due);
      std::this_thread::sleep_until(due);
      std::ranges::for_each(transfers, &Transfer::add_bucket);
    }
    poll_until(transfers, kNever);
    if (stops_clock) meeting.wait_for_all();
    if (i >= job.iterations / 3) times.push_back(1e3 * to_seconds(Clock::now() - began));
  }
  renew();
  if (host != 0 || rank != 0) return;
  transfers.clear();
  if (job.logs) fmt::print(stderr, "{}", Net::log());
  std::ranges::sort(times);
  fmt::print("{:.4f} {:.4f}\n", std::reduce(times.begin(), times.end()) / times.size(), times[times.size() / 2]);
  std::fflush(stdout);
}

/// Runs each in a process of its own. The first failure ends them all, since the rest would wait for ever.
void run_all(size_t count, const std::function<void(size_t)>& body) {
  std::list<OtherRank> running;
  for (size_t index = 0; index < count; ++index) running.emplace_back([&](const Bootstrap&) { body(index); });
  while (!running.empty()) {
    siginfo_t ended{};
    checked(waitid(P_ALL, 0, &ended, WEXITED | WNOWAIT), "waitid");
    const auto process = std::ranges::find(running, ended.si_pid, &OtherRank::process);
    if (process->join() != 0) throw std::runtime_error("a rank has failed");
    running.erase(process);
  }
}

void keep_cores(int first, int count) {
  cpu_set_t allowed{}, kept{};
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  for (int core = 0, seen = 0; core < CPU_SETSIZE && CPU_COUNT(&kept) < count; ++core) {
    if (CPU_ISSET(core, &allowed) && seen++ >= first) CPU_SET(core, &kept);
  }
  if (CPU_COUNT(&kept) < count) throw std::runtime_error(fmt::format("two hosts need {} cores", 2 * count));
  checked(sched_setaffinity(0, sizeof kept, &kept), "sched_setaffinity");
}

/// Does what a launcher would.
void run_host(const Job& job, const Meeting& meeting, int host) {
  if (!job.namespaces.empty()) {
    const Descriptor space(checked(open(("/run/netns/" + job.namespaces[host]).c_str(), O_RDONLY), "open"));
    checked(setns(space.get(), CLONE_NEWNET), "setns");
  }
  if (job.cores > 0) keep_cores(host * job.cores, job.cores);
  setenv("LOCAL_WORLD_SIZE", std::to_string(job.ranks).c_str(), 0);
  run_all(job.ranks, [&](size_t rank) { run_rank(job, meeting, host, rank); });
}

}  // namespace
}  // namespace taketurns::nccl

int main(int argc, char** argv) try {
  using namespace taketurns::nccl;
  Job job;
  CLI::App app("Times a job on two hosts behind an NCCL plugin's table. Set NCCL_SOCKET_IFNAME.");
  app.add_option("plugin", job.plugin, "The plugin's file")->required();
  app.add_option("--bytes", job.bytes, "What a host sends in each iteration");
  app.add_option("--slice", job.slice, "The size of a request")->check(CLI::PositiveNumber);
  app.add_option("--in-flight", job.in_flight, "Requests on each connection")->check(CLI::Range(1, 32));
  app.add_option("--channels", job.channels, "Each rank's connections each way")->check(CLI::PositiveNumber);
  app.add_option("--ranks", job.ranks, "On each host")->check(CLI::PositiveNumber);
  app.add_option("--cores", job.cores, "Gives each host so many of this process's cores")->check(CLI::PositiveNumber);
  app.add_option("--buckets", job.buckets)->check(CLI::PositiveNumber);
  app.add_option("--iterations", job.iterations)->check(CLI::PositiveNumber);
  app.add_option("--compute-ms", job.compute_ms, "It varies by 3%");
  app.add_option("--namespaces", job.namespaces, "The two hosts' network namespaces")->expected(2);
  app.add_flag("--log", job.logs, "Print the first rank's log");
  CLI11_PARSE(app, argc, argv);

  const Meeting meeting(job);
  run_all(2, [&](size_t host) { run_host(job, meeting, static_cast<int>(host)); });
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
