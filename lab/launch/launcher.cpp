#include "launch/launcher.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>
#include <sys/resource.h>

#include "base/diagnostics.h"
#include "base/real_now.h"
#include "kernel/kernel_fabric.h"
#include "launch/demand.h"
#include "launch/progress_line.h"
#include "launch/rendezvous.h"
#include "launch/software_fabric.h"
#include "launch/supervisor.h"
#include "os/transport_clock.h"
#include "workload/files.h"
#include "workload/record.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 50ms;
/// How much faster one host's clock may run than another's.
constexpr double kMaxDrift = 100e-6;

/// A hash of everything that the hosts must agree on.
uint64_t fingerprint(const Scenario& scenario, const RunOptions& options, const Placement& placement, size_t hosts) {
  Random mixer =
      Random(hosts)
          .branch(shared_text(scenario.text))
          .branch(fmt::format("{} {} {} {} {} {} {} {} {}", TAKETURNS_VERSION, to_string(scenario.overrides.policy),
                              scenario.seed, scenario.scale, scenario.overrides.random_starts, scenario.overrides.paths,
                              scenario.overrides.untuned, options.slow, options.durable));
  for (const PartId owner : placement.owners) mixer = mixer.branch("", placement.parts[owner].host).branch("", owner);
  return mixer.next();
}

/// A switch process takes two descriptors in the launcher, and the usual soft limit is 1,024.
void allow_many_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

class Launcher {
 public:
  Launcher(const Scenario& scenario, const RunOptions& options)
      : scenario_(scenario),
        options_(options),
        clock_(options.slow),
        cluster_(options.cluster.hosts_file.empty() ? std::nullopt : std::optional(Cluster::load(options.cluster))),
        hosts_(cluster_ ? cluster_->hosts.size() : 1),
        placement_(place(scenario, hosts_, options.slow)) {
    workers_ = placement_.workers_on(options.cluster.index);
  }

  RunOutcome run() {
    check_machine();
    const Descriptor lock = lock_folder(options_.out);
    rejoins_ = join();
    const std::unique_ptr<Fabric> fabric = make_fabric();
    const std::optional<HostPart> earlier = rejoins_ ? earlier_part() : std::nullopt;
    const bool holds_other_run = earlier && earlier->run != run_name();
    if (earlier && !holds_other_run) lapses_ = earlier->lapses;
    const bool holds_this_run = rejoins_ && !holds_other_run && std::filesystem::exists(options_.out / "run.json");
    has_lost_logs_ = rejoins_ && !workers_.empty() && (!holds_this_run || (earlier && earlier->has_lost_logs));
    const Disks disks(options_.state.empty() ? options_.out : options_.state, rejoins_ && !holds_other_run);
    RunOutcome outcome{.health = {.slow = options_.slow, .cores = machine_.cores}, .is_whole = hosts_ == 1};
    try {
      if (!holds_this_run) begin_run_folder(options_.out, scenario_, options_.fabric);
      write_host_file(identity());
      Supervisor supervisor(scenario_, workers_,
                            {.run = run_,
                             .slow = options_.slow,
                             .durable = options_.durable,
                             .low_priority = options_.may_idle_workers && options_.fabric == "software" && is_crowded(),
                             .run_folder = options_.out},
                            *fabric, disks, children_);
      play(supervisor, outcome);
    } catch (...) {
      if (hosts_ == 1) disks.remove_all();  // A host of several may rejoin, and then needs them.
      throw;
    }
    outcome.overload = judge(outcome.health, scenario_.buffer);
    fabric->write_links(options_.out);
    for (const WorkerId worker : workers_) FileLog::close(options_.out, worker, played_);
    write_host_file(summary(outcome));
    if (hosts_ == 1 || !outcome.interruption) disks.remove_all();
    return outcome;
  }

