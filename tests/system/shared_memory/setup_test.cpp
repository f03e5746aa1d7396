// Links that are slow to form, never form, or are too small for all the frames of one moment.
#include <fstream>
#include <list>

#include "processes.h"
#include "runtime/test_bytes.h"
#include "shared_memory/unix_socket.h"
#include "support/temporary_folder.h"
#include "taketurns/endpoint.h"
#include "taketurns/group.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

class LocalSetup : public ProcessTest {
 protected:
  static constexpr uint16_t kPort = 7000;

  EndpointOptions options(const Address& listen) const {
    return {.listen = listen, .key = key_, .settings = {.shared_memory = true}};
  }

  const Key key_ = Key::generate();
};

TEST_F(LocalSetup, APausedPeerWithTwoAddressesResumes) {
  const TemporaryFolder folder;
  std::ofstream(folder / "hosts") << "127.0.0.1 twice\n::1 twice\n";
  const Inherited<std::atomic<bool>> listens;
  Process receiver([&] {
    Endpoint endpoint(options(Address().with_port(kPort)));
    Receiver stream = endpoint.open_receiver("stream");
    listens->store(true);
    while (true) stream.start_commit(stream.receive(kForever).end);
  });
  ASSERT_TRUE(eventually([&] { return listens->load(); }));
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

// A peer with no descriptor left looks like this: it answers over UDP, and leaves its Unix socket's connections
// waiting.
TEST_F(LocalSetup, FallsBackToUdpWithinASecondAndWarns) {
  std::string name;
  {
    const Endpoint earlier(options(loopback(kPort)));
    for (std::ifstream sockets("/proc/thread-self/net/unix"); sockets >> name && !name.starts_with("@taketurns");) {
    }
  }
  const UnixSocket::Group group;
  UnixSocket unattended(group);
  unattended.listen(name.substr(1));
  Endpoint to({.listen = loopback(kPort), .key = key_});
  Receiver receiver = to.open_receiver("stream");
  Endpoint from(options(loopback()));
  Sender sender = from.open_sender(to.address(), "stream", {{.timeout = 1s}});
  sender.send(Payload{}, 60s);
  from.wait_until([&] { return sender.status().state != StreamState::opening; }, 60s);
  EXPECT_EQ(sender.status().state, StreamState::flowing);
  EXPECT_THAT(from.statistics().warnings, testing::Contains(testing::HasSubstr("has not accepted")));
}

// Only the ranks a power of two away watch rank 3, and they die with it.
TEST_F(LocalSetup, ARankThatDiesWithAllItsNeighboursIsNamed) {
  constexpr int kRanks = 6;
  std::vector<Address> members(kRanks);
  for (int rank = 0; rank < kRanks; ++rank) members[rank] = loopback(kPort + rank);
  const Inherited<std::atomic<int>> joined;
  std::list<Process> ranks;
  for (int rank = 0; rank < kRanks; ++rank) {
    ranks.emplace_back([&] {
      Group group(GroupEndpoint({options(members[rank])}), {.rank = rank, .members = members});
      std::byte value[1]{};
      if (rank != 0) group.send(value, 0).wait();
      for (int source = 1; source < kRanks && rank == 0; ++source) group.receive(value, source).wait();
      joined->fetch_add(1);
      if (rank != 0) pause();
      const Operation receive = group.receive(value, 3);
      _exit(receive.wait_for(20s) && receive.error().value().code() == ErrorCode::peer_silent ? 0 : 1);
    });
  }
  ASSERT_TRUE(eventually([&] { return joined->load() == kRanks; }));
  std::this_thread::sleep_for(1s);  // By then every stream has opened.
  for (auto process = std::next(ranks.begin()); process != ranks.end(); ++process) process->signal(SIGKILL);
  EXPECT_EQ(ranks.front().join(), 0);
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
