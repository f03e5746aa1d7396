// The places that callbacks hold in the groups that they name, and the refusal of their other collectives.
#include <gmock/gmock.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "collective/local_job.h"
#include "support/known_fault.h"
#include "support/throws_error.h"
#include "taketurns/endpoint.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using GroupList = std::vector<std::reference_wrapper<const Group>>;

auto is_refused() { return throws_error(ErrorCode::invalid_argument, "on_done({group, ...}, action)"); }

/// Two ranks in two groups, whose callbacks run on different threads.
class NamedGroups : public testing::Test {
 protected:
  Group& group(int rank, int index = 0) { return *jobs[index].groups[rank]; }

  void meet() {
    for (LocalJob& job : jobs) job.run([](Group& each, int) { return each.barrier(); });
  }

  /// Attaches a callback to a message, which runs later on rank 0 and at once on rank 1. Returns once both have run.
  void after_a_message(const std::function<void(const Operation&, int rank)>& attach) {
    const Operation receive = group(0).receive({}, 1);
    attach(receive, 0);
    const Operation send = group(1).send({}, 0);
    send.wait();
    attach(send, 1);
    receive.wait();
  }

  std::vector<Numbers> data{{1}, {1}};
  std::array<LocalJob, 2> jobs{LocalJob(FlowTransport::udp, 2), LocalJob(FlowTransport::shared_memory, 2)};
};

// The callback hands its sum to another thread. Only on rank 0 does its caller's sum come before that.
TEST_F(NamedGroups, ACollectiveThatACallbackHandsOnNeverMeetsAnother) {
  std::vector<Numbers> handed{{10}, {10}};
  const auto sum = [&](int rank, Numbers& numbers) { return group(rank).all_reduce(bytes(numbers), DataType::int32); };
  const auto hand_on = [&](int rank) { std::async(std::launch::async, [&] { sum(rank, handed[rank]); }).get(); };
  meet();
  const auto barrier_of_third_thread = [&](int rank) {
    return std::async(std::launch::async, [&] { return group(rank).barrier(); }).get();
  };
  const Operation late = barrier_of_third_thread(0);
  late.on_done([&] { hand_on(0); });
  const Operation overtaking = sum(0, data[0]);
  const Operation early = barrier_of_third_thread(1);
  early.wait();
  early.on_done([&] { hand_on(1); });
  for (const Operation& each : {overtaking, sum(1, data[1])})
    EXPECT_THAT([&] { each.wait(); }, throws_error(ErrorCode::incompatible, "on another thread"));
  late.wait_for(kForever);
  EXPECT_EQ(data, std::vector<Numbers>(2, {1}));
  EXPECT_EQ(handed, std::vector<Numbers>(2, {10}));
}

TEST_F(NamedGroups, RanksMayDifferInTheirThreadsIfCallbacksKeepTheirCalls) {
  std::vector<Group> groups;
  for (const int rank : {0, 1}) {
    GroupOptions options = group(rank).options();
    options.name = "keeping";
    options.callbacks_keep_their_calls = true;
    groups.emplace_back(group(rank).endpoint(), options);
  }
  groups[0].barrier().on_done([] {});
  const Operation held = groups[0].barrier();
  groups[1].barrier();
  std::async(std::launch::async, [&] { groups[1].barrier(); }).get();
  EXPECT_NO_THROW(held.wait());
}

// Rank 0 sends or receives once after attaching a callback, and then once in a callback that this attaches.
TEST_F(NamedGroups, ACallbacksMessageThatItsCallerHasOvertakenFailsTheGroup) {
  for (const int index : {0, 1}) {
    Group& own = group(0, index);
    std::optional<Operation> late;
    const auto pass = [&](int source) { return index == 0 ? own.send({}, 1, 7) : own.receive({}, source, 7); };
    own.barrier().on_done([&] { own.barrier().on_done([&] { late = pass(1); }); });
    pass(Group::kAnySource);
    const Operation last = own.barrier();
    group(1, index).barrier().on_done([&] { group(1, index).barrier(); });
    EXPECT_THAT([&] { last.wait(); }, throws_error(ErrorCode::invalid_argument, "with tag 7 was overtaken"));
    EXPECT_THAT([&] { late.value().wait(); }, throws_error(ErrorCode::invalid_argument, "was overtaken"));
  }
}

