// A job whose ranks run a random program, as applications would, in virtual time.
#pragma once

#include <fmt/format.h>

#include "collective/simulated_job.h"

namespace taketurns::collective {

/// Each rank goes through the same list of stages. In each it makes a group, takes its part in the steps one after
/// another, and ends in one of the ways that a program can. A rank whose operation fails closes its group, and goes on
/// to the next stage.
class RandomJob : public SimulatedJob {
 public:
  static constexpr Duration kSilence = 4s;
  static constexpr Duration kLongTimeout = 120s;
  static constexpr uint64_t kFirstSeedWithSharedHosts = 1'000'000'000;
  static constexpr uint64_t kFirstSeedWithSites = 2'000'000'000;
  /// These begin each stage with five like sums. Only measured sizes get slices, and only untimed calls are patient.
  static constexpr uint64_t kFirstSeedWithRepeats = 3'000'000'000;
  /// These repeat a call of any kind that has a grid or a tree, at several sites too.
  static constexpr uint64_t kFirstSeedWithEveryPlan = 4'000'000'000;

  struct Step {
    enum class Kind : uint8_t {
      barrier,
      all_reduce,
      broadcast,
      all_to_all,
      message,
      message_from_anybody,
      reduce,
      all_gather,
      reduce_scatter,
    };

    bool is_collective() const { return kind != Kind::message && kind != Kind::message_from_anybody; }
    bool has_blocks() const { return kind == Kind::all_to_all || kind >= Kind::all_gather; }
    bool involves(int rank) const { return is_collective() || rank == from || rank == to; }

    Kind kind;
    int from;
    int to;
    size_t count;
    bool is_awaited;              // Otherwise the next step starts beside it.
    std::vector<Duration> think;  // How long each rank computes before it.
  };

  enum class Ending : uint8_t { closes_and_stays, closes_and_exits, exits };

  struct Stage {
    std::string name;
    std::vector<Step> steps;
    std::vector<Ending> endings;
  };

  /// One operation of one rank.
  struct Record {
    int rank;
    size_t stage;
    size_t step;
    Time began;
    Outcome outcome;
    uint64_t ended_as = 0;  // It grows with each operation that ends.
    std::vector<Numbers> inputs;
    std::vector<Numbers> outputs;
  };

  RandomJob(uint64_t seed, int size, bool tcp_passes, size_t stage_count)
      : SimulatedJob(size, seed, {.name = "world", .timeout = kLongTimeout, .silence = kSilence}, tcp_passes,
                     machines_for(seed), 1, sites_for(seed)),
        random(Random(seed).branch("program")),
        is_over(size),
        progress_(size),
        has_repeats_(seed >= kFirstSeedWithRepeats),
        has_every_plan_(seed >= kFirstSeedWithEveryPlan) {
    refuses = [](int) { return true; };
    for (size_t index = 0; index < stage_count; ++index) stages.push_back(draw_stage(index));
    for (int rank = 0; rank < size; ++rank) continue_with(rank, 0, 0);
  }

  int any_rank() { return static_cast<int>(random.below(size())); }

  /// Runs until every rank has ended its last stage or failed, or for `limit`.
  void run(Duration limit) {
    for (const Time end = now() + limit; now() < end && std::ranges::count(is_over, false) > 0;) pass(100ms);
  }

  void exit(int rank) {
    hosts[rank].kill();
    ++progress_[rank].turn;
    wake_witnesses();
  }

  /// Closes the group at once, and goes on to the next stage.
  void give_up(int rank) {
    const Ending ending = stages[stage_of(rank)].endings[rank];
    end_stage(rank, ending == Ending::exits ? Ending::closes_and_exits : ending);
  }

  /// Starts a new process for the next stage.
  void replace(int rank) { end_stage(rank, Ending::exits); }
  size_t stage_of(int rank) const { return progress_[rank].stage; }

  const Step& step_of(const Record& record) const { return stages[record.stage].steps[record.step]; }

  /// Whether the buffers hold the step's result.
  bool is_right(const Record& record) const {
    const Step& step = step_of(record);
    const auto input_of = [&](int rank, int block) { return input(record.stage, record.step, rank, block); };
    std::vector<Numbers> all;
    all.reserve(size());
    using enum Step::Kind;
    const int block = step.has_blocks() && step.kind != all_gather ? record.rank : 0;
    for (int rank = 0; rank < size(); ++rank) all.push_back(input_of(rank, block));
    if (step.kind == all_to_all || step.kind == all_gather) return record.outputs == all;
    if (step.kind == reduce) return record.outputs[0] == (record.rank == step.from ? sum_of(all) : all[record.rank]);
    return record.outputs[0] == (step.kind == all_reduce || step.kind == reduce_scatter ? sum_of(all) : all[step.from]);
  }

