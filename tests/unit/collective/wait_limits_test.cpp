// Waits that the timeout does not end, and spare receives that it does.
#include <future>
#include <thread>

#include "collective/local_job.h"
#include "support/known_fault.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class WaitLimits : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 500ms;

  WaitLimits() {
    job.run([](Group& each, int) { return each.barrier(); });
  }

  Group& group() { return *job.groups[0]; }

  LocalJob job{FlowTransport::udp, 2};
};

TEST_F(WaitLimits, OpenBugClosingWaitsForACallbackThatWaitsForTheCloser) {
  std::promise<void> has_begun;
  std::promise<void> release;
  const std::future<void> begun = has_begun.get_future();
  const std::future<void> released = release.get_future();
  group().receive({}, 1).notify([&] {
    has_begun.set_value();
    released.wait();
  });
  job.groups[1]->send({}, 0).wait();
  begun.wait();
  group().set_timeout(kTimeout);
  const std::future<void> closing = std::async(std::launch::async, [this] { job.groups[0].reset(); });
  const bool has_closed = closing.wait_for(4 * kTimeout) == std::future_status::ready;
  release.set_value();
  closing.wait();
  expect_known_fault(!has_closed, "closing has outlasted the timeout");
}

// A busy machine can fail the group at so short a timeout.
TEST_F(WaitLimits, OpenBugAChainOfCallbacksHoldsALaterCollectiveBeyondItsTimeout) {
  std::array<std::function<void()>, 2> links;
  for (const int rank : {0, 1}) {
    links[rank] = [&next = links[rank], &own = *job.groups[rank], left = 40]() mutable {
      if (left-- == 0 || own.error()) return;
      std::this_thread::sleep_for(kTimeout / 10);
      own.barrier().on_done(std::ref(next));
    };
  }
  const std::vector<Operation> later = job.start([&](Group& own, int rank) {
    own.barrier().on_done(std::ref(links[rank]));
    own.set_timeout(kTimeout);
    return own.barrier();
  });
  const bool has_ended = later[0].wait_for(2 * kTimeout);
  for (const Operation& each : later) each.wait_for(kForever);
  job.groups.clear();
  expect_known_fault(!has_ended, "the barrier has outlasted its timeout", Shows::by_chance);
}

TEST_F(WaitLimits, OpenBugAReceiveThatIsRarelyPolledNeverTimesOut) {
  group().set_timeout(kTimeout);
  const Operation receive = group().receive({}, 1);
  for (int poll = 0; poll < 5 && !receive.done(); ++poll) std::this_thread::sleep_for(kTimeout);
  expect_known_fault(!receive.done(), "the receive has outlasted its timeout", Shows::by_chance);
}

TEST_F(WaitLimits, OpenBugASpareReceiveWithACallbackFailsAHealthyGroup) {
  group().set_timeout(kTimeout);
  const Operation spare = group().receive({}, 1);
  spare.on_done([] {});
  spare.wait_for(60s, Operation::Counted::no);
  expect_known_fault(group().error().has_value(), "the group has failed");
}

}  // namespace
}  // namespace taketurns
