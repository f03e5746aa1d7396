#include <fmt/format.h>

#include <thread>

#include "base/despite_exceptions.h"
#include "base/variables.h"
#include "base/wildcard.h"
#include "durable/digest.h"
#include "group/endpoint_state.h"
#include "group/host_id.h"
#include "group/process_record.h"
#include "membership/public_member.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"
#include "taketurns/environment.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Access = SharedReactor::Access;

constexpr size_t kMaxRefusals = 4096;
/// After an exception the transport is served for this long, so that news of it survives some loss.
constexpr Duration kTimeToTell = 100ms;
/// Waking a thread takes longer than a small operation, so the transport is polled for this long after one begins.
constexpr Duration kPollTime = 500us;
/// A handshake and a question take three round trips, which is less than this between any two places on earth.
constexpr Duration kTimeToLocate = 1s;

/// Zero if the interface states none, as in most virtual machines. Loopback needs no cautious start.
Rate stated_rate(const EndpointOptions& options) {
  if (options.settings.nic_rate > Rate()) return options.settings.nic_rate;
  if (is_loopback(options.listen)) return kUnknownNicRate;
  if (!chosen_interfaces(options.interfaces, options.listen).empty()) return {};  // Each NIC has its own.
  const Rate rate = nic_rate_at(options.listen);
  return rate == kUnknownNicRate ? Rate() : rate;
}

EndpointOptions transport_options(const GroupEndpointOptions& options) {
  EndpointOptions result = options;
  result.state_folder.clear();
  result.settings.shared_memory = options.settings.shared_memory.value_or(true);
  result.settings.nic_rate = stated_rate(options);
  result.settings.ports.endpoints =
      std::clamp(std::max(result.local_processes, options.settings.ports.endpoints), 1, 65'535);
  return result;
}

int wanted_shards(const GroupEndpointOptions& options) {
  return options.shards != 0 || variable("TAKETURNS_SHARDS").empty() ? options.shards : read_job_settings().shards;
}

uint64_t site_id_of(const GroupEndpointOptions& options) {
  const std::string_view name = options.site.empty() ? variable("TAKETURNS_SITE") : options.site;
  return name.empty() ? 0 : crc_of(name) | 1;
}

/// Describes the exception that is being handled.
Error current_failure() {
  try {
    throw;
  } catch (const std::exception& error) {
    return {ErrorCode::system, fmt::format("the network thread failed: {}", error.what())};
  } catch (...) {
    return {ErrorCode::system, "the network thread failed on an exception of unknown type"};
  }
}

void catch_up(collective::GroupState& group) {
  if (group.communicator == nullptr) return;
  for (const auto& action : std::exchange(group.posted_before_joining, {})) action(*group.communicator);
}

// The address is looked for first, since a host may be set to let any address be bound.
bool is_free_port_of_this_host(const Address& address) {
  const auto has_it = [&](const auto& entry) { return entry.second.host == address.host; };
  if (!is_loopback(address) && std::ranges::none_of(interface_addresses(), has_it)) return false;
  return despite_exceptions([&] { const UdpSocket taken(address, {.is_private = true}); });
}

}  // namespace

GroupEndpoint::State::State(const GroupEndpointOptions& options)
    : ports_(options.settings.ports),
      key_(options.key),
      shards_(transport_options(options), wanted_shards(options), HomeRole::deals),
      resolver_([own = reactor_.address()](std::string_view name) {
        std::vector<Address> addresses = Address::resolve_all(name);
        for (Address& address : addresses) address = collective::in_zone_of(own, address);
        return addresses;
      }),
      owned_environment_(make_environment()),
      shard_set_(shards_, wanted_shards(options) > 0 ? Rate() : kRateWorthShards) {
  if (options.settings.shared_memory.value_or(true)) environment_.host_id = collective::host_id();
  environment_.site_id = site_id_of(options);
  environment_.queue_budget = options.settings.queue_budget;
  environment_.dealer = &dealer_;
  shards_.fail_together();
  environment_.lobby.set_archive(collective::archive_for(options.key));
  reactor_.use(Access::read, [&](Access& access) {
    if (Meter* const meter = access.transport().meter()) meter->set_site(environment_.site_id);
    reactor_.on_refusal([this](const Address& peer) { record_refusal(peer); });
    reactor_.on_exception([this](const std::function<void()>& serve) { fail(serve); });
  });
}

