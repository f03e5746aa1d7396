#pragma once

#include <map>
#include <tuple>

#include "membership/messages.h"
#include "peers/peer_monitor.h"

namespace taketurns::collective {

/// Hands the greetings and notices that reach an endpoint to its open groups, and answers for its closed ones.
class Lobby {
 public:
  /// What one rank of a group is known by before it has joined.
  struct Ticket {
    std::string name;
    std::optional<uint64_t> generation;
    uint64_t list;
    int rank;
  };

  struct Callbacks {
    std::function<Blob(const Greeting&, const Address& from, bool is_reply)> on_greeting;
    std::function<void(const Seat& seat, int sender, const Notice&)> on_notice;
  };

  /// The closed groups of one name and list that stated no generation. A pair of processes numbers those that both
  /// took part in, so a new process at a rank starts from zero with each of its neighbours.
  class Series {
   public:
    /// The first process that is seen at a rank may be late for all groups so far.
    void on_seen(int rank, PeerId process);
    PeerId partner(int rank) const { return partners_.contains(rank) ? partners_.at(rank).first : 0; }
    uint64_t earlier(int rank) const { return closed_ - (partners_.contains(rank) ? partners_.at(rank).second : 0); }
    /// Why that rank's group with so many earlier ones comes too late, if it does.
    std::optional<std::string> refusal(int rank, uint64_t its_earlier) const;
    const std::string& last_farewell() const { return last_farewell_; }

   private:
    friend class Lobby;

    uint64_t closed_ = 0;
    std::string last_farewell_;
    std::map<int, std::pair<PeerId, uint64_t>> partners_;  // With the number of groups before each one's time.
  };

  explicit Lobby(PeerMonitor& monitor);

  /// Returns the group's serial.
  uint64_t enter(const Ticket& ticket, Callbacks callbacks);
  /// From now on, ranks that ask for the group get its farewell. A second call does nothing.
  void leave(uint64_t serial, const std::string& farewell);
  size_t open_groups() const { return open_.size(); }
  Series& series_of(const Ticket& ticket) { return series_[{ticket.name, ticket.list, ticket.rank}]; }
  /// Greeting::earlier, as far as it concerns this process.
  uint64_t earlier_in(const Greeting& greeting) const;

 private:
  struct Entry {
    Ticket ticket;
    Callbacks callbacks;
  };

  Blob on_greeting(PeerId sender, const Address& from, bool is_reply, ByteSpan bytes);
  /// Why the greeting comes too late, if it does.
  std::optional<std::string> refusal_of(const Greeting& greeting);
  void on_message(PeerId sender, ByteSpan bytes);

  PeerMonitor& monitor_;
  uint64_t last_serial_ = 0;
  std::map<uint64_t, Entry> open_;
  std::map<std::tuple<std::string, std::optional<uint64_t>, int>, uint64_t> serials_;
  std::map<uint64_t, std::string> farewells_;
  std::map<std::tuple<std::string, uint64_t, int>, Series> series_;
  std::map<std::string, uint64_t, std::less<>> latest_generations_;
};

}  // namespace taketurns::collective
