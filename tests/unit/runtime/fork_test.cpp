#include <gtest/gtest.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/despite_exceptions.h"
#include "endpoint_pair.h"
#include "os/descriptor.h"

namespace taketurns {
namespace {

/// A forked child that has begun to run, and sleeps until this is destroyed.
class SleepingChild {
 public:
  SleepingChild() {
    int ends[2];
    checked(pipe(ends), "cannot make a pipe");
    const Descriptor reading(ends[0]);
    const Descriptor writing(ends[1]);
    char started = 0;
    pid_ = checked(fork(), "cannot fork");
    if (pid_ == 0) {
      if (write(writing.get(), &started, 1) == 1) sleep(60);
      _exit(0);
    }
    EXPECT_EQ(read(reading.get(), &started, 1), 1);
  }
  SleepingChild(const SleepingChild&) = delete;
  ~SleepingChild() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  std::filesystem::path descriptors() const { return "/proc/" + std::to_string(pid_) + "/fd"; }

 private:
  pid_t pid_;
};

TEST(ForkedChild, DoesNotKeepItsParentsPort) {
  const Key key = Key::generate();
  Endpoint endpoint({.listen = loopback(), .key = key});
  const Address address = endpoint.address();
  const SleepingChild child;
  endpoint.close();
  EXPECT_NO_THROW(Endpoint({.listen = address, .key = key}));
}

TEST(ForkedChild, DoesNotKeepThePortOfAnEndpointThatIsOpening) {
  const Key key = Key::generate();
  for (int round = 0; round < 50; ++round) {
    std::optional<Endpoint> endpoint;
    std::atomic<bool> has_begun = false;
    std::jthread opener([&] {
      has_begun = true;
      endpoint.emplace(EndpointOptions{.listen = loopback(), .key = key});
    });
    while (!has_begun) std::this_thread::yield();
    std::this_thread::sleep_for(round * 4us);
    const SleepingChild child;
    opener.join();
    const Address address = endpoint->address();
    endpoint.reset();
    ASSERT_NO_THROW(Endpoint({.listen = address, .key = key})) << round;
  }
}

TEST(ForkedChild, DoesNotKeepTheStateFoldersLock) {
  const TemporaryFolder folder;
  const Endpoint endpoint({.listen = loopback(), .key = Key::generate(), .state_folder = folder / "state"});
  const SleepingChild child;
  for (const auto& descriptor : std::filesystem::directory_iterator(child.descriptors())) {
    EXPECT_THAT(std::filesystem::read_symlink(descriptor).string(), testing::Not(testing::HasSubstr(folder / "state")));
  }
}

TEST(ForkedChild, SendsNothingForItsParentsEventLoop) {
  const Key key = Key::generate();
  EventLoop peer({.listen = loopback(), .key = key, .lanes = 1});
  auto loop = std::make_unique<EventLoop>(EndpointOptions{.listen = loopback(), .key = key, .lanes = 1});
  std::unique_ptr<SendStream> sender = loop->transport().open_sender(peer.address(), "stream", {});
  const std::unique_ptr<ReceiveStream> receiver = peer.transport().open_receiver("stream", {});
  const auto pass_a_message = [&] {
    sender->send({});
    while (!receiver->receive() && receiver->state() != StreamState::failed) {
      loop->poll();
      peer.poll();
    }
  };
  pass_a_message();
  const pid_t child = fork();
  if (child == 0) {
    const bool is_refused =
        !despite_exceptions([&] { sender->abort(""); }) && !despite_exceptions([&] { loop->poll(); });
    sender.reset();
    loop.reset();
    _exit(is_refused ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  pass_a_message();
  EXPECT_NE(receiver->state(), StreamState::failed);
  EXPECT_EQ(peer.transport().statistics().packets_rejected, 0);
}

TEST(ForkedChild, CanDigestThoughAnotherThreadWasDigesting) {
  EventLoop loop({.listen = loopback(), .key = Key::generate(), .lanes = 1});
  const Transport& transport = loop.transport();
  const std::array bytes{std::byte{1}};
  const std::jthread digester([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) transport.extend_digest(UINT64_MAX, bytes);
  });
  for (int round = 0; round < 100; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(20);
      _exit(transport.extend_digest(0, bytes) == 0);
    }
    int status = -1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0) << round;
  }
}

TEST(ForkedChild, ServesNoLoopWhileItDigests) {
  EventLoop loop({.listen = loopback(), .key = Key::generate(), .lanes = 1});
  Transport& transport = loop.transport();
  const std::vector<std::byte> bytes(16 << 20);
  const uint64_t expected = transport.extend_digest(0, bytes);
  const Time before = transport.now();
  std::this_thread::sleep_for(200ms);  // A pass is now overdue, and would advance the clock.
  const pid_t child = fork();
  if (child == 0) _exit(transport.extend_digest(0, bytes) == expected && transport.now() == before ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace taketurns
