#include "collective/membership.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "collective/control_message.h"
#include "collective/farewell.h"
#include "collective/unreachable.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxInquiryTime = 2s;
/// A notice that comes again within this time is a duplicate, and is not flooded again.
constexpr Duration kDuplicateWindow = 1s;
constexpr Duration kSlowPeerCheck = 1s;
/// A silent rank may have succeeded and exited. The others get this long to end the operation that it had finished.
constexpr Duration kGracePeriod = 50ms;
/// A second process that claims a rank retries several times within this, and so receives its refusal.
constexpr Duration kTimeToRefuse = 500ms;
constexpr size_t kMaxNamed = 8;

}  // namespace

Membership::Membership(const Environment& environment, const GroupOptions& options, Callbacks callbacks)
    : transport_(environment.transport),
      was_refused_(environment.was_refused),
      options_(options),
      callbacks_(std::move(callbacks)),
      roster_{.transport = transport_,
              .name = options.name,
              .rank = options.rank,
              .members = options.members,
              .addresses = options.members,
              .on_found = [this](int peer, const Address& address) { roster_.addresses[peer] = address; },
              .on_failed = std::bind_front(&Membership::on_data_failed, this),
              .on_stalled = std::bind_front(&Membership::on_data_stalled, this),
              .on_slow_to_open =
                  [this](int peer) {
                    slow_peers_.insert(peer);
                    slow_peers_timer_.fire_by(transport_.awake() + kSlowPeerCheck);
                  }},
      neighbours_(roster_, options.trust_closed_ports ? &environment : nullptr,
                  {.on_notice =
                       [this](Input body) {
                         const auto header = take_header<Header>(body);
                         on_notice(header, {reinterpret_cast<const char*>(body.data()), body.size()});
                       },
                   .on_failed = std::bind_front(&Membership::on_notices_failed, this),
                   .on_stall =
                       [this] {
                         if (transport_.awake() < inquiry_ends_) report_silence();
                       },
                   .on_silence = std::bind_front(&Membership::on_silence, this),
                   .on_death =
                       [this](int peer) {
                         on_notice({Notice::death, 0, peer});
                       },
                   .on_change = callbacks_.on_change}),
      timer_(transport_,
             [this] {
               if (pending_failure_) {
                 const auto& [time, error] = *pending_failure_;
                 transport_.awake() < time ? timer_.fire_by(time) : fail(error);
               }
               if (transport_.awake() < refusing_until_) timer_.fire_by(refusing_until_);
               callbacks_.on_change();
             }),
      slow_peers_timer_(transport_, [this] { check_slow_peers(); }),
      states_(options.members.size()),
      others_present_(states_.size() - 1),
      question_(static_cast<uint64_t>(options.rank) << 32) {
  set_timeout(options.timeout);
  if (options.all_listening) neighbours_.expect_all();
}

Membership::~Membership() {
  if (failure_ || has_left(options_.rank)) despite_exceptions([this] { neighbours_.channels().close_all(); });
}

std::string Membership::name(int rank) const {
  return fmt::format("rank {}", options_.job_ranks.empty() ? rank : options_.job_ranks[rank]);
}

Error Membership::death_of(int rank) const {
  return {ErrorCode::peer_silent, fmt::format("{} at {} is dead or cut off: it is silent, and its port is closed",
                                              name(rank), to_string(options_.members[rank]))};
}

Duration Membership::inquiry_lead(Duration timeout) { return std::min(timeout / 4, kMaxInquiryTime); }

void Membership::on_joined(uint64_t attempt) {
  roster_.attempt = attempt;
  neighbours_.on_joined();
}

void Membership::set_timeout(Duration timeout) {
  roster_.silence = std::min(options_.silence, timeout - inquiry_lead(timeout) / 2);
}

void Membership::fail(const Error& error) {
  if (failure_ || has_left(options_.rank)) return;
  flood({Notice::failure, static_cast<uint16_t>(error.code())}, error.what());
  failure_ = error;
  roster_.farewell = to_reason(error);
  callbacks_.on_failure(error);
}

void Membership::leave(uint64_t collectives) {
  states_[options_.rank] = RankState::left;
  if (!failure_) roster_.farewell = to_reason(collectives);
  flood({Notice::departure, 0, options_.rank, collectives});
}

// A rank that never came within the timeout, or was never reached, is not waited for again.
Duration Membership::linger() {
  neighbours_.linger();
  if (has_joined()) return roster_.silence;
  const bool gave_up =
      failure_ && (failure_->code() == ErrorCode::deadline || failure_->code() == ErrorCode::peer_silent);
  return gave_up ? Duration(0) : options_.timeout;
}

void Membership::ask_who_is_stuck() {
  stuck_.clear();
  on_notice({Notice::who_is_stuck, 0, 0, ++question_});
}

