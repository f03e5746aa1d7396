// Decides when each of a group's collectives may run, and reports its outcome.
#pragma once

#include <bitset>
#include <list>

#include "collective/backlog.h"
#include "collective/bulk_runner.h"
#include "collective/completion.h"
#include "collective/eager_exchange.h"
#include "collective/survey.h"
#include "collective/wait_reporter.h"
#include "plan/footprint.h"

namespace taketurns::collective {

/// Collectives end in the order of their calls. They run side by side, except that each waits for
///  - the earlier ones that write memory which it uses, or use memory which it writes,
///  - the earlier ones with large steps in the same size class, wherever they need the same streams,
///  - the last one whose rate was timed, if it needs that rate, and
///  - all earlier ones, if it is a barrier.
/// Ranks need not agree on the first of these. A collective only ever waits for earlier ones, so the earliest one that
/// is unfinished anywhere can always run on every rank.
///
/// Each ends with a barrier, so it succeeds only once every rank holds its result.
///
/// Only the oldest collective can time out, or fail for lack of a rank. A rank may have gone after doing its part in
/// that one, which must then be allowed to succeed.
class Scheduler {
 public:
  /// `on_change` is called after collectives may have finished. Failures go to `membership`.
  Scheduler(Environment& environment, Membership& membership, Backlog& backlog, std::function<void()> on_change);

  /// The first must be the join, which runs alone.
  void submit(Plan plan, Completion completion);
  uint64_t submitted() const { return submitted_; }
  uint64_t succeeded() const { return succeeded_; }
  /// How many collectives from the first on are known to have their results on every rank.
  uint64_t passed() const;
  /// How many collectives from the first on have entered their closing barriers.
  uint64_t closing() const;
  /// The ids of those among them that have not succeeded.
  std::vector<uint64_t> closing_ids() const;
  bool is_empty() const { return active_.empty() && queued_.empty(); }

  /// Call it when the membership may allow the join, or a staging has loaded more.
  void resume();

  /// Some rank has succeeded in so many collectives. Follow this with resume().
  void on_finished_elsewhere(uint64_t collectives);
  /// The rank has left after doing its part in so many collectives.
  void on_departure(int rank, uint64_t collectives);
  /// Follow this with on_loss().
  void on_death(int rank) { dead_.push_back(rank); }
  /// The rank has gone after at most so many collectives. Its last acknowledgements are not waited for.
  void on_loss(int rank, uint64_t collectives);
  /// For a group that is about to fail: the acknowledgements of silent peers are no longer waited for.
  void release_stalled_peers();
  /// Fails every collective with this error, now and in future, but for those that a rank had finished before it left.
  void stop(const Error& error);

 private:
  struct Collective {
    enum class State : uint8_t {
      blocked,     // It waits for an earlier one or for its staging, and has only exchanged signatures.
      running,     // Its small steps are under way, and perhaps its large ones.
      eager_done,  // Only large steps, if any, remain.
      closing,     // It holds its result, and has entered its closing barrier. Large sends may be under way.
    };

    const Footprint& footprint();
    bool holds_result() const;

    uint64_t sequence;
    Plan plan;
    Completion completion;
    State state = State::blocked;
    std::bitset<kSizeClasses> bulk_left;
    std::array<std::unique_ptr<BulkRun>, kSizeClasses> runs;  // Those that have started, and are not done.
    SendTimer* timer = nullptr;                               // If its rate is measured.
    EagerExchange::Call eager;
    std::optional<Footprint> cached_footprint;
    uint64_t prerequisites = 0;  // It is blocked until so many have succeeded.
  };
  using Collectives = std::list<Collective>;

  /// A rank that has left or died, and cannot have finished more collectives than this.
  struct Departure {
    int rank;
    uint64_t collectives;
  };

  /// What a pass over the collectives knows about those that it has left behind unfinished.
  struct Earlier {
    std::bitset<kSizeClasses> unstarted;   // Their large steps in these size classes have yet to start.
    std::bitset<kSizeClasses> unverified;  // In these they may not receive yet.
    size_t eager_running = 0;
  };

  template <class Action>
  void guarded(Action action);
  template <class Action>
  void for_each_channels(Action action);
  bool expects_message_soon() const;
  void on_bulk_change(size_t size_class);
  void advance();
  void pass();
  bool admit();
  void lay_out(Collective& collective);
  void find_prerequisite(Collectives::iterator collective);
  bool advance(Collective& collective, const Earlier& earlier);
  void advance_bulk(Collective& collective, size_t size_class, const Earlier& earlier);
  void hurry_acknowledgements(const Collective& collective);
  void succeed_oldest();
  bool is_abandoned(const Collective& collective) const;
  bool may_close(const Collective& collective);
  void check_oldest();
  void check_deadline(const Collective& oldest);

  Environment& environment_;
  Core& transport_;
  int rank_;
  Membership& membership_;
  Backlog& backlog_;
  std::function<void()> on_change_;
  Survey survey_;
  std::optional<Layout> layout_;  // Once the group has joined.
  RateBook rates_;
  Collectives queued_;
  Collectives active_;  // Those that have sent their signatures.
  EagerExchange eager_;
  // These come after the collectives, so that their streams are destroyed before the buffers that are posted to them.
  std::array<std::unique_ptr<BulkRunner>, kSizeClasses> runners_;
  DeadlineTimer timer_;

  uint64_t submitted_ = 0;
  uint64_t succeeded_ = 0;
  uint64_t started_ = 0;              // All from this one on are blocked.
  std::optional<Time> oldest_since_;  // When the first active collective became the first.
  WaitReporter oldest_reporter_;
  Time next_reminder_;
  std::optional<Departure> earliest_departure_;
  uint64_t finished_elsewhere_ = 0;  // Every rank holds the results of so many collectives.
  std::vector<int> dead_;
  std::optional<Error> failure_;
};

}  // namespace taketurns::collective
