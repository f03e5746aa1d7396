#pragma once

#include <pthread.h>

#include <csignal>
#include <memory>
#include <system_error>
#include <thread>
#include <utility>

#include "base/prepare_to_throw.h"
#include "os/short_slice.h"
#include "taketurns/error.h"

namespace taketurns {

/// Starts a thread that takes no signals, so that those meant for the application reach the application's threads.
/// It runs soon after it wakes, even on a busy core. Throws Error(system).
template <typename Body>
std::jthread start_background_thread(const char* name, Body body) {
  struct SignalsBlocked {
    SignalsBlocked() {
      sigset_t all;
      sigfillset(&all);
      for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&all, fault);
      pthread_sigmask(SIG_BLOCK, &all, &before);
    }
    ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before, nullptr); }
    sigset_t before;
  } inherited_by_the_thread;
  try {
    constexpr size_t kRoomToStart = 64 << 10;
    std::jthread thread(
        [body = std::move(body), room = std::make_unique_for_overwrite<char[]>(kRoomToStart)]() mutable {
          room.reset();
          prepare_to_throw();
          request_short_slice();
          body();
        });
    pthread_setname_np(thread.native_handle(), name);
    return thread;
  } catch (const std::system_error& error) {
    throw Error(ErrorCode::system, std::string("cannot start the thread ") + name + ": " + error.what());
  }
}

}  // namespace taketurns
