// One rank of beside_mpi.py, built on Taketurns or, with -DWITH_MPI, on MPI. It sleeps until it reads a case,
// "CALL BYTES SECONDS", from the pipe $BOARD.RANK. Rank 0 then writes the $QUANTILE of a call's seconds, that of a
// rank's CPU seconds, and a rank's mean resident bytes to the pipe $BOARD.out. The first such line is for joining.
#include <fcntl.h>
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#ifdef WITH_MPI
#define OMPI_SKIP_MPICXX
#include <mpi.h>
#else
#include "taketurns/environment.h"
#include "taketurns/group.h"
#endif

namespace {

const int kRank = std::atoi(std::getenv("RANK"));
const int kRanks = std::atoi(std::getenv("WORLD_SIZE"));
constexpr int kBuckets = 6;

double seconds(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

float widen(uint16_t bits) { return std::bit_cast<float>(uint32_t{bits} << 16); }
uint16_t narrow(float value) {
  const auto all = std::bit_cast<uint32_t>(value);
  return (all + 0x7fff + ((all >> 16) & 1)) >> 16;
}

/// The ranks meet and compare their clocks in a mapped file, so that neither library helps to time itself.
class Board {
 public:
  explicit Board(const char* path)
      : slots_(static_cast<Slot*>(
            mmap(nullptr, sizeof(Slot) * kRanks, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0))) {}

  std::vector<double> gather(double figure) {
    slots_[kRank].figures[++turn_ % 2] = figure;
    slots_[kRank].turn.store(turn_);
    const double deadline = seconds() + 60;
    std::vector<double> all(kRanks);
    for (int rank = 0; rank < kRanks; ++rank) {
      for (int spins = 0; slots_[rank].turn.load() < turn_; ++spins) {
        if (spins < 2000) continue;
        sched_yield();
        if (seconds() > deadline) throw std::runtime_error("a rank never came");
      }
      all[rank] = slots_[rank].figures[turn_ % 2];
    }
    return all;
  }
  double greatest(double figure) { return std::ranges::max(gather(figure)); }
  double mean(double figure) {
    double sum = 0;
    for (const double each : gather(figure)) sum += each;
    return sum / kRanks;
  }

 private:
  struct alignas(128) Slot {
    std::atomic<uint64_t> turn;
    double figures[2];
  };
  Slot* slots_;
  uint64_t turn_ = 0;
};

#ifdef WITH_MPI
class Library {
 public:
  Library() {
    MPI_Init(nullptr, nullptr);
    int rank = 0;
    MPI_Comm_rank(world_, &rank);
    if (rank != kRank) throw std::runtime_error("MPI numbered the ranks differently");
    MPI_Op_create(
        [](void* in, void* out, int* count, MPI_Datatype*) {
          const auto* __restrict left = static_cast<uint16_t*>(in);
          auto* __restrict right = static_cast<uint16_t*>(out);
          for (int index = 0, end = *count; index < end; ++index)
            right[index] = narrow(widen(left[index]) + widen(right[index]));
        },
        1, &bfloat16_sum_);
    MPI_Op_create(
        [](void* in, void* out, int* count, MPI_Datatype*) {
          const auto* left = static_cast<uint16_t*>(in);
          auto* right = static_cast<uint16_t*>(out);
          const auto load = [](const uint16_t* from) {
            return _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(from)));
          };
          int at = 0;
          for (; at + 8 <= *count; at += 8)
            _mm_storeu_si128(reinterpret_cast<__m128i*>(right + at),
                             _mm256_cvtps_ph(load(left + at) + load(right + at), 0));
          for (; at < *count; ++at) right[at] = _cvtss_sh(_cvtsh_ss(left[at]) + _cvtsh_ss(right[at]), 0);
        },
        1, &float16_sum_);
  }
  ~Library() {
    if (std::uncaught_exceptions() == 0) MPI_Finalize();
  }
  void all_reduce(float* x, size_t n) { MPI_Allreduce(MPI_IN_PLACE, x, n, MPI_FLOAT, MPI_SUM, world_); }
  void all_reduce_bf16(float* x, size_t n) {
    MPI_Allreduce(MPI_IN_PLACE, x, 2 * n, MPI_UINT16_T, bfloat16_sum_, world_);
  }
  void all_reduce_fp16(float* x, size_t n) {
    MPI_Allreduce(MPI_IN_PLACE, x, 2 * n, MPI_UINT16_T, float16_sum_, world_);
  }
  void average(float* x, size_t n) {
    all_reduce(x, n);
    for (size_t index = 0; index < n; ++index) x[index] *= 1.0F / kRanks;
  }
  void buckets(float* x, size_t n) {
    for (int k = 0; k < kBuckets; ++k) all_reduce(x + n * k / kBuckets, n * (k + 1) / kBuckets - n * k / kBuckets);
  }
  void broadcast(float* x, size_t n) { MPI_Bcast(x, n, MPI_FLOAT, 0, world_); }
  void all_gather(float* x, float* y, size_t block) { MPI_Allgather(x, block, MPI_FLOAT, y, block, MPI_FLOAT, world_); }
  void reduce_scatter(float* x, float* y, size_t block) {
    MPI_Reduce_scatter(x, y, std::vector<int>(kRanks, block).data(), MPI_FLOAT, MPI_SUM, world_);
  }
  void all_to_all(float* x, float* y, size_t block) { MPI_Alltoall(x, block, MPI_FLOAT, y, block, MPI_FLOAT, world_); }
  void send(float* x, float* y, size_t n) {
    MPI_Sendrecv(x, n, MPI_FLOAT, (kRank + 1) % kRanks, 0, y, n, MPI_FLOAT, (kRank + kRanks - 1) % kRanks, 0, world_,
                 MPI_STATUS_IGNORE);
  }
  void new_group(float* x, size_t n) {
    MPI_Comm group;
    MPI_Comm_split(world_, 0, kRank, &group);
    MPI_Allreduce(MPI_IN_PLACE, x, n, MPI_FLOAT, MPI_SUM, group);
  }