// Until rank 0's callback runs, this looks like a right program in which that sends nothing. Its caller's send cannot
// wait for it, since the callback's own operation may need that send.
TEST_F(NamedGroups, ACallersMessageNeverTakesThePlaceOfItsCallbacks) {
  Numbers first{1};
  Numbers second{2};
  Numbers received{0};
  const Operation trigger = group(0).receive({}, 1, 1);
  trigger.on_done({group(0)}, [&] { group(0).send(bytes(first), 1); });
  group(0).send(bytes(second), 1);
  const Operation receive = group(1).receive(bytes(received), 0);
  receive.wait_for(kForever);
  expect_known_fault(!receive.error() && received == second, "the later message was received first");
  group(1).send({}, 0, 1);
  trigger.wait_for(kForever);
  for (const int rank : {0, 1}) group(rank).barrier().wait_for(kForever);
}

TEST_F(NamedGroups, ACallbackMayUseATagBeforeOrAfterItsCaller) {
  std::vector<Operation> sends{group(0).send({}, 1)};
  const Operation barrier = group(0).barrier();
  barrier.on_done([&] { sends.push_back(group(0).send({}, 1)); });
  group(0).send({}, 1, 1);
  group(1).barrier();
  barrier.wait();
  group(0).set_label("step");
  sends.push_back(group(0).send({}, 1));
  for (const bool has_label : {false, false, true}) {
    const Operation receive = group(1).receive({}, 0);
    receive.wait();
    EXPECT_EQ(receive.has_label(), has_label);
  }
  for (const Operation& send : sends) send.wait();
}

TEST_F(NamedGroups, AGroupThatACallbackOpensNeedsAName) {
  meet();
  const Operation barrier = group(0).barrier();
  barrier.notify([&] {
    EXPECT_THAT([&] { Group(group(0).endpoint(), {.members = group(0).options().members}); },
                throws_error(ErrorCode::invalid_argument, "needs a name of its own"));
  });
  group(1).barrier().wait();
  barrier.wait();
}

TEST_F(NamedGroups, AMessagesCallbackHasNoPlaceByDefault) {
  after_a_message([&](const Operation& message, int rank) {
    message.on_done([&, rank] {
      EXPECT_THAT([&] { group(rank).barrier(); }, is_refused());
      data[rank][0] = 0;
    });
  });
  EXPECT_EQ(data, std::vector<Numbers>(2, {0}));
  meet();
}

TEST_F(NamedGroups, ACollectivesCallbackHasNoPlaceInAnotherGroupAndANotificationHasNone) {
  std::atomic<int> runs = 0;
  for (const int rank : {0, 1}) {
    const Operation barrier = group(rank).barrier();
    if (rank == 1) barrier.wait();
    const auto call = [&, rank](int index) {
      EXPECT_THAT([&] { group(rank, index).barrier(); }, is_refused());
      ++runs;
    };
    barrier.on_done([=] { call(1); });
    barrier.notify([=] { call(0); });
  }
  meet();
  EXPECT_EQ(runs, 4);
}

// So it is with whatever else the callback thread runs, such as the log hook.
TEST_F(NamedGroups, TheDestructorOfWhatACallbackOwnsHasNoPlace) {
  const Operation barrier = group(0).barrier();
  barrier.on_done([owned = std::shared_ptr<void>(nullptr, [this](void*) {
                     EXPECT_THAT([this] { group(0).barrier(); }, is_refused());
                     data[0][0] = 0;
                   })] {});
  group(1).barrier();
  barrier.wait();
  EXPECT_EQ(data[0][0], 0);
}

// Whether the inner one runs at once depends on the rank.
TEST_F(NamedGroups, ACallbackLendsNoPlaceToOneThatRunsWithinIt) {
  after_a_message([&](const Operation& message, int rank) {
    message.on_done({group(rank)}, [&, message, rank] {
      message.on_done([&] { EXPECT_THAT([&] { group(rank).barrier(); }, is_refused()); });
      group(rank).all_reduce(bytes(data[rank]), DataType::int32);
    });
  });
  meet();
  EXPECT_EQ(data, std::vector<Numbers>(2, {2}));
}

