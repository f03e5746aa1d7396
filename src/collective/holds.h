// Keeps operations' buffers as they are while the application reads them.
#pragma once

#include <deque>
#include <map>

#include "collective/completion.h"
#include "collective/shadow.h"
#include "membership/deadline_timer.h"

namespace taketurns::collective {

/// A held operation first stands still, which costs nothing. But the application may be waiting for other ranks, and
/// they for this operation. So one that stays held is *diverted*: it goes on in a Shadow, and its results are copied
/// back and reported once it has ended, and has been released or another thread has asked for it.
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

  /// `fail` must fail the group.
  Holds(Transport& transport, Runner& collectives, Runner& receives, std::function<void(const Error&)> fail);

  /// As Operation::hold().
  bool hold(uint64_t key, Duration limit);
  void release(uint64_t key);
  void release_all();
  /// The receive has been withdrawn, so it will never end.
  void forget(uint64_t key);

 private:
  struct Diverted {
    Completion completion;
    std::shared_ptr<Shadow> shadow;
    std::vector<Output> written;
    std::shared_ptr<void> owner;
    // These are set when it ends.
    std::optional<Error> error;
    int source = -1;
    Time ended_at;
    uint64_t looks = 0;  // See Attention.
  };

  struct Hold {
    bool is_in_force = false;
    std::thread::id holder;
    Duration limit{};
    Time diversion_due = kNever;
    std::shared_ptr<Shadow> filling;
    size_t running = 0;          // Diverted operations, which may be those of an earlier hold.
    std::deque<Diverted> ended;  // Those that have ended under it.
  };

  Runner& runner_of(uint64_t key) const { return key == kCollectives ? collectives_ : receives_; }
  void check_ended(Hold& hold);
  static void report_first(Hold& hold);
  void check_standing(uint64_t key, Hold& hold);
  void divert(uint64_t key, Hold& hold);

  Transport& transport_;
  Runner& collectives_;
  Runner& receives_;
  std::function<void(const Error&)> fail_;
  std::map<uint64_t, Hold> holds_;
  DeadlineTimer timer_;
};

}  // namespace taketurns::collective