bool Membership::all_others_are_stuck() const {
  const auto counts = [this](int rank) { return rank != options_.rank && states_[rank] == RankState::present; };
  return static_cast<size_t>(std::ranges::count_if(stuck_, counts)) == others_present_;
}

void Membership::inquire(uint64_t sequence) { on_notice({Notice::inquiry, 0, 0, sequence}); }

std::string Membership::findings(uint64_t sequence) {
  report_silence();
  for (const Notice notice : {Notice::silent, Notice::late}) {
    std::vector<std::string> names;
    for (const auto& [about, time] : recent_notices_) {
      const auto [kind, rank, number] = about;
      const bool applies = kind == notice && (notice == Notice::silent || number == sequence);
      if (applies && transport_.awake() - time <= kMaxInquiryTime + 2 * kDuplicateWindow) names.push_back(name(rank));
    }
    if (names.empty()) continue;
    const bool one = names.size() == 1;
    if (names.size() > kMaxNamed) {
      names[kMaxNamed - 1] = fmt::format("{} more", names.size() - kMaxNamed + 1);
      names.resize(kMaxNamed);
    }
    if (notice == Notice::silent) {
      std::string unreached;
      for (const int neighbour : neighbours_.unanswering()) {
        if (unreached.empty()) unreached = describe_unreached(neighbour);
      }
      return fmt::format("{} {} not answering{}{}", fmt::join(names, ", "), one ? "is" : "are",
                         unreached.empty() ? "" : "; ", unreached);
    }
    return fmt::format("{} {} not called it", fmt::join(names, ", "), one ? "has" : "have");
  }
  return first_dead_ ? death_of(*first_dead_).what() : "";
}

std::optional<Error> Membership::interpret(int peer, const Error& error) {
  if (has_left(peer)) return std::nullopt;
  if (const std::optional<Farewell> farewell = find_farewell(error)) {
    if (const auto* failure = std::get_if<Error>(&*farewell)) return *failure;
    on_notice({Notice::departure, 0, peer, std::get<uint64_t>(*farewell)});
    return std::nullopt;
  }
  if (error.code() == ErrorCode::peer_restarted)
    return Error(error.code(), fmt::format("{} has restarted, or two processes claim that rank", name(peer)));
  return Error(error.code(), fmt::format("{} lost {}: {}", name(options_.rank), name(peer), error.what()));
}

void Membership::on_notices_failed(int peer, const Error& error) {
  const std::optional<Error> failure = interpret(peer, error);
  if (!failure) return;
  if (neighbours_.channels().refuse_newcomer(peer, to_reason(*failure))) {
    refusing_until_ = transport_.awake() + kTimeToRefuse;
    timer_.fire_by(refusing_until_);
  }
  fail(*failure);
}

// A notice tells the cause in full, where a stream's reason may be cut short, so it is given time to arrive.
void Membership::on_data_failed(int peer, const Error& error) {
  if (const std::optional<Error> failure = interpret(peer, error)) fail_after_grace(*failure, std::nullopt);
  callbacks_.on_change();
}

void Membership::on_silence(int neighbour) {
  const std::string silence = to_string(roster_.silence);
  if (const std::string unreached = describe_unreached(neighbour); !unreached.empty()) {
    on_notice({Notice::timed_out, 0, neighbour, 1}, unreached);
  } else if (neighbours_.are_all_silent()) {
    on_notice({Notice::timed_out, 0, options_.rank, 1},
              fmt::format("{} is cut off: for {} it has heard neither {} nor any other", name(options_.rank), silence,
                          name(neighbour)));
  } else {
    on_notice({Notice::timed_out, 0, neighbour, 1},
              fmt::format("{} at {} is dead or cut off: {} has not heard it for {}", name(neighbour),
                          to_string(options_.members[neighbour]), name(options_.rank), silence));
  }
}

void Membership::on_data_stalled(int peer, const std::string& cause) {
  on_notice({Notice::timed_out},
            fmt::format("{} at {} is cut off from {}, whose data has not reached it for {}: {}", name(peer),
                        to_string(options_.members[peer]), name(options_.rank), to_string(roster_.silence), cause));
  callbacks_.on_change();
}

// A stream also stays unopened while its peer has yet to make the call, but then the peer's endpoint answers. One
// behind NAT does not, until it is told to dial out.
void Membership::check_slow_peers() {
  std::set<Address> silent;
  std::erase_if(slow_peers_, [this](int peer) { return neighbours_.is_expected(peer); });
  if (slow_peers_.empty() || !has_joined()) return slow_peers_.clear();
  for (const FlowStatistics& flow : transport_.statistics().flows) {
    if (flow.activity == FlowActivity::stalled) silent.insert(flow.peer);
  }
  for (const int peer : std::exchange(slow_peers_, {})) {
    if (!silent.contains(roster_.addresses[peer])) continue;
    on_notice({Notice::unreached, 0, peer, static_cast<uint64_t>(options_.rank)});
    neighbours_.adopt(peer);
    neighbours_.expect(peer);
  }
}