TEST_F(NamedGroups, ACallbackGivesNoPlaceThatItLacks) {
  const std::vector<Operation> others = jobs[1].start([](Group& each, int) { return each.barrier(); });
  meet();
  after_a_message([&](const Operation& message, int rank) {
    message.on_done({group(rank)}, [&, rank] {
      EXPECT_THAT([&] { others[rank].on_done({group(rank), group(rank, 1)}, [] { ADD_FAILURE(); }); }, is_refused());
      others[rank].on_done([&] { EXPECT_THAT([&] { group(rank, 1).barrier(); }, is_refused()); });
    });
  });
  meet();
}

TEST_F(NamedGroups, ACallbackMayUseAGroupThatItOpens) {
  std::array<std::optional<Group>, 2> opened;
  after_a_message([&](const Operation& message, int rank) {
    message.on_done([&, rank] {
      opened[rank].emplace(jobs[0].endpoints[rank], GroupOptions{rank, jobs[0].members, "opened"});
      opened[rank]->all_reduce(bytes(data[rank]), DataType::int32);
    });
  });
  for (const Operation& each : {opened[0]->barrier(), opened[1]->barrier()}) each.wait();
  EXPECT_EQ(data, std::vector<Numbers>(2, {2}));
}

TEST_F(NamedGroups, ACallbackMayGoOnInAGenerationThatItAsksFor) {
  std::array<std::optional<NextGroup>, 2> changes;
  std::array<std::optional<Group>, 2> next;
  after_a_message([&](const Operation& message, int rank) {
    message.on_done([&, rank] {
      changes[rank].emplace(group(rank).begin_change({})).operation().on_done([&, rank] {
        next[rank].emplace(changes[rank]->get()).all_reduce(bytes(data[rank]), DataType::int32);
      });
    });
  });
  for (const auto& change : changes) change->operation().wait();
  for (const Operation& each : {next[0]->barrier(), next[1]->barrier()}) each.wait();
  EXPECT_EQ(data, std::vector<Numbers>(2, {2}));
}

TEST_F(NamedGroups, OnlyOneRanksChainMayHaveAStepInAnotherGroup) {
  Group leaders(jobs[0].endpoints[0], {.members = {jobs[0].members[0]}, .name = "leaders"});
  const auto sum_on = [&](int rank) {
    return [&, rank] { group(rank).all_reduce(bytes(data[rank]), DataType::int32); };
  };
  group(0).barrier().on_done({leaders, group(0)}, [&] { leaders.barrier().on_done({group(0)}, sum_on(0)); });
  group(1).barrier().on_done(sum_on(1));
  meet();
  EXPECT_EQ(data, std::vector<Numbers>(2, {2}));
}

// Its other calls would otherwise take the turns of those that it has not made. The second group's endpoint goes on.
TEST_F(NamedGroups, ACallbackThatThrowsFailsTheGroupsOfItsPlaces) {
  std::promise<Operation> later;
  const Operation receive = group(0).receive({}, 1);
  receive.on_done({group(0, 1)}, [] { throw std::runtime_error("no disk"); });
  receive.on_done({group(0, 1)}, [&] { later.set_value(group(0, 1).all_reduce(bytes(data[0]), DataType::int32)); });
  const Operation send = group(1).send({}, 0);
  send.wait_for(kForever);
  send.on_done({group(1, 1)}, [&] { group(1, 1).all_reduce(bytes(data[1]), DataType::int32); });
  for (const Operation& each : {later.get_future().get(), group(1, 1).barrier()})
    EXPECT_THAT([&] { each.wait(20s); }, throws_error(ErrorCode::system, "on rank 0, a callback threw: no disk"));
  EXPECT_EQ(data, std::vector<Numbers>(2, {1}));
}

