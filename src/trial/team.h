#pragma once

#include "base/random.h"
#include "trial/addresses.h"
#include "trial/meeting.h"

namespace taketurns::trial {

/// The hosts that have met. They keep in step through a group of their own, which is idle while jobs play.
class Team {
 public:
  Team(const Options& options, Meeting meeting);

  const Options& options() const { return options_; }
  const std::vector<Host>& hosts() const { return hosts_; }
  std::vector<std::string> names() const;
  int rank() const { return group_.rank(); }
  int size() const { return group_.size(); }
  /// For an endpoint of a job's.
  GroupEndpointOptions place() const { return place_of_jobs(options_, hosts_[rank()].address); }

  /// The address at which this host's jobs reach another's, with no port. Like a group, it prefers the private one.
  Address way_to(int other) const;

  void barrier();
  /// Returns each host's values, by rank. All must give equally many.
  template <class Value>
  std::vector<std::vector<Value>> gather(const std::vector<Value>& own) {
    std::vector<std::vector<Value>> all(size(), own);
    std::vector<Output> outputs;
    outputs.reserve(all.size());
    for (std::vector<Value>& each : all) outputs.push_back(std::as_writable_bytes(std::span(each)));
    await(group_.all_gather(std::as_bytes(std::span(own)), outputs));
    return all;
  }
  /// Returns the greatest of the hosts' times.
  Duration longest(Duration own);
  /// Returns a new random number, which is the same on all hosts.
  uint64_t draw_seed() { return random_.next(); }

  /// Throws if another host has failed, or if the user has interrupted this one. Any other wait must call it often.
  void watch() const;
  /// Ends the trial on all hosts, and returns the first cause that this one knows.
  Error fail(const Error& own);

 private:
  void await(const Operation& operation);
  std::optional<Error> failure() const;

  const Options& options_;
  std::vector<Host> hosts_;
  Group group_;
  Random random_{0};
  std::optional<Error> cause_;
};

/// For a group of all the hosts, whose endpoints are open.
GroupOptions group_of(std::vector<std::string> members, int rank, const Options& options);

}  // namespace taketurns::trial