GroupEndpoint::State::~State() {
  if (Witness* witness = monitor_->witness()) witness->stop();
  // Their streams must not outlive the transport.
  reactor_.use(Access::change, [this](Access&) { groups_.clear(); });
  shards_.close();
}

std::unique_ptr<collective::Environment> GroupEndpoint::State::make_environment() {
  return reactor_.use(Access::read, [&](Access& access) {
    monitor_.emplace(access.transport(), collective::new_endpoint_id(), [this](const Address& peer, Time since) {
      return was_refused(peer, since) && is_free_port_of_this_host(peer);
    });
    // NOLINTNEXTLINE(modernize-make-unique): Clang 14 cannot make an aggregate that way.
    return std::unique_ptr<collective::Environment>(
        new collective::Environment{access.transport(), *monitor_, std::bind_front(&State::was_refused, this),
                                    std::bind_front(&State::look_up, this)});
  });
}

// One that answers nowhere may be behind NAT, and then invites this rank. It is searched for again until it is reached.
std::future<std::vector<Address>> GroupEndpoint::State::look_up(const std::string& member) {
  const std::optional<collective::PublicMember> both = collective::PublicMember::in(member);
  if (!both) return resolver_.look_up(member);
  const auto result = std::make_shared<std::promise<std::vector<Address>>>();
  const auto on_end = [this, result, both = *both](const std::optional<Sighting>& found) {
    if (found) public_hosts_.insert_or_assign(both.host, found->address);
    result->set_value({found ? found->address : both.outside});
  };
  if (const auto known = public_hosts_.find(both->host); known != public_hosts_.end()) {
    result->set_value({known->second.with_port(both->inside.port)});
  } else {
    monitor_->links().locator().locate({both->name, {both->inside, both->outside}, kTimeToLocate, {}, on_end});
  }
  return result->get_future();
}

void GroupEndpoint::State::introduce(std::string_view member) {
  const std::optional<collective::PublicMember> both = collective::PublicMember::in(member);
  call([&](Transport&) { monitor_->introduce(both ? both->own : member); });
}

void GroupEndpoint::State::answer_to(std::string_view name) {
  call([&](Transport&) { monitor_->links().locator().answer_to(name); });
}

std::optional<Sighting> GroupEndpoint::State::locate(std::string_view name, const std::vector<Address>& candidates,
                                                     Duration patience) {
  const auto result = std::make_shared<std::promise<std::optional<Sighting>>>();
  std::future<std::optional<Sighting>> found = result->get_future();
  call([&](Transport&) {
    monitor_->links().locator().locate(
        {std::string(name), candidates, std::min(patience, kForever), {}, [result](const auto& sighting) {
           result->set_value(sighting);
         }});
  });
  while (found.wait_for(kTimeToTell) != std::future_status::ready) {
    if (const std::optional<Error> error = failure()) throw Error(*error);
  }
  return found.get();
}

// The job runs without a witness too, and a death then shows as a silence.
void GroupEndpoint::State::start_witness() {
  try {
    // The program may want that TCP port itself, unless it has set the number aside in a range.
    Address listen = address();
    if (ports_.first == 0) listen.port = 0;
    if (!environment_.transport.statistics().nics.empty()) listen = Address().with_port(listen.port);
    const auto on_change = [this] {
      call([this](Transport&) {
        monitor_->on_witness_change();
        for (Member& member : groups_) {
          if (auto* communicator = member.communicator()) communicator->on_witness_change();
        }
      });
    };
    monitor_->set_witness(make_witness(listen, ports_, on_change, key_));
  } catch (const Error& error) {
    environment_.transport.record_event(LogLevel::info, EventKind::peer,
                                        fmt::format("a death will show only as a silence: {}", error.what()));
  }
}

void GroupEndpoint::State::record_refusal(const Address& peer) {
  if (refusals_.size() >= kMaxRefusals) refusals_.clear();
  refusals_[peer] = environment_.transport.now();
}

bool GroupEndpoint::State::was_refused(const Address& peer, Time since) const {
  const auto refusal = refusals_.find(peer);
  return refusal != refusals_.end() && refusal->second >= since;
}

void GroupEndpoint::State::call(const std::function<void(Transport&)>& action) {
  reactor_.change(Access::change, [&](Access&) {
    if (has_failed_) throw Error(*failure_);
    action(environment_.transport);
  });
}

