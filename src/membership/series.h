#pragma once

#include <map>
#include <mutex>
#include <tuple>

#include "membership/messages.h"

namespace taketurns::collective {

/// The ids of one process's endpoints differ only above so many bits.
inline constexpr int kProcessBits = 44;

inline bool is_same_process(PeerId one, PeerId other) { return (one ^ other) << (64 - kProcessBits) == 0; }

/// The closed groups of one name and list that stated no generation. Each process's n-th meets the others' n-th.
class Series {
 public:
  /// The name, a checksum of the list, and this process's rank.
  using Id = std::tuple<std::string, uint64_t, int>;

  void on_seen(int rank, PeerId endpoint);
  void on_joined(int rank, PeerId endpoint) { partners_[rank] = {endpoint, false, endpoint}; }
  void on_closed(const std::string& farewell);

  PeerId partner(int rank) const { return partner_at(rank).id; }
  /// Whether that process has replaced another, and no group has joined since.
  bool is_new(int rank) const { return partner_at(rank).is_new; }
  uint64_t earlier() const { return closed_; }
  /// A process that replaces another after a round cannot know which round the others have reached, however often it
  /// tries.
  bool bars(int rank, PeerId endpoint) const {
    return !is_same_process(partner_at(rank).joined.value_or(endpoint), endpoint);
  }
  /// Why the greeting's group comes too late, if it does.
  std::optional<std::string> refusal(const Greeting& greeting) const;
  const std::string& last_farewell() const { return last_farewell_; }

 private:
  struct Partner {
    PeerId id = 0;
    bool is_new = false;
    std::optional<PeerId> joined;  // The endpoint with which a group has joined.
  };

  Partner partner_at(int rank) const { return partners_.contains(rank) ? partners_.at(rank) : Partner(); }

  uint64_t closed_ = 0;
  std::string last_farewell_;
  std::map<int, Partner> partners_;
};

/// Hands each Series on from one of a process's endpoints to the next. Any thread may use it.
class SeriesArchive {
 public:
  std::optional<Series> find(const Series::Id& id) const;
  void store(const Series::Id& id, const Series& series);

 private:
  mutable std::mutex mutex_;
  std::map<Series::Id, Series> all_;
};

Error restart_without_generation(int rank);

}  // namespace taketurns::collective
