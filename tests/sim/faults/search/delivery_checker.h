#pragma once

#include "faults/search/findings.h"
#include "faults/search/stream_case.h"

namespace taketurns::faults {

/// The first promise: an acknowledged byte is delivered exactly once, intact and in order.
class DeliveryChecker {
 public:
  DeliveryChecker(StreamCase& stream, Findings& findings) : stream_(stream), findings_(findings) {}

  /// `start` is what a sender's disk holds, or a receiver's committed().
  void on_opened(Incarnation& end, const Cursor& start);
  void on_first_flow(Incarnation& end);
  void on_seek_request(const Incarnation& sender, const Cursor& place, const Cursor& acknowledged);
  void on_received(Incarnation& receiver, const Message& message);
  void on_commit_asked(const Incarnation& receiver, const Cursor& place);
  void on_committed(const Incarnation& receiver, const Cursor& place);
  void on_acknowledged(Incarnation& end, const Cursor& place);
  /// A sender's flush() or finish(), or a receiver's commit(), would return now.
  void on_flushed(const Incarnation& sender, const Cursor& place);
  void on_commit_held(const Incarnation& receiver, const Cursor& place);

 private:
  using Place = std::tuple<uint64_t, uint64_t, uint64_t, bool>;
  static Place key(const Cursor& place) { return {place.messages, place.bytes, place.digest, place.ended}; }

  bool lies_in(const Source& source, const Cursor& place) const;
  bool is_own(const Incarnation& sender, const Cursor& place) const;
  /// Whether one end is sure to remember what was delivered, so that none of it may be delivered again.
  bool is_remembered() const;
  bool keeps_order(Role role) const;
  void replace_elders(const Incarnation& successor);

  StreamCase& stream_;
  Findings& findings_;
  std::set<Place> commits_asked_{key({})};
  std::set<Place> committed_ends_{key({})};  // The end of every message that one of those commits covered.
  std::map<const Incarnation*, std::vector<Place>> uncommitted_ends_;
  uint64_t furthest_byte_asked_ = 0;
  Cursor committed_;
  std::set<uint64_t> delivered_;
  std::map<const Incarnation*, std::vector<const Source*>> possible_sources_;
};

}  // namespace taketurns::faults
