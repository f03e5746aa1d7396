#include "trial/meeting.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>
#include <thread>

#include "base/wildcard.h"
#include "membership/knowledge.h"
#include "sockets/host_nics.h"
#include "status/cluster.h"
#include "telemetry/identity.h"
#include "trial/addresses.h"
#include "trial/tcp_links.h"
#include "trial/waiting.h"

namespace taketurns::trial {
namespace {

/// What each host tells the others.
struct Card {
  int rank = -1;
  int other_place = -1;  // As other_own_place().
  int task = 0;
  Host host;
  std::map<std::string, std::string> terms;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Card, rank, other_place, task, host.name, host.address, host.meeting_address,
                                   host.meeting_port, host.public_address, host.tcp, host.is_off_its_nic,
                                   host.has_spare_nics, terms)

constexpr std::string_view kFirstHost = "the first host of a trial";
constexpr Duration kTimeOfASearch = std::chrono::seconds(2);
constexpr Duration kTimeBetweenLookups = std::chrono::milliseconds(500);

std::map<std::string, std::string> terms_of(const Options& options) {
  const Terms& terms = options.terms;
  const auto unless_zero = [](int64_t value, std::string_view unit = "") {
    return value == 0 ? "none" : fmt::format("{}{}", value, unit);
  };
  // Each site may know the first host by another address.
  const std::string hosts = options.launch.lists_all() ? fmt::to_string(fmt::join(options.launch.hosts, ",")) : "none";
  return {{"list of hosts", status::printable(hosts)},
          {"--count", unless_zero(options.launch.count)},
          {"--jobs", unless_zero(terms.jobs)},
          {"--size", unless_zero(terms.size.count(), "B")},
          {"--compute", terms.compute == Duration() ? "none" : fmt::format("{:g}s", to_seconds(terms.compute))},
          {"--rounds", unless_zero(terms.rounds)},
          {"--duration", fmt::format("{:g}s", to_seconds(terms.duration))},
          {"--fair", terms.plays_fair ? "it" : "none"},
          {"--tcp", terms.tcps.empty() ? "none" : status::printable(fmt::to_string(fmt::join(terms.tcps, ",")))},
          {"--connections", unless_zero(terms.connections)}};
}

Card own_card(const Options& options, const GroupEndpoint& endpoint, const Address& seen) {
  const Launch& launch = options.launch;
  const std::string meeting = meeting_address(options, seen);
  const std::string address = address_for_jobs(meeting);
  const std::string listed = listed_name(launch).value_or(meeting);
  const std::string own = launch.lists_all() ? listed : telemetry::identify_process().host;
  const std::string where = address == meeting ? listed : address;
  return {launch.rank.value_or(-1),
          other_own_place(launch).value_or(-1),
          launch.task,
          {.name = status::printable(own == where ? where : fmt::format("{} ({})", own, where)),
           .address = address,
           .meeting_address = meeting,
           .meeting_port = endpoint.address().port,
           .public_address = options.job.address ? host_text(*options.job.address) : "",
           .tcp = default_congestion_control(),
           .has_spare_nics = chosen_interfaces({}, Address()).size() > 1},
          terms_of(options)};
}

std::string advice_for_silence(const Options& options) {
  return "Start this release's trial on every host, with the same key, and let UDP pass between them." +
         (options.key_advice.empty() ? "" : " " + options.key_advice);
}

Error failure_to_meet(const Error& cause, const Options& options) {
  return {cause.code(), fmt::format("the {} hosts could not meet: {}. {}", options.launch.count, cause.what(),
                                    advice_for_silence(options))};
}

GroupEndpoint open_endpoint(const Options& options) {
  const GroupEndpointOptions place = place_of_meeting(options);
  try {
    return GroupEndpoint(place);
  } catch (const Error& error) {
    if (place.listen.port == 0 || error.code() != ErrorCode::system) throw;
    throw Error(error.code(), fmt::format("{}. Give all hosts another --port. If the first already runs on this "
                                          "machine, give this one a --rank.",
                                          error.what()));
  }
}

/// Its name need not resolve yet, and may have addresses that lead nowhere.
Sighting find_first(const GroupEndpoint& endpoint, const Options& options) {
  const std::string first = with_port(options.launch.hosts.front(), options.port);
  const Time deadline = std::chrono::steady_clock::now() + options.timeout + options.silence;
  std::string cause;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kWatchInterval)) {
    check_interruption(options);
    std::vector<Address> candidates;
    try {
      candidates = Address::resolve_all(first);
    } catch (const Error& error) {
      cause = error.what();
      std::this_thread::sleep_for(kTimeBetweenLookups);
      continue;
    }
    if (const std::optional<Sighting> found = endpoint.locate(kFirstHost, candidates, kTimeOfASearch)) return *found;
    cause = first + " does not answer, or has another key";
  }
  throw failure_to_meet({ErrorCode::deadline, cause}, options);
}

