#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "taketurns/address.h"

namespace taketurns {

/// Looks names up on threads of its own, which last only while there is work. A lookup cannot be interrupted, so
/// nothing ever waits for them, not even the destructor. Names whose server is silent do not hold up the rest.
class Resolver {
 public:
  using Resolve = std::function<std::vector<Address>(std::string_view name)>;

  explicit Resolver(Resolve resolve = Address::resolve_all);
  Resolver(const Resolver&) = delete;
  ~Resolver();

  std::future<std::vector<Address>> look_up(const std::string& name);

 private:
  class Work;

  std::shared_ptr<Work> work_;
};

}  // namespace taketurns