 private:
  MPI_Comm world_ = MPI_COMM_WORLD;
  MPI_Op bfloat16_sum_;
  MPI_Op float16_sum_;
};
#else
using namespace taketurns;
class Library {
 public:
  Library() {
    const bool apart = std::getenv("APART") != nullptr;
    for (int rank = 0; rank < kRanks; ++rank) {
      const std::string host = apart ? "10.9.0." + std::to_string(rank + 1) : "127.0.0.1";
      options_.members.push_back(Address::resolve(host + ":" + std::to_string(std::atoi(std::getenv("PORT")) + rank)));
    }
    GroupEndpointOptions place{{.listen = options_.members[kRank], .key = find_user_key().key}};
    const JobSettings job = read_job_settings();
    place.settings = job.settings;
    place.lanes = job.lanes;
    place.local_processes = apart ? 1 : kRanks;
    group_ = std::make_unique<Group>(GroupEndpoint(place), options_);
  }
  void all_reduce(float* x, size_t n) { group_->all_reduce(bytes(x, n), DataType::float32).wait(); }
  void all_reduce_bf16(float* x, size_t n) { group_->all_reduce(bytes(x, n), DataType::bfloat16).wait(); }
  void all_reduce_fp16(float* x, size_t n) { group_->all_reduce(bytes(x, n), DataType::float16).wait(); }
  void average(float* x, size_t n) { group_->all_reduce(bytes(x, n), DataType::float32, Reduction::average).wait(); }
  void buckets(float* x, size_t n) {
    std::vector<Operation> all;
    for (int k = 0; k < kBuckets; ++k)
      all.push_back(group_->all_reduce(bytes(x + n * k / kBuckets, n * (k + 1) / kBuckets - n * k / kBuckets),
                                       DataType::float32));
    for (const Operation& each : all) each.wait();
  }
  void broadcast(float* x, size_t n) { group_->broadcast(bytes(x, n), 0).wait(); }
  void all_gather(float* x, float* y, size_t block) { group_->all_gather(bytes(x, block), outputs(y, block)).wait(); }
  void reduce_scatter(float* x, float* y, size_t block) {
    group_->reduce_scatter(inputs(x, block), bytes(y, block), DataType::float32).wait();
  }
  void all_to_all(float* x, float* y, size_t block) { group_->all_to_all(inputs(x, block), outputs(y, block)).wait(); }
  void send(float* x, float* y, size_t n) {
    const Operation received = group_->receive(bytes(y, n), (kRank + kRanks - 1) % kRanks);
    const Operation sent = group_->send(bytes(x, n), (kRank + 1) % kRanks);
    received.wait();
    sent.wait();
  }
  void new_group(float* x, size_t n) {
    options_.name = "group" + std::to_string(others_.size());
    others_.emplace_back(group_->endpoint(), options_).all_reduce(bytes(x, n), DataType::float32).wait();
  }

 private:
  static Output bytes(float* x, size_t n) { return std::as_writable_bytes(std::span(x, n)); }
  static std::vector<Input> inputs(float* x, size_t block) {
    return split_evenly(Input(bytes(x, block * kRanks)), kRanks);
  }
  static std::vector<Output> outputs(float* x, size_t block) { return split_evenly(bytes(x, block * kRanks), kRanks); }

  GroupOptions options_{.rank = kRank, .timeout = std::chrono::seconds(60)};
  std::unique_ptr<Group> group_;
  std::vector<Group> others_;
};
#endif

/// Small whole numbers, whose sums are exact in 16 bits too.
float pattern(size_t index, int rank) {
  return static_cast<float>(static_cast<int>((static_cast<uint32_t>(index) * 0x9e3779b1U) >> 28) + rank);
}
float both_halves(float value, bool is_fp16) {
  const uint32_t bits = std::bit_cast<uint32_t>(value), as_fp16 = bits == 0 ? 0 : (bits >> 13) - ((127 - 15) << 10);
  return std::bit_cast<float>((is_fp16 ? as_fp16 : bits >> 16) * 0x10001U);
}

