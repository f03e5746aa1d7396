#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "endpoint_pair.h"
#include "runtime/descriptor.h"

namespace taketurns {
namespace {

TEST(ForkedChild, DoesNotKeepItsParentsPort) {
  const Key key = Key::generate();
  Endpoint endpoint({.listen = loopback(), .key = key});
  const Address address = endpoint.address();
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  const Descriptor reading(ends[0]);
  const Descriptor writing(ends[1]);
  char started = 0;
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    if (write(writing.get(), &started, 1) == 1) sleep(60);
    _exit(0);
  }
  EXPECT_EQ(read(reading.get(), &started, 1), 1);
  endpoint.close();
  EXPECT_NO_THROW(Endpoint({.listen = address, .key = key}));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace taketurns
