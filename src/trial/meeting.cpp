#include "trial/meeting.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "base/host_and_port.h"
#include "base/wildcard.h"
#include "sockets/host_nics.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"
#include "status/cluster.h"
#include "telemetry/identity.h"
#include "trial/tcp_links.h"
#include "trial/waiting.h"

namespace taketurns::trial {
namespace {

/// What each host tells the others.
struct Card {
  int rank = -1;
  int other_place = -1;  // As other_own_place().
  Host host;
  std::map<std::string, std::string> terms;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Card, rank, other_place, host.name, host.address, host.member, host.tcp,
                                   host.has_spare_nics, terms)

constexpr std::string_view kMeetingName = "trial";

Address first_address(const Options& options) {
  return Address::resolve(with_port(options.launch.hosts.front(), options.port));
}

std::string host_text(const Address& address) { return HostAndPort(to_string(address.with_port(1))).host; }

std::string own_address(const Options& options) {
  const Launch& launch = options.launch;
  if (launch.rank && *launch.rank < std::ssize(launch.hosts)) return launch.hosts[*launch.rank];
  const std::optional<HostRoute> route = find_route(first_address(options));
  if (!route) throw Error(ErrorCode::system, "this host has no route to " + launch.hosts.front());
  return host_text(route->source);
}

/// A launcher's names often lead to another network than the one that jobs are told to use.
std::string address_for_jobs(const std::string& listed) {
  const std::vector<std::string> names = chosen_interfaces({}, Address());
  const Address own = Address::resolve(with_port(listed, 1));
  std::vector<Address> chosen;
  for (const std::string& name : names) {
    for (const auto& [interface, address] : interface_addresses()) {
      if (interface == name) chosen.push_back(address);
    }
  }
  if (chosen.empty() || std::ranges::count(chosen, own.host, &Address::host) > 0) return listed;
  // A public address is on no interface, and leads to the one that the route takes.
  const std::optional<HostRoute> route = is_on_this_host(own) ? std::nullopt : find_route(own);
  if (route && std::ranges::count(chosen, route->source.host, &Address::host) > 0) return listed;
  return host_text(std::ranges::min(chosen, {}, [&](const Address& each) {
    return std::pair(is_link_local(each), each.is_ipv4() != own.is_ipv4());
  }));
}

std::map<std::string, std::string> terms_of(const Options& options) {
  const Terms& terms = options.terms;
  const auto unless_zero = [](int64_t value, std::string_view unit = "") {
    return value == 0 ? "none" : fmt::format("{}{}", value, unit);
  };
  return {{"list of hosts", status::printable(fmt::to_string(fmt::join(options.launch.hosts, ",")))},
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

Card own_card(const Options& options, const GroupEndpoint& endpoint) {
  const std::string listed = own_address(options);
  const std::string address = address_for_jobs(listed);
  const std::string own = options.launch.lists_all() ? listed : telemetry::identify_process().host;
  const std::string name = own == address ? address : fmt::format("{} ({})", own, address);
  return {options.launch.rank.value_or(-1),
          other_own_place(options.launch).value_or(-1),
          {status::printable(name), address, with_port(listed, endpoint.address().port), default_congestion_control(),
           chosen_interfaces({}, Address()).size() > 1},
          terms_of(options)};
}

std::string advice_for_silence(const Options& options) {
  return "Start the trial on every host, with the same key, and let UDP pass between them." +
         (options.key_advice.empty() ? "" : " " + options.key_advice);
}

GroupEndpointOptions endpoint_options(const Options& options, const std::string& address) {
  // A host's own name often stands for a loopback address there, and a cloud's public address is on no interface.
  const std::string text = with_port(address, 1);
  const Address own = Address::resolve(text).with_port(0);
  const Address any = own.is_ipv4() ? Address::ipv4(0, 0) : Address();
  const bool is_usable = is_on_this_host(own) && (!is_loopback(own) || HostAndPort(text).address);
  GroupEndpointOptions place{{.listen = is_usable ? own : any,
                              .key = options.key.derive(kMeetingName),
                              .settings = options.job.settings,
                              .lanes = options.job.lanes},
                             options.job.shards};
  place.settings.shared_memory = false;
  place.settings.ports.endpoints = 2 * (options.terms.jobs + 1);
  return place;
}

GroupEndpoint open_endpoint(const Options& options) {
  GroupEndpointOptions place = endpoint_options(options, own_address(options));
  if (options.launch.rank == 0) place.listen.port = options.port;
  place.lanes = place.shards = place.settings.paths = 1;
  try {
    return GroupEndpoint(place);
  } catch (const Error& error) {
    if (place.listen.port == 0 || error.code() != ErrorCode::system) throw;
    throw Error(error.code(), fmt::format("{}. Give all hosts another --port. If the first already runs on this "
                                          "machine, give this one a --rank.",
                                          error.what()));
  }
}

Group assemble(const GroupEndpoint& endpoint, const Options& options) {
  // The others wait a little longer than the first host, which can tell them who is absent.
  const GroupOptions place{.name = std::string(kMeetingName),
                           .timeout = options.timeout + options.silence,
                           .silence = options.silence,
                           .member_names = {with_port(options.launch.hosts.front(), options.port)}};
  const ChangeOptions growth{.newcomers = options.launch.count - 1, .patience = options.timeout};
  std::optional<Group> alone;
  if (options.launch.rank == 0) alone.emplace(endpoint, place);
  NextGroup next = alone ? alone->begin_change(growth) : Group::begin_join(endpoint, place);
  while (!next.operation().wait_for(kWatchInterval)) check_interruption(options);
  try {
    return next.get();
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("the {} hosts could not meet: {}. {}", options.launch.count, error.what(),
                                          advice_for_silence(options)));
  }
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
  for (const std::vector<uint8_t>& each : all) cards.push_back(nlohmann::json::from_cbor(each));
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
      unranked.emplace(Address::resolve(with_port(card.host.address, 1)), index);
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

GroupEndpointOptions place_of_jobs(const Options& options, const std::string& address) {
  GroupEndpointOptions place = endpoint_options(options, address);
  if (chosen_interfaces({}, Address()).empty()) return place;
  if (const Address own = Address::resolve(with_port(address, 1)); !is_on_this_host(own)) {
    if (const std::optional<HostRoute> route = find_route(own)) place.listen = route->source;
  }
  if (!is_wildcard(place.listen)) place.interfaces = host_text(place.listen);
  return place;
}

Meeting meet(const Options& options) {
  const GroupEndpoint endpoint = open_endpoint(options);
  const Card own = own_card(options, endpoint);
  Meeting meeting{assemble(endpoint, options)};
  const std::vector<Card> cards = exchange_cards(meeting.group, own, options);
  check_terms(cards);
  const std::vector<std::optional<int>> seats = seat(cards, options.launch.count);
  if (cards.size() < seats.size()) throw absence(cards, seats, options);
  for (const std::optional<int> index : seats) {
    check_place(cards[*index], options.launch);
    if (index == meeting.group.rank()) meeting.rank = std::ssize(meeting.hosts);
    meeting.hosts.push_back(cards[*index].host);
  }
  return meeting;
}

}  // namespace taketurns::trial
