#pragma once

#include <map>
#include <tuple>

#include "membership/registry.h"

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

  /// The closed groups of one name and list that stated no generation. Each process's n-th meets the others' n-th.
  class Series {
   public:
    void on_seen(int rank, PeerId process);
    void on_joined(int rank, PeerId process);

    PeerId partner(int rank) const { return partner_at(rank).id; }
    /// Whether that process has replaced another, and no group has joined since.
    bool is_new(int rank) const { return partner_at(rank).is_new; }
    uint64_t earlier() const { return closed_; }
    /// A process that replaces another after a round cannot know which round the others have reached, however often it
    /// tries.
    bool bars(int rank, PeerId process) const { return partner_at(rank).joined.value_or(process) != process; }
    /// Why the greeting's group comes too late, if it does.
    std::optional<std::string> refusal(const Greeting& greeting) const;
    const std::string& last_farewell() const { return last_farewell_; }

   private:
    friend class Lobby;

    struct Partner {
      PeerId id = 0;
      bool is_new = false;
      std::optional<PeerId> joined;  // The process with which a group has joined.
    };

    Partner partner_at(int rank) const { return partners_.contains(rank) ? partners_.at(rank) : Partner(); }

    uint64_t closed_ = 0;
    std::string last_farewell_;
    std::map<int, Partner> partners_;
  };

  explicit Lobby(PeerMonitor& monitor);

  /// Returns the group's serial.
  uint64_t enter(const Ticket& ticket, Callbacks callbacks);
  /// From now on, ranks that ask for the group get its farewell. A second call does nothing.
  void leave(uint64_t serial, const std::string& farewell);
  /// Ranks that ask for an earlier one that is not open are turned away.
  void set_latest_generation(const std::string& name, uint64_t generation) { latest_generations_[name] = generation; }
  Registry& registry() { return registry_; }
  size_t open_groups() const { return open_.size(); }
  Series& series_of(const Ticket& ticket) { return series_[{ticket.name, ticket.list, ticket.rank}]; }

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
  Registry registry_{monitor_};
  uint64_t last_serial_ = 0;
  std::map<uint64_t, Entry> open_;
  std::map<std::tuple<std::string, std::optional<uint64_t>, int>, uint64_t> serials_;
  std::map<uint64_t, std::string> farewells_;
  std::map<std::tuple<std::string, uint64_t, int>, Series> series_;
  std::map<std::string, uint64_t, std::less<>> latest_generations_;
};

Error restart_without_generation(int rank);

}  // namespace taketurns::collective
