// Data-parallel jobs in virtual time, which tell the transport nothing: neither their bursts nor the NIC's rate.
#pragma once

#include <deque>
#include <numeric>

#include "sim/host.h"

namespace taketurns::training {

/// Gradients that are all-reduced while the rank goes on to compute the next.
struct Bucket {
  Duration compute;  // Before it is ready.
  Bytes size;
};

struct Job {
  std::vector<Bucket> buckets;
  int ranks = 2;
};

/// The ring of each job crosses one link, once in each direction.
struct Cluster {
  std::vector<Job> jobs;
  Rate link = Rate::bits_per_second(3e9);
  Duration buffer = std::chrono::milliseconds(10);
  double jitter = 0.03;  // The mean of an exponential draw that lengthens each piece of computing.
  Settings settings{.mtu = Bytes(9000)};
  int iterations = 100;
  uint64_t seed = 1;
};

/// One worker. It runs a pipelined ring for each bucket in turn, as Group does.
class Rank {
 public:
  Rank(Transport& transport, const Cluster& cluster, const Job& job, Address next, Random random)
      : transport_(transport),
        cluster_(cluster),
        job_(job),
        random_(random),
        sender_(transport.open_sender(next, "ring", {{.on_change = [this] { advance(); }}})),
        receiver_(transport.open_receiver("ring", {{.on_change = [this] { advance(); }}})) {
    transport.call_at(transport.now() + std::chrono::milliseconds(100), [this] { compute(); });
  }

  /// For each iteration, the time from the end of computing to the end of the last all-reduce.
  const std::vector<Duration>& waits() const { return waits_; }
  bool finished() const { return std::ssize(waits_) == cluster_.iterations; }

 private:
  static constexpr int64_t kChunk = 256'000;

  void compute() {
    const Duration usual = job_.buckets[ready_].compute;
    computed_ = transport_.now() + usual + random_.exponential(from_seconds(to_seconds(usual) * cluster_.jitter));
    transport_.call_at(computed_, [this] {
      if (++ready_ < job_.buckets.size()) compute();
      advance();
    });
  }

  void advance() {
    while (reduced_ < ready_ && advance_ring(job_.buckets[reduced_].size.count() / job_.ranks)) {
      sent_ = received_ = 0;
      if (++reduced_ < job_.buckets.size()) continue;
      waits_.push_back(transport_.now() - computed_);
      ready_ = reduced_ = 0;
      if (!finished()) compute();
    }
  }

  /// Returns whether the all-reduce is done.
  bool advance_ring(int64_t block) {
    static const std::vector<std::byte> chunk(kChunk);
    const int64_t per_hop = (block + kChunk - 1) / kChunk;
    const int64_t all = per_hop * 2 * (job_.ranks - 1);
    while (received_ < all) {
      const std::optional<Message> message = receiver_->receive();
      if (!message) break;
      if (++received_ == all) receiver_->commit(message->end);
    }
    for (; sent_ < std::min(all, received_ + per_hop); ++sent_)
      sender_->send({std::span(chunk).first(block / per_hop)});
    return received_ == all && sender_->acknowledged().messages == sender_->queued().messages;
  }

  Transport& transport_;
  const Cluster& cluster_;
  const Job& job_;
  Random random_;
  std::unique_ptr<SendStream> sender_;
  std::unique_ptr<ReceiveStream> receiver_;
  size_t ready_ = 0;
  size_t reduced_ = 0;
  int64_t sent_ = 0;
  int64_t received_ = 0;
  Time computed_;
  std::vector<Duration> waits_;
};

/// The milliseconds that ranks wait in each iteration, on average. Without `shared`, each job has a link of its own.
inline std::vector<double> waits(const Cluster& cluster, bool shared) {
  using namespace std::chrono_literals;
  const Random random(cluster.seed);
  const std::unique_ptr<Crypto> crypto = sim::make_hollow_crypto(random.branch("crypto"));
  sim::EventQueue queue(16us);
  std::vector<std::pair<sim::PortId, bool>> places;  // Each host's link, and its end of that.
  const auto route = [&](sim::HostId from, sim::HostId to) {
    const auto [link, end] = places[to];
    return std::vector<sim::PortId>{3 * link + (places[from].second == end ? 2 : end)};
  };
  sim::Fabric fabric(queue, {.route = route, .hollow = true, .delay_jitter = 10us, .random = random.branch("fabric")});
  const Rate fast = Rate::bits_per_second(400e9);
  std::deque<sim::Host> hosts;
  std::vector<const Rank*> ranks;
  for (const Job& job : cluster.jobs) {
    const auto link = static_cast<sim::PortId>(shared ? 0 : &job - cluster.jobs.data());
    for (const Rate rate : {cluster.link, cluster.link, fast})
      fabric.add_port(Port(rate, cluster.buffer, 50us, random));
    const size_t first = hosts.size();
    for (int rank = 0; rank < job.ranks; ++rank) {
      places.emplace_back(link, 2 * rank >= job.ranks);
      hosts.emplace_back(fabric, *crypto, sim::HostOptions{.timer_lateness = 20us, .interface_rate = fast},
                         random.branch("host", hosts.size()));
    }
    for (int rank = 0; rank < job.ranks; ++rank) {
      const Address next = hosts[first + (rank + 1) % job.ranks].address();
      const auto make_rank = [&](Transport& transport) {
        auto made = std::make_shared<Rank>(transport, cluster, job, next, random.branch("rank", ranks.size()));
        ranks.push_back(made.get());
        return made;
      };
      hosts[first + rank].start({.key = {{std::byte{1}}}, .settings = cluster.settings, .make_application = make_rank});
    }
  }
  while (!std::all_of(ranks.begin(), ranks.end(), std::mem_fn(&Rank::finished))) {
    if (queue.now() > Time(cluster.iterations * 10s)) throw Error(ErrorCode::deadline, "a job is stuck");
    queue.after(10ms, [] {});
    queue.run_until(queue.now() + 10ms);
  }
  std::vector<double> means(cluster.iterations);
  for (const Rank* rank : ranks) {
    for (size_t index = 0; index < means.size(); ++index)
      means[index] += 1e3 * to_seconds(rank->waits()[index]) / static_cast<double>(ranks.size());
  }
  return means;
}

inline double mean(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

}  // namespace taketurns::training