  std::string describe(const Record& record) const {
    const Step& step = step_of(record);
    const auto& [time, error] = record.outcome;
    return fmt::format("rank {} of {}, stage {}, step {} (kind {}, {} > {}, {} numbers), from {} to {}: {}",
                       record.rank, size(), record.stage, record.step, static_cast<int>(step.kind), step.from, step.to,
                       step.count, to_string(record.began.time_since_epoch()),
                       time ? to_string(time->time_since_epoch()) : "never", error ? error->what() : "");
  }

  std::string history() const {
    std::string text = fmt::format("TCP {}, loss {}", tcp.passes ? "passes" : "is dropped", loss);
    for (const Stage& stage : stages) {
      text += fmt::format("\n{} ends with", stage.name);
      for (const Ending ending : stage.endings) text += fmt::format(" {}", static_cast<int>(ending));
    }
    for (const Record& record : records) text += "\n" + describe(record);
    return text;
  }

  Random random;
  std::vector<Stage> stages;
  std::deque<Record> records;
  std::vector<bool> is_over;

 private:
  struct Progress {
    size_t stage = 0;
    int turn = 0;  // It changes when the rank gives up its stage, which voids what it had planned.
    int under_way = 0;
    bool has_called_all = false;
  };

  static uint64_t machines_for(uint64_t seed) {
    if (seed >= kFirstSeedWithSites) return seed % 5 == 0 ? 5 : 0;
    return seed >= kFirstSeedWithSharedHosts ? 1 + seed % 3 : 0;
  }

  static SimulatedSites sites_for(uint64_t seed) {
    if (seed < kFirstSeedWithSites) return {};
    const Duration hop = seed >= kFirstSeedWithRepeats && seed % 3 == 0 ? 300us : 20us;
    Random random = Random(seed).branch("sites");
    if (seed >= kFirstSeedWithRepeats && (seed < kFirstSeedWithEveryPlan || random.chance(0.4))) return {.hop = hop};
    const bool are_stated = random.chance(0.5);
    return {2 + static_cast<int>(random.below(2)), are_stated, are_stated && random.chance(0.5) ? 0ms : 12ms, hop};
  }

  // Collectives come early, so that some ranks finish long before others.
  Stage draw_stage(size_t index) {
    Stage stage{index == 0 || random.chance(0.6) ? "world" : fmt::format("stage {}", index)};
    if (has_repeats_) {
      const size_t count = sites.hop > 20us || random.chance(0.5) ? 70'000 : 10'000;
      Step step{Step::Kind::all_reduce, 0, 1, count, true, std::vector<Duration>(size())};
      if (has_every_plan_) {
        using enum Step::Kind;
        step.kind = std::array{all_reduce, broadcast, reduce, all_gather, reduce_scatter}[random.below(5)];
        step.from = any_rank();
        step.count /= step.has_blocks() ? size() : 1;
        step.is_awaited = random.chance(0.5);
      }
      while (stage.steps.size() < 5) {
        stage.steps.push_back(step);
        stage.steps.back().think[any_rank()] = random.up_to(2ms);
      }
    }
    const uint64_t collectives = 1 + random.below(4);
    const uint64_t steps = collectives + random.below(6);
    for (uint64_t number = 0; number < steps; ++number) {
      const auto kind = static_cast<Step::Kind>(
          number == 0 || (number < collectives && random.chance(0.7)) ? random.below(4) : 4 + random.below(2));
      const int from = any_rank();
      const size_t count = kind == Step::Kind::barrier ? 0 : std::array{3, 3, 10'000, 70'000}[random.below(4)];
      Step step{kind, from, (from + 1 + static_cast<int>(random.below(size() - 1))) % size(), count,
                random.chance(0.7)};
      const Duration longest = std::array<Duration, 4>{0s, 1ms, 500ms, 2 * kSilence}[random.below(4)];
      for (int rank = 0; rank < size(); ++rank) step.think.push_back(random.up_to(longest));
      stage.steps.push_back(std::move(step));
    }
    const bool all_stay = random.chance(0.3);
    for (int rank = 0; rank < size(); ++rank)
      stage.endings.push_back(static_cast<Ending>(all_stay ? 0 : random.below(3)));
    return stage;
  }

  Numbers input(size_t stage, size_t step, int rank, int block) const {
    return pattern(static_cast<int>(((stage * 16 + step) * size() + rank) * size() + block),
                   stages[stage].steps[step].count);
  }

  /// Runs an action outside the process, once that has been awake after `time`, unless it has ended by then.
  void later(int rank, Duration time, const std::function<void()>& action) {
    after(time, [this, rank, action, turn = progress_[rank].turn] {
      if (progress_[rank].turn != turn) return;
      hosts[rank].is_paused() ? later(rank, 1ms, action) : action();
    });
  }

