// Periodic jobs on TCP's ring, whose links here are local sockets.
#include "trial/periodic_job.h"

#include <sys/socket.h>

#include <future>

#include "support/throws_error.h"
#include "trial/tcp_ring.h"

namespace taketurns::trial {
namespace {

using namespace std::chrono_literals;

Time real_time() { return std::chrono::steady_clock::now(); }

std::array<Descriptor, 2> socket_pair() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

std::vector<std::unique_ptr<TcpRing>> local_ring(int hosts, int connections) {
  std::vector<std::vector<TcpLink>> links(hosts);
  for (std::vector<TcpLink>& each : links) each.resize(connections);
  for (int rank = 0; rank < hosts; ++rank) {
    for (int link = 0; link < connections; ++link) {
      auto [out, in] = socket_pair();
      links[rank][link].to_next = std::move(out);
      links[(rank + 1) % hosts][link].from_previous = std::move(in);
    }
  }
  std::vector<std::unique_ptr<TcpRing>> ring(hosts);
  std::vector<std::string> names(hosts);
  for (int rank = 0; rank < hosts; ++rank) names[rank] = "gpu" + std::to_string(rank);
  for (int rank = 0; rank < hosts; ++rank) ring[rank] = std::make_unique<TcpRing>(std::move(links[rank]), rank, names);
  return ring;
}

TEST(PeriodicJob, SumsOverAnyRingAndStopsTogetherThoughClocksDiffer) {
  for (const auto& [hosts, connections, size] :
       {std::array{2, 1, 3'000'001}, {3, 2, 100'000}, {5, 3, 2'000'000}, {4, 16, 1}}) {
    const auto ring = local_ring(hosts, connections);
    const auto play = [&ring, load = Load{Bytes(size), 1ms, 30ms}](int rank) {
      PeriodicJob job(load, rank, std::ssize(ring), 1);
      job.play(*ring[rank], real_time() + (rank == 1 ? 0h : 1h), {});
      return job.times().size();
    };
    std::vector<std::future<size_t>> others;
    for (int rank = 1; rank < hosts; ++rank) others.push_back(std::async(std::launch::async, play, rank));
    const size_t count = play(0);
    for (std::future<size_t>& other : others) EXPECT_EQ(other.get(), count);
  }
}

TEST(TcpRing, AddsNumbersThatArriveInPieces) {
  auto [out, sink] = socket_pair();
  auto [source, in] = socket_pair();
  std::vector<TcpLink> links;
  links.push_back({std::move(in), std::move(out)});
  TcpRing ring(std::move(links), 0, {"gpu0", "gpu1"});
  std::vector<uint32_t> numbers{1, 2, 3, 0x01020304, 0xffffffff, 6};
  auto done = std::async(std::launch::async, [&] { ring.all_reduce(numbers); });
  const std::array<uint32_t, 6> arriving{0x10203040, 2, 0x00ff00fa, 7, 8, 9};
  for (size_t at = 0; at < sizeof arriving; at += 3) {
    ASSERT_EQ(send(source.get(), &std::as_bytes(std::span(arriving))[at], 3, 0), 3);
    done.wait_for(2ms);
  }
  done.get();
  EXPECT_THAT(numbers, testing::ElementsAre(7, 8, 9, 0x11223344, 1, 0x00ff0100));
}

TEST(TcpRing, FailsWhenItIsAbortedOrNamesANeighbourThatCloses) {
  for (const bool is_aborted : {true, false}) {
    auto ring = local_ring(2, 2);
    std::vector<uint32_t> numbers(100);
    auto done = std::async(std::launch::async, [&] { ring[0]->all_reduce(numbers); });
    done.wait_for(10ms);
    is_aborted ? ring[0]->abort() : ring[1].reset();
    EXPECT_THAT([done = done.share()] { done.get(); }, is_aborted
                                                           ? throws_error(ErrorCode::cancelled, "")
                                                           : throws_error(ErrorCode::aborted, "gpu1 has been cut"));
  }
}

/// One host's sum is its own numbers, until the third is spoiled.
struct SpoilingTransport final : JobTransport {
  using Spoil = std::function<void(std::span<uint32_t> numbers, std::span<const uint32_t> earlier)>;

  explicit SpoilingTransport(Spoil how) : spoil(std::move(how)) {}
  void all_reduce(std::span<uint32_t> numbers) override {
    if (++calls == 3) spoil(numbers, earlier);
    earlier.assign(numbers.begin(), numbers.end());
  }
  void abort() override {}

  Spoil spoil;
  int calls = 0;
  std::vector<uint32_t> earlier;
};

TEST(PeriodicJob, NoticesAWrongMisplacedOrStaleNumber) {
  const SpoilingTransport::Spoil spoils[] = {[](auto numbers, auto) { numbers.back() ^= 1U << 31; },
                                             [](auto numbers, auto) { numbers.front() = 2; },
                                             [](auto numbers, auto) { std::swap(numbers[1], numbers[2]); },
                                             [](auto numbers, auto earlier) { numbers[9] = earlier[9]; }};
  for (const SpoilingTransport::Spoil& spoil : spoils) {
    SpoilingTransport transport(spoil);
    PeriodicJob job({Bytes(1000), 0s, 20s}, 0, 1, 1);
    EXPECT_THAT([&] { job.play(transport, real_time(), {}); }, throws_error(ErrorCode::diverged, "sum 3 "));
  }
}

}  // namespace
}  // namespace taketurns::trial