Group await(NextGroup next, const Options& options) {
  while (!next.operation().wait_for(kWatchInterval)) check_interruption(options);
  try {
    return next.get();
  } catch (const Error& error) {
    throw failure_to_meet(error, options);
  }
}

/// Grows the group until it has all hosts, or the first host's time is up. One change may not do, since it takes only
/// so many, and may count a host that has since been stopped.
Group assemble(const GroupEndpoint& endpoint, const Options& options, const std::optional<Sighting>& first) {
  const Time deadline = std::chrono::steady_clock::now() + options.timeout;
  // The others wait a little longer than the first host, which can tell them who is absent.
  const GroupOptions place{
      .name = "trial",
      .timeout = options.timeout + options.silence,
      .silence = options.silence,
      .member_names = {first ? to_string(first->address) : with_port(options.launch.hosts.front(), options.port)},
      .public_host = first ? options.job.address : std::nullopt,
      .anchor = 0};
  Group group = first ? await(Group::begin_join(endpoint, place), options) : Group(endpoint, place);
  while (group.size() < options.launch.count) {
    Duration left = deadline - std::chrono::steady_clock::now();
    finish(group, group.broadcast(std::as_writable_bytes(std::span(&left, 1)), 0), options);
    if (left <= Duration()) break;
    const int missing = std::min(options.launch.count - group.size(), collective::kMaxNewcomers);
    group = await(group.begin_change({.newcomers = missing, .patience = left}), options);
  }
  return group;
}

/// Where another host has found this one. The first host asks the others.
Address own_sighting(Group& group, const std::optional<Sighting>& first, const Options& options) {
  const Address own = first ? first->address : loopback_like(Address::ipv4(0, 0));
  std::vector<Address> all(group.size());
  const std::vector<Output> outputs = split_evenly(std::as_writable_bytes(std::span(all)), group.size());
  finish(group, group.all_gather(std::as_bytes(std::span(&own, 1)), outputs), options);
  return first ? first->seen_as : std::ranges::min(all, {}, is_loopback);
}

std::vector<Card> exchange_cards(Group& group, const Card& own, const Options& options) {
  const auto gather = [&](Input input, const std::vector<Output>& outputs) {
    finish(group, group.all_gather(input, outputs), options);
  };
  const std::vector<uint8_t> mine = nlohmann::json::to_cbor(own);
  const uint32_t size = mine.size();
  std::vector<uint32_t> sizes(group.size());
  gather(std::as_bytes(std::span(&size, 1)), split_evenly(std::as_writable_bytes(std::span(sizes)), group.size()));
  std::vector<std::vector<uint8_t>> all(sizes.begin(), sizes.end());
  std::vector<Output> outputs;
  outputs.reserve(all.size());
  for (std::vector<uint8_t>& each : all) outputs.push_back(std::as_writable_bytes(std::span(each)));
  gather(std::as_bytes(std::span(mine)), outputs);
  std::vector<Card> cards;
  cards.reserve(all.size());
  try {
    for (const std::vector<uint8_t>& each : all) cards.push_back(nlohmann::json::from_cbor(each));
  } catch (const nlohmann::json::exception&) {
    throw Error(ErrorCode::incompatible, "the hosts run different releases");
  }
  return cards;
}

void check_terms(const std::vector<Card>& cards) {
  const Card& first = cards.front();
  for (Card card : cards) {
    for (const auto& [term, value] : first.terms) {
      if (card.terms[term] == value) continue;
      throw Error(ErrorCode::incompatible, fmt::format("the hosts differ in their {}: {} has {}, and {} has {}", term,
                                                       first.host.name, value, card.host.name, card.terms[term]));
    }
  }
}

