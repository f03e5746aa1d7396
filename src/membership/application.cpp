#include "membership/application.h"

#include <fmt/format.h>

#include <utility>

#include "base/wildcard.h"
#include "membership/public_member.h"

namespace taketurns::collective {
namespace {

/// A member forgets an applicant that has missed eight of these.
constexpr Duration kGreetingInterval = PeerMonitor::kSilentAfter / 8;
/// A newcomer follows referrals until it has so many contacts that answer.
constexpr int kWantedContacts = 3;

}  // namespace

Application::Application(Environment& environment, const GroupOptions& options,
                         std::function<void(const Succession::Outcome&)> on_end)
    : environment_(environment),
      options_(options),
      on_end_(std::move(on_end)),
      ticket_(environment.lobby.registry().take_ticket()),
      deadline_(environment.transport.awake() + options.timeout),
      directory_(environment.transport, options, nullptr, environment.look_up),
      contacts_(listed_contacts()),
      subscription_(
          environment.monitor, contacts_.size() + kWantedContacts, options.silence, false,
          {.route_to = [this](int index) -> std::optional<PeerRoute> {
             return PeerRoute{contacts_[index].address.value(), false};
           },
           .describe = [this](int index) { return "the member at " + to_string(contacts_[index].address.value()); },
           .on_change = [](int, PeerState) {},
           .on_unreachable = [](int, bool) {}}),
      timer_(environment.transport, [this] { greet(); }) {
  environment.lobby.registry().await_welcome(
      ticket_, {std::bind_front(&Application::on_welcome, this), std::bind_front(&Application::on_answer, this)});
  timer_.fire_by(environment.transport.awake());
}

void Application::greet() {
  Core& transport = environment_.transport;
  const Time now = transport.awake();
  if (!on_end_) return;
  if (refusal_) return end(*refusal_);
  if (now >= deadline_) return end(timed_out());
  if (now - kGreetingInterval - options_.silence >= last_answer_) {
    return end(
        Error(ErrorCode::peer_silent, fmt::format("joining the group \"{}\" failed: no member has answered for {}",
                                                  options_.name, to_string(options_.silence))));
  }
  timer_.fire_by(std::min(deadline_, now + kGreetingInterval));
  JoinRequest request{
      options_.name,
      {.card = environment_.monitor.card(), .listed = options_.members.front(), .nics = own_nics(transport)},
      ticket_};
  request.states_site = environment_.site_id != 0;
  request.public_host = options_.public_host;
  if (!options_.trust_closed_ports) request.applicant.card.witness = {};
  std::vector<PeerId> ahead;
  for (int index = 0; index < std::ssize(contacts_); ++index) {
    Contact& contact = contacts_[index];
    if (index < listed_contacts()) {
      directory_.review(index + 1, !contact.address || transport.is_unanswered(*contact.address));
      contact.address = directory_.dialled(index + 1);
    } else {
      request.ahead = ahead;
    }
    if (contact.address) environment_.monitor.links().greet(*contact.address, encode(request));
    if (contact.answered + options_.silence > now && ahead.size() < JoinRequest::kMaxAhead) ahead.push_back(contact.id);
  }
}

// The member is probed, so that its welcome can come in a reply, which passes NAT.
void Application::on_answer(const JoinAnswer& answer, PeerId sender, const Address& asked) {
  const Time now = environment_.transport.awake();
  if (answer.is_refused) {
    refusal_.emplace(
        ErrorCode::incompatible,
        fmt::format("joining the group \"{}\" failed: {}. Set `site` on every rank or on none", options_.name,
                    environment_.site_id != 0 ? "this process states a site, but its members do not"
                                              : "its members state sites, but this process does not"));
    return timer_.fire_by(now);
  }
  if (answer.is_member || last_answer_ != kNever) last_answer_ = now;
  const auto contact = std::ranges::find(contacts_, asked, &Contact::address);
  if (contact == contacts_.end()) return;
  contact->id = sender;
  const auto index = static_cast<int>(contact - contacts_.begin());
  subscription_.add(index, {sender});
  subscription_.watch(index, Watch::none);
  environment_.monitor.links().call(sender);
  if (answer.is_member) contact->answered = now;
  if (answer.referral && answer.referral->route().port != 0) follow(*answer.referral, asked);
}

void Application::follow(Profile referral, const Address& teller) {
  const Time now = environment_.transport.awake();
  const auto is_stale = [now](const Contact& each) {
    return std::max(each.answered, each.referred) + PeerMonitor::kSilentAfter < now;
  };
  if (std::ranges::count(contacts_, referral.card.id, &Contact::id) > 0 ||
      std::ssize(contacts_) - std::ranges::count_if(contacts_, is_stale) >= kWantedContacts) {
    return;
  }
  subscription_.clear();
  contacts_.erase(std::remove_if(contacts_.begin() + listed_contacts(), contacts_.end(), is_stale), contacts_.end());
  referral.localize(options_.members.front(), teller);
  environment_.transport.introduce(referral.route(), referral.introduced);
  environment_.transport.on_relayed_list(referral.route(), referral.nics);
  contacts_.push_back({.address = referral.route(), .id = referral.card.id, .referred = now});
}

// A sender on this host means the same by loopback as this process does.
void Application::on_welcome(Charter charter, int rank, PeerId sender) {
  const Address from = environment_.monitor.links().contact(sender).address;
  const Address own = charter.members[rank].profile.route();
  const Address teller = is_loopback(own) || own.host == from.host ? loopback_like(from) : from;
  for (Charter::Member& member : charter.members) member.profile.localize(options_.members.front(), teller);
  if (const std::optional<PublicMember> both = PublicMember::in(charter.members[rank].profile.name))
    environment_.monitor.links().locator().answer_to(both->name);
  end(Succession::Next{charter, charter.options_for(rank, options_)});
}

Error Application::timed_out() {
  std::string cause;
  for (int member = 1; member < std::ssize(options_.members); ++member) {
    const std::optional<Address> address = directory_.dialled(member);
    const bool answers = address && !environment_.transport.is_unanswered(*address);
    if (!answers && !cause.empty()) continue;
    cause = directory_.describe(member) + (answers   ? " answers, but no group of that name has grown there"
                                           : address ? " does not answer, or has another key"
                                                     : " has no address: " + directory_.failure_of(member));
  }
  return {ErrorCode::deadline, fmt::format("joining the group \"{}\" timed out after {}: {}", options_.name,
                                           to_string(options_.timeout), cause)};
}

void Application::end(const Succession::Outcome& outcome) {
  environment_.lobby.registry().give_up_welcome(ticket_);
  subscription_.clear();
  if (on_end_) std::exchange(on_end_, nullptr)(outcome);
}

}  // namespace taketurns::collective
