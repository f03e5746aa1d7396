#pragma once

#include <deque>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "taketurns/address.h"

namespace taketurns {

/// Looks names up on threads of its own, which last only while there is work. A lookup cannot be interrupted, so
/// nothing ever waits for them, not even the destructor.
class Resolver {
 public:
  Resolver() = default;
  Resolver(const Resolver&) = delete;
  ~Resolver();

  /// As Address::resolve_all().
  std::future<std::vector<Address>> look_up(const std::string& name);

 private:
  struct Work {
    std::mutex mutex;
    std::deque<std::packaged_task<std::vector<Address>()>> lookups;
    int threads = 0;
  };

  static void serve(Work& work);

  std::shared_ptr<Work> work_ = std::make_shared<Work>();
};

}  // namespace taketurns
