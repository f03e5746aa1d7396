// A message there and back, between two processors. No application spins, and each message is committed.
#include <fmt/format.h>

#include <cstring>

#include "harness.h"
#include "tcp_pair.h"

namespace taketurns::bench {
namespace {

constexpr int kWarmUpTrips = 200;
// Up to here a message is urgent like a barrier's. A larger one is bulk data.
constexpr Bytes kLargestUrgent{1024};
using Ping = std::vector<std::byte>;

/// Makes each trip's message, checks its echo, and keeps the times.
class Trips {
 public:
  Trips(int count, Bytes size, int mtu) : total_(count + kWarmUpTrips), mtu_(mtu), ping_(size.count()) {
    microseconds_.reserve(count);
  }

  int mtu() const { return mtu_; }
  size_t size() const { return ping_.size(); }
  bool urgent() const { return Bytes(size()) <= kLargestUrgent; }
  int total() const { return total_; }
  bool done() const { return begun_ == total_; }
  const std::vector<double>& microseconds() const { return microseconds_; }

  const Ping& begin() {
    std::memset(ping_.data(), ++begun_, size());
    start_ = now();
    return ping_;
  }

  void end(std::span<const std::byte> echo) {
    if (begun_ > kWarmUpTrips) microseconds_.push_back(to_seconds(now() - start_) * 1e6);
    if (echo.size() != size() || std::memcmp(echo.data(), ping_.data(), size()) != 0)
      throw std::runtime_error("the wrong echo came back");
  }

 private:
  int total_;
  int mtu_;
  int begun_ = 0;
  Ping ping_;
  Time start_;
  std::vector<double> microseconds_;
};

void over_tcp(Trips& trips, bool with_tls) {
  const TcpPair pair(trips.mtu(), with_tls);
  const auto ask = [&] {
    for (Ping echo(trips.size()); !trips.done(); trips.end(echo)) {
      pair.client.write(trips.begin());
      pair.client.read(echo);
    }
  };
  const auto answer = [&] {
    Ping ping(trips.size());
    for (int trip = 0; trip < trips.total(); ++trip) {
      pair.server.read(ping);
      pair.server.write(ping);
    }
  };
  run_pinned({ask, answer});
}

void blocking(Trips& trips) {
  std::optional<Endpoint> client;
  std::optional<Endpoint> server;
  run_pinned(
      {[&] { client.emplace(endpoint_options(trips.mtu())); }, [&] { server.emplace(endpoint_options(trips.mtu())); }});
  Sender pings_out = client->open_sender(server->address(), "pings", {{}, trips.urgent()});
  Receiver pings_in = server->open_receiver("pings");
  Sender echoes_out = server->open_sender(client->address(), "echoes", {{}, trips.urgent()});
  Receiver echoes_in = client->open_receiver("echoes");
  const auto ask = [&] {
    while (!trips.done()) {
      pings_out.send(Payload{trips.begin()}, kWait);
      const Message echo = echoes_in.receive(kWait);
      echoes_in.commit(echo.end, kWait);
      trips.end(echo.payload.bytes);
    }
  };
  const auto answer = [&] {
    for (int trip = 0; trip < trips.total(); ++trip) {
      const Message ping = pings_in.receive(kWait);
      pings_in.commit(ping.end, kWait);
      echoes_out.send(ping.payload, kWait);
    }
  };
  run_pinned({ask, answer});
}

void event_driven(Trips& trips) {
  EventLoop client(endpoint_options(trips.mtu()));
  EventLoop server(endpoint_options(trips.mtu()));
  const auto pings_out = client.transport().open_sender(server.address(), "pings", {{}, trips.urgent()});
  const auto echoes_out = server.transport().open_sender(client.address(), "echoes", {{}, trips.urgent()});
  std::unique_ptr<ReceiveStream> pings_in;
  std::unique_ptr<ReceiveStream> echoes_in;
  const auto answer = [&] {
    while (const std::optional<Message> ping = pings_in->receive()) {
      pings_in->commit(ping->end);
      echoes_out->send(ping->payload);
    }
  };
  const auto ask_again = [&] {
    if (const std::optional<Message> echo = echoes_in->receive()) {
      echoes_in->commit(echo->end);
      trips.end(echo->payload.bytes);
      if (!trips.done()) return pings_out->send({trips.begin()});
      client.stop();
      server.stop();
    }
  };
  pings_in = server.transport().open_receiver("pings", {{.on_change = answer}});
  echoes_in = client.transport().open_receiver("echoes", {{.on_change = ask_again}});
  pings_out->send({trips.begin()});
  run_pinned({[&] { client.run(); }, [&] { server.run(); }});
}

void compare_trips(const Options& options, int mtu) {
  struct Contender {
    std::string name;
    std::function<void(Trips&)> run;
    std::vector<double> medians;
    std::vector<double> tails;
  };
  std::vector<Contender> contenders = {{"plain TCP", [](Trips& trips) { over_tcp(trips, false); }},
                                       {"TCP with TLS", [](Trips& trips) { over_tcp(trips, true); }},
                                       {"taketurns, event-driven", event_driven},
                                       {"taketurns, blocking", blocking}};
  std::erase_if(contenders, [&](const Contender& one) { return !options.selects(one.name); });
  for (int round = 0; round < options.rounds; ++round) {
    for (Contender& contender : contenders) {
      Trips trips(options.trips, options.ping, mtu);
      contender.run(trips);
      contender.medians.push_back(quantile(trips.microseconds(), 0.5));
      contender.tails.push_back(quantile(trips.microseconds(), 0.99));
    }
  }
  fmt::print("Round trips of {} at an MTU of {}, in microseconds\n", to_string(options.ping), mtu);
  for (const Contender& one : contenders) {
    fmt::print("  {:<24} median {:>18} {:5.2f} x   99th percentile {:>20} {:5.2f} x\n", one.name,
               spread(one.medians, 1), quantile(one.medians, 0.5) / quantile(contenders[0].medians, 0.5),
               spread(one.tails, 1), quantile(one.tails, 0.5) / quantile(contenders[0].tails, 0.5));
  }
}

}  // namespace

void measure_latency(const Options& options) {
  for (const int mtu : options.mtus) {
    compare_trips(options, mtu);
    if (options.ping <= kLargestUrgent) return;  // It fits any packet.
  }
}

}  // namespace taketurns::bench
