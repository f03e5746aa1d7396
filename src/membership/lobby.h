#pragma once

#include <map>
#include <tuple>

#include "membership/registry.h"
#include "membership/series.h"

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

    Series::Id series() const { return {name, list, rank}; }
  };

  struct Callbacks {
    std::function<Blob(const Greeting&, const Address& from, bool is_reply)> on_greeting;
    std::function<void(const Seat& seat, int sender, const Notice&)> on_notice;
  };

  explicit Lobby(PeerMonitor& monitor);

  /// Call it before any group enters.
  void set_archive(std::shared_ptr<SeriesArchive> archive) { archive_ = std::move(archive); }
  /// Returns the group's serial.
  uint64_t enter(const Ticket& ticket, Callbacks callbacks);
  /// From now on, ranks that ask for the group get its farewell. A second call does nothing.
  void leave(uint64_t serial, const std::string& farewell);
  /// Ranks that ask for an earlier one that is not open are turned away.
  void set_latest_generation(const std::string& name, uint64_t generation) { latest_generations_[name] = generation; }
  Registry& registry() { return registry_; }
  /// The interval at which each group should repeat something. Thousands that wait at once must leave their endpoint
  /// the time to serve them.
  Duration paced(Duration usual) const { return std::max(usual, kIntervalPerGroup * static_cast<int>(open_.size())); }
  Series& series_of(const Ticket& ticket);

 private:
  static constexpr Duration kIntervalPerGroup = std::chrono::microseconds(400);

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
  std::map<Series::Id, Series> series_;
  std::shared_ptr<SeriesArchive> archive_ = std::make_shared<SeriesArchive>();
  std::map<std::string, uint64_t, std::less<>> latest_generations_;
};

}  // namespace taketurns::collective
