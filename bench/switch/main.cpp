// How many 1,500-byte packets a switch process forwards for each second of its CPU time, on real sockets.
//
// One thread plays all of a scenario's switches and stand-ins for its workers, in turn, and only the switches' time is
// counted. Every flow sends batches, and each batch is answered by a small packet, as an acknowledgement would be.
// The links are made too fast to matter, so the figure is that of a saturated switch.
#include <CLI/CLI.hpp>
#include <fmt/core.h>

#include <cstring>
#include <deque>
#include <numeric>

#include "launch/core_plan.h"
#include "launch/demand.h"
#include "launch/placement.h"
#include "switch/addresses.h"
#include "switch/switch_process.h"

namespace taketurns {
namespace {

constexpr size_t kAckSize = 50;
const Address kLoopback = Address::ipv4(0x7f000001, 0);

Duration cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

struct Count {
  Duration cpu{};
  double packets = 0;

  double millions_a_second() const { return packets / to_seconds(cpu) / 1e6; }
};

class Rig {
 public:
  Rig(Scenario scenario, bool apart) : scenario_(std::move(scenario)), placement_(place(scenario_, 1, 1e9)) {
    for (Link& link : scenario_.links) link.rate = Rate::bits_per_second(1e15);
    scenario_.delay = {};
    scenario_.events.clear();
    for (WorkerId id = 0; id < scenario_.workers.size(); ++id) workers_.emplace_back(worker_address(id, port()));
    std::vector<PartId> parts(placement_.parts.size());
    std::iota(parts.begin(), parts.end(), 0);
    while (sockets_.size() < parts.size()) {
      sockets_.emplace_back(kLoopback);
      if (apart) trunks_.push_back(sockets_.back().trunk.address());
    }
    for (const PartId& part : parts) {
      if (apart || hosts_.empty())
        hosts_.emplace_back(scenario_, placement_.owners, std::span(&part, apart ? 1 : parts.size()));
      const SwitchSetup setup{.part = part,
                              .owners = placement_.owners,
                              .neighbours = hosts_.back().end_of(part),
                              .trunks = trunks_,
                              .worker_port = port(),
                              .origin = std::chrono::steady_clock::now()};
      switches_.emplace_back(scenario_, setup, sockets_[part], counters_);
    }
  }

  /// By part. In each round every flow has one batch on its way, and one acknowledgement. The thread moves round
  /// `cores`, so that with several a switch finds its input in another core's cache.
  std::vector<Count> play(size_t batch, Duration time, size_t cores) {
    std::vector<Count> counts(switches_.size());
    const size_t size = scenario_.mtu.count() - kIpUdpHeaderSize;
    std::vector<std::byte> data(batch * size);
    for (const Time end = std::chrono::steady_clock::now() + time; std::chrono::steady_clock::now() < end;) {
      size_t awaited = 0;
      for (const Job& job : scenario_.jobs) {
        for (const Flow& flow : job.flows) {
          const WorkerId source = job.first_worker + flow.source;
          const WorkerId target = job.first_worker + flow.target;
          std::memcpy(&data[data.size() - sizeof source], &source, sizeof source);
          send(source, target, data, size);
          send(target, source, std::span(data).last(kAckSize), kAckSize);
          awaited += data.size() + kAckSize;
          // The first link is the worker's own, and each of the others leaves a switch.
          for (size_t hop = 1; hop < flow.route.size(); ++hop) {
            counts[placement_.owners[flow.route[hop]]].packets += static_cast<double>(batch);
          }
        }
      }
      for (int passes = 0; awaited > 0; awaited -= drain(size)) {
        if (++passes > 1000) throw std::runtime_error("packets were lost: raise net.core.rmem_max");
        for (size_t part = 0; part < switches_.size(); ++part) {
          if (cores > 1) pin_to_core((part + 1) % cores);
          const Duration before = cpu_time();
          switches_[part].serve();
          counts[part].cpu += cpu_time() - before;
        }
        if (cores > 1) pin_to_core(0);
      }
    }
    return counts;
  }

  bool has_workers(PartId part) const {
    return std::any_of(scenario_.workers.begin(), scenario_.workers.end(),
                       [&](const Worker& worker) { return placement_.owners[worker.uplink] == part; });
  }

 private:
  uint16_t port() const { return reservation_.address().port; }

  void send(WorkerId source, WorkerId target, ByteSpan datagrams, size_t stride) {
    const PartId edge = placement_.owners[scenario_.workers[source].uplink];
    workers_[source].send(worker_address(target, sockets_[edge].edge.address().port), datagrams, stride);
  }

  /// Returns the bytes that have arrived, and checks that each batch is from the worker that it names.
  size_t drain(size_t size) {
    size_t bytes = 0;
    for (UdpSocket& worker : workers_) {
      while (const auto batch = worker.receive(buffer_)) {
        WorkerId source = 0;
        std::memcpy(&source, batch->datagrams.last(sizeof source).data(), sizeof source);
        if (batch->stride == size && source != worker_at(batch->from.host)) throw std::runtime_error("a wrong packet");
        bytes += batch->datagrams.size();
      }
    }
    return bytes;
  }

  Scenario scenario_;
  Placement placement_;
  UdpSocket reservation_{kLoopback};
  std::deque<UdpSocket> workers_;
  std::deque<SwitchSockets> sockets_;
  std::deque<LocalTrunks> hosts_;
  std::vector<Address> trunks_;
  SwitchCounters counters_;
  std::deque<SwitchProcess> switches_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(UdpSocket::kReceiveBufferSize);
};

void report(Rig& rig, size_t batch, Duration time, size_t cores) {
  std::array<Count, 2> kinds;  // Without workers, and with.
  Count all;
  const std::vector<Count> counts = rig.play(batch, time, cores);
  for (PartId part = 0; part < counts.size(); ++part) {
    for (Count* sum : {&kinds[rig.has_workers(part) ? 1 : 0], &all}) {
      sum->cpu += counts[part].cpu;
      sum->packets += counts[part].packets;
    }
  }
  fmt::print("{:2} packets a batch: {:.2f} million packets a second per core (edge {:.2f}{})\n", batch,
             all.millions_a_second(), kinds[1].millions_a_second(),
             kinds[0].packets > 0 ? fmt::format(", spine {:.2f}", kinds[0].millions_a_second()) : "");
}

}  // namespace
}  // namespace taketurns

int main(int argc, char** argv) {
  using namespace taketurns;
  CLI::App program("Measures the software switch.");
  std::string file = "scenarios/rack-scale.toml";
  std::vector<size_t> batches{1, 2, 4, 8, 16};
  double seconds = 2;
  bool apart = false;
  size_t cores = 1;
  program.add_option("scenario", file, "Whose flows to play")->capture_default_str();
  program.add_option("--batch", batches, "Packets in each worker's batch")->check(CLI::Range(1, 40));
  program.add_option("--seconds", seconds, "For each batch size")->capture_default_str();
  program.add_flag("--apart", apart, "Join the switches by UDP, as if each had a host of its own");
  program.add_option("--cores", cores, "To play the switches on, in turn")
      ->check(CLI::Range(size_t{1}, allowed_cores()));
  CLI11_PARSE(program, argc, argv);
  try {
    Rig rig(load_scenario(file), apart);
    for (const size_t batch : batches) report(rig, batch, from_seconds(seconds), cores);
  } catch (const std::exception& error) {
    fmt::print(stderr, "switch_bench: {}\n", error.what());
    return 1;
  }
}
