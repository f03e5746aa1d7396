#pragma once

#include <list>

#include "protocol/platform.h"
#include "protocol/timer.h"

namespace taketurns {

/// Divides the socket's buffer among the sessions that have lately sent data. If they are so many that equal shares
/// would mean small batches, and this end is busy with them, they wait in line for a worthwhile window instead.
class ReceiveShare {
 public:
  /// One session's part.
  class Claim {
   public:
    /// `on_turn` is called when the session's wait is over, and should lead to an Ack.
    Claim(ReceiveShare& share, std::function<void()> on_turn) : share_(share), on_turn_(std::move(on_turn)) {
      ++share.claims_;
    }
    Claim(const Claim&) = delete;
    ~Claim();

    /// For each batch of data.
    void on_batch(Time arrived);
    /// Zero tells the sender to wait.
    Bytes window() const;

   private:
    friend class ReceiveShare;

    ReceiveShare& share_;
    std::function<void()> on_turn_;
    int64_t counted_in_ = -1;
    std::optional<std::list<Claim*>::iterator> place_in_line_;
    std::optional<Time> turn_given_;  // Until it is used.
    uint64_t write_offs_ = 0;         // The share's count at that time.
  };

  ReceiveShare(const Network& network, Clock& clock)
      : network_(network), clock_(clock), review_(clock, [this] { review(); }) {}

 private:
  void count(int64_t& counted_in);
  int senders() const { return std::max({1, counted_, counted_before_, static_cast<int>(line_.size())}); }
  int expected_senders() const;
  bool is_crowd(int sessions) const;
  Bytes turn_window() const;
  void give_turns();
  void review();

  const Network& network_;
  Clock& clock_;
  int claims_ = 0;
  int64_t period_ = 0;
  int counted_ = 0;
  int counted_before_ = 0;
  int batches_ = 0;         // In this period,
  int batches_before_ = 0;  // and the last.

  std::list<Claim*> line_;
  std::list<Claim*> spare_places_;  // So that joining the line does not allocate.
  int turns_out_ = 0;
  int spare_turns_ = 0;  // Beyond those that the socket could hold, while this end keeps up with them.
  uint64_t write_offs_ = 0;
  Time last_turn_given_;
  Time last_behind_;
  Timer review_;
};

}  // namespace taketurns
