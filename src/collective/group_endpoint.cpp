#include <fmt/format.h>
#include <sched.h>

#include <algorithm>

#include "collective/lanes.h"
#include "runtime/background_thread.h"
#include "runtime/route.h"

namespace taketurns {
namespace {

/// About what one thread can send and receive at the same time.
constexpr Rate kRateOfOneLane = Rate::bits_per_second(12.5e9);
constexpr int kMostAutomaticLanes = 8;
constexpr size_t kMostRefusals = 4096;

bool is_loopback(const Address& address) {
  Address ipv6;
  ipv6.host.back() = 1;
  return address.is_ipv4() ? address.host[12] == 127 : address.host == ipv6.host;
}

/// Zero if the interface states none, as in most virtual machines. Loopback needs no cautious start.
Rate stated_rate(const EndpointOptions& options) {
  if (options.settings.nic_rate > Rate()) return options.settings.nic_rate;
  if (is_loopback(options.listen)) return kUnknownNicRate;
  const Rate rate = nic_rate_at(options.listen);
  return rate == kUnknownNicRate ? Rate() : rate;
}

int usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

/// Each lane is a flow of its own to the network, so there are no more than the NIC needs and the cores can run.
int choose_lanes(const GroupEndpointOptions& options, Rate nic_rate) {
  if (options.lanes < 0 || options.lanes > collective::kMostLanes) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("lanes is {}, but must be from 0 to {}", options.lanes, collective::kMostLanes));
  }
  if (options.lanes > 0) return options.lanes;
  const auto needed = static_cast<int>(std::min<double>(nic_rate / kRateOfOneLane, kMostAutomaticLanes));
  return std::max(1, std::min(needed, usable_cores() / std::max(1, options.local_processes)));
}

template <class Item>
void append(std::vector<Item>& all, const std::vector<Item>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

}  // namespace

GroupEndpoint::Lanes::Thread::Thread(const EndpointOptions& options)
    : loop(options), thread(start_background_thread("taketurns", [this] {
        loop.on_refusal([this](const Address& peer) {
          if (refusals.size() >= kMostRefusals) refusals.clear();
          refusals[peer] = loop.transport().now();
        });
        loop.run();
      })) {}

bool GroupEndpoint::Lanes::Thread::was_refused(const Address& peer, Time since) const {
  const auto refusal = refusals.find(peer);
  return refusal != refusals.end() && refusal->second >= since;
}

GroupEndpoint::Lanes::Thread::~Thread() {
  loop.post([this] { loop.stop(); });
}

GroupEndpoint::Lanes::Lanes(const GroupEndpointOptions& options) {
  const Rate nic_rate = stated_rate(options);
  const int count = choose_lanes(options, nic_rate);
  EndpointOptions each = options;
  each.state_folder.clear();
  each.settings.nic_rate = nic_rate / count;
  for (int lane = 0; lane < count; ++lane) {
    Thread& thread = *threads_.emplace_back(std::make_unique<Thread>(each));
    EventLoop& loop = thread.loop;
    lanes_.push_back({&thread.transport, loop.address().port,
                      [this, &loop](std::function<void()> action) {
                        home_.require_current();
                        loop.stay_awake(collective::kPollTime);
                        loop.post(std::move(action));
                      },
                      std::bind_front(&Thread::was_refused, &thread)});
    each.listen.port = 0;
  }
}

/// The first lane goes last, since another may not yet have returned from posting to it.
GroupEndpoint::Lanes::~Lanes() {
  while (!threads_.empty()) threads_.pop_back();
}

GroupEndpoint::GroupEndpoint(const GroupEndpointOptions& options)
    : lanes_(make_shared_in_this_process<Lanes>(options)) {}

Address GroupEndpoint::address() const { return lanes_->address(); }
int GroupEndpoint::lanes() const { return static_cast<int>(lanes_->all().size()); }

Statistics GroupEndpoint::statistics() const {
  const auto of_lane = [this](int lane) {
    return lanes_->call(lane, [&] { return lanes_->all()[lane].transport->statistics(); });
  };
  Statistics all = of_lane(0);
  for (int lane = 1; lane < lanes(); ++lane) {
    const Statistics more = of_lane(lane);
    append(all.flows, more.flows);
    append(all.senders, more.senders);
    append(all.receivers, more.receivers);
    // The lanes carry the same bursts side by side, so the first one's count and times stand for all.
    all.bursts.expected_size += more.bursts.expected_size;
    all.timer_lateness = std::max(all.timer_lateness, more.timer_lateness);
    all.packets_rejected += more.packets_rejected;
  }
  return all;
}

void GroupEndpoint::declare_burst(Bytes size) const {
  if (size < Bytes(0)) throw Error(ErrorCode::invalid_argument, "a burst's size cannot be negative");
  for (const collective::Lane& lane : lanes_->all()) {
    lane.post([transport = lane.transport, part = Bytes(size.count() / lanes())] { transport->declare_burst(part); });
  }
}

}  // namespace taketurns
