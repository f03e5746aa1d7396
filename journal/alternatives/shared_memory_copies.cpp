// The roofline of shared memory, and the ways of copying that were compared. Four processes stand in a ring, each on
// its own core. Each sends a buffer to the next and receives one from the last, with no protocol. See
// journal/shared-memory.md.
//
//   g++ -std=c++20 -O2 -march=native shared_memory_copies.cpp && ./a.out FIRST_CORE
//
// It prints the GB/s that one process both sends and receives, at the slowest process: the 10th, 50th and 90th
// percentiles.
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

namespace {

constexpr int kRanks = 4;
constexpr int kCalls = 40;
constexpr size_t kSize = 18 << 20;
constexpr size_t kPoolSize = 100 << 20;  // Calls walk through this, so that the buffers are not in the cache.

struct Ring {
  alignas(128) std::atomic<size_t> written;
  alignas(128) std::atomic<size_t> consumed;
  alignas(4096) char bytes[4 << 20];
};

struct Shared {
  Ring rings[kRanks];
  std::atomic<int> arrivals;
  pid_t pids[kRanks];
  double seconds[kRanks];
};

using Copy = void (*)(char*, const char*, size_t);

void library(char* to, const char* from, size_t size) { std::memcpy(to, from, size); }

void string_move(char* to, const char* from, size_t size) {
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
}

void prefetching(char* to, const char* from, size_t size) {
  for (size_t at = 0; at < size; at += 32) {
    if (at % 64 == 0 && at + 2048 < size) __builtin_prefetch(from + at + 2048), __builtin_prefetch(to + at + 2048, 1);
    _mm256_storeu_si256((__m256i*)(to + at), _mm256_loadu_si256((const __m256i*)(from + at)));
  }
}

void streaming(char* to, const char* from, size_t size) {
  for (size_t at = 0; at < size; at += 16)
    _mm_stream_si128((__m128i*)(to + at), _mm_loadu_si128((const __m128i*)(from + at)));
  _mm_sfence();
}

void wide_streaming(char* to, const char* from, size_t size) {
  for (size_t at = 0; at < size; at += 32)
    _mm256_stream_si256((__m256i*)(to + at), _mm256_loadu_si256((const __m256i*)(from + at)));
  _mm_sfence();
}

void paged_streaming(char* to, const char* from, size_t size) {
  for (size_t block = 0; block < size; block += 16384) {
    for (size_t line = block; line < block + 4096; line += 128) {
      for (size_t page = line; page < line + 16384; page += 4096) {
        for (size_t at = page; at < page + 128; at += 16)
          _mm_stream_si128((__m128i*)(to + at), _mm_loadu_si128((const __m128i*)(from + at)));
      }
    }
  }
  _mm_sfence();
}

void add(char* to, const char* from, size_t size) {
  for (size_t at = 0; at < size; at += 32) {
    _mm256_storeu_ps((float*)(to + at),
                     _mm256_add_ps(_mm256_loadu_ps((float*)(to + at)), _mm256_loadu_ps((const float*)(from + at))));
  }
}

void stage_and_add(char* to, const char* from, size_t size) {
  alignas(64) static char stage[1 << 20];
  static size_t at = 0;
  std::memcpy(stage + at, from, size);
  add(to, stage + at, size);
  at = (at + size) % sizeof stage;
}

struct Way {
  const char* name;
  Copy in;
  Copy out;
  size_t ring = 1 << 20;
  size_t record = 64 << 10;
  enum { rings, alone, kernel } kind = rings;
};

void exchange(Shared& shared, int rank, const Way& way, const char* from, char* to, size_t size) {
  if (way.kind == Way::alone) return library(to, from, size);
  const int last = (rank + kRanks - 1) % kRanks;
  if (way.kind == Way::kernel) {
    const iovec local{to, size}, remote{const_cast<char*>(from), size};
    if (process_vm_readv(shared.pids[last], &local, 1, &remote, 1, 0) < 0) std::perror("process_vm_readv");
    return;
  }
  Ring &out = shared.rings[rank], &in = shared.rings[last];
  const size_t budget = std::max<size_t>(256 << 10, way.record);
  for (size_t sent = 0, received = 0; sent < size || received < size;) {
    for (size_t end = std::min(size, sent + budget); sent < end && out.written - out.consumed < way.ring;
         sent += way.record) {
      way.in(out.bytes + out.written % way.ring, from + sent, way.record);
      out.written += way.record;
    }
    for (size_t end = std::min(size, received + budget); received < end && in.consumed < in.written;
         received += way.record) {
      way.out(to + received, in.bytes + in.consumed % way.ring, way.record);
      in.consumed += way.record;
    }
  }
}

}  // namespace

int main(int, char** argv) {
  auto& shared =
      *static_cast<Shared*>(mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  char* const from = static_cast<char*>(std::aligned_alloc(4096, 2 * kPoolSize));
  char* const to = from + kPoolSize;
  int rank = kRanks - 1;
  while (rank > 0 && fork() != 0) --rank;
  alarm(200);
  shared.pids[rank] = getpid();
  cpu_set_t core{};
  CPU_SET(std::atoi(argv[1]) + rank, &core);
  sched_setaffinity(0, sizeof core, &core);
  std::memset(from, 0, 2 * kPoolSize);
  int barriers = 0;
  const auto barrier = [&] {
    ++shared.arrivals;
    for (++barriers; shared.arrivals < barriers * kRanks;) _mm_pause();
  };
  const Way ways[] = {{"one private memcpy", nullptr, nullptr, 0, 0, Way::alone},
                      {"process_vm_readv", nullptr, nullptr, 0, 0, Way::kernel},
                      {"memcpy, memcpy", library, library},
                      {"  ring 256 KB", library, library, 256 << 10},
                      {"  ring 4 MB", library, library, 4 << 20},
                      {"  records 16 KB", library, library, 1 << 20, 16 << 10},
                      {"  records 256 KB", library, library, 1 << 20, 256 << 10},
                      {"rep movsb, both", string_move, string_move},
                      {"prefetching, both", prefetching, prefetching},
                      {"memcpy, streaming", library, streaming},
                      {"streaming, memcpy", streaming, library},
                      {"streaming, both", streaming, streaming},
                      {"  ring 256 KB", streaming, streaming, 256 << 10},
                      {"  with AVX2", wide_streaming, wide_streaming},
                      {"  4 pages at once", paged_streaming, paged_streaming},
                      {"memcpy, add", library, add},
                      {"memcpy, stage+add", library, stage_and_add},
                      {"streaming, add", streaming, add},
                      {"streaming, stage+add", streaming, stage_and_add}};
  // The ways take turns, since the host's speed and the placing of the cores change from second to second.
  std::vector<double> rates[std::size(ways)];
  for (size_t call = 0; call < kCalls * std::size(ways); ++call) {
    const size_t at = call % (kPoolSize / kSize) * kSize;
    barrier();
    const auto start = std::chrono::steady_clock::now();
    exchange(shared, rank, ways[call % std::size(ways)], from + at, to + at, kSize);
    shared.seconds[rank] = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
    barrier();
    rates[call % std::size(ways)].push_back(kSize / std::ranges::max(shared.seconds) / 1e9);
  }
  for (size_t way = 0; rank == 0 && way < std::size(ways); ++way) {
    std::ranges::sort(rates[way]);
    std::printf("%-21s %5.1f %5.1f %5.1f\n", ways[way].name, rates[way][kCalls / 10], rates[way][kCalls / 2],
                rates[way][kCalls * 9 / 10]);
  }
  while (wait(nullptr) > 0) {
  }
}
