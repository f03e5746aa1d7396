// The order of the collectives that futures' callbacks start.
#pragma once

#include <taketurns/units.h>

#include <list>
#include <memory>
#include <set>

namespace taketurns::pytorch {

class SharedGroup;
class Task;

/// One callback's place among those that a thread has attached.
///
/// When a callback runs, and on which thread, differs from rank to rank. The order in which a program attaches its
/// callbacks does not. So a callback's collectives wait until those that were attached before it have returned, which
/// is the order in which they would run if every future were done already. One that is attached inside another comes
/// just before that other.
class Turn {
 public:
  /// What a future waits for. Both are null unless it is the future of a work, or is derived from one.
  struct Source {
    const SharedGroup* group = nullptr;  // Null too for a send or receive, which may never end.
    std::weak_ptr<Task> task;
  };

  explicit Turn(Source source);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  /// Call these around the callback, on its thread.
  void begin();
  void end();
  /// That of the callback that this thread is running, or null.
  static Turn* current();

  /// A number that grows with every call and attachment. Whatever a callback does has that of its attachment.
  static uint64_t stamp_now();

  enum class Outcome : uint8_t {
    ready,
    timed_out,  // No earlier callback has returned for the whole timeout.
    missed,     // A later callback has given up waiting for this one, and has started a collective in the group.
  };
  /// Waits until this callback may start a collective in `group`. It throws what SharedGroup::wait() does.
  Outcome wait(SharedGroup& group, Duration timeout);

 private:
  struct Line;
  enum class State : uint8_t {
    attached,
    running,
    suspended,  // It has completed a future, and so runs another callback within itself.
    ended,
  };

  static std::shared_ptr<Line> line_of_this_thread();
  bool holds_up(const Turn& later, const SharedGroup& group, Duration waited) const;
  void set_state(State state);

  Source source_;
  uint64_t stamp_;
  std::shared_ptr<Line> line_;
  std::list<Turn*>::iterator place_;
  Turn* outer_ = nullptr;  // The callback within which this one runs.
  // The line's mutex guards these two.
  State state_ = State::attached;
  std::set<const SharedGroup*> overtaken_in_;
};

}  // namespace taketurns::pytorch