std::pair<double, double> time_case(Library& library, Board& board, const std::string& call, size_t size,
                                    double budget) {
  const bool has_blocks = call == "all_gather" || call == "reduce_scatter" || call == "all_to_all";
  const size_t block = std::max<size_t>(1, size / 4 / kRanks), n = has_blocks ? block * kRanks : size / 4;
  const bool is_fp16 = call == "all_reduce_fp16", is_narrow = is_fp16 || call == "all_reduce_bf16";
  std::vector<float> first(n), second(has_blocks || call == "send" ? n : 0);
  float *x = first.data(), *y = second.data();
  const std::vector<std::pair<std::string, void (Library::*)(float*, size_t)>> in_place{
      {"all_reduce", &Library::all_reduce},
      {"after_pause", &Library::all_reduce},
      {"all_reduce_bf16", &Library::all_reduce_bf16},
      {"average", &Library::average},
      {"buckets", &Library::buckets},
      {"broadcast", &Library::broadcast},
      {"new_group", &Library::new_group},
      {"all_reduce_fp16", &Library::all_reduce_fp16}};
  const auto found = std::ranges::find(in_place, call, [](const auto& each) { return each.first; });
  const auto moves = call == "all_gather"       ? &Library::all_gather
                     : call == "reduce_scatter" ? &Library::reduce_scatter
                     : call == "all_to_all"     ? &Library::all_to_all
                                                : &Library::send;
  const int warm_up = size < 1'000'000 && call != "new_group" ? 5 : 1, most = call == "new_group" ? 4 : 20'000;
  std::vector<double> times, cpu;
  const double started = seconds();
  for (int turn = 0; turn < most; ++turn) {
    const size_t salt = 7919 * turn;
    const auto sum = [&](size_t at) { return pattern(at + salt, 0) * kRanks + kRanks * (kRanks - 1) / 2; };
    const auto check = [&](const float* result, size_t count, auto expected) {
      uint32_t differences = 0;
      for (size_t at = 0; at < count; ++at)
        differences |= std::bit_cast<uint32_t>(result[at]) ^ std::bit_cast<uint32_t>(expected(at));
      if (differences != 0) throw std::runtime_error(call + " gave a wrong answer");
    };
    if (is_narrow) {
      for (size_t at = 0; at < n; ++at) x[at] = both_halves(pattern(at + salt, kRank), is_fp16);
    } else {
      for (size_t at = 0; at < n; ++at) x[at] = pattern(at + salt, kRank);
    }
    if (call == "after_pause") usleep(20'000);
    board.gather(0);
    const double cpu_before = seconds(CLOCK_PROCESS_CPUTIME_ID);
    board.gather(0);
    const double began = seconds();
    found != in_place.end() ? (library.*found->second)(x, n) : (library.*moves)(x, y, has_blocks ? block : n);
    const double ended = seconds();
    const double used = seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
    const double length = board.greatest(ended) + board.greatest(-began);
    if (turn >= warm_up) times.push_back(length), cpu.push_back(board.mean(used));
    const auto from_each = [&](size_t offset) {
      for (int rank = 0; rank < kRanks; ++rank)
        check(y + rank * block, block, [&](size_t at) { return pattern(offset + at + salt, rank); });
    };
    if (call == "broadcast")
      check(x, n, [&](size_t at) { return pattern(at + salt, 0); });
    else if (call == "average")
      check(x, n, [&](size_t at) { return sum(at) / kRanks; });
    else if (is_narrow)
      check(x, n, [&](size_t at) { return both_halves(sum(at), is_fp16); });
    else if (found != in_place.end())
      check(x, n, sum);
    else if (call == "reduce_scatter")
      check(y, block, [&](size_t at) { return sum(kRank * block + at); });
    else if (has_blocks)
      from_each(call == "all_gather" ? 0 : kRank * block);
    else
      check(y, n, [&](size_t at) { return pattern(at + salt, (kRank + kRanks - 1) % kRanks); });
    if (times.size() >= 3 && board.greatest(seconds() - started) > budget) break;
  }
  std::ranges::sort(times);
  std::ranges::sort(cpu);
  const auto place = static_cast<size_t>(times.size() * std::atof(std::getenv("QUANTILE")));
  return {times[place], cpu[place]};
}

double resident_bytes() {
  double pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * getpagesize();
}

}  // namespace

int main() try {
  const std::string path = std::getenv("BOARD");
  std::ifstream cases(path + "." + std::to_string(kRank));
  std::ofstream results(path + ".out");
  Board board(path.c_str());
  const auto report = [&](double length, double cpu) {
    const double mean_cpu = board.mean(cpu), memory = board.mean(resident_bytes());
    if (kRank == 0) results << length << ' ' << mean_cpu << ' ' << memory << std::endl;
  };
  board.gather(0);
  const double began = seconds(), cpu_before = seconds(CLOCK_PROCESS_CPUTIME_ID);
  Library library;
  float one = 1;
  library.all_reduce(&one, 1);
  const double used = seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
  report(board.greatest(seconds() - began), used);
  std::string call;
  size_t size = 0;
  for (double budget = 0; cases >> call >> size >> budget && call != "end";) {
    const auto [length, cpu] = time_case(library, board, call, size, budget);
    report(length, cpu);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "rank %d: %s\n", kRank, error.what());
  return 1;
}
