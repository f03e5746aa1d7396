// A simulated job whose processes sum for ever, shrink their group when it fails, and grow it when a newcomer waits.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "collective/regrouping.h"
#include "collective/simulated_job.h"

namespace taketurns::collective {

/// What one process saw of one generation.
struct Stay {
  uint64_t generation = 0;
  int rank = 0;
  std::vector<Address> members;
  GroupChange change;
  uint64_t succeeded = 0;
  uint64_t applied = 0;  // It includes those that failed and took effect.
  bool has_wrong_sum = false;
  std::optional<Time> first_sum;
  std::optional<Error> failure;
};

/// What a process saw from the start or a join on.
struct Career {
  int host = 0;
  std::vector<Stay> stays;
  std::optional<Error> error;  // It ended with this.
  std::optional<Time> ended;
  Time last_sum{};
  Duration longest_stall{};  // Between two sums.
};

/// Returns the first broken promise, or nothing.
inline std::string check_record(const std::deque<Career>& careers) {
  std::map<uint64_t, std::vector<Address>> lists;
  std::map<uint64_t, uint64_t> in_effect;
  std::map<uint64_t, uint64_t> predecessors;
  std::set<std::pair<uint64_t, int>> places;
  for (const Career& career : careers) {
    const Stay* last = nullptr;
    for (const Stay& stay : career.stays) {
      const std::string where = fmt::format(" on host {} in generation {}", career.host, stay.generation);
      if (stay.has_wrong_sum) return "a wrong sum" + where;
      if (lists.try_emplace(stay.generation, stay.members).first->second != stay.members) return "another list" + where;
      if (!places.emplace(stay.generation, stay.rank).second) return "a rank is taken twice" + where;
      if (const Stay* const before = std::exchange(last, &stay)) {
        if (predecessors.try_emplace(stay.generation, before->generation).first->second != before->generation)
          return "another generation came before" + where;
        if (before->applied != stay.change.collectives ||
            in_effect.try_emplace(before->generation, before->applied).first->second != before->applied) {
          return "other collectives took effect" + where;
        }
        for (size_t rank = 0; rank < stay.members.size(); ++rank) {
          const int previous = stay.change.previous_ranks.at(rank);
          if (previous != GroupChange::kNewcomer && before->members.at(previous) != stay.members[rank])
            return "a wrong previous rank" + where;
        }
      }
    }
  }
  for (const Career& career : careers) {
    for (const Stay& stay : career.stays) {
      if (in_effect.contains(stay.generation) && stay.succeeded > in_effect.at(stay.generation))
        return fmt::format("host {} succeeded in a collective that the survivors dropped", career.host);
    }
  }
  return "";
}

struct Conditions {
  int nics = 1;
  int ranks_per_name = 0;  // With this, the ranks are listed by name, so many under each.
  SimulatedSites sites;
  std::optional<int> anchor;  // It is taken modulo the size.
};

class ElasticJob : public SimulatedJob {
 public:
  static constexpr Duration kSilence = 2s;

  explicit ElasticJob(int size, uint64_t seed = 1, Duration silence = kSilence, bool tcp_passes = true,
                      const Conditions& cluster = {})
      : SimulatedJob(size, seed,
                     {.timeout = 5 * silence,
                      .silence = silence,
                      .anchor = cluster.anchor ? std::optional(*cluster.anchor % size) : std::nullopt},
                     tcp_passes, 0, cluster.nics, cluster.sites),
        latest_(size) {
    if (const int each = cluster.ranks_per_name; each > 0) {
      for (int host = 0; host < size; ++host) {
        const std::string name = fmt::format("worker{}:{}", host / each, 7000 + host % each);
        names[name] = {hosts[host].address()};
        list_by_name(host, name);
      }
      for (int host = 0; host < size; ++host) start(host);
    }
    opens_at_start = false;
    for (int host = 0; host < size; ++host) launch(host, &Program::begin);
  }
  ~ElasticJob() {
    for (sim::Host& host : hosts) host.kill();
  }

  /// The host's process, which is started if need be, asks another's to let it join.
  void join(int host, int through, std::optional<Address> listed = {}) {
    if (!hosts[host].is_alive()) start(host);
    hosts[host].run([=, this] { process(host).monitor.introduce(hosts[through].addresses()); });
    launch(host, [own = listed.value_or(hosts[host].address()), member = hosts[through].address()](Program& program) {
      program.apply(own, member);
    });
  }

  void kill(int host) {
    if (!latest_[host]->ended) latest_[host]->ended = now();
    hosts[host].kill();
    refuses = [](int) { return true; };
    wake_witnesses();
  }

  void abort_latest(int host) {
    hosts[host].run([=, this] { std::static_pointer_cast<Program>(process(host).program)->abort(); });
  }

  /// The process gives up its group or its change, and lives on.
  void leave(int host) {
    hosts[host].run([=, this] { std::static_pointer_cast<Program>(process(host).program)->leave(); });
  }

  /// With `one_way`, only what those hosts send is lost.
  void separate(const std::set<int>& side, bool one_way = false) {
    is_cut = [=](int from, int to) {
      return side.contains(from) != side.contains(to) && (!one_way || side.contains(from));
    };
    wake_witnesses();
  }

  /// Mends the present cuts only for hosts whose processes have ended, now or later.
  void show_deaths_across_cuts() {
    is_cut = [this, was_cut = is_cut](int from, int to) { return hosts[from].is_alive() && was_cut(from, to); };
    wake_witnesses();
  }

