// Who is still in the group, and why it failed.
#pragma once

#include <map>

#include "membership/neighbours.h"
#include "membership/recent_notices.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// The failure detector. Each rank floods what it sees of its neighbours and its streams as notices, so every rank
/// names the same cause.
class Membership {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;  // It is called once at most.
    std::function<void(int rank, uint64_t collectives)> on_departure;
    /// The rank's process has ended without leaving. It may have done its part, so only operations that need it fail.
    /// Once the group has failed, it is also called for a lasting silence, perhaps more than once.
    std::function<void(int rank, const Error&)> on_death;
    /// A dead rank cannot have finished more collectives than this. It is called again if a rank knows a lower number.
    std::function<void(int rank, uint64_t collectives)> on_limit;
    /// How many collectives' closing barriers this rank has entered.
    std::function<uint64_t()> collectives_closing;
    /// The group is about to fail, perhaps for the silence of one rank. An operation that lacks only acknowledgements
    /// may still succeed.
    std::function<void(std::optional<int> silent_rank, const Error&)> on_grace_period;
    std::function<uint64_t()> collectives_called;
    std::function<void()> on_change;
    std::function<void(uint64_t number)> on_summons;
  };

  Membership(Environment& environment, const GroupOptions& options, Callbacks callbacks);
  ~Membership();

  const Roster& roster() const { return roster_; }
  /// Such as "rank 3".
  std::string name(int rank) const;
  const std::optional<Error>& failure() const { return failure_; }
  bool is_about_to_fail() const { return pending_failure_.has_value(); }
  bool has_died(int rank) const { return states_[rank] == RankState::dead; }
  Error death_of(int rank) const { return deaths_.at(rank).error; }
  bool has_deaths() const { return !dead_.empty(); }
  /// The first death, with the names of the other dead ranks. Some of them may have finished and exited.
  Error all_deaths() const;
  bool has_left(int rank) const { return states_[rank] == RankState::left; }
  /// Whether no rank has left or died.
  bool is_whole() const { return others_present_ + 1 == states_.size(); }
  /// Names the ranks that have died or left, since any of them may be the cause. Without a death it ends in `effect`.
  Error all_absences(std::string_view effect = {}) const;
  /// Whether every other rank has left or died.
  bool is_alone() const { return others_present_ == 0; }

  /// A rank that has joined may exit at once, so the join waits until that would be seen.
  bool may_join() { return neighbours_.are_witnessed(); }
  /// What the join gathers; see Planner::join().
  Output cards() { return std::as_writable_bytes(neighbours_.lookout().cards()); }
  /// This rank exchanges messages with the other, so it should see that one's death itself.
  void watch(int rank) { neighbours_.lookout().watch(rank); }
  bool has_joined() const { return roster_.attempt.has_value(); }
  /// Every rank has joined, so from now on the silence of any neighbour counts.
  void on_joined(uint64_t attempt);
  void list_cards(std::set<uint64_t>& ids) { neighbours_.list_cards(ids); }
  void on_witness_change() { neighbours_.on_witness_change(); }
  void set_timeout(Duration timeout);
  /// Fails the group on every rank, unless it has failed already.
  void fail(const Error& error);
  /// Tells every rank that this one has done its part of so many collectives, and will do no more.
  void leave(uint64_t collectives);
  /// See Neighbours.
  bool deliver_last_notices() { return neighbours_.deliver_last_notices() && transport_.awake() >= refusing_until_; }
  /// Goes on delivering the last notices after leaving, and returns for how long that is worth it.
  Duration linger();
  /// Call it when that time is over, or all have been told.
  void end_lingering();
  void make_way_for(const GroupOptions& later);
  bool has_told_all() const { return neighbours_.have_received_all(); }

  /// A waiting rank knows only which peer it waits for, and that is seldom the cause. So shortly before a deadline
  /// it asks all ranks who is silent, and who has yet to make the collective call with this number.
  void inquire(uint64_t sequence);
  /// The answers to the inquiry, such as "rank 3 is not answering". It is empty if there were none.
  std::string findings(uint64_t sequence, bool needs_any_rank = false);
  /// How long before a deadline to inquire.
  static Duration inquiry_lead(Duration timeout);

  void summon(uint64_t number) { on_notice({Notice::summons, 0, 0, number}); }

 private:
  enum class RankState : uint8_t { present, left, dead };

  enum class Notice : uint16_t {
    failure,     // The group has failed with `code`, for the cause that follows as text.
    departure,   // `rank` has left after `number` collectives.
    inquiry,     // Some rank is close to the deadline of collective `number`, and asks for the next two notices.
    silent,      // `rank` does not answer.
    late,        // `rank` has not called collective `number`.
    death,       // `rank` has ended after at most `number` collectives. `code` and the text say how it showed.
    timed_out,   // A silence has lasted too long, so the group will soon fail. It was `rank`'s if `number` is 1.
    unreached,   // Rank `number` cannot open a stream with `rank`, so the two should watch each other.
    summons,     // See Group::summon().
    gap,         // As `unreached`, from `rank` to all ranks in its gap. `number` holds that.
    accusation,  // The group has failed, and `rank` has been silent toward some neighbour for too long.
    denial,      // `rank` has heard of that. In both, `number` is the round of that rank's accusations.
  };

  /// The kind of stream by which news has come.
  enum class Source : bool { notices, data };

  struct Death {
    Error error;
    uint64_t collectives;
  };

  struct Accusation {
    uint64_t round = 0;       // The first is 1.
    std::optional<Time> due;  // When it is believed, unless it has been already.
    std::string text;
    bool is_denied = false;
  };

  struct Header {
    Notice notice;
    uint16_t code = 0;  // An ErrorCode, or the round of a notice that may be made again; see RecentNotices.
    int32_t rank = 0;
    uint64_t number = 0;
  };

  /// Such as "rank 3, rank 5". A long list is cut short.
  std::string names(std::span<const int> ranks) const;
  /// See Roster.
  bool is_held() const;
  Error restart_of(int rank) const;
  void announce_death(int rank, const Error& error);
  void record_death(const Header& header, std::string_view text);
  void on_claimed(int peer);
  void refuse_newcomers();
  void on_stranger(int peer);
  void on_notices_failed(int peer, const Error& error);
  void on_data_failed(int peer, const Error& error);
  /// Acts on a stream's error if it shows a departure, and otherwise returns the group's failure.
  std::optional<Error> interpret(int peer, const Error& error, Source source);
  void record_departure(int rank, uint64_t collectives, Source source);
  void on_silence(int neighbour);
  void on_data_stalled(int peer, const std::string& cause);
  /// `culprit` is the rank that is most likely the cause, if there is one.
  void on_lasting_silence(int peer, std::optional<int> culprit, const std::string& text);
  /// Tells every rank of a silence in a group that has failed, since the join of another may be waiting for that rank.
  void accuse(int neighbour, std::string_view text);
  void on_accusation(const Header& header, std::string_view text);
  void on_denial(const Header& header);
  void check_accusations();
  void check_slow_peers();
  /// Makes a rank a neighbour that must answer, and asks it to do the same.
  void seek(int rank);
  /// The same for those of the ranks that are in this rank's gap. Returns the others.
  std::set<int> seek_in_gap(std::set<int> ranks);
  bool is_in_gap(int rank) const;
  void on_notice(const Header& header, std::string_view text = {});
  void on_passing_notice(const Header& header);
  void set_state(int rank, RankState state);
  void fail_after_grace(const Error& error, std::optional<int> silent_rank);
  void flood(const Header& header, std::string_view text = {});
  std::string answers(uint64_t sequence);
  void report_silence();
  /// Explains why a neighbour has never answered. It is empty if the neighbour has.
  std::string describe_unreached(int neighbour);

  Transport& transport_;
  Environment& environment_;
  GroupOptions options_;
  Callbacks callbacks_;
  std::optional<std::multiset<std::string>::iterator> lingering_name_;  // The neighbours need it as they are made.
  Directory directory_;
  Roster roster_;
  Neighbours neighbours_;
  DeadlineTimer timer_;
  DeadlineTimer slow_peers_timer_;
  std::vector<RankState> states_;
  size_t others_present_;
  std::vector<int> dead_;  // In the order of their deaths.
  std::map<int, Death> deaths_;
  std::set<int> announced_departures_;
  std::map<int, Accusation> accusations_;                // The latest of each rank.
  std::map<int, std::optional<Time>> accused_silences_;  // When the last that this rank reported began.
  std::set<int> claimed_;                                // Another process has sent as each of these ranks.
  std::set<int> slow_peers_;
  std::map<int, Time> silent_since_;  // For those of them whose endpoints do not answer.
  RecentNotices recent_notices_;
  Time refusing_until_{};  // By then, a second process that claims a rank has been told.
  Time inquiry_ends_{};
  std::optional<std::pair<Time, Error>> pending_failure_;
  std::optional<Error> failure_;
};

}  // namespace taketurns::collective
