#include "trial/team.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <random>
#include <thread>

#include "trial/waiting.h"

namespace taketurns::trial {
namespace {

/// A job may notice another host's end this much sooner than the team learns why.
constexpr Duration kTimeForNews = std::chrono::milliseconds(2500);
constexpr Duration kTimeToFindANeighbour = std::chrono::seconds(2);

std::string name_of_host(int rank) { return fmt::format("host {} of a trial", rank); }

Group group_in_order(const Meeting& meeting, const Options& options) {
  std::vector<std::string> members(meeting.hosts.size());
  std::ranges::transform(meeting.hosts, members.begin(),
                         [](const Host& host) { return host.member(host.meeting_address, host.meeting_port); });
  return {meeting.group.endpoint(), group_of(members, meeting.rank, options)};
}

}  // namespace

GroupOptions group_of(std::vector<std::string> members, int rank, const Options& options) {
  return {.rank = rank,
          .timeout = options.terms.duration + 6 * options.silence,
          .silence = options.silence,
          .all_listening = true,
          .member_names = std::move(members)};
}

Team::Team(const Options& options, Meeting meeting)
    : options_(options), hosts_(meeting.hosts), group_(group_in_order(meeting, options)) {
  group_.endpoint().answer_to(name_of_host(rank()));
  random_ = Random(gather<uint64_t>({std::random_device()()}).front().front());
}

std::vector<std::string> Team::names() const {
  std::vector<std::string> all(hosts_.size());
  std::ranges::transform(hosts_, all.begin(), &Host::name);
  return all;
}

Address Team::way_to(int other) const {
  const Host& host = hosts_[other];
  const Address own = Address::of_host(host.address);
  if (host.public_address.empty()) return own;
  // The team's own endpoint would reach that host by the way that it knows, whichever address it was given.
  GroupEndpointOptions searcher = place();
  searcher.lanes = searcher.shards = searcher.settings.paths = 1;
  const bool is_near = GroupEndpoint(searcher)
                           .locate(name_of_host(other), {own.with_port(host.meeting_port)}, kTimeToFindANeighbour)
                           .has_value();
  return is_near ? own : Address::of_host(host.public_address);
}

void Team::barrier() { await(group_.barrier()); }

Duration Team::longest(Duration own) { return std::ranges::max(gather(std::vector{own})).front(); }

void Team::await(const Operation& operation) {
  try {
    finish(group_, operation, options_);
  } catch (const Error&) {
    watch();
    throw;
  }
}

std::optional<Error> Team::failure() const {
  std::optional<Error> error = group_.error();
  for (int each = 0; each < size() && !error; ++each) error = group_.death_of(each);
  if (!error || error->failed_ranks().empty()) return error;
  std::vector<std::string> lost;
  for (const int each : error->failed_ranks()) lost.push_back(hosts_.at(each).name);
  return Error(error->code(), fmt::format("lost {}: {}", fmt::join(lost, ", "), error->what()));
}

void Team::watch() const {
  check_interruption(options_);
  if (const std::optional<Error> error = failure()) throw Error(*error);
}

Error Team::fail(const Error& own) {
  if (cause_) return *cause_;
  // A silence may come of a death. An abort may come of either, so it waits for the host that saw the silence.
  const int steps_from_cause = own.code() == ErrorCode::aborted ? 2 : own.code() == ErrorCode::peer_silent ? 1 : 0;
  for (Duration waited{}; waited < steps_from_cause * kTimeForNews; waited += kWatchInterval) {
    if (const std::optional<Error> error = failure()) return cause_.emplace(*error);
    std::this_thread::sleep_for(kWatchInterval);
  }
  group_.abort(fmt::format("on {}, {}", hosts_[rank()].name, own.what()));
  return cause_.emplace(own);
}

}  // namespace taketurns::trial
