// A program may exit with endpoints open, so they must still work after every library's exit handler has run.
#include <gtest/gtest.h>
#include <openssl/crypto.h>

#include <cstdlib>
#include <thread>

#include "endpoint_pair.h"

namespace taketurns {
namespace {

constexpr int kOwnCode = 42;

struct Ends {
  Key key = Key::generate();
  Endpoint left{{.listen = loopback(0), .key = key}};
  Endpoint right{{.listen = loopback(0), .key = key}};
};
Ends* ends = nullptr;

// It takes a handshake and the cipher.
void send_a_last_message() {
  const ByteVector message = random_bytes(100'000);
  Receiver receiver = ends->right.open_receiver("last");
  Sender sender = ends->left.open_sender(ends->right.address(), "last");
  sender.send(message, kPatient);
  if (to_vector(receiver.receive(kPatient).payload.bytes) != message) std::abort();
}

// Exit handlers run in reverse order. A program may have started OpenSSL for its own use.
void open_ends_for_good() {
  if (std::atexit(send_a_last_message) != 0 || OPENSSL_init_crypto(0, nullptr) != 1) std::abort();
  ends = new Ends;
}

class ExitDeathTest : public testing::Test {
 protected:
  // In a fresh process, where no library has registered its handler yet.
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_F(ExitDeathTest, EndpointsWorkUntilTheLastHandler) {
  EXPECT_EXIT((open_ends_for_good(), std::exit(kOwnCode)), testing::ExitedWithCode(kOwnCode), "");
}

TEST_F(ExitDeathTest, AnotherThreadMayExitWhileACallBlocks) {
  const auto program = [] {
    open_ends_for_good();
    Receiver idle = ends->right.open_receiver("idle");
    const std::jthread leaver([] { std::exit(kOwnCode); });
    idle.receive(kPatient);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(kOwnCode), "");
}

}  // namespace
}  // namespace taketurns
