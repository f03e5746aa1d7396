// Carries out the large steps of one size class.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <utility>

#include "collective/bulk_run.h"
#include "membership/channels.h"
#include "membership/environment.h"

namespace taketurns::collective {

/// Each step runs as soon as those that it needs are done, so every plan is a pipeline. Chunks arrive straight in their
/// destination if they have one. Reductions and local copies run as tasks on any lane.
///
/// Several collectives run at once. Each stream carries their chunks in the order of the calls, so a collective waits
/// only for earlier ones. But one that needs other flows than the last sends to other hosts only once that has
/// finished doing so, since more flows must not take more of a link.
///
/// A destination may be posted while its old contents are still to be sent, as in an all-reduce in place. That is safe
/// because a stream writes nothing into a buffer before an authentic packet of that message has arrived, and the plan
/// makes that message depend on the old contents having been received.
class BulkRunner {
 public:
  /// Beyond the earliest round that is unfinished, steps take scratch buffers for at most this many bytes.
  static constexpr size_t kMaxScratchAhead = 64 << 20;

  /// `on_change` is called after any event that may let the steps go on. It should call advance().
  BulkRunner(Environment& environment, const Roster& roster, std::string kind, Dealer* dealer,
             std::function<void()> on_change);

  /// Runs must start in the order of their calls. Each must last until it is done, or until stop(). A patient
  /// one's peers must hurry their acknowledgements when the call closes.
  void start(BulkRun& run, bool may_be_patient);
  /// A run takes no data that could belong to another call. Call this whenever more of its peers may be verified.
  void on_signatures(BulkRun& run, bool are_earlier_runs_verified);
  /// Call this whenever its staging may have loaded more.
  void on_loaded(BulkRun& run);
  /// Does all that is possible now. Throws Error(incompatible).
  void advance();
  /// Whether a run has come to hold its result, or to be done, since this was last asked.
  bool take_news() { return std::exchange(has_news_, false); }
  bool is_idle() const { return runs_.empty(); }

  /// Stops for good. No buffer is touched after this.
  void stop();

  /// Call review_links() after closing any of them.
  Channels& channels() { return channels_; }
  /// Makes the next advance() look at every peer.
  void review_links();

  size_t width() const { return dealer_ != nullptr ? dealer_->width() : 1; }

 private:
  /// One step of one run.
  struct Item {
    const BulkStep& step() const { return run->steps_[number]; }
    BulkRun::Progress& progress() const { return run->progress_[number]; }
    auto operator<=>(const Item&) const = default;

    BulkRun* run;
    int number;
  };

  /// The unfinished steps of one stream, in order. The first `begun` have been queued or posted.
  struct Queue {
    std::deque<Item> items;
    size_t begun = 0;
  };

  struct Link {
    Queue sends;
    Queue receives;
    size_t staged = 0;  // So many of the posted buffers are scratch buffers.
    bool is_pending = false;
  };

  void mark(int peer);
  void release(Item item);
  void finish(Item item);
  void grant_scratch();
  void grant_sending();
  void send_chunks(int peer, Link& link);
  void post_buffers(int peer, Link& link);
  void receive_chunks(int peer, Link& link);
  void start_tasks(std::deque<Item>& ready, size_t limit);

  Environment& environment_;
  Dealer* const dealer_;  // Null if all stays on this shard.
  std::function<void()> on_change_;

  // These three lists are in the order of the calls.
  std::deque<BulkRun*> runs_;     // Those that are not done.
  std::deque<BulkRun*> wanting_;  // Those with steps that may not take scratch buffers yet.
  std::deque<BulkRun*> sending_;  // Those with unfinished sends to other hosts.
  size_t allowed_to_send_ = 0;    // Of the last, from the first on.
  size_t scratch_ahead_ = 0;      // What the steps from each run's first unfinished one on take.
  bool has_news_ = false;
  std::map<int, Link> links_;
  std::deque<int> pending_peers_;

  std::deque<Item> ready_tasks_;
  std::deque<Item> own_copies_;  // Nothing waits for these.
  std::map<Item, TaskHandle> tasks_;
  Channels channels_;
};

}  // namespace taketurns::collective