  const Career& career(int host) const { return *latest_[host]; }
  /// The hosts that have finished a sum within the last second.
  std::vector<int> working() const {
    std::vector<int> found;
    for (int host = 0; host < size(); ++host) {
      if (!career(host).ended && career(host).last_sum + pause + 1s > now()) found.push_back(host);
    }
    return found;
  }

  std::deque<Career> careers;
  int most_counted = 0;  // The highest sum of the ranks' counts of newcomers.
  bool takes_newcomers = true;
  size_t count = 16;
  Duration pause = 100ms;
  /// How long a process takes to ask for the next generation.
  std::function<Duration(int host)> delay = [](int) { return 0s; };
  /// It may ask for a change in place of a process's next sum.
  std::function<std::optional<ChangeOptions>(int host, const Stay&)> wish = [](int, const Stay&) {
    return std::nullopt;
  };

 private:
  class Program {
   public:
    Program(ElasticJob& job, Career& career)
        : job_(job),
          career_(career),
          process_(job.process(career.host)),
          timer_(process_.environment.transport,
                 [this] { is_leaving_ ? void() : std::exchange(next_step_, nullptr)(); }) {}

    void begin() {
      group_ = process_.communicator.get();
      career_.stays.push_back({0, career_.host, job_.options().members});
      later(0s, [this] { sum(); });
    }

    void abort() { group_->abort("enough"); }

    void leave() {
      if (std::exchange(is_leaving_, true) || career_.error) return;
      const auto on_closed = [this] { career_.ended = job_.now(); };
      generations_.empty() ? group_->close(on_closed) : generations_.back().close(on_closed);
    }

    void apply(const Address& own, const Address& member) {
      GroupOptions options = job_.options();
      options.rank = 0;
      options.members = {own, member};
      options.member_names.clear();
      regroup().apply(options);
    }

   private:
    Stay& stay() { return career_.stays.back(); }

    void later(Duration time, std::function<void()> step) {
      next_step_ = std::move(step);
      timer_.fire_by(process_.environment.transport.awake() + time);
    }

    int32_t term() { return static_cast<int32_t>(1 + (stay().generation * 131 + stay().applied) % 997); }

    // The first number counts the newcomers that wait.
    void sum() {
      if (const std::optional<ChangeOptions> options = job_.wish(career_.host, stay())) return change(*options);
      data_.assign(job_.count, term() * (stay().rank + 1));
      data_[0] = static_cast<int32_t>(group_->applicants());
      const auto on_end = [this](const std::optional<Error>& error, int) {
        failed_id_ = error ? last_id_ : 0;
        stay().failure = error;
        if (error) return change({});
        ++stay().succeeded;
        stay().first_sum = stay().first_sum.value_or(job_.now());
        if (career_.last_sum != Time())
          career_.longest_stall = std::max(career_.longest_stall, job_.now() - career_.last_sum);
        career_.last_sum = job_.now();
        apply_sum();
        job_.most_counted = std::max(job_.most_counted, data_[0]);
        data_[0] > 0 && job_.takes_newcomers ? change({.newcomers = data_[0], .patience = 1s})
                                             : later(job_.pause, [this] { sum(); });
      };
      group_->submit(Planner(stay().rank, stay().members).all_reduce(bytes(data_), DataType::int32, Reduction::sum),
                     {.timeout = job_.options().timeout, .finish = on_end, .id = ++last_id_});
    }

    void apply_sum() {
      const auto ranks = static_cast<int32_t>(stay().members.size());
      stay().has_wrong_sum |=
          std::count(data_.begin() + 1, data_.end(), term() * ranks * (ranks + 1) / 2) + 1 != std::ssize(data_);
      ++stay().applied;
    }

    void change(const ChangeOptions& options) {
      later(job_.delay(career_.host), [=, this] { regroup().change(group_, options); });
    }

    Regrouping& regroup() {
      return generations_.emplace_back(
          process_.environment,
          Communicator::Callbacks{.on_failure = [](const Error&) {},
                                  .on_death = [](int, const Error&) {},
                                  .on_settled = [this](const std::vector<uint64_t>& ids) { process_.settled = ids; }},
          [this](const std::variant<Regrouping::Joined, Error>& result) {
            later(0s, [=, this] { std::visit([this](const auto& each) { on_changed(each); }, result); });
          });
    }

    void on_changed(const Regrouping::Joined& joined) {
      if (std::ranges::count(std::exchange(process_.settled, {}), failed_id_) > 0 && failed_id_ != 0) apply_sum();
      group_ = joined.communicator;
      career_.stays.push_back(
          {joined.options.generation.value(), joined.options.rank, joined.options.members, joined.change});
      sum();
    }

    void on_changed(const Error& error) {
      career_.error = error;
      generations_.back().close([this] { career_.ended = job_.now(); });
    }

    ElasticJob& job_;
    Career& career_;
    Process& process_;
    DeadlineTimer timer_;
    std::function<void()> next_step_;
    Numbers data_;
    bool is_leaving_ = false;
    uint64_t last_id_ = 0;
    uint64_t failed_id_ = 0;
    Communicator* group_ = nullptr;
    std::list<Regrouping> generations_;
  };

  void launch(int host, const std::function<void(Program&)>& action) {
    latest_[host] = &careers.emplace_back(Career{host});
    hosts[host].run([=, this, career = latest_[host]] {
      const auto program = std::make_shared<Program>(*this, *career);
      process(host).program = program;
      action(*program);
    });
  }

  std::vector<Career*> latest_;
};

}  // namespace taketurns::collective
