#pragma once

#include "collective/communicator.h"
#include "membership/application.h"
#include "membership/welcomes.h"

namespace taketurns::collective {

/// Takes a member or a newcomer into a group's next generation, and owns its Communicator. If that generation loses a
/// rank before this one has joined it, it is changed again. All members' programs see the same generations, so one
/// that another member has joined is handed over although it has failed.
///
/// It must not be destroyed before close() has reported, unless the last generation's Communicator goes with it.
class Regrouping {
 public:
  struct Joined {
    Communicator* communicator;
    GroupOptions options;
    GroupChange change;
  };
  /// It is called once, and must not call back.
  using OnEnd = std::function<void(const std::variant<Joined, Error>&)>;

  /// `callbacks` are those of the generation that is joined.
  Regrouping(Environment& environment, Communicator::Callbacks callbacks, OnEnd on_end);

  // Call one of these two, once.
  /// `last` is null if it has been closed.
  void change(Communicator* last, const ChangeOptions& options);
  /// The options are those of an Application.
  void apply(const GroupOptions& options);

  /// That of the latest generation, if there is one yet.
  Communicator* communicator() { return generations_.empty() ? nullptr : &generations_.back(); }
  /// As Communicator::close(). A change that is under way goes on without this rank.
  void close(std::function<void()> on_closed);

 private:
  void on_outcome(const Succession::Outcome& outcome);
  void review();
  void hand_over();
  void open(const Succession::Next& next);
  /// Makes the call at once if the latest generation has been reported, and otherwise when it is.
  void report(std::function<void()> call);
  void end(const std::variant<Joined, Error>& result);

  Environment& environment_;
  Communicator::Callbacks callbacks_;
  OnEnd on_end_;
  DeadlineTimer timer_;
  Communicator* changing_ = nullptr;  // Its outcome is awaited.
  std::optional<Application> application_;
  std::optional<Succession::Outcome> outcome_;
  std::list<Communicator> generations_;
  std::optional<Welcomes> welcomes_;
  bool is_probation_ = false;  // As Charter::is_probation(), for the latest generation.
  Joined joined_{};
  std::vector<std::function<void()>> reports_;
  Time last_try_ = kNever;  // A join that fails after this is not followed by another.
};

}  // namespace taketurns::collective
