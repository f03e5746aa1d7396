// Who is still in the group, and why it failed.
#pragma once

#include <map>

#include "collective/alarm.h"
#include "collective/channels.h"
#include "collective/environment.h"
#include "taketurns/group.h"

namespace taketurns::collective {

/// Each rank watches its neighbours: those a power of two away on the ring. It passes news on to all of them, so news
/// reaches every rank in a few hops even when several are dead, and every rank names the same cause.
class Membership {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_failure;  // Once.
    std::function<void(int rank, uint64_t collectives)> on_departure;
    /// The rank's process has ended without a goodbye. It may have done its part, so only those that need it fail.
    std::function<void(int rank, const Error&)> on_death;
    /// Silence is about to fail the group. An operation that lacks only acknowledgements may still succeed.
    std::function<void()> on_last_chance;
    std::function<uint64_t()> collectives_called;
    std::function<void()> on_change;
  };

  Membership(const Environment& environment, const GroupOptions& options, Callbacks callbacks);

  /// Such as "rank 3".
  std::string name(int rank) const;
  const std::optional<Error>& failure() const { return failure_; }
  bool is_about_to_fail() const { return pending_failure_.has_value(); }
  bool has_died(int rank) const { return died_[rank]; }
  Error death_of(int rank) const;
  bool has_left(int rank) const { return left_[rank]; }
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
  /// Whether the neighbours that can hear have heard all.
  bool settled() const { return channels_.settled() && transport_.now() >= refusing_until_; }

  /// A rank that is kept waiting sees only the rank before it, which is seldom the cause. So shortly before a deadline
  /// it asks all ranks who is silent, and who has yet to make the collective call with this number.
  void inquire(uint64_t sequence);
  /// What that brought, such as "rank 3 is silent". Empty if nothing.
  std::string findings(uint64_t sequence);
  /// How long before a deadline to inquire.
  static Duration inquiry_lead(Duration timeout);

 private:
  enum class News : uint16_t { failure, departure, inquiry, silent, late, death, timed_out };

  struct Header {
    News news;
    uint16_t code = 0;
    int32_t rank = 0;
    uint64_t number = 0;
  };

  void on_change(int peer);
  void check_stream(int peer);
  void watch(int neighbour);
  void hear(const Header& header, std::string_view text);
  void spread(const Header& header, std::string_view text = {});
  bool is_fresh(const Header& header);
  void report_silence();
  bool may_be_own_firewall(Time since);
  void check_refusal(int neighbour, Time silent_since);
  bool was_refused(int neighbour, Time since) const;
  /// Empty if the neighbour has answered.
  std::string describe_unreached(int neighbour);
  void check_silence();
  bool is_cut_off() const;

  Transport& transport_;
  std::function<bool(const Address&, Time)> was_refused_;
  GroupOptions options_;
  Callbacks callbacks_;
  Channels channels_;
  Alarm alarm_;
  Duration silence_{};
  std::map<int, std::optional<Time>> silent_since_;  // By neighbour.
  std::vector<bool> left_;
  std::vector<bool> died_;
  std::map<int, Time> listening_since_;  // By neighbour, as far as is known.
  std::map<std::tuple<News, int, uint64_t>, Time> heard_;
  bool joined_ = false;
  Time refusing_until_{};                   // A process that claims a rank has been told by then.
  std::unique_ptr<SendStream> self_probe_;  // While a refusal is being judged.
  Time self_probe_began_{};
  Time inquiry_ends_{};
  std::optional<std::pair<Time, Error>> pending_failure_;
  std::optional<Error> failure_;
};

}  // namespace taketurns::collective
