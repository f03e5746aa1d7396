#include <atomic>
#include <thread>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

TEST_F(EndpointPair, ServesManyThreadsAtOnce) {
  constexpr size_t kRounds = 200;
  std::vector<std::jthread> threads;
  for (size_t lane = 0; lane < 6; ++lane) {
    const std::string name = std::to_string(lane);
    threads.emplace_back([this, name] {
      Receiver questions = right_.open_receiver(name);
      Sender answers = right_.open_sender(left_.address(), name);
      for (size_t round = 0; round < kRounds; ++round) {
        const Message question = questions.receive(kPatient);
        questions.commit(question.end, kPatient);
        answers.send(question.payload, kPatient);
      }
      answers.flush(kPatient);
    });
    threads.emplace_back([this, name, lane] {
      Sender questions = left_.open_sender(right_.address(), name);
      Receiver answers = left_.open_receiver(name);
      for (size_t round = 0; round < kRounds; ++round) {
        const ByteVector question = random_bytes(lane * lane * round * 10, round);
        questions.send(question, kPatient);
        const Message answer = answers.receive(kPatient);
        EXPECT_TRUE(to_vector(answer.payload.bytes) == question);
        answers.commit(answer.end, kPatient);
        EXPECT_FALSE(left_.statistics().flows.empty());
      }
    });
  }
}

TEST_F(EndpointPair, WorksWhileNoCallerWaits) {
  Sender sender = left_.open_sender(right_.address(), "stream");
  Receiver receiver = right_.open_receiver("stream");
  EXPECT_THROW(receiver.receive(5ms), Error);  // The background thread must take over again.
  sender.send(random_bytes(5'000'000), kPatient);
  for (int tries_left = 3000; left_.statistics().flows.at(0).sent < Bytes(5'000'000); --tries_left) {
    ASSERT_GT(tries_left, 0);
    std::this_thread::sleep_for(10ms);
  }
}

TEST_F(EndpointPair, WorksOnceAQuickExchangeHasEnded) {
  Sender out = left_.open_sender(right_.address(), "out");
  Receiver in = right_.open_receiver("out", {.prompt_commits = true});
  std::jthread committer([&] {
    for (int trip = 0; trip < 1000; ++trip) in.commit(in.receive(kPatient).end, kPatient);
  });
  Sender back = right_.open_sender(left_.address(), "back");
  Receiver unattended = left_.open_receiver("back");
  for (int trip = 0; trip < 1000; ++trip) {
    out.send(Payload{}, kPatient);
    out.flush(kPatient);
  }
  committer.join();
  back.send(random_bytes(5'000'000), kPatient);
  right_.wait_until([&] { return right_.statistics().flows.at(0).sent >= Bytes(5'000'000); }, kPatient);
  EXPECT_EQ(unattended.receive(kPatient).payload.bytes.size(), 5'000'000);
}

TEST_F(EndpointPair, RunsEventDrivenCode) {
  bool rang = false;
  left_.with_transport([&](Transport& transport) { transport.call_at(transport.now() + 10ms, [&] { rang = true; }); });
  left_.wait_until([&] { return rang; }, kPatient);
  EXPECT_THROW(left_.with_transport([](Transport&) { throw std::out_of_range("mine"); }), std::out_of_range);
  EXPECT_THAT([&] { left_.wait_until([] { return false; }, 1ms); }, throws_error(ErrorCode::deadline));
}

TEST_F(EndpointPair, LetsInCallersWhileItIsBusy) {
  std::function<void()> again;
  left_.with_transport([&](Transport& transport) {
    again = [&] { transport.call_at(transport.now() + 1ns, again); };
    again();
  });
  for (int call = 0; call < 100; ++call) EXPECT_TRUE(left_.statistics().flows.empty());
  left_.close();
}

TEST_F(EndpointPair, RefusesToDeadlockInACallback) {
  Receiver receiver = left_.open_receiver("stream");
  left_.with_transport([&](Transport&) {
    EXPECT_EQ(receiver.status().state, StreamState::opening);
    EXPECT_THAT([&] { receiver.receive(kPatient); }, throws_error(ErrorCode::invalid_argument, "callback"));
    EXPECT_THAT([&] { left_.close(); }, throws_error(ErrorCode::invalid_argument, "callback"));
  });
}

TEST_F(EndpointPair, GivesACallbacksExceptionToWhoeverWaits) {
  Receiver receiver = left_.open_receiver("stream");
  left_.with_transport(
      [](Transport& transport) { transport.call_at(transport.now() + 10ms, [] { throw std::out_of_range("mine"); }); });
  EXPECT_THROW(receiver.receive(kPatient), std::out_of_range);
  EXPECT_THROW(receiver.receive(kPatient), std::out_of_range);
  EXPECT_THAT(receiver.status().error.value().what(), testing::HasSubstr("mine"));
  EXPECT_THROW(left_.open_receiver("later"), std::out_of_range);
}

TEST_F(EndpointPair, ClosingEndsCallsAndFreesThePortAndFolder) {
  Receiver receiver = left_.open_receiver("stream", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  const auto wait_in_vain = [&] {
    EXPECT_THAT([&] { receiver.receive(kForever); }, throws_error(ErrorCode::cancelled, "closed"));
  };
  const std::jthread first(wait_in_vain);
  const std::jthread second(wait_in_vain);
  std::this_thread::sleep_for(20ms);
  left_.close();
  EXPECT_THAT([&] { left_.open_receiver("other"); }, throws_error(ErrorCode::cancelled));
  EXPECT_NO_THROW(Endpoint(options_for("left", left_.address().port)));
}

TEST_F(EndpointPair, RefusesOptionsThatCannotWork) {
  EXPECT_THAT([] { Endpoint({.listen = loopback()}); }, throws_error(ErrorCode::invalid_argument, "no key"));
  EXPECT_THAT([&] { Endpoint({.listen = loopback(), .key = key_, .slow_motion = 0}); },
              throws_error(ErrorCode::invalid_argument, "slow motion"));
  EXPECT_THAT([&] { Endpoint(options_for("left")); }, throws_error(ErrorCode::storage, "in use"));
  EXPECT_THAT([&] { Endpoint(options_for("other", left_.address().port)); }, throws_error(ErrorCode::system, "in use"));
}

}  // namespace
}  // namespace taketurns