Statistics GroupEndpoint::State::statistics() {
  if (has_failed_) throw Error(*failure_);
  return shards_.statistics();
}

void GroupEndpoint::State::open(std::shared_ptr<collective::GroupState> group, const GroupOptions& options,
                                collective::Communicator::Callbacks callbacks) {
  for (const std::string& member : options.member_names) introduce(member);
  if (const auto own =
          collective::PublicMember::in(options.member_names.empty() ? "" : options.member_names[options.rank]))
    answer_to(own->name);
  call([&](Transport&) {
    if (monitor_->witness() == nullptr && options.trust_closed_ports && options.members.size() > 1) start_witness();
    for (const Member& member : groups_) {
      const bool is_same =
          member.name == options.name && member.generation == options.generation && member.rank == options.rank;
      if (is_same && options.members.size() > 1 && member.size > 1)
        throw Error(ErrorCode::invalid_argument, fmt::format("a group named \"{}\" is already open", options.name));
    }
    groups_.emplace_back(std::move(group), environment_, options, std::move(callbacks));
    monitor_->make_room();
  });
}

Operation GroupEndpoint::State::open_next(const std::shared_ptr<collective::GroupState>& group, bool wants_witness,
                                          collective::Communicator::Callbacks callbacks,
                                          std::function<void(collective::Regrouping&)> begin) {
  using collective::Regrouping;
  const auto operation = std::make_shared<Operation::State>(group, Operation::State::Kind::collective);
  const auto on_end = [this, group,
                       weak = std::weak_ptr(operation)](const std::variant<Regrouping::Joined, Error>& result) {
    const OperationState waiting = weak.lock();
    if (!waiting) return;
    if (const auto* error = std::get_if<Error>(&result)) return finish(waiting, *error);
    const std::lock_guard lock(group->mutex);
    group->communicator = group->joined.emplace(std::get<Regrouping::Joined>(result)).communicator;
    environment_.post([group] { catch_up(*group); });
    finish(waiting);
  };
  Regrouping* regrouping = nullptr;
  call([&](Transport&) {
    if (monitor_->witness() == nullptr && wants_witness) start_witness();
    regrouping = &groups_.emplace_back(group).next.emplace(environment_, std::move(callbacks), on_end);
  });
  return start(operation, [regrouping, begin = std::move(begin)](const OperationState&) { begin(*regrouping); });
}

// An exception stops the endpoint, which ends the operations too.
void GroupEndpoint::State::close(const std::shared_ptr<collective::GroupState>& group) noexcept {
  despite_exceptions([&] {
    reactor_.change(Access::change, [&](Access&) {
      if (has_failed_) return;
      environment_.post([this, group] {
        const auto member = std::ranges::find(groups_, group, &Member::group);
        if (member == groups_.end()) return;
        const auto remove = [this, group] {
          groups_.remove_if([&](const Member& each) { return each.group == group; });
        };
        member->first ? member->first->close(remove) : member->next.value().close(remove);
      });
    });
    reactor_.wait_for_core({kForever}, [&group](Access& access) {
      access.allow_wait_in_callback();
      return !group->is_open;
    });
  });
}

void GroupEndpoint::State::post(std::shared_ptr<collective::GroupState> group,
                                std::function<void(collective::Communicator&)> action) {
  reactor_.change(Access::change, [&](Access&) {
    if (has_failed_) return;
    environment_.post([group = std::move(group), action = std::move(action)] {
      catch_up(*group);
      if (group->communicator != nullptr) return action(*group->communicator);
      if (group->is_open) group->posted_before_joining.push_back(action);
    });
  });
}

Operation GroupEndpoint::State::start(OperationState operation, std::function<void(const OperationState&)> action) {
  // It is not done before this callback has returned, or a chain of callbacks would nest without end.
  if (Deliveries::in_callback()) operation->attach([] {});
  const auto begin = [&](Access& access) {
    if (has_failed_) return operation->end(deliveries(), failure_);
    try {
      unfinished_.insert(operation);
    } catch (const std::bad_alloc&) {
      operation->end(deliveries(), out_of_memory_);
      throw;
    }
    environment_.post([this, operation, action = std::move(action)] {
      operation->has_begun = unfinished_.contains(operation);
      if (operation->has_begun) action(operation);
    });
    reactor_.stay_awake(kPollTime);
    last_start_ = environment_.transport.now();
    if (access.may_wait() && std::exchange(caller_waits_promptly_, false)) access.will_return();
  };
  try {
    reactor_.change(Access::change, begin);
  } catch (const Error&) {
    if (!operation->has_ended()) throw;  // Otherwise it holds the cause.
  }
  return Operation(std::move(operation));
}