TEST_F(NamedGroups, ACallbackThatThrowsAtOnceFailsThemToo) {
  const std::vector<Operation> barriers = jobs[0].start([](Group& each, int) { return each.barrier(); });
  meet();
  EXPECT_THROW(barriers[0].on_done({group(0, 1)}, [] { throw std::logic_error("no disk"); }), std::logic_error);
  EXPECT_THAT([&] { group(1, 1).barrier().wait(20s); }, throws_error(ErrorCode::system, "no disk"));
  jobs[0].run([](Group& each, int) { return each.barrier(); });
}

// Rank 0 attaches one callback before the generation has joined and one after, and rank 1 attaches both after.
TEST_F(NamedGroups, PlacesInAGenerationCountFromBeforeItHasJoined) {
  std::array<std::optional<Group>, 2> next;
  std::vector<Numbers> tens{{10}, {10}};
  std::promise<void> has_joined;
  std::promise<void> is_attached;
  std::vector<NextGroup> changes;
  const auto first = [&](int rank) {
    next[rank].emplace(changes[rank].get()).all_reduce(bytes(data[rank]), DataType::int32);
  };
  const auto attach_second = [&](int rank) {
    changes[rank].operation().on_done([&, rank] { next[rank]->all_reduce(bytes(tens[rank]), DataType::int32); });
  };
  changes.push_back(group(0).begin_change({}));
  changes[0].operation().on_done([&] {
    has_joined.set_value();
    is_attached.get_future().wait();
    first(0);
  });
  changes.push_back(group(1).begin_change({}));
  has_joined.get_future().wait();
  attach_second(0);
  is_attached.set_value();
  for (const NextGroup& change : changes) change.operation().wait();
  changes[1].operation().on_done([&] { first(1); });
  attach_second(1);
  for (const Operation& each : {next[0]->barrier(), next[1]->barrier()}) each.wait();
  EXPECT_EQ(data, std::vector<Numbers>(2, {2}));
  EXPECT_EQ(tens, std::vector<Numbers>(2, {20}));
}

TEST_F(NamedGroups, ACallbackBeginsWithItsAttachersLabelAndKeepsItsOwnToItself) {
  after_a_message([&](const Operation& message, int rank) {
    group(rank).set_label("before");
    message.on_done({group(rank)}, [&, rank] {
      const Operation first = group(rank).barrier();
      group(rank).set_label("within");
      first.on_done([&, rank] { group(rank).barrier(); });
      group(rank).set_label("last");
    });
    group(rank).barrier();
    group(rank).set_label("after");
  });
  meet();
}

TEST_F(NamedGroups, ACallbackCannotWaitWhetherOrNotItRunsAtOnce) {
  after_a_message([&](const Operation& message, int rank) {
    message.on_done([&, rank] {
      const auto refuses = throws_error(ErrorCode::invalid_argument, "a callback cannot wait");
      const Operation spare = group(rank).receive({}, 1 - rank, 1);
      EXPECT_THAT([&] { spare.wait(1ms); }, refuses);
      EXPECT_THAT([&] { std::ignore = group(rank).grow(-1); }, refuses);
    });
  });
}

TEST_F(NamedGroups, TheCallbacksOfAnEndpointsTransportHaveNoPlace) {
  Endpoint endpoint({.listen = Address::ipv4(0x7f000001, 0), .key = Key::generate()});
  std::promise<void> has_run;
  endpoint.with_transport([&](Transport& transport) {
    transport.call_at(transport.now(), [&] {
      EXPECT_THAT([&] { group(0).barrier(); }, is_refused());
      has_run.set_value();
    });
  });
  has_run.get_future().wait();
}

/// A step of a random program, which is the same on both ranks.
struct ProgramStep {
  enum class Kind : uint8_t { sum, receive, refused_sum };

  Kind kind = Kind::sum;
  int number = 0;  // It is the term of a sum, and the tag of a message.
  int group = 0;
  bool is_from_another_thread = false;
  std::array<bool, 2> has_callback{};  // By rank. One that only one rank has does nothing.
  std::vector<int> named;
  std::vector<ProgramStep> body;
};

class RandomProgram {
 public:
  RandomProgram(unsigned seed, std::array<LocalJob, 2>& jobs) : chance_(seed), jobs_(jobs), steps_(draw({0, 1}, 0)) {
    for (const int rank : {0, 1}) {
      for (int number = 0; number < std::ssize(expected_); ++number) sums_[rank].push_back(1 << (number % 24));
      for (size_t number = 0; number < 2 * expected_.size(); ++number)
        delays_[rank].emplace_back(below(3) * below(300));
    }
  }

