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

  /// The closed groups of one name and list that stated no generation. A pair of processes numbers those that both
  /// took part in, from their first join on if one has replaced another process. Its neighbours may first see
  /// it in different groups, so any earlier start could differ between them for ever.
  class Series {
   public:
    /// The first process that is seen at a rank may be late for all groups so far.
    void on_seen(int rank, PeerId process);
    /// Notes which of the two the greeting calls new.
    void on_greeting(const Greeting& greeting, PeerId own);
    /// The rank's group has been accepted for this endpoint's open one.
    void on_accepted(int rank);
    void on_joined();
    /// A group is closing that has met another rank, or has learned that some earlier one did.
    void on_begun() { has_begun_ = true; }

    PeerId partner(int rank) const { return partner_at(rank).id; }
    uint64_t earlier(int rank) const { return closed_ - partner_at(rank).groups_before; }
    bool is_new() const { return is_new_; }
    bool is_new(int rank) const { return partner_at(rank).is_new; }
    bool counts(int rank) const { return !is_new_ && !is_new(rank); }
    /// Whether a round is over. A process that replaces another then cannot know which round the others have reached.
    bool has_begun() const { return has_begun_; }
    /// Why that rank's group with so many earlier ones comes too late, if it does.
    std::optional<std::string> refusal(int rank, uint64_t its_earlier) const;
    const std::string& last_farewell() const { return last_farewell_; }

   private:
    friend class Lobby;

    struct Partner {
      PeerId id = 0;
      uint64_t groups_before = 0;
      bool is_new = false;
    };

    Partner partner_at(int rank) const { return partners_.contains(rank) ? partners_.at(rank) : Partner(); }

    bool is_new_ = false;
    bool has_begun_ = false;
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
  Registry registry_{monitor_};
  uint64_t last_serial_ = 0;
  std::map<uint64_t, Entry> open_;
  std::map<std::tuple<std::string, std::optional<uint64_t>, int>, uint64_t> serials_;
  std::map<uint64_t, std::string> farewells_;
  std::map<std::tuple<std::string, uint64_t, int>, Series> series_;
  std::map<std::string, uint64_t, std::less<>> latest_generations_;
};

/// The failure of both sides, if a rank has restarted in a Series that has begun.
Error restart_without_generation(int rank);

}  // namespace taketurns::collective
