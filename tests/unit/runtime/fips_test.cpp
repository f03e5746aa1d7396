#include <gtest/gtest.h>

#include <barrier>
#include <cstdlib>
#include <thread>

#include "crypto/system_crypto.h"

namespace taketurns {
namespace {

void start_ciphers_together() {
  constexpr int kThreads = 4;
  std::barrier gate(kThreads);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const std::unique_ptr<Crypto> crypto = make_system_crypto();
      gate.arrive_and_wait();
      crypto->make_cipher(crypto->authenticate({}, {}));
    });
  }
}

TEST(FipsDeathTest, ThreadsMayStartTogether) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A fresh process, since Libgcrypt reads its mode as it loads.
  setenv("LIBGCRYPT_FORCE_FIPS_MODE", "1", 1);
  EXPECT_EXIT((start_ciphers_together(), std::exit(0)), testing::ExitedWithCode(0), "");
  unsetenv("LIBGCRYPT_FORCE_FIPS_MODE");
}

}  // namespace
}  // namespace taketurns
