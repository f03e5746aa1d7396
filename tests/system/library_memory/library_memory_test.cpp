// The C libraries behind the cryptography allocate with malloc, so this program replaces that, and fails each call in
// turn.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <cerrno>
#include <vector>

#include "crypto/system_crypto.h"
#include "taketurns/key_exchange.h"

namespace {

int64_t allocations_left = -1;  // Before one fails. Negative if none is to.
bool keeps_failing = false;

bool allocation_fails() {
  const bool fails = (keeps_failing && allocations_left == 0) || allocations_left-- == 0;
  if (fails) errno = ENOMEM;
  return fails;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-*)
extern "C" {
void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);
void* __libc_realloc(void* block, size_t size);
void* malloc(size_t size) noexcept { return allocation_fails() ? nullptr : __libc_malloc(size); }
void* calloc(size_t count, size_t size) noexcept { return allocation_fails() ? nullptr : __libc_calloc(count, size); }
void* realloc(void* block, size_t size) noexcept { return allocation_fails() ? nullptr : __libc_realloc(block, size); }
}
// NOLINTEND(bugprone-reserved-identifier, readability-*)

namespace taketurns {
namespace {

enum Outcome : uint8_t { needed_no_more, coped, was_wrong };

/// `work` returns whether its result is right. It may throw std::bad_alloc instead, but must work again afterwards.
Outcome try_failing(int64_t allocation, const std::function<bool()>& work) noexcept {
  allocations_left = allocation;
  try {
    if (!work()) return was_wrong;
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): this is the right way to fail.
  }
  const bool has_failed = allocations_left <= 0;
  allocations_left = -1;
  return !work() ? was_wrong : has_failed ? coped : needed_no_more;
}

/// The parameter says whether the later allocations fail too.
class WithoutMemory : public testing::TestWithParam<bool> {
 protected:
  /// Each try has a process of its own, so it is the libraries' first use if this process has made none. The arithmetic
  /// repeats its allocations thousands of times, so the later ones are sampled.
  static void fail_each_allocation_of(const std::function<bool()>& work) {
    for (int64_t allocation = 0;; allocation += 1 + allocation / 100) {
      const pid_t child = fork();
      if (child == 0) {
        keeps_failing = GetParam();
        _exit(try_failing(allocation, work));
      }
      int status = -1;
      waitpid(child, &status, 0);
      ASSERT_TRUE(WIFEXITED(status)) << "the process was aborted at allocation " << allocation;
      ASSERT_NE(WEXITSTATUS(status), was_wrong) << allocation;
      if (WEXITSTATUS(status) == needed_no_more) return;
    }
  }
};

TEST_P(WithoutMemory, TheFirstPacketThrowsOrIsSealed) {
  fail_each_allocation_of([] {
    const std::unique_ptr<Crypto> crypto = make_system_crypto();
    const Secret key = crypto->authenticate({}, {});
    std::array<std::byte, sizeof key + kTagSize> sealed;
    crypto->make_cipher(key)->seal(1, {}, key, sealed.data());
    Secret opened;
    return crypto->make_cipher(key)->open(1, {}, sealed, opened.data()) && opened == key;
  });
}

TEST_P(WithoutMemory, TheDigestNeedsNone) {
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  const std::vector<std::byte> bytes(16 << 20, std::byte{7});
  const auto digest = [&] {
    const int64_t before = allocations_left;
    return crypto->extend_digest(0, bytes) != 0 && allocations_left == before;
  };
  fail_each_allocation_of(digest);
}

TEST_P(WithoutMemory, AnExchangeThrowsOrAgrees) {
  const KeyExchange theirs;
  fail_each_allocation_of([&] {
    const KeyExchange ours;
    return ours.agree(theirs.share()).bytes == theirs.agree(ours.share()).bytes;
  });
}

INSTANTIATE_TEST_SUITE_P(OnceAndForGood, WithoutMemory, testing::Bool());

}  // namespace
}  // namespace taketurns
