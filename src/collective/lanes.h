// The threads behind a GroupEndpoint.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "collective/communicator.h"
#include "collective/operation_state.h"
#include "runtime/home_process.h"

namespace taketurns {

/// An exception on any lane leaves the state of its transport unknown. All lanes then stop for good, and every group
/// and operation fails with the cause.
class GroupEndpoint::Lanes {
 public:
  using Completion = std::shared_ptr<Operation::State>;

  explicit Lanes(const GroupEndpointOptions& options);
  ~Lanes();

  const std::vector<collective::Lane>& all() const { return lanes_; }
  bool are_inherited() const { return !home_.is_current(); }
  Address address() const { return threads_[0]->loop.address(); }
  /// Why the lanes have stopped, if they have.
  std::optional<Error> failure() const;

  /// For the first lane's thread.
  std::list<collective::Communicator>& groups() { return groups_; }

  /// Runs an action on a lane's thread, later. The operation ends with finish(), or once the lanes have stopped.
  Operation start(size_t lane, std::function<void(const Completion&)> action);
  void finish(const Completion& completion, const std::optional<Error>& error = {}, int source = -1);
  /// Runs an action on a lane's thread and waits for it. Throws its Error, or the lanes'.
  void call(size_t lane, const std::function<void()>& action);

 private:
  struct Thread {
    explicit Thread(const EndpointOptions& options) : loop(options) {}
    ~Thread() { loop.stop(); }

    EventLoop loop;
    Transport& transport = loop.transport();  // Asking sets its clock, so it is done before the thread starts.
    std::jthread thread;
  };

  void note_refusal(const Address& peer, Time time);
  bool was_refused(const Address& peer, Time since) const;
  void serve(size_t lane);
  void record_cause(const char* cause) noexcept;
  void wind_down();

  const HomeProcess home_;
  const Error out_of_memory_{ErrorCode::system, "the network thread ran out of memory"};  // Made while it can be.
  mutable std::mutex mutex_;                                                              // Guards the next four.
  std::map<Address, Time> refusals_;  // The latest for each address. Hosts send few, so the lanes pool them.
  std::set<Completion> unfinished_;
  std::optional<Error> cause_;
  bool stopped_ = false;
  std::vector<collective::Lane> lanes_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::list<collective::Communicator> groups_;
};

}  // namespace taketurns