  void check() {
    {
      std::vector<std::jthread> threads;
      for (const int rank : {0, 1}) {
        std::ranges::shuffle(messages_, chance_);
        threads.emplace_back([this, rank, messages = messages_] {
          for (const auto& [index, tag] : messages) {
            std::this_thread::sleep_for(delays_[rank][expected_.size() + tag]);
            jobs_[index].groups[rank]->send({}, 1 - rank, tag);
          }
        });
        threads.emplace_back([this, rank] { run(steps_, rank); });
      }
    }
    for (LocalJob& job : jobs_) job.run([](Group& each, int) { return each.barrier(); });
    while (const int left = callbacks_left_) callbacks_left_.wait(left);
    for (const Numbers& sums : sums_) EXPECT_EQ(sums, expected_);
  }

 private:
  int below(int limit) { return static_cast<int>(chance_() % limit); }

  std::vector<ProgramStep> draw(const std::vector<int>& held, int depth) {
    using enum ProgramStep::Kind;
    std::vector<ProgramStep> steps(depth == 0 ? 2 + below(4) : below(4 - depth));
    for (ProgramStep& step : steps) {
      step.number = static_cast<int>(expected_.size());
      step.group = below(2);
      step.kind = below(3) == 0 ? receive : std::ranges::count(held, step.group) > 0 ? sum : refused_sum;
      expected_.push_back((step.kind == sum ? 2 : 1) << (step.number % 24));
      if (step.kind == receive) messages_.emplace_back(step.group, step.number);
      if (step.kind == refused_sum) continue;
      step.is_from_another_thread = depth == 0 && below(3) == 0;
      step.has_callback = {step.kind == receive || below(4) > 0, step.kind == receive || below(4) > 0};
      callbacks_left_ += static_cast<int>(std::ranges::count(step.has_callback, true));
      std::ranges::copy_if(held, std::back_inserter(step.named), [this](int) { return below(4) > 0; });
      if (step.has_callback[0] && step.has_callback[1]) step.body = draw(step.named, depth + 1);
    }
    return steps;
  }

  void run(const std::vector<ProgramStep>& steps, int rank) {
    for (const ProgramStep& step : steps)
      std::async(step.is_from_another_thread ? std::launch::async : std::launch::deferred, [&] {
        run(step, rank);
      }).get();
  }

  void run(const ProgramStep& step, int rank) {
    Group& group = *jobs_[step.group].groups[rank];
    const auto sum = [&] {
      return group.all_reduce(std::as_writable_bytes(std::span(&sums_[rank][step.number], 1)), DataType::int32);
    };
    if (step.kind == ProgramStep::Kind::refused_sum) {
      EXPECT_THAT(sum, is_refused());
      return;
    }
    const Operation operation = step.kind == ProgramStep::Kind::sum ? sum() : group.receive({}, 1 - rank, step.number);
    std::this_thread::sleep_for(delays_[rank][step.number]);
    if (!step.has_callback[rank]) return;
    GroupList named;
    for (const int index : step.named) named.emplace_back(*jobs_[index].groups[rank]);
    operation.on_done(named, [this, &step, rank] {
      run(step.body, rank);
      --callbacks_left_;
      callbacks_left_.notify_all();
    });
  }

  static inline std::atomic<int> callbacks_left_ = 0;  // It outlives the last of them.
  std::mt19937 chance_;
  std::array<LocalJob, 2>& jobs_;
  Numbers expected_;
  std::vector<std::pair<int, int>> messages_;  // Their groups and tags.
  const std::vector<ProgramStep> steps_;
  std::array<Numbers, 2> sums_;
  std::array<std::vector<std::chrono::microseconds>, 2> delays_;
};

TEST_F(NamedGroups, RandomProgramsGetRightSums) {
  const unsigned first = std::random_device()();
  for (unsigned seed = first; seed != first + 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomProgram(seed, jobs).check();
  }
}

}  // namespace
}  // namespace taketurns
