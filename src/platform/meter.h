#pragma once

#include <functional>
#include <list>
#include <map>

#include "base/ring.h"
#include "platform/activity.h"
#include "platform/stray_loss.h"
#include "platform/timer.h"
#include "taketurns/address.h"

namespace taketurns {

/// Records when at least one of several things was under way. It allocates only when it is made.
class SegmentLog {
 public:
  SegmentLog();

  /// `change` more things are under way from now on. The other arguments describe the time since the last call.
  void update(Time now, int change, Bytes delivered = {}, Duration queue = {}, bool is_overlapped = false);
  /// Counts the time before `now` as busy, as far back as the last update.
  void add_past(Time now, Duration length);
  std::vector<Segment> recent(Time now);
  Duration total() const { return total_; }

 private:
  void extend(Time now, Bytes delivered);

  Ring<Segment> segments_;
  int under_way_ = 0;
  Time updated_;
  Time busy_since_;
  Duration longest_run_{};  // It decays.
  Duration total_{};
  Duration queue_{};
  bool is_overlapped_ = false;
};

/// Gathers one core's EndpointActivity. A core has none unless status files are wanted.
class Meter {
 public:
  /// What one flow keeps for its meter.
  struct Flow {
    TrafficCounts unreported;
    Bytes retransmitted;
    int busy_streams = 0;
    Time updated;
    Duration without_ack{};  // Its busy time since the last delivery.
    bool has_paused = true;  // Since the last report.
    Duration high_queue{};   // The longest lately, which was seen at the following time.
    Time high_queue_seen;
    StrayLoss stray_loss;
  };

  struct FlowReading {
    int change = 0;  ///< In the number of its streams that have data on the way.
    Bytes delivered;
    Bytes retransmitted;  ///< Since the flow began.
    Duration queue{};
    bool is_overlapped = false;
    Duration queue_back{};  ///< On the way of the acks.
    bool is_contested = false;
  };

  struct Group {
    std::function<GroupActivity()> describe;
    std::vector<std::pair<Address, int>> ranks;
  };
  using Groups = std::list<Group>;

  /// `on_news` asks for the files to be written at once.
  Meter(
      const Clock& clock, Duration queue_budget, std::function<void()> on_news = [] {})
      : clock_(clock), queue_budget_(queue_budget), on_news_(std::move(on_news)) {}

  void on_flow(Flow& flow, const FlowReading& reading);
  /// Takes over the flow's counts. `peer` gives the rest.
  void report(Flow& flow, const Address& address, PeerActivity peer);

  void set_site(uint64_t site) { site_ = site; }
  Groups::iterator add_group(Group group);
  void remove_group(Groups::iterator group) noexcept;
  SegmentLog& waiting() { return waiting_; }
  void on_collective() { ++collectives_; }
  /// See EndpointActivity::unawaited.
  void on_unawaited_collective() { ++unawaited_; }
  void on_word_of_computing() { tells_of_computing_ = true; }
  /// A collective has succeeded that is too large for a heartbeat.
  void on_step(Time began, Bytes size) { last_step_ = {began, size}; }
  /// Whether the last of those began after that time, and was larger than that.
  bool has_stepped_since(Time time, Bytes size) const { return last_step_.first > time && last_step_.second > size; }
  /// A stream has failed, which the application may get over.
  void on_failure(const char* message, Time time) noexcept;
  void on_failed_call(const char* message) noexcept;
  /// If the call began after the last failure, the job has recovered.
  void on_successful_call(Time began) noexcept;
  void on_death() const { on_news_(); }

  /// Fills in all but what the core's statistics give. Every flow must have reported since the last call.
  EndpointActivity sample();

 private:
  struct Peer {
    PeerActivity activity;
    Address address;
    Time reported;
    bool is_current = false;  // A flow has reported since the last sample.
    TrafficCounts older;      // The totals at the last two turns of the window.
    TrafficCounts newer;
  };

  bool is_superseded(const GroupActivity& group) const { return group.is_over && group.opened < last_succession_; }
  std::vector<GroupActivity> current_groups() const;
  void name_peers();
  void recover(Time time) noexcept;

  const Clock& clock_;
  const Duration queue_budget_;
  const std::function<void()> on_news_;
  SegmentLog sending_;
  SegmentLog waiting_;
  TrafficCounts total_;
  uint64_t site_ = 0;
  uint64_t collectives_ = 0;
  uint64_t unawaited_ = 0;
  bool tells_of_computing_ = false;
  std::pair<Time, Bytes> last_step_;
  std::map<uint64_t, Peer> peers_;
  Time window_turned_;
  Groups groups_;
  std::vector<std::pair<GroupActivity, Time>> closed_groups_;  // Each as it was at that time.
  Time last_succession_;                                       // When a group last went on as its next generation.
  Time last_recovery_;
  std::string failure_;
  Time failed_;
  bool has_failed_call_ = false;
};

}  // namespace taketurns
