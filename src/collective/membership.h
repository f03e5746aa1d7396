// Who is still in the group, and why it failed.
#pragma once

#include <map>

#include "collective/channels.h"
#include "collective/deadline_timer.h"
#include "collective/environment.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// The failure detector. Each rank watches its neighbours, which are the ranks whose numbers are a power of two away
/// from its own. It floods notices to all of them, so a notice reaches every rank in a few hops even when several are
/// dead, and every rank names the same cause.
class Membership {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;  // It is called once at most.
    std::function<void(int rank, uint64_t collectives)> on_departure;
    /// The rank's process has ended without leaving. It may have done its part, so only operations that need it fail.
    std::function<void(int rank, const Error&)> on_death;
    /// Silence is about to fail the group. An operation that lacks only acknowledgements may still succeed.
    std::function<void()> on_grace_period;
    std::function<uint64_t()> collectives_called;
    std::function<void()> on_change;
  };

  Membership(const Environment& environment, const GroupOptions& options, Callbacks callbacks);
  ~Membership();

  /// Such as "rank 3".
  std::string name(int rank) const;
  const std::optional<Error>& failure() const { return failure_; }
  bool is_about_to_fail() const { return pending_failure_.has_value(); }
  bool has_died(int rank) const { return states_[rank] == RankState::dead; }
  Error death_of(int rank) const;
  bool has_left(int rank) const { return states_[rank] == RankState::left; }
  /// Whether every other rank has left or died.
  bool is_alone() const;

  /// The rank is known to listen, so its silence counts even if it has never answered.
  void expect(int rank);
  /// Every rank has joined, so from now on the silence of any neighbour counts.
  void on_joined();
  void set_timeout(Duration timeout);
  /// Fails the group on every rank, unless it has failed already.
  void fail(const Error& error);
  /// Tells every rank that this one has done its part of so many collectives, and will do no more.
  void leave(uint64_t collectives);
  /// Whether every neighbour that still answers has received every notice.
  bool settled() const { return channels_.settled() && transport_.now() >= refusing_until_; }

  /// A waiting rank knows only which peer it waits for, and that is seldom the cause. So shortly before a deadline
  /// it asks all ranks who is silent, and who has yet to make the collective call with this number.
  void inquire(uint64_t sequence);
  /// The answers to the inquiry, such as "rank 3 is not answering". It is empty if there were none.
  std::string findings(uint64_t sequence);
  /// How long before a deadline to inquire.
  static Duration inquiry_lead(Duration timeout);

 private:
  enum class RankState : uint8_t { present, left, dead };

  enum class Notice : uint16_t {
    failure,    // The group has failed with `code`, for the cause that follows as text.
    departure,  // `rank` has left after `number` collectives.
    inquiry,    // Some rank is close to the deadline of collective `number`, and asks for the next two notices.
    silent,     // `rank` does not answer.
    late,       // `rank` has not called collective `number`.
    death,      // `rank` is silent and its port is closed.
    timed_out,  // A silence has lasted too long, and the group will fail after a grace period.
  };

  struct Header {
    Notice notice;
    uint16_t code = 0;
    int32_t rank = 0;
    uint64_t number = 0;
  };

  void on_change(int peer);
  void check_stream(int peer);
  void watch(int neighbour);
  void on_notice(const Header& header, std::string_view text);
  void flood(const Header& header, std::string_view text = {});
  bool is_fresh(const Header& header);
  void report_silence();
  bool may_be_own_firewall(Time since);
  void check_refusal(int neighbour, Time silent_since);
  bool was_refused(int neighbour, Time since) const;
  /// Explains why a neighbour has never answered. It is empty if the neighbour has.
  std::string describe_unreached(int neighbour);
  void check_silence();
  bool is_cut_off() const;

  Transport& transport_;
  std::function<bool(const Address&, Time)> was_refused_;
  GroupOptions options_;
  Callbacks callbacks_;
  Channels channels_;
  DeadlineTimer timer_;
  Duration silence_{};
  std::map<int, std::optional<Time>> silent_since_;  // By neighbour.
  std::vector<RankState> states_;
  std::map<int, Time> listening_since_;  // By neighbour, as far as is known.
  std::map<std::tuple<Notice, int, uint64_t>, Time> recent_notices_;
  bool joined_ = false;
  Time refusing_until_{};                   // By then, a second process that claims a rank has been told.
  std::unique_ptr<SendStream> self_probe_;  // It tests for a firewall on this host after a refusal.
  Time self_probe_began_{};
  Time inquiry_ends_{};
  std::optional<std::pair<Time, Error>> pending_failure_;
  std::optional<Error> failure_;
  uint64_t left_after_ = 0;  // The number of collectives, once this rank has left.
};

}  // namespace taketurns::collective
