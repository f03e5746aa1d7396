#include "trial/tcp_ring.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <future>

#include "os/background_thread.h"
#include "trial/waiting.h"

namespace taketurns::trial {
namespace {

constexpr size_t kNumberSize = sizeof(uint32_t);
/// So many numbers are added at once, which keeps them in the core's cache.
constexpr size_t kArrivalNumbers = 64 << 10;

/// Turns the result of send or recv into a count.
size_t bytes_moved(ssize_t result, const std::string& failure) {
  if (result > 0) return result;
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  const int cause = result == 0 ? ECONNRESET : errno;
  throw errno_error(failure, cause == ECONNRESET || cause == EPIPE ? ErrorCode::aborted : ErrorCode::peer_silent,
                    cause);
}

void add_numbers(const uint32_t* __restrict from, uint32_t* __restrict to, size_t count) {
  for (size_t index = 0; index < count; ++index) to[index] += from[index];
}

}  // namespace

TcpRing::TcpRing(std::vector<TcpLink> links, int rank, const std::vector<std::string>& hosts, Duration patience)
    : links_(std::move(links)),
      arrivals_(links_.size(), std::vector<uint32_t>(kArrivalNumbers)),
      rank_(rank),
      hosts_(hosts.size()),
      patience_(patience),
      previous_(hosts[(rank_ + hosts_ - 1) % hosts_]),
      cannot_send_(fmt::format("TCP to {} has been cut, perhaps by a firewall", hosts[(rank_ + 1) % hosts_])),
      cannot_receive_(fmt::format("TCP from {} has been cut, perhaps by a firewall", previous_)) {}

void TcpRing::all_reduce(std::span<uint32_t> numbers) {
  const auto reduce = [&](size_t link) {
    const auto start_of = [&](size_t part) { return numbers.size() / hosts_ * part / links_.size() * hosts_; };
    try {
      reduce_part(link, numbers.subspan(start_of(link), start_of(link + 1) - start_of(link)));
    } catch (const Error&) {
      if (!is_aborted_.exchange(true)) throw;  // The other links only stop, so that the cause is what gets out.
    }
  };
  std::vector<std::future<void>> others;
  std::vector<std::jthread> threads;
  try {
    for (size_t link = 1; link < links_.size(); ++link) {
      std::packaged_task<void()> task([&, link] { reduce(link); });
      others.push_back(task.get_future());
      threads.push_back(start_background_thread("trial link", std::move(task)));
    }
  } catch (...) {
    abort();  // The threads that have started would wait for the other hosts.
    throw;
  }
  reduce(0);
  for (std::future<void>& other : others) other.get();
  if (is_aborted_) throw interruption();
}

// A host sends its own block, and then each block that it receives but the last. It adds the first half of those to
// its own numbers, and the second half are the sums.
void TcpRing::reduce_part(size_t link, std::span<uint32_t> numbers) {
  const int in = links_[link].from_previous.get();
  const int out = links_[link].to_next.get();
  std::vector<uint32_t>& arrivals = arrivals_[link];
  const size_t block = numbers.size_bytes() / hosts_;
  const size_t total = 2 * (hosts_ - 1) * block;
  const auto place_of = [&](size_t offset) {
    return (rank_ + 2 * hosts_ - offset / block) % hosts_ * block + offset % block;
  };
  const std::span<std::byte> bytes = std::as_writable_bytes(numbers);

  size_t sent = 0;
  size_t received = 0;
  Duration waited{};  // It counts whole polls, so a pause of this process adds nothing.
  size_t ready = 0;   // What has been received, less any part of a number that is still to be added.
  while ((sent < total || received < total) && !is_aborted_) {
    const size_t before = sent + received;
    const size_t sendable = std::min({ready + block - sent, total - sent, block - sent % block});
    if (sendable > 0) sent += bytes_moved(send(out, &bytes[place_of(sent)], sendable, MSG_NOSIGNAL), cannot_send_);
    if (received < total) {
      const bool adds = received < total / 2;
      const size_t place = place_of(ready + block);
      const std::span<std::byte> room =
          adds ? std::as_writable_bytes(std::span(arrivals)).subspan(received - ready) : bytes.subspan(place);
      received +=
          bytes_moved(recv(in, room.data(), std::min(room.size(), block - received % block), 0), cannot_receive_);
      const size_t whole = adds ? (received - ready) / kNumberSize : 0;
      add_numbers(arrivals.data(), &numbers[place / kNumberSize], whole);
      ready = adds ? ready + whole * kNumberSize : received;
      if (ready < received) arrivals.front() = arrivals[whole];
    }
    if (sent + received > before) {
      waited = {};
      continue;
    }
    if (waited > patience_) {
      throw Error(ErrorCode::deadline,
                  fmt::format("a sum has stalled: nothing has come from {} for {}", previous_, to_string(patience_)));
    }
    // What has been sent may never arrive, so that socket's errors count also while there is nothing to send yet.
    const auto awaited = static_cast<int16_t>(sendable > 0 ? POLLOUT : 0);
    std::array<pollfd, 2> ends{{{sent < total ? out : -1, awaited, 0}, {received < total ? in : -1, POLLIN, 0}}};
    if (poll(ends.data(), ends.size(), kWatchInterval / std::chrono::milliseconds(1)) == 0) waited += kWatchInterval;
    if ((ends[0].revents & POLLERR) != 0) bytes_moved(send(out, "", 0, MSG_NOSIGNAL), cannot_send_);
  }
}

}  // namespace taketurns::trial
