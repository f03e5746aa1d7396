#include "engine/shards.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;

EndpointOptions for_shard(EndpointOptions options, const ShardLayout& layout, int lanes, LogOptions log) {
  options.lanes = lanes;
  options.log = std::move(log);
  int& sharers = options.settings.ports.endpoints;
  sharers = std::min<int>(sharers, UINT16_MAX) * (sharers > 0 ? layout.shards : 1);
  return options;
}

void add_part(FlowStatistics& whole, const FlowStatistics& part) {
  FlowStatistics sum = part.sent > whole.sent ? part : whole;
  sum.peer = whole.peer;
  sum.activity = std::max(whole.activity, part.activity);
  if (whole.activity != FlowActivity::idle && part.activity != FlowActivity::idle) sum.rate = whole.rate + part.rate;
  sum.sent = whole.sent + part.sent;
  sum.retransmitted = whole.retransmitted + part.retransmitted;
  sum.timeouts = whole.timeouts + part.timeouts;
  whole = sum;
}

}  // namespace

Shards::Shards(const EndpointOptions& options, int wanted, HomeRole role)
    : layout_(choose_shards(options, wanted, role)),
      options_(for_shard(options, layout_, layout_.other_lanes,
                         {[this](const LogEvent& event) { record_at_home(event); }, LogLevel::info})),
      shared_(std::make_shared<SharedState>(options.settings, count())),
      home_(for_shard(options, layout_, layout_.home_lanes, options.log), shared_),
      by_index_(count()) {
  by_index_.front() = &home_;
  others_.reserve(count() - 1);
}

SharedReactor& Shards::at(int index) {
  std::atomic<SharedReactor*>& shard = by_index_.at(index);
  if (shard != nullptr) return *shard;
  if (home_.is_inherited()) return home_;
  const std::lock_guard lock(mutex_);
  if (shard == nullptr) {
    std::unique_ptr<SharedReactor> started = is_closed_ ? nullptr : start_shard();
    shard = started ? others_.emplace_back(std::move(started)).get() : &home_;
  }
  return *shard;
}

std::unique_ptr<SharedReactor> Shards::start_shard() {
  EndpointOptions options = options_;
  options.listen = home_.address().with_port(0);
  try {
    auto shard = std::make_unique<SharedReactor>(options, shared_);
    shard->use(Access::read, [&](Access&) { shard->on_exception([this](const auto&) { stop_home(); }); });
    return shard;
  } catch (const Error& error) {
    record_at_home({.level = LogLevel::warning,
                    .kind = EventKind::session,
                    .message = fmt::format("a shard cannot start, which lowers the top rate: {}", error.what())});
    return nullptr;
  }
}

void Shards::stop_home() noexcept {
  if (!fails_together_) return;
  despite_exceptions(
      [&, thrown = std::current_exception()] { home_.post([thrown] { std::rethrow_exception(thrown); }); });
}

void Shards::record_at_home(const LogEvent& event) {
  home_.post([this, event] { home_.use(Access::read, [&](Access& access) { access.transport().add_event(event); }); });
}

std::vector<SharedReactor*> Shards::started_others() {
  const std::lock_guard lock(mutex_);
  std::vector<SharedReactor*> started(others_.size());
  std::ranges::transform(others_, started.begin(), &std::unique_ptr<SharedReactor>::get);
  return started;
}

Statistics Shards::statistics() {
  std::map<Address, uint64_t> endpoints;
  const auto read = [&](SharedReactor& shard) {
    Statistics statistics = shard.statistics();
    shard.use(Access::read, [&](Access& access) { endpoints.merge(access.transport().peer_endpoints()); });
    return statistics;
  };
  Statistics all = read(home_);
  all.settings.ports.endpoints /= count();
  for (SharedReactor* shard : started_others()) {
    Statistics part = read(*shard);
    std::ranges::move(part.flows, std::back_inserter(all.flows));
    std::ranges::move(part.senders, std::back_inserter(all.senders));
    std::ranges::move(part.receivers, std::back_inserter(all.receivers));
    all.timer_lateness = std::max(all.timer_lateness, part.timer_lateness);
    all.packets_rejected += part.packets_rejected;
    all.received += part.received;
    for (size_t index = 0; index < std::min(all.nics.size(), part.nics.size()); ++index) {
      all.nics[index].sent += part.nics[index].sent;
      all.nics[index].received += part.nics[index].received;
    }
  }
  std::map<uint64_t, size_t> places;
  for (const FlowStatistics& flow : std::exchange(all.flows, {})) {
    const auto endpoint = endpoints.find(flow.peer);
    const size_t next = all.flows.size();
    const size_t place = endpoint != endpoints.end() ? places.emplace(endpoint->second, next).first->second : next;
    place == next ? all.flows.push_back(flow) : add_part(all.flows[place], flow);
  }
  return all;
}

void Shards::close() {
  if (home_.is_inherited()) return;
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
  }
  home_.close();
  for (const std::unique_ptr<SharedReactor>& shard : others_) shard->close();
}

}  // namespace taketurns