void Membership::on_notice(const Header& header, std::string_view text) {
  const auto rank = static_cast<size_t>(header.rank);
  if (rank >= states_.size() || (header.notice == Notice::unreached && header.number >= states_.size()))
    return fail(Error(ErrorCode::incompatible, "the ranks disagree on the size of the group"));
  switch (header.notice) {
    case Notice::failure:
      return fail(Error(static_cast<ErrorCode>(header.code), std::string(text)));
    case Notice::timed_out:
      if (pending_failure_ || has_left(options_.rank)) return;
      flood(header, text);
      return fail_after_grace(Error(ErrorCode::peer_silent, std::string(text)),
                              header.number == 1 ? std::optional(header.rank) : std::nullopt);
    case Notice::departure:
      if (has_left(header.rank)) return;
      set_state(header.rank, RankState::left);
      neighbours_.on_departure(header.rank);
      flood(header);
      return callbacks_.on_departure(header.rank, header.number);
    case Notice::death:
      if (states_[rank] != RankState::present) return;
      if (header.rank == options_.rank) return fail(death_of(header.rank));
      set_state(header.rank, RankState::dead);
      neighbours_.on_death(header.rank);
      flood(header);
      return callbacks_.on_death(header.rank, death_of(header.rank));
    default:
      if (!is_fresh(header)) return;
      flood(header);
      return on_passing_notice(header);
  }
}

void Membership::on_passing_notice(const Header& header) {
  if (header.notice == Notice::inquiry) {
    inquiry_ends_ = transport_.awake() + kMaxInquiryTime + kDuplicateWindow;
    report_silence();
    if (callbacks_.collectives_called() <= header.number) on_notice({Notice::late, 0, options_.rank, header.number});
  } else if (header.notice == Notice::unreached && header.rank == options_.rank) {
    neighbours_.adopt(static_cast<int>(header.number));
  } else if (header.notice == Notice::who_is_stuck && callbacks_.is_stuck()) {
    on_notice({Notice::stuck, 0, options_.rank, header.number});
  } else if (header.notice == Notice::stuck && header.number == question_) {
    stuck_.insert(header.rank);
  } else if (header.notice == Notice::held && header.rank != options_.rank) {
    callbacks_.on_held_elsewhere();
  } else if (header.notice == Notice::summons) {
    callbacks_.on_summons(header.number);
  }
}

void Membership::set_state(int rank, RankState state) {
  if (std::exchange(states_[rank], state) == RankState::present) --others_present_;
  if (state == RankState::dead && !first_dead_) first_dead_ = rank;
  if (state == RankState::left && first_dead_ == rank) {
    const auto dead = std::ranges::find(states_, RankState::dead);
    first_dead_ = dead == states_.end() ? std::nullopt : std::optional(static_cast<int>(dead - states_.begin()));
  }
}

void Membership::fail_after_grace(const Error& error, std::optional<int> silent_rank) {
  if (pending_failure_ || failure_ || has_left(options_.rank)) return;
  pending_failure_ = {transport_.awake() + kGracePeriod, error};
  roster_.farewell = to_reason(error);
  timer_.fire_by(pending_failure_->first);
  callbacks_.on_grace_period(silent_rank == options_.rank ? std::nullopt : silent_rank, error);
}

void Membership::flood(const Header& header, std::string_view text) {
  if (failure_) return;
  const bool lasts =
      header.notice == Notice::failure || header.notice == Notice::departure || header.notice == Notice::death;
  neighbours_.flood(encode_message(header, std::as_bytes(std::span(text))), lasts);
}

bool Membership::is_fresh(const Header& header) {
  const Time now = transport_.awake();
  std::erase_if(recent_notices_,
                [&](const auto& entry) { return now - entry.second > kMaxInquiryTime + 2 * kDuplicateWindow; });
  const auto [entry, is_new] = recent_notices_.try_emplace({header.notice, header.rank, header.number}, now);
  if (!is_new && now - entry->second < kDuplicateWindow) return false;
  entry->second = now;
  return true;
}

void Membership::report_silence() {
  if (neighbours_.are_all_silent()) return on_notice({Notice::silent, 0, options_.rank});
  for (const int neighbour : neighbours_.unanswering()) on_notice({Notice::silent, 0, neighbour});
}

std::string Membership::describe_unreached(int neighbour) {
  Channels& channels = neighbours_.channels();
  if (channels.status(neighbour).state != StreamState::opening) return {};
  const Address& own = options_.members[options_.rank];
  const Address& peer = options_.members[neighbour];
  return fmt::format(
      "{} at {} has never answered {} at {}: {}", name(neighbour), to_string(peer), name(options_.rank), to_string(own),
      likely_cause(own, peer, channels.heard_from(neighbour), was_refused_(peer, transport_.now() - 5s)));
}

}  // namespace taketurns::collective
