// The threads behind a GroupEndpoint.
#pragma once

#include <future>
#include <map>
#include <thread>

#include "collective/lane.h"
#include "runtime/home_process.h"
#include "taketurns/group.h"

namespace taketurns {

class GroupEndpoint::Lanes {
 public:
  explicit Lanes(const GroupEndpointOptions& options);
  ~Lanes();

  const std::vector<collective::Lane>& all() const { return lanes_; }
  bool are_inherited() const { return !home_.is_current(); }
  Address address() const { return threads_[0]->loop.address(); }

  /// Runs an action on a lane's thread, and hands back its result or its exception.
  template <class Action>
  auto call(size_t lane, Action action) const {
    auto task = std::make_shared<std::packaged_task<decltype(action())()>>(std::move(action));
    auto result = task->get_future();
    lanes_[lane].post([task] { (*task)(); });
    return result.get();
  }

 private:
  struct Thread {
    explicit Thread(const EndpointOptions& options);
    ~Thread();

    bool was_refused(const Address& peer, Time since) const;

    std::map<Address, Time> refusals;  // The latest from each peer.
    EventLoop loop;
    Transport& transport = loop.transport();  // Asking sets its clock, so it is done before the thread starts.
    std::jthread thread;
  };

  const HomeProcess home_;
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<collective::Lane> lanes_;
};

}  // namespace taketurns
