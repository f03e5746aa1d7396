// What the application's code may do when an endpoint calls it.
#include <future>
#include <latch>
#include <mutex>
#include <thread>

#include "endpoint_pair.h"
#include "taketurns/selector.h"

namespace taketurns {
namespace {

const ByteVector kBytes = random_bytes(100);

Payload with_deleter(std::function<void()> deleter) {
  return {kBytes, std::shared_ptr<const void>(&kBytes, [deleter = std::move(deleter)](const void*) { deleter(); })};
}

/// Runs `action` once, as the `on_change` of the returned stream, which fails at once.
Receiver call_back(Endpoint& endpoint, std::function<void()> action, const std::string& name = "callback") {
  Receiver receiver = endpoint.open_receiver(name, {{.on_change = [action = std::move(action)]() mutable {
                                               if (action) std::exchange(action, nullptr)();
                                             }}});
  receiver.abort("to cause a callback");
  return receiver;
}

class Callbacks : public EndpointPair {
 protected:
  void expect_done() { ASSERT_EQ(done_.get_future().wait_for(kPatient.timeout), std::future_status::ready); }

  void pass_a_message(const std::string& name) {
    Sender sender = left_.open_sender(right_.address(), name);
    Receiver receiver = right_.open_receiver(name);
    sender.send(kBytes, kPatient);
    receiver.commit(receiver.receive(kPatient).end, kPatient);
    EXPECT_TRUE(sender.flush(kPatient));
  }

  void TearDown() override {
    left_.close();
    right_.close();
  }

