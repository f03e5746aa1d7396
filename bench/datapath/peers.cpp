// One endpoint, the hub, that sends a burst to many peers or takes one from them. Each peer is a whole endpoint with
// its own socket. They share a few threads, which is why this uses the runtime's Reactor and not EventLoop.
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include "engine/reactor.h"
#include "harness.h"

namespace taketurns::bench {
namespace {

constexpr size_t kPeerThreads = 4;

/// Endpoints that one thread serves.
class Crowd {
 public:
  Reactor& add(int mtu) {
    Reactor& reactor = reactors_.emplace_back(endpoint_options(mtu));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &reactor}};
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, reactor.poller().descriptor(), &event), "epoll_ctl");
    return reactor;
  }

  void serve_until(const std::function<bool()>& done, bool polling) {
    for (Reactor& reactor : reactors_) serve(reactor);
    while (!done()) {
      epoll_event events[64];
      const int count = epoll_wait(epoll_.get(), events, std::size(events), polling ? 0 : 1);
      for (int i = 0; i < count; ++i) serve(*static_cast<Reactor*>(events[i].data.ptr));
    }
  }

 private:
  static void serve(Reactor& reactor) {
    reactor.poller().clear();
    reactor.serve();
    reactor.schedule();
  }

  Descriptor epoll_{checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::deque<Reactor> reactors_;
};

/// One side of a stream for each peer: either the hub, or all the peers.
class Party {
 public:
  Party(bool is_hub, size_t peers, int mtu) : is_hub_(is_hub), crowds_(is_hub ? 1 : std::min(peers, kPeerThreads)) {
    for (size_t i = 0; i < (is_hub ? 1 : peers); ++i) reactors_.push_back(&crowds_[i % crowds_.size()].add(mtu));
  }

  Reactor& end_of(size_t stream) { return *reactors_[is_hub_ ? 0 : stream]; }

  void serve_until(const std::function<bool()>& done, bool polling_peers) {
    const Time deadline = now() + kWait.timeout;
    std::vector<Side::Job> jobs;
    jobs.reserve(crowds_.size());
    for (Crowd& crowd : crowds_)
      jobs.emplace_back(
          [&] { crowd.serve_until([&] { return done() || now() > deadline; }, polling_peers && !is_hub_); });
    run_pinned(jobs, is_hub_ ? 0 : 1);
  }

  std::vector<std::unique_ptr<SendStream>> senders;
  std::vector<std::unique_ptr<ReceiveStream>> receivers;

 private:
  bool is_hub_;
  std::deque<Crowd> crowds_;
  std::vector<Reactor*> reactors_;
};

// The streams have no timeout, since their endpoints are frozen while other carriers run.
Carrier star(Burst& burst, int mtu, size_t peers, bool outward, bool polling) {
  const auto addresses = make_shared_memory<Address>(peers);
  const auto received = make_shared_memory<std::atomic<size_t>>(1);
  size_t rounds = 0;
  const auto round_is_over = [&] { return received[0] == rounds * peers; };

  const auto prepare_receiving = [&] {
    const auto party = std::make_shared<Party>(!outward, peers, mtu);
    for (size_t i = 0; i < peers; ++i) {
      const auto take = [&, i, &receivers = party->receivers] {
        while (const std::optional<Message> message = receivers[i]->receive()) {
          receivers[i]->commit(message->end);
          ++received[0];
        }
      };
      addresses[i] = party->end_of(i).address();
      party->receivers.push_back(
          party->end_of(i).transport().open_receiver(std::to_string(i), {{.timeout = kForever, .on_change = take}}));
    }
    return [&, party] {
      ++rounds;
      for (size_t i = 0; i < peers; ++i) party->receivers[i]->post(burst.target(i, peers));
      party->serve_until(round_is_over, polling);
    };
  };
  const auto prepare_sending = [&] {
    const auto party = std::make_shared<Party>(outward, peers, mtu);
    for (size_t i = 0; i < peers; ++i) {
      party->senders.push_back(
          party->end_of(i).transport().open_sender(addresses[i], std::to_string(i), {{.timeout = kForever}}));
    }
    return [&, party] {
      ++rounds;
      for (size_t i = 0; i < peers; ++i) {
        party->end_of(i).transport();
        party->senders[i]->send({burst.source(i, peers)});
      }
      party->serve_until(round_is_over, polling);
    };
  };
  return {fmt::format("{} {} peer{}", outward ? "to" : "from", peers, peers == 1 ? "" : "s"),
          std::make_shared<Side>(prepare_receiving), std::make_shared<Side>(prepare_sending)};
}

}  // namespace

void measure_peers(const Options& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  Burst burst(options.size);
  for (const int mtu : options.mtus) {
    for (const bool outward : {true, false}) {
      fmt::print("A burst of {} {} one endpoint, at an MTU of {}\n", to_string(options.size), outward ? "from" : "into",
                 mtu);
      compare_rates({star(burst, mtu, 1, outward, options.polling_peers),
                     star(burst, mtu, options.peers, outward, options.polling_peers)},
                    burst, options);
    }
  }
}

}  // namespace taketurns::bench