/// Returns the cards' indices in the order of the ring, with nothing for an absent host. Those that state no rank fill
/// the gaps by address, which tends to keep a rack together.
std::vector<std::optional<int>> seat(const std::vector<Card>& cards, int count) {
  std::vector<std::optional<int>> seats(count);
  std::multimap<Address, int> unranked;
  for (int index = 0; index < std::ssize(cards); ++index) {
    const Card& card = cards[index];
    if (card.rank < 0) {
      unranked.emplace(Address::of_host(card.host.address), index);
    } else if (std::exchange(seats.at(card.rank), index)) {
      throw Error(ErrorCode::incompatible, fmt::format("two hosts have rank {}; one is {}", card.rank, card.host.name));
    }
  }
  for (const auto& [address, index] : unranked) *std::ranges::find(seats, std::optional<int>()) = index;
  return seats;
}

void check_place(const Card& card, const Launch& launch) {
  if (card.other_place < 0) return;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("the host with rank {} is {}, which has place {} in the list", card.rank,
                          status::printable(launch.hosts.at(card.other_place)), card.other_place));
}

// Taketurns would sum within that host first, and TCP's ring would not. If all are on one host, no network is measured.
void check_each_comes_once(const std::vector<Card>& cards) {
  std::map<std::string, int> counts;
  for (const Card& card : cards) ++counts[card.host.member(card.host.address, 0)];
  for (const Card& card : cards) {
    if (counts.size() > 1 && counts[card.host.member(card.host.address, 0)] > 1)
      throw Error(ErrorCode::invalid_argument, card.host.name + " takes part twice; start the trial once on each host");
  }
}

Error absence(const std::vector<Card>& cards, const std::vector<std::optional<int>>& seats, const Options& options) {
  const bool names_absent = options.launch.lists_all();
  std::vector<std::string> names;
  for (size_t rank = 0; rank < seats.size(); ++rank) {
    if (names_absent && !seats[rank]) names.push_back(options.launch.hosts[rank]);
    if (!names_absent && seats[rank]) names.push_back(cards[*seats[rank]].host.name);
  }
  return {ErrorCode::peer_silent,
          fmt::format("only {} of {} hosts came in time ({}: {}). {}", cards.size(), seats.size(),
                      names_absent ? "absent" : "present", fmt::join(names, ", "), advice_for_silence(options))};
}

}  // namespace

std::string Host::member(const std::string& at, uint16_t port) const {
  return (public_address.empty() ? "" : public_address + "=") + with_port(at, port);
}

Meeting meet(const Options& options) {
  const GroupEndpoint endpoint = open_endpoint(options);
  std::optional<Sighting> first;
  if (options.launch.rank == 0) {
    endpoint.answer_to(kFirstHost);
  } else {
    first = find_first(endpoint, options);
  }
  Meeting meeting{assemble(endpoint, options, first)};
  Card own = own_card(options, endpoint, own_sighting(meeting.group, first, options));
  std::vector<Card> cards = exchange_cards(meeting.group, own, options);
  check_terms(cards);
  const Host& peer = cards[(meeting.group.rank() + 1) % cards.size()].host;
  if (const std::optional<std::string> routed = address_without_a_tie(own.host.address, peer.address)) {
    own.host.address = *routed;
    own.host.is_off_its_nic = true;
  }
  cards = exchange_cards(meeting.group, own, options);
  std::vector<std::optional<int>> seats = seat(cards, options.launch.count);
  if (cards.size() < seats.size()) throw absence(cards, seats, options);
  for (const std::optional<int> index : seats) check_place(cards[*index], options.launch);
  check_each_comes_once(cards);
  std::ranges::stable_sort(seats, {}, [&](const std::optional<int>& index) { return cards[*index].task; });
  for (const std::optional<int> index : seats) {
    if (index == meeting.group.rank()) meeting.rank = std::ssize(meeting.hosts);
    meeting.hosts.push_back(cards[*index].host);
  }
  return meeting;
}

}  // namespace taketurns::trial
