// Kills the example that saves its cursor with its own state.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

class RunningTotal : public EndpointPair {
 protected:
  pid_t start() const {
    const std::string address = to_string(right_.address());
    const std::string key_file = folder_ / "key";
    const std::string state = folder_ / "example";
    const pid_t process = fork();
    if (process != 0) return process;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl(RUNNING_TOTAL_EXAMPLE, "running_total", address.c_str(), key_file.c_str(), state.c_str(), nullptr);
    _exit(127);
  }
};

TEST_F(RunningTotal, CountsEachMessageOnceHoweverOftenItIsKilled) {
  std::ofstream(folder_ / "key") << key_.to_text();
  right_.close();  // The example takes its port.
  Sender sender = left_.open_sender(right_.address(), "numbers", {{.durable = true, .no_rivals = true}});
  std::mt19937 random(1);
  uint64_t expected = 0;
  int status = 0;
  for (int life = 0; life < 25; ++life) {
    const Cursor earlier = sender.queued();
    for (int i = 0; i < 20; ++i) {
      const ByteVector message = random_bytes(random() % 20'000, random());
      for (const std::byte byte : message) expected += std::to_integer<uint64_t>(byte);
      sender.send(message, kPatient);
    }
    const pid_t process = start();
    ASSERT_GT(process, 0);
    sender.wait_acknowledged({.messages = earlier.messages + 1}, kPatient);
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 3000));
    kill(process, SIGKILL);
    waitpid(process, &status, 0);
    ASSERT_TRUE(WIFSIGNALED(status));
  }

  const pid_t process = start();
  ASSERT_GT(process, 0);
  EXPECT_TRUE(sender.finish(kPatient));
  waitpid(process, &status, 0);
  EXPECT_EQ(status, 0);
  uint64_t total = 0;
  std::ifstream(folder_ / "example/total") >> total;
  EXPECT_EQ(total, expected);
}

}  // namespace
}  // namespace taketurns
