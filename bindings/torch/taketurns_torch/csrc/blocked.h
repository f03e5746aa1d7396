// What the threads of the program are waiting for.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <list>
#include <memory>
#include <variant>
#include <vector>

namespace taketurns::pytorch {

class Operations;

/// While it lives, its thread is in a wait that has no limit.
class Blocked {
 public:
  struct UntilEnded {
    std::shared_ptr<Operations> call;
  };
  struct UntilCallbacksRan {
    std::shared_ptr<Operations> call;
  };
  struct UntilReturned {
    std::vector<uint64_t> turns;  // See Turn::id().
  };
  using Until = std::variant<UntilEnded, UntilCallbacksRan, UntilReturned>;

  explicit Blocked(Until until);
  Blocked(const Blocked&) = delete;
  Blocked& operator=(const Blocked&) = delete;
  ~Blocked();

  /// Looks whether this is the main thread, and the program has no other. It may take the GIL.
  void count_threads();

  /// If the program has only its main thread, and that cannot go on before a certain call has ended, returns the call.
  static std::shared_ptr<Operations> program_on();

 private:
  struct All;

  /// Whether this is the wait of a callback that must return before the other wait can end.
  bool holds_up(const Until& other) const;

  const Until until_;
  const pid_t process_ = getpid();
  uint64_t turn_ = 0;                   // That of the callback that waits, if it is one,
  std::shared_ptr<Operations> source_;  // and the call on whose future that hangs.
  bool is_whole_program_ = false;
  std::list<Blocked*>::iterator place_;
};

}  // namespace taketurns::pytorch
