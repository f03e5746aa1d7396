#pragma once

#include <mutex>
#include <thread>

#include "base/steady_condition.h"
#include "waiting.h"

namespace taketurns::python {

/// A Receiver that several threads and tasks may read. A call that posts a buffer claims the next message, and no
/// other call takes one until it has withdrawn. These methods need the GIL, which guards the claim.
class SharedReceiver : public Receiver {
 public:
  /// Tells calls apart. A call that posts no buffer needs none.
  using Caller = const void*;

  explicit SharedReceiver(Receiver&& receiver) : Receiver(std::move(receiver)) {}
  SharedReceiver(const SharedReceiver&) = delete;
  SharedReceiver& operator=(const SharedReceiver&) = delete;
  /// The transport must let go of the posted buffer before the loan ends.
  ~SharedReceiver() { close(); }

  /// Null if no call has a claim.
  Caller claimant() const { return claimant_; }
  /// Returns once no call has a claim.
  void wait_until_unclaimed(const Deadline& deadline);
  /// Posts the buffer for the next message, which nobody may have claimed.
  void claim(Caller caller, pybind11::handle buffer);
  /// Takes the caller's buffer back. It does nothing if the caller has no claim.
  void give_up(Caller caller);
  /// The next message, if it is here and no other call has claimed it. That ends the caller's claim.
  Borrower<Message> take(Caller caller = nullptr);

 private:
  void set_claimant(Caller caller);

  std::mutex mutex_;  // For waiting without the GIL.
  SteadyCondition unclaimed_;
  Caller claimant_ = nullptr;
  std::thread::id claimants_thread_;
  std::shared_ptr<Loan> posted_;
};

}  // namespace taketurns::python
