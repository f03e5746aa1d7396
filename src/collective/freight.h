// Moves the bytes of large messages, on all lanes at once.
#pragma once

#include "collective/crew.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// Two ranks must make their sends and receives in the same order, with the same sizes and numbers of lanes. Calls and
/// callbacks are on the first lane's thread, and no callback comes after stop(), or from within any call but release().
class Freight {
 public:
  Freight(const std::vector<Lane>& lanes, const GroupOptions& options, std::function<void(const Error&)> on_error);

  /// Gives the ranks' addresses on each of the lanes that the group uses. Until then, only the first is used.
  void connect(const std::vector<std::vector<Address>>& members);
  int lanes() const { return carriers_.size(); }

  /// Each reports once its buffer is out of use. A send does so too if the peer is released.
  void send(int peer, Input data, int lanes, std::function<void()> on_done);
  void receive(int peer, Output data, int lanes, std::function<void()> on_done);
  void release(int peer);
  /// It must not be destroyed before this has reported. No buffer is in use by then.
  void stop(std::function<void()> on_stopped);

 private:
  class Carrier;

  void add_lane(const std::vector<Address>& members);
  template <class Buffer>
  void carry(int peer, Buffer data, int used, std::function<void()> on_done);

  std::string name_;
  int rank_;
  std::function<void(const Error&)> on_error_;
  Crew<Carrier> carriers_;
};

}  // namespace taketurns::collective
