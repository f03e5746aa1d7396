#pragma once

#include "trial/tcp_ring.h"
#include "trial/team.h"

namespace taketurns::trial {

std::string default_congestion_control();

/// Makes TCP connections from each host to the next. All hosts must make the same calls.
class TcpLinks {
 public:
  explicit TcpLinks(Team& team);

  /// An empty `congestion` means the host's default. Closing a link drops what it has not delivered.
  std::vector<TcpLink> connect(int count, const std::string& congestion);
  /// How many connections all hosts' ranges of ports have room for.
  int room() const { return room_; }
  /// The longest between neighbours.
  Duration measure_round_trip();

 private:
  /// Gives the socket the NIC and the DSCP that Taketurns' packets to that host get.
  void treat_alike(const Descriptor& socket, const Address& peer) const;
  Descriptor dial(const std::string& congestion) const;
  /// Sends the token and returns true, once the socket has connected.
  bool greet(const Descriptor& socket, uint64_t token) const;

  Team& team_;
  Address local_;
  Descriptor listener_;
  Address next_;
  int room_ = 0;
};

}  // namespace taketurns::trial
