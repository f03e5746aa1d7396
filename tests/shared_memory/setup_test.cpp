// Links that are slow to form, never form, or are too small for all the frames of one moment.
#include <sys/resource.h>

#include <fstream>

#include "processes.h"
#include "runtime/test_bytes.h"
#include "support/temporary_folder.h"
#include "taketurns/endpoint.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class LocalSetup : public ProcessTest {
 protected:
  static constexpr uint16_t kPort = 7000;

  EndpointOptions options(const Address& listen) const {
    return {.listen = listen, .key = key_, .settings = {.shared_memory = true}};
  }

  /// Commits each message of the stream, after `prepare`.
  void receive_for_ever(const Address& listen, const std::function<void()>& prepare) {
    Endpoint endpoint(options(listen));
    Receiver receiver = endpoint.open_receiver("stream");
    prepare();
    stage_->store(1);
    while (true) receiver.start_commit(receiver.receive(kForever).end);
  }

  bool reaches(int stage) const {
    return eventually([&] { return stage_->load() == stage; });
  }

  const Key key_ = Key::generate();
  const Inherited<std::atomic<int>> stage_;
};

TEST_F(LocalSetup, APausedPeerWithTwoAddressesResumes) {
  const TemporaryFolder folder;
  std::ofstream(folder / "hosts") << "127.0.0.1 twice\n::1 twice\n";
  Process receiver([&] { receive_for_ever(Address().with_port(kPort), [] {}); });
  ASSERT_TRUE(reaches(1));
  Process sending([&] {
    checked(unshare(CLONE_NEWNS), "cannot make a mount namespace");
    checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot make mounts private");
    checked(mount((folder / "hosts").c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr), "cannot replace the hosts");
    Endpoint endpoint(options(Address()));
    Sender sender = endpoint.open_sender("twice:" + std::to_string(kPort), "stream");
    for (const Duration pause : {1300ms, 1700ms}) {
      sender.send(Payload{}, 60s);
      sender.flush(60s);
      receiver.signal(SIGSTOP);
      sender.send(Payload{}, 60s);
      std::this_thread::sleep_for(pause);
      receiver.signal(SIGCONT);
      sender.flush(60s);
    }
  });
  EXPECT_EQ(sending.join(), 0);
}

TEST_F(LocalSetup, FallsBackToUdpWithinASecondAndWarns) {
  const Process receiver([&] {
    receive_for_ever(loopback(kPort), [] {
      const rlimit none{0, 0};
      setrlimit(RLIMIT_NOFILE, &none);
    });
  });
  ASSERT_TRUE(reaches(1));
  Process sending([&] {
    Endpoint endpoint(options(loopback()));
    Sender sender = endpoint.open_sender(loopback(kPort), "stream", {{.timeout = 1s}});
    sender.send(Payload{}, 60s);
    sender.flush(60s);
    if (!testing::Value(endpoint.statistics().warnings, testing::Contains(testing::HasSubstr("has not accepted"))))
      throw std::logic_error("there is no warning");
  });
  EXPECT_EQ(sending.join(), 0);
}

// The clock all but stands still, so no frame is ever repeated.
TEST_F(LocalSetup, NoFrameIsLostToAFullRing) {
  EndpointOptions frozen = options(loopback());
  frozen.slow_motion = 1e6;
  EventLoop from(frozen);
  EventLoop to(frozen);
  std::vector<std::unique_ptr<SendStream>> senders;
  std::vector<std::unique_ptr<ReceiveStream>> receivers;
  for (int index = 0; index < 5000; ++index) {
    receivers.push_back(to.transport().open_receiver(std::to_string(index), {}));
    senders.push_back(from.transport().open_sender(to.address(), std::to_string(index), {}));
  }
  const auto is_flowing = [](const auto& stream) { return stream->state() == StreamState::flowing; };
  EXPECT_TRUE(eventually([&] {
    for (int pass = 0; pass < 20; ++pass) to.poll();
    from.poll();
    return std::ranges::all_of(senders, is_flowing) && std::ranges::all_of(receivers, is_flowing);
  }));
}

}  // namespace
}  // namespace taketurns
