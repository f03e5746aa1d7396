// The order of the collectives that futures' callbacks start.
#pragma once

#include <taketurns/units.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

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

  /// What a callback tells the other ranks with each collective, so that they can check the pairing.
  struct Mark {
    uint64_t name = 0;       // From its code, and how often that has been attached.
    uint64_t overtaken = 0;  // The callbacks that were attached earlier and have not returned.

    /// Either part may differ in a right program, whose ranks run different code or have callbacks of their own. A
    /// wrong pairing changes both.
    static bool agree(std::span<const Mark> marks);
  };

  /// `code` stands for the callback's code, and is the same in every process.
  Turn(Source source, uint64_t code);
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

  /// Waits until this callback may start a collective in `group`. Gives nothing if no earlier callback has returned
  /// for the whole timeout. It throws what SharedGroup::wait() does.
  std::optional<Mark> wait(SharedGroup& group, Duration timeout);

 private:
  struct Line;
  enum class State : uint8_t {
    attached,
    running,
    suspended,  // It has completed a future, and so runs another callback within itself.
    ended,
  };

  static std::shared_ptr<Line> line_of_this_thread();
  bool holds_up(const Turn& later, const SharedGroup& group, Duration waited, Duration timeout) const;
  void set_state(State state);

  Source source_;
  uint64_t stamp_;
  uint64_t name_ = 0;
  bool is_nested_ = false;
  std::map<uint64_t, uint64_t> attachments_;  // Within this callback, by their code.
  std::shared_ptr<Line> line_;
  std::list<Turn*>::iterator place_;
  Turn* outer_ = nullptr;  // The callback within which this one runs.
  // The line's mutex guards these two.
  State state_ = State::attached;
  std::set<const SharedGroup*> overtaken_in_;
};

}  // namespace taketurns::pytorch
