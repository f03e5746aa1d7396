// The ranks that one rank watches, and exchanges notices with.
#pragma once

#include <map>

#include "membership/attendance.h"
#include "membership/roster.h"
#include "peers/peer_monitor.h"

namespace taketurns::collective {

/// At first these are the ranks whose numbers are a power of two away, so a notice reaches every rank in a few hops.
/// When ranks go, those on either side of the gap become neighbours, so it still does however few are left.
///
/// A rank that leaves may be the only one to know of earlier departures. So it looks for an heir: a rank that reads its
/// goodbye, and thus all it knew before, while still a member. Ranks that are both leaving go on telling each other
/// what they hear, and so find out quickly if all have left.
class Neighbours {
 public:
  /// `on_change` is called now and then while this rank is leaving.
  Neighbours(const Roster& roster, const Attendance& attendance, PeerMonitor& monitor, Subscription& subscription,
             std::function<void()> on_change);

  void on_met(int rank, const Seat& seat);
  void on_joined();
  /// The rank has sent a notice, and gets this one's from now on.
  void on_heard(int rank, const Seat& seat);
  /// A rank has left or died.
  void on_gone();
  /// A rank has fallen silent, or answers again.
  void on_state_change();
  /// Watches a rank for the next second, because a stream with it is stuck.
  void watch_briefly(int rank);

  /// Sends a notice to every neighbour. One that lasts is also sent to those that are adopted later.
  void flood(const Notice& notice, bool lasts);
  void tell(int rank, const Notice& notice);
  /// The same for any rank, which does not become a neighbour by it.
  void tell_once(int rank, const Notice& notice) { send(roster_.seat_of(rank).value(), notice); }
  /// The rank needs no more notices.
  void dismiss(int rank);
  /// A failure has been flooded. Where neighbours are silent, the ranks beyond them are told.
  void spread_failure();
  /// It has arisen here, and the process may end soon. If no neighbour takes it at once, some other ranks are told.
  void insist_on_failure();

  /// Floods this rank's goodbye.
  void leave(uint64_t collectives, bool needs_heir);
  void on_heir();
  /// Call it again and again after that. Returns whether every rank that needs the last notices from this one, and
  /// still answers, has them.
  bool deliver_last_notices();
  /// Leaves it to the monitor to go on telling those that do not answer.
  void close();

  /// Those that are watched and silent.
  std::vector<int> unanswering() const;
  /// A rank that hears none of several neighbours is itself the likely cause, and may still be heard.
  bool are_all_silent(Duration for_at_least = {}) const;

 private:
  enum class Heir : uint8_t { not_needed, sought, found };

  struct Contact {
    Seat seat;
    Time adopted;
    bool is_heard = false;
    bool is_first = false;
    bool is_dismissed = false;
    uint64_t owed = 0;  // The monitor's number for the last notice that it must have before this rank closes.
  };

  Contact& adopt(int rank, const Seat& seat);
  uint64_t send(const Seat& seat, const Notice& notice);
  int rank_at(int offset) const { return (roster_.rank + roster_.size() + offset) % roster_.size(); }
  bool answers(int rank) const;
  bool has_answering_contact() const;
  /// Works out anew which ranks to watch. Returns whether a search will go further.
  bool refresh();
  /// Adds the ranks of any gap on one side, up to the first that answers. Returns whether it will go further.
  bool search(int direction, std::map<int, Watch>& wanted);
  void invite_across_silence();
  void turn_to_strangers();

  const Roster& roster_;
  const Attendance& attendance_;
  PeerMonitor& monitor_;
  Subscription& subscription_;
  DeadlineTimer timer_;
  DeadlineTimer invitation_timer_;
  DeadlineTimer insistence_timer_;
  std::map<int, Contact> contacts_;
  std::map<int, Watch> watched_;
  std::map<int, Time> brief_watches_;  // With the end of each.
  std::vector<Notice> lasting_notices_;
  Time last_gone_ = Time::min();
  std::optional<Time> leaving_since_;
  uint64_t collectives_ = 0;
  int64_t invitation_rounds_ = 0;
  Heir heir_ = Heir::not_needed;
  bool spreads_failure_ = false;
  bool is_closed_ = false;
};

}  // namespace taketurns::collective
