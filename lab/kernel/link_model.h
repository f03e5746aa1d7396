// Works out when each batch would cross a scenario's links, or that it would be dropped. It reads no clock.
#pragma once

#include <deque>
#include <optional>
#include <queue>
#include <vector>

#include "scenario/round_robin.h"
#include "scenario/scenario.h"

namespace taketurns::kernel {

/// A batch is queued and dropped whole. Its first packet goes on from each link while the others are still crossing it.
/// Times count from the scenario's start.
class LinkModel {
 public:
  struct Batch {
    uint64_t id = 0;
    const Route* route = nullptr;
    Bytes size;  ///< With the headers of all its packets.
    int dscp = 0;
  };
  struct Outcome {
    uint64_t id = 0;
    Time time;  ///< When its last packet reached the receiver, or when it was dropped.
    bool has_arrived = false;
  };

  explicit LinkModel(const Scenario& scenario);

  void add(const Batch& batch, Time sent);
  /// Returns the next outcome, unless it comes after `now`.
  std::optional<Outcome> next(Time now);
  Port& port(LinkId link) { return links_[link].port; }

 private:
  struct Transit : Batch {
    size_t hop = 0;  // The index of the next link in its route.
    Time last_packet_at;
  };
  struct LinkState {
    Port port;
    std::optional<RoundRobin<Transit>> classes{};
  };
  /// A batch reaches its next link or its receiver. Without one, `link` is free to serve its classes.
  struct Step {
    Time time;
    uint64_t order = 0;
    Transit* batch = nullptr;
    LinkId link = 0;

    bool operator>(const Step& other) const { return std::tie(time, order) > std::tie(other.time, other.order); }
  };

  void schedule(Time time, Transit* batch, LinkId link = 0) { steps_.push({time, scheduled_++, batch, link}); }
  void apply_changes(Time now);
  // These three return a batch that was dropped, or null.
  Transit* enqueue(Transit& batch, Time now);
  Transit* serve_classes(LinkId link, Time now);
  Transit* transmit(Transit& batch, Port& port, Time now);

  const Scenario& scenario_;
  const std::vector<Change> changes_;
  size_t changes_applied_ = 0;
  std::vector<LinkState> links_;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> steps_;
  uint64_t scheduled_ = 0;
  std::deque<Transit> batches_;
  std::vector<Transit*> unused_;
};

}  // namespace taketurns::kernel
