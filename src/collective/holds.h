// Keeps operations' buffers as they are while the application reads them.
#pragma once

#include <map>

#include "collective/completion.h"
#include "collective/deadline_timer.h"
#include "collective/shadow.h"

namespace taketurns::collective {

/// A held operation first stands still, which costs nothing. But the application may be waiting for other ranks, and
/// they for this operation. So one that stays held is *diverted*: it goes on in a Shadow, and its results are copied
/// back and reported once it has both ended and been released.
class Holds {
 public:
  /// Stands for all of a group's collectives. Any other key is the id of a receive.
  static constexpr uint64_t kCollectives = 0;

  /// Makes an operation's completion copy these parts back from the shadow. It keeps `owner` until then.
  using Redirect = std::function<void(Completion&, std::vector<Output> written, std::shared_ptr<void> owner)>;

  /// What runs the operations.
  class Runner {
   public:
    /// Stops those that are not diverted. Returns false instead if their data is moving.
    virtual bool hold(uint64_t key) = 0;
    virtual void release(uint64_t key) = 0;
    /// What those operations read and write, in parts that are not empty.
    virtual std::vector<Input> memory_of(uint64_t key) const = 0;
    /// Lets them go on in the shadow.
    virtual void divert(uint64_t key, const Shadow& shadow, const Redirect& redirect) = 0;
    /// Whether any of them is left.
    virtual bool has_held(uint64_t key) const = 0;

   protected:
    ~Runner() = default;
  };

  Holds(Transport& transport, Runner& collectives, Runner& receives);

  bool hold(uint64_t key);
  void release(uint64_t key);
  void release_all();

 private:
  struct Hold {
    bool is_in_force = false;
    Time diversion_due = kNever;
    std::shared_ptr<Shadow> filling;
    std::weak_ptr<Shadow> in_use;
    std::vector<std::function<void()>> ended;  // These report the diverted operations that have ended under it.
  };

  Runner& runner_of(uint64_t key) const { return key == kCollectives ? collectives_ : receives_; }
  void check(uint64_t key, Hold& hold);
  void divert(uint64_t key, Hold& hold);

  Transport& transport_;
  Runner& collectives_;
  Runner& receives_;
  std::map<uint64_t, Hold> holds_;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
