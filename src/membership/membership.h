// Who is still in the group, and why it failed.
#pragma once

#include "membership/channels.h"
#include "membership/complaints.h"
#include "membership/inquiry.h"

namespace taketurns::collective {

/// Turns what the endpoint's monitor and the group's streams report into departures, deaths and the group's failure,
/// and floods those as notices, so that every rank names the same cause.
class Membership : public Attendance {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;  // It is called once at most.
    std::function<void(int rank, uint64_t collectives)> on_departure;
    /// The rank's process has ended without leaving. It may have done its part, so only operations that need it fail.
    std::function<void(int rank, const Error&)> on_death;
    /// The rank, which may be this one, has been frozen or cut off for the silence.
    std::function<void(int rank, const Error&)> on_lost;
    /// A dead rank cannot have finished more collectives than this. It is called again if a rank knows a lower number.
    std::function<void(int rank, uint64_t collectives)> on_limit;
    /// How many collectives' closing barriers this rank has entered.
    std::function<uint64_t()> collectives_closing;
    /// How many collectives are known to have their results on every rank. A failure travels with that number, and
    /// another rank's is reported just before its failure, so that it fails none of those.
    std::function<uint64_t()> collectives_passed;
    std::function<void(uint64_t collectives)> on_passed;
    /// The group is about to fail. An operation that lacks only acknowledgements may still succeed.
    std::function<void()> on_grace_period;
    std::function<uint64_t()> collectives_called;
    std::function<void()> on_change;
    /// These two report another rank's tell_awaited() and limit_calls().
    std::function<void(int rank)> on_awaited;
    std::function<void()> on_call_limit;
    /// As that of Subscription.
    std::function<void(int rank, bool has_vanished)> on_vanished = [](int, bool) {};
  };

  /// `charter` is null for a first generation.
  Membership(Environment& environment, const GroupOptions& options, const Charter* charter, Callbacks callbacks);

  const Roster& roster() const { return roster_; }
  bool is_about_to_fail() const { return pending_failure_.has_value(); }
  const std::optional<Error>& failure() const { return failure_; }
  const Complaints& complaints() const { return complaints_; }
  /// The ranks that have left after joining.
  const std::vector<int>& said_goodbye() const { return said_goodbye_; }
  /// Adds the failed ranks to an error, and the first loss in the whole job unless it is about that already.
  Error explain(const Error& error) const;

  /// What the join gathers: every rank's Seat, from this rank's on and round by number. See Planner::join().
  Output seats() { return std::as_writable_bytes(std::span(seats_)); }
  /// Call it once those are there. A rank that has joined may exit at once, so the join waits until that would be seen.
  bool may_join();
  /// Whether this generation has come from a change.
  bool has_charter() const { return has_charter_; }
  bool has_seats() const { return has_seats_; }
  bool has_joined() const { return roster_.has_joined; }
  void on_joined();
  /// This rank exchanges messages with the other, so it should see that one's death itself.
  void watch(int rank) { subscription_.witness(rank, true); }
  void tell_awaited(int rank) { neighbours_.tell_once(rank, {Notice::Kind::awaited}); }
  /// Tells every rank that one of them will call no more than so many collectives.
  void limit_calls(uint64_t collectives);
  uint64_t call_limit() const { return call_limit_; }
  /// Call it several times a second while a call waits for the rank. Those that watch it may have ended with it.
  void keep_in_sight(int rank);
  Duration timeout() const { return timeout_; }
  void set_timeout(Duration timeout);
  /// Fails the group on every rank, unless it has failed already.
  void fail(const Error& error);
  /// The same for a cause that no other rank can find for itself.
  void abort(const Error& error);
  /// Fails it on this rank only, for a cause that the others learn by other means.
  void fail_alone(const Error& error);
  /// Tells every rank that this one has done its part of so many collectives, and will do no more.
  void leave(uint64_t collectives);
  /// Call it again and again after leaving. Returns whether the ranks that still answer have been told.
  bool deliver_last_notices();
  /// The endpoint tells the others from now on. No callback is called after this.
  void close();

  /// Starts an Inquiry about the collective call with this number.
  void inquire(uint64_t sequence) { inquiry_.on_notice({Notice::Kind::inquiry, 0, 0, sequence}); }
  /// Its answers, such as "rank 3 is not answering". With `names_absences`, the ranks that have gone follow.
  std::string findings(uint64_t sequence, bool names_absences = false);
  /// How long before a deadline to inquire.
  static Duration inquiry_lead(Duration timeout) { return std::min(timeout / 4, Inquiry::kMaxTime); }

 private:
  const Seat& gathered_seat(int rank) const;
  std::optional<Seat> seat_of(int rank) const;
  /// Whether probes have lately passed both ways.
  bool is_reached(int rank) const;
  /// Whether the sender blames another rank for a silence, although it does not hear this one either, and nothing
  /// here bears it out.
  bool is_hearsay(int sender, const Error& error) const;
  /// Returns the failure that another rank tells of, or blames that one if it is hearsay.
  Error as_told_by(int sender, const Error& error) const;
  Error deafness_of(int sender, const Error& accusation) const;
  /// Such as "rank 3 at 10.0.0.4:7000".
  std::string describe(int rank) const;
  /// Explains why the rank has never answered.
  std::string describe_unreached(int rank);
  std::string describe_answers(uint64_t sequence);
  /// Blames the rank for its lasting silence, or this one if it hears nobody.
  Error silence_of(int rank) const;
  Error end_of(int rank) const;

  void watch_known_processes(const Charter* charter);
  void on_met(int rank);
  std::optional<std::string> on_claimed(int rank);
  void on_stranger(int rank);
  void on_peer_change(int rank, PeerState state);
  void on_unreachable(int rank, bool may_have_ended);
  void on_stream_failed(int peer, const Error& error);
  void on_stream_stuck(int peer, bool has_opened);
  void on_stream_blocked(int peer, const std::string& cause);
  void on_notice(const Seat& seat, int sender, const Notice& notice);
  void on_farewell(int rank, const Farewell& farewell);
  void check_accusations();
  void check_deadlines();

  void record_departure(int rank, uint64_t collectives);
  void record_death(int rank, const Error& error, uint64_t collectives = UINT64_MAX);
  void record_loss(const Error& error);
  void time_out(const Error& error);
  void fail_after_grace(const Error& error);

  Environment& environment_;
  const Duration silence_;
  const bool has_charter_;
  Duration timeout_{};
  Callbacks callbacks_;
  Directory directory_;
  Roster roster_;
  Subscription subscription_;
  Meeting meeting_;
  Neighbours neighbours_;
  Inquiry inquiry_;
  DeadlineTimer timer_;
  std::vector<Seat> seats_;
  bool has_seats_ = false;
  std::map<int, uint64_t> limits_;                     // How many collectives each dead rank can have finished.
  std::map<int, Time> claims_;                         // When each rank that another process claims counts as replaced.
  Time refusing_until_ = Time::min();                  // By then, such a process has been told.
  std::map<int, std::pair<Time, Error>> accusations_;  // By their senders, which have until then to answer a probe.
  std::optional<std::pair<Time, Error>> pending_failure_;
  std::optional<Error> failure_;
  uint64_t call_limit_ = UINT64_MAX;
  Complaints complaints_;
  std::vector<int> said_goodbye_;
};

}  // namespace taketurns::collective
