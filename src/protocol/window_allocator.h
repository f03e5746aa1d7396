#pragma once

#include <list>

#include "protocol/platform.h"
#include "protocol/timer.h"

namespace taketurns {

/// Divides the socket's buffer among the sessions that have lately sent data. If they are so many that equal shares
/// would mean small batches, and this end is busy with them, they wait in line for a worthwhile window instead.
class WindowAllocator {
 public:
  /// One session's part.
  class Share {
   public:
    /// `on_grant` is called when the session's wait is over, and should lead to an Ack.
    Share(WindowAllocator& allocator, std::function<void()> on_grant)
        : allocator_(allocator), on_grant_(std::move(on_grant)) {
      ++allocator.shares_;
    }
    Share(const Share&) = delete;
    ~Share();

    /// For each batch of data.
    void on_batch(Time arrived);
    /// Zero tells the sender to wait.
    Bytes window() const;

   private:
    friend class WindowAllocator;

    WindowAllocator& allocator_;
    std::function<void()> on_grant_;
    int64_t counted_in_ = -1;
    std::optional<std::list<Share*>::iterator> queue_entry_;
    std::optional<Time> granted_at_;  // Until it is used.
    uint64_t expiries_ = 0;           // The share's count at that time.
  };

  WindowAllocator(const Network& network, Clock& clock)
      : network_(network), clock_(clock), review_(clock, [this] { review(); }) {}

 private:
  void count(int64_t& counted_in);
  int senders() const { return std::max({1, counted_, counted_before_, static_cast<int>(queue_.size())}); }
  int expected_senders() const;
  bool is_incast(int sessions) const;
  Bytes grant_size() const;
  void issue_grants();
  void review();

  const Network& network_;
  Clock& clock_;
  int shares_ = 0;
  int64_t period_ = 0;
  int counted_ = 0;
  int counted_before_ = 0;
  int batches_ = 0;         // In this period,
  int batches_before_ = 0;  // and the last.

  std::list<Share*> queue_;
  std::list<Share*> spare_entries_;  // So that joining the line does not allocate.
  int outstanding_grants_ = 0;
  int extra_grants_ = 0;  // Beyond those that the socket could hold, while this end keeps up with them.
  uint64_t expiries_ = 0;
  Time last_granted_at_;
  Time last_behind_;
  Timer review_;
};

}  // namespace taketurns
