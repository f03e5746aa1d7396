// One burst from memory to memory: its rate, and the memory that carrying it takes.
#include <fmt/format.h>

#include "harness.h"
#include "support/temporary_folder.h"
#include "tcp_pair.h"

namespace taketurns::bench {
namespace {

Carrier over_tcp(std::string name, Burst& burst, int mtu, bool with_tls) {
  const TcpPair pair(mtu, with_tls);
  return {std::move(name),
          std::make_shared<Side>([&] { return [&] { run_pinned({[&] { pair.server.read(burst.target()); }}, 1); }; }),
          std::make_shared<Side>([&] { return [&] { run_pinned({[&] { pair.client.write(burst.source()); }}); }; })};
}

// An endpoint's threads inherit their maker's processors, so the endpoint uses just those.
std::shared_ptr<Endpoint> endpoint_on(size_t first_processor, size_t lanes, int mtu,
                                      const std::filesystem::path& state) {
  EndpointOptions options = endpoint_options(mtu);
  if (!state.empty()) options.state_folder = state / std::to_string(first_processor);
  options.lanes = static_cast<int>(lanes);
  std::shared_ptr<Endpoint> endpoint;
  run_pinned({[&] { endpoint = std::make_shared<Endpoint>(options); }}, first_processor, lanes);
  return endpoint;
}

/// Each stream runs between endpoints of its own, which have `lanes` each, and carries an equal part of the burst.
/// With a `state` folder, the streams are durable.
Carrier over_taketurns(std::string name, Burst& burst, int mtu, size_t streams, size_t lanes, Bytes message,
                       const std::filesystem::path& state = {}) {
  const StreamOptions stream_options{.durable = !state.empty(), .no_rivals = true, .at_least_once = true};
  const size_t each = std::max<size_t>(1, burst.source().size() / streams / message.count());
  const auto addresses = make_shared_memory<Address>(streams);
  const auto prepare_receiving = [&] {
    std::vector<Side::Job> jobs;
    for (size_t stream = 0; stream < streams; ++stream) {
      const auto endpoint = endpoint_on((streams + stream) * lanes, lanes, mtu, state);
      const auto receiver = std::make_shared<Receiver>(endpoint->open_receiver("burst", {stream_options}));
      addresses[stream] = endpoint->address();
      jobs.emplace_back([&, stream, endpoint, receiver] {
        for (size_t i = 0; i < each; ++i) receiver->post(burst.target(stream * each + i, streams * each));
        for (size_t i = 0; i < each; ++i) receiver->start_commit(receiver->receive(kWait).end);
      });
    }
    return [jobs, streams, lanes] { run_pinned(jobs, streams * lanes, lanes); };
  };
  const auto prepare_sending = [&] {
    std::vector<Side::Job> jobs;
    for (size_t stream = 0; stream < streams; ++stream) {
      const auto endpoint = endpoint_on(stream * lanes, lanes, mtu, state);
      const auto sender = std::make_shared<Sender>(endpoint->open_sender(addresses[stream], "burst", {stream_options}));
      jobs.emplace_back([&, stream, endpoint, sender] {
        endpoint->declare_burst(Bytes(burst.source().size() / streams));
        for (size_t i = 0; i < each; ++i) sender->send(Payload{burst.source(stream * each + i, streams * each)}, kWait);
        sender->flush(kWait);
      });
    }
    return [jobs, lanes] { run_pinned(jobs, 0, lanes); };
  };
  return {std::move(name), std::make_shared<Side>(prepare_receiving), std::make_shared<Side>(prepare_sending)};
}

}  // namespace

void measure_throughput(const Options& options) {
  Burst burst(options.size);
  for (const int mtu : options.mtus) {
    fmt::print("A burst of {} at an MTU of {}\n", to_string(options.size), mtu);
    const std::string with_lanes = fmt::format("taketurns, {} lanes", options.threads);
    const TemporaryFolder state;
    const std::string separate = fmt::format("taketurns, {} endpoints", options.threads);
    compare_rates(
        {over_tcp("TCP with TLS", burst, mtu, true), over_tcp("plain TCP", burst, mtu, false),
         over_taketurns("taketurns, one lane", burst, mtu, 1, 1, options.message),
         over_taketurns(with_lanes, burst, mtu, 1, options.threads, options.message),
         over_taketurns(with_lanes + ", durable", burst, mtu, 1, options.threads, options.message, state.path()),
         over_taketurns(separate, burst, mtu, options.threads, 1, options.message)},
        burst, options);
  }
}

void measure_memory(const Options& options) {
  Burst burst(options.size);
  for (const int mtu : options.mtus) {
    const Carrier carrier = over_taketurns("", burst, mtu, 1, 1, options.size);
    carrier.carry();
    burst.check_and_clear();
    const Bytes sending = carrier.sending->peak_memory() - options.size;
    const Bytes receiving = carrier.receiving->peak_memory() - options.size;
    fmt::print(
        "A message of {} at an MTU of {}: beyond it, the sending process peaked at {} and the receiving one at {}\n",
        to_string(options.size), mtu, to_string(sending), to_string(receiving));
    if (std::max(sending, receiving) > Bytes(64'000'000)) throw std::runtime_error("that is over 64MB");
  }
}

}  // namespace taketurns::bench
