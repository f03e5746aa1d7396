// Gives each collective of a process group the same place on every rank.
#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "operations.h"
#include "pairing.h"

namespace taketurns::pytorch {

/// Collectives are paired by their order, but a program's calls and those of its futures' callbacks interleave
/// differently on each rank, so each kind has a Group of its own. A callback's collective waits while the ranks compare
/// where they stand. It starts only if all run the same callback, or have made their calls in the same order. The
/// program's later calls wait too: if another rank has made that collective outside any callback, the next of them
/// would be paired with it.
///
/// The ranks compare in rounds, each an all-gather in the second Group. One that has no such call joins a round only
/// when it is summoned. The two Groups fail together. Every call here is thread-safe, and none waits for another rank.
class Sequencer : public std::enable_shared_from_this<Sequencer> {
 public:
  struct Call {
    std::shared_ptr<Operations> operations;
    bool is_collective = true;
    std::optional<Permit> permit;  // For a callback's collective.
    uint64_t stamp = 0;            // See Turn::stamp_now().
    std::optional<Duration> timeout;
    bool is_blocking = false;  // It does not return to the program before it has ended.
    Position position;         // For a callback's collective. The caller gives only `is_reordered`.
  };

  /// It must be closed before it is destroyed.
  static std::shared_ptr<Sequencer> open(std::shared_ptr<GroupEndpoint> endpoint, GroupOptions options);
  /// Leaves the Groups, and cancels what is not done. This waits for the other ranks for a while.
  void close();

  /// Calls `then` before any other call can be taken. Returns false instead if it is closed.
  bool submit(const Call& call, const std::function<void()>& then);
  /// How many collectives the program has called. It is at its highest if another thread than this one makes them,
  /// since what this one attaches then has no place among them. It takes no lock.
  uint64_t calls_before_attachment() const;
  /// As Operation::hold() and release(), for a collective that may not have begun.
  bool hold(const Operations& operations, Duration limit);
  void release();
  /// If this thread has the hold, a callback's collective ends it from now on, since its handler may be waiting for
  /// that.
  void yield_hold_to_callbacks();

  /// Returns once no operation uses its buffers.
  void abort(const std::string& reason);
  /// After one Group has failed with this error.
  void spread_failure(const Error& error);
  bool has_failed() const;
  GroupOptions options() const;
  Duration timeout() const;
  void set_timeout(Duration timeout);
  /// Null once it is closed.
  std::shared_ptr<GroupEndpoint> endpoint() const;
  /// Returns a message if one of these ranks has died or left.
  std::optional<std::string> loss_among(const std::vector<int>& ranks) const;

 private:
  void on_summons(uint64_t round);
  void negotiate();
  /// Returns why the group must fail, if it must. These three unlock the mutex while they wait.
  std::optional<std::string> run_round(std::unique_lock<std::mutex>& lock);
  std::optional<std::string> await_release(std::unique_lock<std::mutex>& lock);
  std::optional<std::string> await(const Operation& round, std::unique_lock<std::mutex>& lock);

  // These need the mutex.
  void end_hold();
  bool is_round_due() const { return program_ && (!waiting_.empty() || summoned_to_ > rounds_); }
  void negotiate_if_due();
  Standing standing() const;
  std::optional<std::string> act_on(std::span<const Standing> all);
  void note_call_of_program(const Call& call);
  bool start(const Call& call, Group& group) const;
  void start_in_program(const Call& call);
  /// Takes the first waiting call, once it has started, and starts the program's calls behind it.
  void move_on();
  void start_unobstructed();
  std::string rank_name(int rank) const;
  std::optional<std::string> loss_of(int rank) const;

  mutable std::mutex mutex_;
  GroupOptions options_;
  std::shared_ptr<GroupEndpoint> endpoint_;
  std::unique_ptr<Group> program_;
  std::unique_ptr<Group> callbacks_;  // Few programs need it, so the first round opens it.

  std::deque<Call> waiting_;          // The first is a callback's.
  Duration waited_{};                 // By that one.
  bool is_checked_ = false;           // See Standing.
  std::optional<uint64_t> passed_;    // The name of a callback whose collectives the program's calls may pass.
  std::optional<Attachment> sought_;  // That of a call in the last round.
  std::atomic<uint64_t> called_ = 0;  // The program's collectives, but for those that were refused.
  uint64_t started_ = 0;
  std::atomic<std::thread::id> last_caller_;
  std::shared_ptr<Operations> blocking_;  // The last of them, if it is a blocking call.
  uint64_t rounds_ = 0;
  uint64_t summoned_to_ = 0;
  bool is_negotiating_ = false;
  bool is_held_ = false;
  bool hold_yields_ = false;
  std::atomic<std::thread::id> holder_;
  std::optional<Operation> held_;
  std::condition_variable released_;
};

}  // namespace taketurns::pytorch
