// What each end of a stream does to find applications that wait for each other. Times are measured by Clock::awake().
#pragma once

#include "context/declared_waits.h"

namespace taketurns {

/// The sending application's declared waits, and the impasse that they are in.
class SenderWaits {
 public:
  /// A wait counts once it has lasted for about `stall_after`.
  SenderWaits(DeclaredWaits& endpoint, Duration stall_after) : endpoint_(endpoint), stall_after_(stall_after) {}
  SenderWaits(const SenderWaits&) = delete;
  SenderWaits& operator=(const SenderWaits&) = delete;
  ~SenderWaits() { endpoint_.sends -= blocked_threads_ + int{is_flushing_}; }

  bool is_flushing() const { return is_flushing_; }
  /// Whether not even a larger queue can end the wait.
  bool is_full_after_growing() const { return is_full_after_growing_; }
  Impasse impasse(Time now) const;
  /// The token for a receiver that has all that is queued.
  WaitToken token(Time now) const { return is_used_during_waits_ ? WaitToken{} : endpoint_.token(now); }

  void set_blocked(bool blocked);
  /// An event loop may declare only its flush.
  void set_flushing(bool flushing);
  void on_queued();
  void on_full_queue(bool has_grown);
  void end_impasse() { kind_ = Impasse::Kind::none; }

  struct Situation {
    uint64_t own_token;
    bool is_all_read;  ///< The receiving application has been handed all that is queued.
    Duration unread;   ///< The time since it last took a message.
    Time now;
    Time expires;  ///< What the Status says holds until then.
  };
  /// Returns whether it shows an impasse.
  bool on_status(const Status& status, const Situation& own);

 private:
  DeclaredWaits& endpoint_;
  const Duration stall_after_;
  int blocked_threads_ = 0;
  bool is_flushing_ = false;
  bool has_found_queue_full_ = false;  // These two are cleared by the next message.
  bool is_full_after_growing_ = false;
  // The application has queued a message during a wait on this stream, or on any, so it has another thread.
  bool sends_while_blocked_ = false;
  bool is_used_during_waits_ = false;
  Impasse::Kind kind_ = Impasse::Kind::none;
  Time began_;
  Time expires_;
};

/// The receiving application's declared waits.
class ReceiverWaits {
 public:
  explicit ReceiverWaits(DeclaredWaits& endpoint) : endpoint_(endpoint) {}
  ReceiverWaits(const ReceiverWaits&) = delete;
  ReceiverWaits& operator=(const ReceiverWaits&) = delete;
  ~ReceiverWaits() { endpoint_.receives -= blocked_threads_; }

  bool is_blocked() const { return blocked_threads_ > 0; }
  bool cannot_commit() const { return is_blocked() && !commits_while_blocked_; }
  /// The token for the sender, whose messages may be waiting for the application to take them, or to commit them.
  WaitToken token(bool owes_receive, bool owes_commit, Time now) const;

  void set_blocked(bool blocked);
  void on_received();
  void on_committed();

 private:
  DeclaredWaits& endpoint_;
  int blocked_threads_ = 0;
  // An application that has once done these has another thread, so those waits are no impasse.
  bool commits_while_blocked_ = false;
  bool receives_while_sending_ = false;
  bool is_used_during_waits_ = false;
};

}  // namespace taketurns