 private:
  void check_machine() const {
    double memory = 0;
    for (const WorkerId worker : workers_) memory += static_cast<double>(memory_of(scenario_, worker).count());
    if (memory > static_cast<double>(machine_.memory.count())) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("{} workers would need about {:.0f}GB of memory, and this machine has {}: raise --scale, "
                              "use more hosts, or use `taketurns sim`",
                              workers_.size(), memory / 1e9, to_string(machine_.memory)));
    }
    if (hosts_ > 1 || polls_links()) return;  // The estimate is for workers that sleep between batches.
    const int min_slow = estimate_run(scenario_, machine_).min_slow;
    if (options_.slow < min_slow) {
      print_diagnostic("This machine may not keep up: it is likely to need --slow {}.\n", min_slow);
    }
  }

  bool polls_links() const {
    if (!options_.links.empty()) return options_.links == "polled";
    return options_.fabric == "kernel" && kernel::polling_pays(scenario_, options_.slow, machine_.cores);
  }

  bool is_crowded() const {
    constexpr double kCrowdedShare = 0.2;
    return cpu_demand(scenario_).total() / options_.slow / static_cast<double>(hosts_) > kCrowdedShare * machine_.cores;
  }

  /// Learns the run's number. Returns whether the run is already under way, as after this host lost its power.
  bool join() {
    if (!cluster_) return false;
    // Leave time for the start time to reach every host, and for the workers to connect.
    const Duration lead =
        2s + 10ms * hosts_ + from_seconds(0.4 * options_.slow) + time_to_connect(scenario_.workers.size() / hosts_, 1);
    rendezvous_.emplace(*cluster_, fingerprint(scenario_, options_, placement_, hosts_), lead);
    await_hosts([&] { return rendezvous_->run() != 0; });
    run_ = rendezvous_->run();
    return rendezvous_->start().has_value();
  }

  /// The run's number, as host.json has it.
  std::string run_name() const { return fmt::format("{:016x}", Random(run_).next()); }

  std::optional<HostPart> earlier_part() const {
    try {
      return read_host_part(options_.out);
    } catch (const Error&) {
      return std::nullopt;  // A power cut can leave the file empty, and the logs beside it must be kept.
    }
  }

  /// The time that workers need to open their streams, which takes a few syncs and round trips.
  Duration time_to_connect(size_t workers, double cores) const {
    return 200ms + from_seconds(0.05 * options_.slow + 0.02 * static_cast<double>(workers) / cores);
  }

  std::unique_ptr<Fabric> make_fabric() const {
    if (options_.fabric == "software") {
      return std::make_unique<SoftwareFabric>(scenario_, placement_, cluster_ ? &*cluster_ : nullptr, run_,
                                              options_.slow, is_crowded());
    }
    if (options_.fabric == "kernel") {
      if (cluster_) throw Error(ErrorCode::invalid_argument, "the kernel fabric is for one machine, without --hosts");
      return std::make_unique<kernel::KernelFabric>(scenario_, options_.slow, polls_links());
    }
    throw Error(ErrorCode::invalid_argument, fmt::format("there is no fabric \"{}\"", options_.fabric));
  }

  void play(Supervisor& supervisor, RunOutcome& outcome) {
    supervisor.start();
    while (!supervisor.is_ready()) wait(real_now() + 5ms);
    Time start = real_now() + time_to_connect(workers_.size(), machine_.cores);
    if (rendezvous_) {
      rendezvous_->set_ready();
      await_hosts([&] { return rendezvous_->start().has_value(); });
      start = *rendezvous_->start();
      first_offset_ = *rendezvous_->offset();
    }
    const Time origin = clock_.from_real(start);
    unix_start_ = std::chrono::system_clock::now().time_since_epoch() + (start - real_now());
    write_host_file(identity());
    const Duration begun = clock_.now() - origin;
    round_began_ = rejoins_ ? std::max(begun, Duration()) : Duration();
    supervisor.begin(origin, begun);
    round_played_events_ = rejoins_;
    start = std::max(start, real_now());
    outcome.health.startup = start - launched_;
    while (real_now() < start) wait(start);

    const BusyMeter busy;
    try {
      play_until_over(supervisor, origin);
    } catch (const Interrupted& interruption) {
      outcome.interruption = interruption;
    }
    played_ = next_round(origin);
    outcome.health.lapses = lapses_;
    outcome.health.machine_busy = busy.share();
    supervisor.end(real_now() - start, outcome.health);
    if (rendezvous_ && rendezvous_->is_over() && rendezvous_->has_followers()) {
      for (const Time until = real_now() + Rendezvous::kLinger; real_now() < until;) wait(until);
    }
  }

  void play_until_over(Supervisor& supervisor, Time origin) {
    ProgressLine progress(scenario_, supervisor.workers());
    const Duration deadline = scenario_.duration + kGracePeriod;
    for (Duration now{}; (now = next_round(origin)) < deadline;) {
      const Duration next = supervisor.play_events(now, [&](const Change& change) {
        round_played_events_ = true;
        progress.announce(change);
      });
      if (rendezvous_) rendezvous_->set_finished(supervisor.is_finished());
      if (rendezvous_ ? rendezvous_->is_over() : supervisor.is_finished()) return;
      progress.show(now);
      wait(std::min(clock_.to_real(origin + std::min(next, deadline)), real_now() + kPollPeriod));
    }
  }

  /// Returns the scenario time. A lapse is written down at once, since the host may yet be lost.
  Duration next_round(Time origin) {
    const Duration now = clock_.now() - origin;
    const Duration began = std::exchange(round_began_, now);
    if (is_lapse(now - began, options_.slow, std::exchange(round_played_events_, false))) {
      lapses_.push_back({began, now});
      write_host_file(identity());
    }
    return now;
  }

  void await_hosts(const std::function<bool()>& is_done) {
    const Time deadline = real_now() + options_.cluster.wait_limit;
    for (Time next_notice = real_now() + 10s; !is_done(); wait(deadline)) {
      if (real_now() >= deadline) {
        throw Error(ErrorCode::peer_silent,
                    fmt::format("the run did not start within {}: {}{}", to_string(options_.cluster.wait_limit),
                                rendezvous_->describe_missing(), rendezvous_->advice_on_keys()));
      }
      if (real_now() < next_notice) continue;
      print_diagnostic("Waiting: {}\n", rendezvous_->describe_missing());
      next_notice += 10s;
    }
  }

  /// Serves the rendezvous and the children until `until` at the latest.
  void wait(Time until) {
    if (!rendezvous_) return children_.wait(until);
    children_.wait(std::min(until, rendezvous_due_), rendezvous_->descriptor());
    rendezvous_due_ = rendezvous_->serve();
  }

  void write_host_file(const nlohmann::ordered_json& file) const {
    write_file(options_.out / "host.json", file.dump(1) + "\n");
  }

  /// What host.json holds while the run plays, and so what a lost host leaves.
  nlohmann::ordered_json identity() const {
    std::vector<std::pair<double, double>> lapses;
    lapses.reserve(lapses_.size());
    for (const Lapse& lapse : lapses_) lapses.emplace_back(to_seconds(lapse.from), to_seconds(lapse.until));
    return {{"run", run_name()},
            {"index", options_.cluster.index},
            {"hosts", hosts_},
            {"slow", options_.slow},
            {"unix_start", to_seconds(unix_start_)},
            {"complete", false},
            {"ended", false},
            {"lapses", lapses},
            {"lost_logs", has_lost_logs_}};
  }

  nlohmann::ordered_json summary(const RunOutcome& outcome) const {
    const Health& health = outcome.health;
    const auto seconds = [](const Lateness& lateness) {
      return nlohmann::ordered_json{{"p50", to_seconds(lateness.quantile(0.5))},
                                    {"p90", to_seconds(lateness.quantile(0.9))},
                                    {"p99", to_seconds(lateness.quantile(0.99))},
                                    {"p99.9", to_seconds(lateness.quantile(0.999))}};
    };
    nlohmann::ordered_json file = identity();
    file.update({{"complete", !outcome.interruption},
                 {"ended", true},
                 {"played_seconds", to_seconds(played_)},
                 {"trusted", !outcome.overload},
                 {"workers", workers_.size()},
                 {"switch_processes", children_.size() - workers_.size()},
                 {"startup_seconds", to_seconds(health.startup)},
                 {"cores", health.cores},
                 {"machine_busy", health.machine_busy},
                 {"worker_cores", health.worker_cores},
                 {"switch_cores", health.switch_cores},
                 {"busiest_process", health.busiest_process},
                 {"packets_delivered", health.fabric.delivered},
                 {"batches_delivered", health.fabric.lateness.count()},
                 {"kernel_drops", health.fabric.overflowed},
                 {"delivery_lateness", seconds(health.fabric.lateness)},
                 {"transit_jitter", seconds(health.fabric.transit)},
                 {"timer_lateness", seconds(health.worker_timers)}});
    if (outcome.overload) {
      file["warning"] = outcome.overload->warning;
      file["slow_needed"] = outcome.overload->slow_needed;
    }
    if (rendezvous_) {
      // The logs already allow for the first offset. A host that rejoined measured that afresh, partway through.
      const Rendezvous::Offset last = *rendezvous_->offset();
      const Duration span = last.taken - first_offset_.taken;
      const bool knows_drift = !rejoins_ && span >= 1s;
      const double drift = knows_drift ? to_seconds(last.lead - first_offset_.lead) / to_seconds(span) : 0.0;
      // The drift is no better known than the two offsets, and the logs allow for it only from the start on.
      const double drift_error =
          knows_drift ? to_seconds(first_offset_.error + last.error) / to_seconds(span) : kMaxDrift;
      const double elapsed = options_.cluster.index == 0 ? 0 : to_seconds(real_now() - first_offset_.taken);
      file["rejoined"] = rejoins_;
      file["clock_error_seconds"] = to_seconds(first_offset_.error) + drift_error * elapsed +
                                    std::abs(drift) * std::max(elapsed - to_seconds(played_) * options_.slow, 0.0);
      file["clock_drift"] = drift;
    }
    return file;
  }

  const Scenario& scenario_;
  const RunOptions& options_;
  const Time launched_ = real_now();
  const Machine machine_ = Machine::here();
  const TransportClock clock_;
  const std::optional<Cluster> cluster_;
  const size_t hosts_;
  const Placement placement_;
  std::vector<WorkerId> workers_;
  uint64_t run_ = draw_run_number();
  Children children_;
  std::optional<Rendezvous> rendezvous_;
  Duration unix_start_{};   // When scenario time was zero, to line the record up with what happened outside it.
  Duration played_{};       // In scenario time.
  Duration round_began_{};  // In scenario time.
  bool round_played_events_ = false;
  std::vector<Lapse> lapses_;
  bool rejoins_ = false;
  bool has_lost_logs_ = false;
  Time rendezvous_due_{};
  Rendezvous::Offset first_offset_;
};

}  // namespace

RunOutcome launch(const Scenario& scenario, const RunOptions& options) {
  for (const Job& job : scenario.jobs) {
    if (job.clock_steps.empty()) continue;
    throw Error(ErrorCode::invalid_argument,
                fmt::format("job {} has a clock_step, which needs `taketurns sim`", job.name));
  }
  if (!scenario.class_weights.empty() && options.fabric != "kernel") {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} has class_weights, which need `--fabric kernel` or `taketurns sim`", scenario.name));
  }
  if (!options.links.empty() && options.fabric != "kernel") {
    throw Error(ErrorCode::invalid_argument, "--links needs --fabric kernel");
  }
  allow_many_descriptors();
  return Launcher(scenario, options).run();
}

}  // namespace taketurns