  void continue_with(int rank, size_t stage, size_t step) {
    const std::vector<Step>& steps = stages[stage].steps;
    while (step < steps.size() && !steps[step].involves(rank)) ++step;
    progress_[rank].has_called_all = step == steps.size();
    if (step == steps.size()) return end_if_done(rank);
    later(rank, steps[step].think[rank], [=, this] { hosts[rank].run([=, this] { call(rank, stage, step); }); });
  }

  void call(int rank, size_t stage, size_t number) {
    Record& record = records.emplace_back(Record{rank, stage, number, now()});
    const Step& step = step_of(record);
    for (int block = 0; block < (step.has_blocks() ? size() : 1); ++block)
      record.inputs.push_back(input(stage, number, rank, block));
    record.outputs = record.inputs;
    const Completion completion{kLongTimeout,
                                [this, &record, turn = progress_[rank].turn](const std::optional<Error>& error, int) {
                                  on_done(record, error, turn);
                                },
                                [this, &record] { return Attention{now() - record.began}; }};
    ++progress_[rank].under_way;
    if (!step.is_awaited) later(rank, 0s, [=, this] { continue_with(rank, stage, number + 1); });
    Communicator& group = *process(rank).communicator;
    const Output data = bytes(record.outputs[0]);
    const auto tag = static_cast<int>(number);
    switch (step.kind) {
      case Step::Kind::barrier:
        return group.submit(planner(rank).barrier(), completion);
      case Step::Kind::all_reduce:
        return group.submit(planner(rank).all_reduce(data, DataType::int32, Reduction::sum), completion);
      case Step::Kind::broadcast:
        return group.submit(planner(rank).broadcast(data, step.from), completion);
      case Step::Kind::all_to_all:
        return group.submit(planner(rank).all_to_all(blocks<Input>(record.inputs), blocks<Output>(record.outputs)),
                            completion);
      case Step::Kind::reduce:
        return group.submit(planner(rank).reduce(data, DataType::int32, Reduction::sum, step.from), completion);
      case Step::Kind::all_gather:
        return group.submit(planner(rank).all_gather(bytes(record.inputs[0]), blocks<Output>(record.outputs)),
                            completion);
      case Step::Kind::reduce_scatter:
        return group.submit(
            planner(rank).reduce_scatter(blocks<Input>(record.inputs), data, DataType::int32, Reduction::sum),
            completion);
      default:
        if (rank == step.from) return group.send(data, step.to, tag, {}, completion);
        return group.receive(data, step.kind == Step::Kind::message ? step.from : Group::kAnySource, tag, {},
                             completion);
    }
  }

  void on_done(Record& record, const std::optional<Error>& error, int turn) {
    record.outcome = {now(), error};
    record.ended_as = ++operations_ended_;
    const int rank = record.rank;
    if (turn != progress_[rank].turn) return;
    if (!error) {
      --progress_[rank].under_way;
      return step_of(record).is_awaited ? continue_with(rank, record.stage, record.step + 1) : end_if_done(rank);
    }
    later(rank, 0s, [=, this] {
      hosts[rank].run([=, this] { process(rank).communicator->fail(*error); });  // As a wait does.
      give_up(rank);
    });
  }

  void end_if_done(int rank) {
    if (!progress_[rank].has_called_all || progress_[rank].under_way > 0) return;
    later(rank, 0s, [=, this] { end_stage(rank, stages[stage_of(rank)].endings[rank]); });
  }

  /// A program must state one once some of its processes have been replaced while others stayed.
  std::optional<uint64_t> generation_of(size_t stage) const {
    const auto is_mixed = [this](const Stage& each) {
      return std::ranges::count(each.endings, Ending::closes_and_stays) % size() != 0;
    };
    return std::ranges::any_of(std::span(stages).first(stage), is_mixed) ? std::optional(stage) : std::nullopt;
  }

  void end_stage(int rank, Ending ending) {
    const size_t next = stage_of(rank) + 1;
    progress_[rank] = {.stage = next, .turn = progress_[rank].turn + 1};
    const auto go_on = [=, this] {
      if (ending != Ending::closes_and_stays) exit(rank);
      is_over[rank] = next == stages.size();
      if (is_over[rank]) return;
      later(rank, random.chance(0.5) ? 0s : random.up_to(1500ms), [=, this] {
        name_groups(stages[next].name, generation_of(next));
        ending == Ending::closes_and_stays ? regroup(rank) : start(rank);
        continue_with(rank, next, 0);
      });
    };
    if (ending == Ending::exits) return go_on();
    hosts[rank].run([=, this] {
      process(rank).close([=, this, began = process(rank).environment.transport.awake()] {
        EXPECT_LE(process(rank).environment.transport.awake() - began, 2s + 1ms);
        later(rank, 0s, go_on);
      });
    });
  }

  uint64_t operations_ended_ = 0;
  std::vector<Progress> progress_;
  const bool has_repeats_;
  const bool has_every_plan_;
};

}  // namespace taketurns::collective