  std::promise<void> done_;
};

TEST_F(Callbacks, NeverRunOnACallersThread) {
  std::atomic<int> calls = 0;
  const auto note = [&, caller = std::this_thread::get_id()] {
    EXPECT_NE(std::this_thread::get_id(), caller);
    ++calls;
  };
  Sender sender = left_.open_sender(right_.address(), "stream", {{.on_change = note}});
  Receiver receiver = right_.open_receiver("stream", {{.on_change = note}});
  for (int round = 0; round < 20; ++round) {
    left_.with_transport([&](Transport& transport) { transport.call_at(transport.now(), note); });
    sender.send(with_deleter(note), kPatient);
    receiver.start_commit(receiver.receive(kPatient).end);
    sender.flush(kPatient);
  }
  EXPECT_GE(calls, 40);
}

TEST_F(Callbacks, ABlockedOneLeavesTheEndpointWorking) {
  std::timed_mutex mutex;
  std::unique_lock held(mutex);
  std::latch began(1);
  const Receiver blocked = call_back(left_, [&] {
    began.count_down();
    for (int tries = 0; tries < 1000 && !mutex.try_lock(); ++tries) std::this_thread::sleep_for(10ms);
    done_.set_value();
    mutex.unlock();
  });
  began.wait();
  pass_a_message("stream");
  std::future<void> done = done_.get_future();
  EXPECT_EQ(done.wait_for(0s), std::future_status::timeout);
  held.unlock();
  done.wait();
}

TEST_F(Callbacks, ABlockedLogHookLeavesTheEndpointWorking) {
  std::promise<void> release;
  std::atomic<int> ended = 0;
  const auto hook = [&, released = release.get_future().share()](const LogEvent&) {
    if (ended == 0) released.wait_for(10s);
    ++ended;
  };
  left_ = Endpoint({.listen = loopback(), .key = key_, .log = {hook, LogLevel::debug}});
  pass_a_message("stream");
  EXPECT_EQ(ended, 0);
  release.set_value();
  left_.close();
  EXPECT_GT(ended, 0);
}

TEST_F(Callbacks, OfTwoEndpointsMayCloseEachOthersStreams) {
  std::latch opened(1);
  std::latch both_run(2);
  std::latch both_end(2);
  std::optional<Receiver> ends[2];
  for (const int side : {0, 1}) {
    ends[side] = call_back(side == 0 ? left_ : right_, [&, side] {
      opened.wait();
      both_run.arrive_and_wait();
      ends[1 - side]->close();
      both_end.count_down();
    });
  }
  opened.count_down();
  both_end.wait();
  TearDown();
  EXPECT_THAT([&] { ends[0]->status(); }, throws_error(ErrorCode::cancelled));
}

TEST_F(Callbacks, ClosingAStreamWaitsForItsOwn) {
  std::latch began(1);
  bool has_ended = false;
  Receiver receiver = call_back(left_, [&] {
    began.count_down();
    std::this_thread::sleep_for(500ms);
    has_ended = true;
  });
  began.wait();
  receiver.close();
  EXPECT_TRUE(has_ended);
}

TEST_F(Callbacks, NoneComesAfterItsStreamIsClosed) {
  std::latch closed(1);
  const Receiver first = call_back(left_, [&] { closed.wait(); });
  call_back(
      left_, [] { ADD_FAILURE(); }, "second")
      .close();
  closed.count_down();
  left_.close();
}

TEST_F(Callbacks, OwnersAreReleasedBeforeACallShowsThemFree) {
  int released = 0;
  Sender sender = left_.open_sender(right_.address(), "stream");
  Receiver receiver = right_.open_receiver("stream");
  for (int sent = 1; sent <= 100; ++sent) {
    sender.send(with_deleter([&] { ++released; }), kPatient);
    receiver.start_commit(receiver.receive(kPatient).end);
    if (sent % 2 == 0) sender.flush(kPatient);
    while (!sender.is_acknowledged(sender.queued())) std::this_thread::yield();
    ASSERT_EQ(released, sent);
  }
  sender.send(with_deleter([&] { ++released; }), kPatient);
  sender.close();
  EXPECT_EQ(released, 101);
}

TEST_F(Callbacks, AnOwnerMayHoldTheLastReferenceToItsStreamAndEndpoint) {
  struct Connection {
    std::shared_ptr<const void> on_destroyed;
    Endpoint endpoint;
    Sender sender;
  };
  Receiver receiver = right_.open_receiver("stream");
  Sender sender = left_.open_sender(right_.address(), "stream");
  const Address address = left_.address();
  auto connection = std::make_shared<Connection>(
      Connection{with_deleter([&] { done_.set_value(); }).owner, std::move(left_), std::move(sender)});
  for (int sent = 0; sent < 3; ++sent) connection->sender.send({kBytes, connection}, kPatient);
  connection.reset();
  receiver.receive(kPatient);
  receiver.receive(kPatient);
  receiver.commit(receiver.receive(kPatient).end, kPatient);
  expect_done();
  EXPECT_NO_THROW(Endpoint(options_for("left", address.port)));
}

TEST_F(Callbacks, AnActionThatHoldsTheTransportMayDestroyTheEndpoint) {
  auto endpoint = std::make_unique<Endpoint>(
      EndpointOptions{.key = key_, .log = {[kept = with_deleter([&] { done_.set_value(); })](const LogEvent&) {}}});
  endpoint->with_transport([&](Transport&) { endpoint.reset(); });
  expect_done();
}

TEST_F(Callbacks, CannotWait) {
  Receiver own = left_.open_receiver("idle");
  Receiver others = right_.open_receiver("idle");
  Selector selector;
  selector.watch_receive(own, 0);
  const Receiver receiver = call_back(left_, [&] {
    const auto is_refused = throws_error(ErrorCode::invalid_argument, "callback");
    EXPECT_THAT([&] { own.receive(1s); }, is_refused);
    EXPECT_THAT([&] { others.receive(1s); }, is_refused);
    EXPECT_THAT([&] { selector.wait(1s); }, is_refused);
    EXPECT_TRUE(selector.wait(0s).empty());
    done_.set_value();
  });
  expect_done();
}

TEST_F(Callbacks, ACallThatIsRefusedChangesNothing) {
  Sender sender = left_.open_sender(right_.address(), "stream", {{.durable = true, .no_rivals = true}});
  Receiver receiver = right_.open_receiver("stream", {{.durable = true, .no_rivals = true, .at_least_once = true}});
  sender.send(kBytes, kPatient);
  const Cursor end = receiver.receive(kPatient).end;
  const Receiver caller = call_back(left_, [&] {
    EXPECT_THAT([&] { sender.finish(1s); }, throws_error(ErrorCode::invalid_argument));
    EXPECT_THAT([&] { receiver.commit(end, 1s); }, throws_error(ErrorCode::invalid_argument));
    done_.set_value();
  });
  expect_done();
  EXPECT_FALSE(sender.queued().ended);
  EXPECT_THAT([&] { sender.flush(200ms); }, throws_error(ErrorCode::deadline));
}

TEST_F(Callbacks, AnExceptionStopsTheEndpoint) {
  Receiver idle = left_.open_receiver("idle");
  const Receiver thrower = call_back(left_, [] { throw std::out_of_range("mine"); });
  EXPECT_THROW(idle.receive(kPatient), std::out_of_range);
  EXPECT_EQ(idle.status().state, StreamState::failed);
}

TEST_F(Callbacks, AWaitSeesWhatOneHasDone) {
  std::atomic<bool> has_run = false;
  const Receiver receiver = call_back(left_, [&] {
    std::this_thread::sleep_for(50ms);
    has_run = true;
  });
  left_.wait_until([&] { return has_run.load(); }, kPatient);
}

TEST_F(Callbacks, ComeOnTimeIfAWaitsConditionAsksForThem) {
  std::atomic<bool> may_ask = false;
  bool rang = false;
  const Receiver waker = call_back(left_, [&] {
    std::this_thread::sleep_for(1s);  // No timer of the stream's is left by then.
    may_ask = true;
  });
  const auto has_rung = [&] {
    if (!may_ask.exchange(false)) return rang;
    left_.with_transport([&](Transport& transport) { transport.call_at(transport.now(), [&] { rang = true; }); });
    return false;
  };
  left_.wait_until(has_rung, 10s);
}

TEST(CallbackDeathTest, MayExitWhileItsEndpointIsAGlobal) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto program = [] {
    static Endpoint endpoint({.listen = loopback(), .key = Key::generate()});
    std::latch opened(1);
    const Receiver receiver = call_back(endpoint, [&] {
      opened.wait();
      std::exit(7);
    });
    opened.count_down();
    std::this_thread::sleep_for(kPatient.timeout);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(7), "");
}

TEST(EventLoopCallbacks, AnOwnerMayDestroyItsStream) {
  EventLoop loop({.listen = loopback(), .key = Key::generate()});
  std::unique_ptr<SendStream> sender = loop.transport().open_sender(loop.address(), "stream", {});
  const std::unique_ptr<ReceiveStream> receiver = loop.transport().open_receiver("stream", {});
  int released = 0;
  for (int sent = 0; sent < 3; ++sent) {
    sender->send(with_deleter([&] {
      ++released;
      sender.reset();
    }));
  }
  while (sender) {
    loop.poll();
    while (const std::optional<Message> message = receiver->receive()) receiver->commit(message->end);
  }
  EXPECT_EQ(released, 3);
}

TEST(EventLoopCallbacks, AnExceptionFromOnRefusalPassesThrough) {
  const Key key = Key::generate();
  EventLoop loop({.listen = loopback(), .key = key});
  const Address closed = EventLoop({.listen = loopback(), .key = key}).address();
  loop.on_refusal([](const Address&) { throw std::out_of_range("mine"); });
  const std::unique_ptr<SendStream> sender = loop.transport().open_sender(closed, "stream", {});
  EXPECT_THROW(loop.run(), std::out_of_range);
  EXPECT_EQ(sender->state(), StreamState::opening);
}

}  // namespace
}  // namespace taketurns
