#pragma once

#include <future>

#include "durable/attempt_files.h"
#include "durable/lease.h"
#include "platform/timed_disk.h"

namespace taketurns {

/// The taking of an attempt, for which the opening call waits on its own thread.
struct PendingAttempt {
  std::promise<void> outcome;
  const std::shared_future<void> taken = outcome.get_future();
  std::atomic<bool> is_cancelled = false;  ///< The stream has been destroyed.
};

/// The part of a lease that comes from StreamOptions::attempts_folder. It is renewed by a look at the files of both
/// ends. A peer is admitted, a message is handed over and a save counts only after a look that began later.
class FolderLease {
 public:
  /// The end of the stream. It is called only from the disk's reports.
  class Holder {
   public:
    virtual void on_attempt_taken(uint32_t number) = 0;
    /// A peer may have been judged, or messages cleared.
    virtual void on_looked() = 0;
    /// The admitted peer has been replaced, or its file is gone.
    virtual void on_peer_replaced() = 0;
    virtual void on_lease_lost(const Error& cause) = 0;

   protected:
    ~Holder() = default;
  };

  /// `role` is "sender" or "receiver". Throws Error(storage).
  FolderLease(TimedDisk& disk, const Clock& clock, std::string_view stream, std::string_view role,
              const StreamOptions& options, Holder& holder);
  FolderLease(const FolderLease&) = delete;
  ~FolderLease();

  /// Call it once. It ends the earlier attempts.
  void take_attempt(uint64_t token);
  const std::shared_ptr<PendingAttempt>& pending() const { return pending_; }
  bool is_taking() const { return stage_ == Stage::taking; }
  bool is_lost() const { return stage_ > Stage::held; }

  /// What a look has shown of this peer. If there has been none, one begins.
  std::optional<Standing> judge(const Attempt& peer);
  /// Returns whether messages of an earlier peer are here, and may have been sent after it was replaced.
  bool admit(const Attempt& peer);
  /// Calls `then` after a look that has yet to begin, unless that loses the lease.
  void after_a_look(std::function<void()> then);

  /// The lease is lost if a predecessor says that it may have acted on more messages than this.
  void mind_repeats_after(uint64_t messages) { resumed_at_ = messages; }
  /// Says how many messages have come whole, while some wait to be handed over.
  void on_waiting(uint64_t messages);
  /// These three count the messages that the application has taken, has asked to commit, and has had acknowledged.
  void on_taken(uint64_t messages);
  void on_commit(uint64_t messages);
  void on_acknowledged(uint64_t messages) { acknowledged_ = messages; }
  /// All messages after this many have been dropped.
  void on_dropped(uint64_t messages);
  /// Whether the message with this number may be handed over now.
  bool clears(uint64_t message) const;

  /// Call it about once a second or more, so that an idle end learns of its successor.
  void watch();
  /// For how long the folder has not answered in time.
  Duration wait() const;

 private:
  enum class Stage : uint8_t { taking, held, leaving, lost };
  struct Look;

  Duration frozen() const { return clock_.now() - clock_.awake(); }
  bool was_frozen_since_look() const { return frozen() != frozen_at_look_; }
  void run(SharedFolders::Urgency urgency, SharedFolders::Work work, std::function<void()> then);
  void begin_look(SharedFolders::Urgency urgency);
  void look_soon();
  /// Returns whether the lease is still held.
  bool take_bad_news(const Look& look);
  void renew(const Look& look);
  /// It is empty if there is nothing to tell a successor.
  std::optional<ActedOn> count_to_leave() const;
  void leave();
  void leave_count(const ActedOn& count, std::function<void()> then);
  void lose(const Error& cause);

  TimedDisk& disk_;
  const Clock& clock_;
  Holder& holder_;
  const std::string own_folder_;
  const std::string peer_folder_;
  const std::shared_ptr<PendingAttempt> pending_ = std::make_shared<PendingAttempt>();
  Stage stage_ = Stage::taking;
  Attempt own_;
  std::vector<uint32_t> predecessors_;
  std::optional<uint64_t> resumed_at_;

  std::optional<Attempt> peer_;
  std::optional<Attempt> candidate_;  // The next look judges it.
  std::optional<Attempt> latest_peer_;
  std::optional<std::pair<Attempt, Standing>> refused_peer_;

  uint64_t arrived_ = 0;
  uint64_t cleared_ = 0;
  uint64_t taken_ = 0;
  uint64_t taken_as_latest_ = 0;  // A look has shown that no successor had been opened by then.
  uint64_t committing_ = 0;
  uint64_t acknowledged_ = 0;
  bool leaves_counts_ = false;
  std::vector<std::function<void()>> waiters_;
  bool wants_look_ = false;
  Duration renewed_at_ = -kLease;  // By Disk::uptime(), when the last urgent look read this end's file.
  Duration frozen_at_look_{};
  int looks_across_freezes_ = 0;  // In a row.
  // These four are measured by Clock::awake(). The first two are set while such a job is under way.
  std::optional<Time> urgent_since_;
  std::optional<Time> routine_since_;
  std::optional<Time> too_slow_since_;  // Each look since then has outlasted the lease that it would grant.
  Time last_looked_ = clock_.awake();
};

}  // namespace taketurns
