#include "trial/stage.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <list>

#include "base/variables.h"
#include "os/background_thread.h"
#include "trial/usage.h"
#include "trial/waiting.h"

namespace taketurns::trial {
namespace {

/// A busy host runs a thread late by less than this.
constexpr Duration kLeastPause = std::chrono::milliseconds(250);

class GroupTransport final : public JobTransport {
 public:
  explicit GroupTransport(Group group) : group_(std::move(group)) {}

  void all_reduce(std::span<uint32_t> numbers) override {
    group_.all_reduce(std::as_writable_bytes(numbers), DataType::uint32).wait();
  }
  void abort() override { group_.abort("the trial has ended"); }

 private:
  Group group_;
};

/// Throws if the job has failed.
bool has_succeeded(std::future<void>& job) {
  if (job.wait_for(Duration()) != std::future_status::ready) return false;
  job.get();
  return true;
}

/// `hosts` has each one's PeriodicJob::times().
std::vector<Burst> bursts_of(const std::vector<std::vector<double>>& hosts) {
  std::vector<Burst> bursts;
  for (size_t at = 0; at < hosts.front().size(); at += 2) {
    Burst& burst = bursts.emplace_back(Burst{hosts.front()[at], hosts.front()[at + 1]});
    for (const std::vector<double>& times : hosts) burst.time += (times[at + 1] - times[at]) / std::ssize(hosts);
  }
  return bursts;
}

}  // namespace

Stage::Stage(Team& team, TcpLinks& tcp, const Contender& contender, int jobs) : team_(team), name_(contender.name) {
  if (contender.policy) {
    open_groups(*contender.policy, jobs);
    return;
  }
  std::vector<TcpLink> links = tcp.connect(jobs * contender.connections, contender.congestion);
  for (auto next = std::make_move_iterator(links.begin()); next.base() != links.end(); next += contender.connections) {
    std::vector<TcpLink> own(next, next + contender.connections);
    transports_.push_back(
        std::make_unique<TcpRing>(std::move(own), team.rank(), team.names(), 3 * team.options().silence));
  }
}

void Stage::open_groups(Policy policy, int jobs) {
  GroupEndpointOptions place = team_.place();
  place.settings.policy = policy;
  std::vector<GroupEndpoint> endpoints;
  std::vector<uint16_t> own_ports(jobs);
  for (uint16_t& port : own_ports) port = endpoints.emplace_back(place).address().port;
  const std::vector<std::vector<uint16_t>> hosts = team_.gather(own_ports);
  std::vector<Group> groups;
  std::vector<Operation> joins;
  for (int job = 0; job < jobs; ++job) {
    std::vector<std::string> members(hosts.size());
    std::ranges::transform(team_.hosts(), hosts, members.begin(), [job](const Host& host, const auto& ports) {
      return host.member(host.address, ports[job]);
    });
    GroupOptions options = group_of(members, team_.rank(), team_.options());
    // The team notices a lost host, and can name it.
    options.trust_closed_ports = false;
    options.silence *= 2;
    options.name = fmt::format("job {}", job + 1);
    options.generation = 0;
    joins.push_back(groups.emplace_back(endpoints[job], options).barrier());
  }
  for (const Operation& join : joins) {
    while (!join.wait_for(kWatchInterval)) team_.watch();
    join.wait();
  }
  for (Group& group : groups) transports_.push_back(std::make_unique<GroupTransport>(std::move(group)));
}

Duration Stage::run_jobs(const std::function<void(size_t, const std::stop_token&)>& body) {
  Time watched = std::chrono::steady_clock::now();
  Duration paused{};
  std::stop_source stop;
  std::list<std::future<void>> running;
  std::vector<std::jthread> threads;
  try {
    for (size_t job = 0; job < transports_.size(); ++job) {
      std::packaged_task<void()> task([&, job] { body(job, stop.get_token()); });
      running.push_back(task.get_future());
      threads.push_back(start_background_thread("trial job", std::move(task)));
    }
    while (!running.empty()) {
      running.front().wait_for(kWatchInterval);
      const Time now = std::chrono::steady_clock::now();
      if (const Duration late = now - std::exchange(watched, now) - kWatchInterval; late > kLeastPause) paused += late;
      team_.watch();
      reading("over " + name_, [&] { running.remove_if(has_succeeded); });
    }
  } catch (const Error& error) {
    stop.request_stop();
    throw team_.fail(error);  // The connections stay open until the others know the cause.
  } catch (...) {
    stop.request_stop();
    throw;
  }
  return paused;
}

Run Stage::play(const Load& load) {
  std::vector<PeriodicJob> jobs;
  while (jobs.size() < transports_.size()) jobs.emplace_back(load, team_.rank(), team_.size(), team_.draw_seed());
  team_.barrier();
  const Usage before = read_usage();
  const Time start = std::chrono::steady_clock::now();
  const Duration paused =
      run_jobs([&](size_t job, const std::stop_token& stop) { jobs[job].play(*transports_[job], start, stop); });
  Usage usage = usage_since(before);
  usage.paused = to_seconds(paused);

  Run run{.length = to_seconds(load.length)};
  for (const PeriodicJob& job : jobs) {
    usage.checking += to_seconds(job.checking());
    run.jobs.push_back(bursts_of(team_.gather(job.times())));
  }
  for (const std::vector<Usage>& host : team_.gather(std::vector{usage})) run.hosts.push_back(host.front());
  return run;
}

}  // namespace taketurns::trial
