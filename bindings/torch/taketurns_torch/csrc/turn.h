// The order of the collectives that futures' callbacks start.
#pragma once

#include <taketurns/units.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "pairing.h"

namespace taketurns::pytorch {

class Sequencer;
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
    bool is_collected =
        false;  // It comes from collect_all(), so it cannot end while that task's callbacks stand still.
  };

  /// `code` stands for the callback's code, and `site` for the lines that attach it. Both are the same in every
  /// process.
  Turn(Source source, uint64_t code, uint64_t site);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  /// PyTorch runs a future's callbacks depth first, so a later one can come before this. `start` lets another thread
  /// run it then. It must do nothing if the callback has run or its future is not done.
  void allow_early_start(std::function<void()> start);
  /// Call these around the callback, on its thread.
  void begin();
  void end();
  /// That of the callback that this thread is running, or null.
  static Turn* current();
  /// Whether a callback with this attachment waits for a future that may never end, such as a receive's.
  static bool may_run_much_later(const Attachment& attachment, const Sequencer& sequencer);

  /// A number that grows with every call and attachment. Whatever a callback does has that of its attachment.
  static uint64_t stamp_now();

  /// Waits until this callback may start a collective in `group`. Gives nothing if no earlier callback has returned
  /// for the whole timeout. It throws what SharedGroup::wait() does.
  std::optional<Permit> wait(SharedGroup& group, Duration timeout);

 private:
  struct Line;
  struct Outermost;
  struct Waited {
    Duration timeout;
    Duration in_all{};
    Duration stuck{};  // Since a callback last returned.
  };
  enum class State : uint8_t {
    attached,
    running,
    suspended,  // It has completed a future, and so runs another callback within itself.
    ended,
  };

  static std::shared_ptr<Line> line_of_this_thread();
  /// Whether it is due to run on this thread, after the callback that is running.
  bool is_queued_behind() const;
  bool holds_up(const Turn& later, const SharedGroup& group, const Waited& waited) const;
  void set_state(State state);

  Source source_;
  uint64_t stamp_;
  Mark mark_;
  std::shared_ptr<const Outermost> outermost_;
  bool is_nested_ = false;
  std::map<uint64_t, uint64_t> attachments_;  // Within this callback, by their code.
  std::shared_ptr<Line> line_;
  std::list<Turn*>::iterator place_;
  Turn* outer_ = nullptr;  // The callback within which this one runs.
  // These change only under the line's mutex.
  std::shared_ptr<std::function<void()>> early_start_;  // Copying the function itself needs the GIL.
  std::atomic<State> state_ = State::attached;
  std::set<const SharedGroup*> overtaken_in_;
};

}  // namespace taketurns::pytorch