void GroupEndpoint::State::finish(const OperationState& operation, const std::optional<Error>& error, int source) {
  environment_.post([this, operation, error, source] {
    if (unfinished_.erase(operation) > 0) operation->end(deliveries(), error, source);
  });
}

bool GroupEndpoint::State::withdraw(const OperationState& operation, const collective::GroupState& group) {
  return reactor_.use(Access::change, [&](Access&) {
    if (!unfinished_.contains(operation)) return false;
    if (operation->has_begun && (group.communicator == nullptr || !group.communicator->withdraw(operation->id())))
      return false;
    unfinished_.erase(operation);
    operation->end(deliveries(), withdrawn_);
    return true;
  });
}

std::vector<GroupEndpoint::State::OperationState> GroupEndpoint::State::last_ended_collectives() {
  return reactor_.use(Access::read, [this](Access&) {
    std::vector<OperationState> last;
    for (const Member& member : groups_) {
      if (OperationState operation = member.group->last_ended_collective.lock(); operation && !operation->is_done())
        last.push_back(std::move(operation));
    }
    return last;
  });
}

void GroupEndpoint::State::wait_for(const Operation::State& operation, Duration limit) {
  std::optional<uint64_t> events;
  const auto is_done = [&](Access& access) {
    if (!events) caller_waits_promptly_ |= environment_.transport.now() - last_start_ < kPollTime;
    if (events && events != environment_.local_events) reactor_.stay_awake(kPollTime);
    events = environment_.local_events;
    const bool done = operation.is_done();
    if (done && unfinished_.empty()) access.will_return();
    return done;
  };
  try {
    reactor_.wait_until(limit, std::cref(is_done));
  } catch (...) {
    if (!has_failed_) throw;  // Otherwise the operation holds the cause.
  }
}

void GroupEndpoint::State::fail(const std::function<void()>& serve) noexcept {
  failure_ = out_of_memory_;
  despite_exceptions([this] { failure_ = current_failure(); });
  has_failed_ = true;
  // The other ranks are told if that is still possible, and otherwise find this one silent.
  despite_exceptions([&] {
    for (Member& member : groups_) {
      if (auto* communicator = member.communicator()) communicator->fail_locally(*failure_);
    }
    for (Duration served{}; served < kTimeToTell; served += 1ms) {
      serve();
      std::this_thread::sleep_for(1ms);
    }
  });
  groups_.clear();  // No buffer is in use after this.
  for (const OperationState& operation : std::exchange(unfinished_, {})) operation->end(deliveries(), failure_);
}

GroupEndpoint::GroupEndpoint(const GroupEndpointOptions& options)
    : state_(make_shared_in_this_process<State>(options)) {}

Address GroupEndpoint::address() const { return state_->address(); }
int GroupEndpoint::lanes() const { return state_->lanes(); }

void GroupEndpoint::introduce(std::string_view addresses) const { state_->introduce(addresses); }
void GroupEndpoint::answer_to(std::string_view name) const { state_->answer_to(name); }

std::optional<Sighting> GroupEndpoint::locate(std::string_view name, const std::vector<Address>& candidates,
                                              Duration patience) const {
  if (Deliveries::in_callback()) throw Error(ErrorCode::invalid_argument, "a callback cannot wait for a search");
  return state_->locate(name, candidates, patience);
}

Statistics GroupEndpoint::statistics() const { return state_->statistics(); }

std::vector<LogEvent> GroupEndpoint::events(uint64_t after) const {
  std::vector<LogEvent> events;
  state_->call([&](Transport& transport) { events = transport.events(after); });
  return events;
}

void GroupEndpoint::declare_burst(Bytes size) const {
  state_->call([size](Transport& transport) { transport.declare_burst(size); });
}

void GroupEndpoint::set_computing(bool is_computing) const {
  state_->call([is_computing](Transport& transport) { transport.set_computing(is_computing); });
}

}  // namespace taketurns
