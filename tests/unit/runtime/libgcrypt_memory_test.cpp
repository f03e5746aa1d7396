// Libgcrypt ends the process when some of its allocations fail, so those must never be reached without memory.
#include <gcrypt.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <utility>

#include "crypto/system_crypto.h"
#include "taketurns/key_exchange.h"

namespace taketurns {
namespace {

class LibgcryptDeathTest : public testing::Test {
 protected:
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

int allocations_left = -1;

TEST_F(LibgcryptDeathTest, AuthenticatingNeedsNoMemory) {
  const auto program = [] {
    const auto allocate = [](size_t size) { return allocations_left-- == 0 ? nullptr : std::malloc(size); };
    gcry_set_allocation_handler(allocate, allocate, nullptr, std::realloc, std::free);
    const std::unique_ptr<Crypto> crypto = make_system_crypto();
    const Secret expected = crypto->authenticate({}, {});
    for (int failing = 0; failing < 10; ++failing) {
      allocations_left = failing;
      if (crypto->authenticate({}, {}) != expected) _exit(1);
    }
    _exit(0);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(0), "");
}

TEST_F(LibgcryptDeathTest, AnExchangeWithoutMemoryThrows) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers need memory of their own";
#endif
  const auto program = [] {
    const KeyExchange exchange;
    const rlimit none{0, 0};
    setrlimit(RLIMIT_AS, &none);
    // Each block holds the address of the one before, so that they can be freed one by one.
    void* last = nullptr;
    while (void* block = std::malloc(64)) *static_cast<void**>(block) = std::exchange(last, block);
    for (int freed = 0; freed < 100 && last != nullptr; ++freed) {
      std::free(std::exchange(last, *static_cast<void**>(last)));
      try {
        exchange.agree(exchange.share());
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): either outcome is right.
      }
    }
    _exit(0);
  };
  EXPECT_EXIT(program(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace taketurns
