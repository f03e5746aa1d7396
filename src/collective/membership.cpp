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

/// A peer has been silent for about this long when its stream stalls.
constexpr Duration kSilenceBeforeStall = 800ms;
constexpr Duration kMaxInquiryTime = 2s;
/// A notice that comes again within this time is a duplicate, and is not flooded again.
constexpr Duration kDuplicateWindow = 1s;
/// A refusal is read within this time of being sent.
constexpr Duration kRefusalDelay = 100ms;
constexpr Duration kRefusalCheck = 50ms;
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
      channels_(transport_, {.name = options.name + "/notices",
                             .rank = options.rank,
                             .members = options.members,
                             .urgent = true,
                             .on_change = [this](int peer) { on_change(peer); },
                             .watches_peers = true}),
      timer_(transport_,
             [this] {
               check_silence();
               callbacks_.on_change();
             }),
      states_(options.members.size()) {
  set_timeout(options.timeout);
  const auto size = static_cast<int>(options.members.size());
  for (int distance = 1; distance < size; distance *= 2) {
    silent_since_[(options.rank + distance) % size];
    silent_since_[(options.rank + size - distance) % size];
  }
  for (const auto& [neighbour, since] : silent_since_) channels_.open(neighbour);
  for (int rank = 0; options.all_listening && rank < size; ++rank) expect(rank);
}

Membership::~Membership() {
  if (!failure_ && !has_left(options_.rank)) return;
  despite_exceptions([this] { channels_.abort_all(to_reason(failure_ ? Farewell(*failure_) : left_after_)); });
}

std::string Membership::name(int rank) const {
  return fmt::format("rank {}", options_.job_ranks.empty() ? rank : options_.job_ranks[rank]);
}

Error Membership::death_of(int rank) const {
  const Address& address = options_.members[rank];
  const bool may_be_elsewhere = is_loopback(address) && !joined_;
  return {
      ErrorCode::peer_silent,
      fmt::format(
          "{} at {} is dead or cut off: it is silent, and its port is closed{}", name(rank), to_string(address),
          may_be_elsewhere ? "; or it is on another machine or container, which a loopback address cannot reach" : "")};
}

bool Membership::is_alone() const {
  for (int rank = 0; rank < std::ssize(states_); ++rank) {
    if (rank != options_.rank && states_[rank] == RankState::present) return false;
  }
  return true;
}

Duration Membership::inquiry_lead(Duration timeout) { return std::min(timeout / 4, kMaxInquiryTime); }

void Membership::expect(int rank) {
  if (silent_since_.contains(rank) && listening_since_.try_emplace(rank, transport_.now()).second) watch(rank);
}

void Membership::on_joined() {
  joined_ = true;
  for (const auto& [neighbour, since] : silent_since_) expect(neighbour);
}

void Membership::set_timeout(Duration timeout) {
  silence_ = std::min(options_.silence, timeout - inquiry_lead(timeout) / 2);
}

void Membership::fail(const Error& error) {
  if (failure_ || has_left(options_.rank)) return;
  flood({Notice::failure, static_cast<uint16_t>(error.code())}, error.what());
  failure_ = error;
  callbacks_.on_failure(error);
}

void Membership::leave(uint64_t collectives) {
  states_[options_.rank] = RankState::left;
  left_after_ = collectives;
  flood({Notice::departure, 0, options_.rank, collectives});
}

void Membership::inquire(uint64_t sequence) { on_notice({Notice::inquiry, 0, 0, sequence}, {}); }

std::string Membership::findings(uint64_t sequence) {
  report_silence();
  for (const Notice notice : {Notice::silent, Notice::late}) {
    std::vector<std::string> names;
    for (const auto& [about, time] : recent_notices_) {
      const auto [kind, rank, number] = about;
      const bool applies = kind == notice && (notice == Notice::silent || number == sequence);
      if (applies && transport_.now() - time <= kMaxInquiryTime + 2 * kDuplicateWindow) names.push_back(name(rank));
    }
    if (names.empty()) continue;
    const bool one = names.size() == 1;
    if (names.size() > kMaxNamed) {
      names[kMaxNamed - 1] = fmt::format("{} more", names.size() - kMaxNamed + 1);
      names.resize(kMaxNamed);
    }
    if (notice == Notice::silent) {
      std::string unreached;
      for (auto entry = silent_since_.begin(); entry != silent_since_.end() && unreached.empty(); ++entry)
        unreached = describe_unreached(entry->first);
      return fmt::format("{} {} not answering{}{}", fmt::join(names, ", "), one ? "is" : "are",
                         unreached.empty() ? "" : "; ", unreached);
    }
    return fmt::format("{} {} not called it", fmt::join(names, ", "), one ? "has" : "have");
  }
  return {};
}

void Membership::on_change(int peer) {
  try {
    while (const std::optional<Message> message = channels_.receive(peer)) {
      Input body = message->payload.bytes;
      const auto header = take_header<Header>(body);
      on_notice(header, {reinterpret_cast<const char*>(body.data()), body.size()});
    }
    channels_.commit(peer);
  } catch (const Error& error) {
    fail(error);
  }
  watch(peer);
  check_stream(peer);
  callbacks_.on_change();
}

void Membership::check_stream(int peer) {
  const std::optional<Error> error = channels_.status(peer).error;
  if (!error || has_left(peer)) return;
  if (const std::optional<Farewell> farewell = find_farewell(*error)) {
    if (const auto* failure = std::get_if<Error>(&*farewell)) return fail(*failure);
    return on_notice({Notice::departure, 0, peer, std::get<uint64_t>(*farewell)}, {});
  }
  if (error->code() != ErrorCode::peer_restarted)
    return fail(Error(error->code(), fmt::format("{} lost {}: {}", name(options_.rank), name(peer), error->what())));
  const std::string cause = fmt::format("{} has restarted, or two processes claim that rank", name(peer));
  if (channels_.refuse_newcomer(peer, cause)) {
    refusing_until_ = transport_.now() + kTimeToRefuse;
    timer_.fire_by(refusing_until_);
  }
  fail(Error(ErrorCode::peer_restarted, cause));
}

void Membership::watch(int neighbour) {
  const StreamState state = channels_.status(neighbour).state;
  const bool stalled = state == StreamState::stalled;
  if (state != StreamState::opening || channels_.heard_from(neighbour))
    listening_since_.try_emplace(neighbour, transport_.now());
  std::optional<Time>& since = silent_since_[neighbour];
  if (has_left(neighbour) || !(stalled || (state == StreamState::opening && listening_since_.contains(neighbour)))) {
    if (std::exchange(since, std::nullopt)) self_probe_.reset();
  } else if (!since) {
    since = transport_.now() - (stalled ? kSilenceBeforeStall : 0s);
    timer_.fire_by(transport_.now());
    if (transport_.now() < inquiry_ends_) report_silence();
  }
}

void Membership::on_notice(const Header& header, std::string_view text) {
  if (header.rank < 0 || static_cast<size_t>(header.rank) >= states_.size()) {
    throw Error(ErrorCode::incompatible, "the ranks disagree on the size of the group");
  }
  if (header.notice == Notice::failure) return fail(Error(static_cast<ErrorCode>(header.code), std::string(text)));
  if (header.notice == Notice::timed_out) {
    if (pending_failure_ || failure_) return;
    pending_failure_ = {transport_.now() + kGracePeriod, Error(ErrorCode::peer_silent, std::string(text))};
    timer_.fire_by(pending_failure_->first);
    flood(header, text);
    return callbacks_.on_grace_period();
  }
  if (header.notice == Notice::departure) {
    if (has_left(header.rank)) return;
    states_[header.rank] = RankState::left;
    channels_.close(header.rank);
    flood(header);
    return callbacks_.on_departure(header.rank, header.number);
  }
  if (header.notice == Notice::death) {
    if (states_[header.rank] != RankState::present) return;
    states_[header.rank] = RankState::dead;
    flood(header);
    return callbacks_.on_death(header.rank, death_of(header.rank));
  }
  if (!is_fresh(header)) return;
  flood(header);
  if (header.notice != Notice::inquiry) return;
  inquiry_ends_ = transport_.now() + kMaxInquiryTime + kDuplicateWindow;
  report_silence();
  if (callbacks_.collectives_called() <= header.number) on_notice({Notice::late, 0, options_.rank, header.number}, {});
}

void Membership::flood(const Header& header, std::string_view text) {
  if (failure_) return;
  const Payload message = encode_message(header, std::as_bytes(std::span(text)));
  for (const auto& [neighbour, since] : silent_since_) channels_.send(neighbour, message);
}

bool Membership::is_fresh(const Header& header) {
  const Time now = transport_.now();
  std::erase_if(recent_notices_,
                [&](const auto& entry) { return now - entry.second > kMaxInquiryTime + 2 * kDuplicateWindow; });
  const auto [entry, is_new] = recent_notices_.try_emplace({header.notice, header.rank, header.number}, now);
  if (!is_new && now - entry->second < kDuplicateWindow) return false;
  entry->second = now;
  return true;
}

/// A rank that hears none of several neighbours is itself the likely cause, and may still be heard.
bool Membership::is_cut_off() const {
  return silent_since_.size() > 1 && std::all_of(silent_since_.begin(), silent_since_.end(),
                                                 [](const auto& entry) { return entry.second.has_value(); });
}

void Membership::report_silence() {
  if (is_cut_off()) return on_notice({Notice::silent, 0, options_.rank}, {});
  for (const auto& [neighbour, since] : silent_since_) {
    if (has_left(neighbour)) continue;
    if (since || channels_.status(neighbour).state == StreamState::opening)
      on_notice({Notice::silent, 0, neighbour}, {});
  }
}

bool Membership::was_refused(int neighbour, Time since) const {
  return was_refused_(options_.members[neighbour], since);
}

std::string Membership::describe_unreached(int neighbour) {
  if (has_left(neighbour) || channels_.status(neighbour).state != StreamState::opening) return {};
  const Address& own = options_.members[options_.rank];
  const Address& peer = options_.members[neighbour];
  return fmt::format(
      "{} at {} has never answered {} at {}: {}", name(neighbour), to_string(peer), name(options_.rank), to_string(own),
      likely_cause(own, peer, channels_.heard_from(neighbour), was_refused(neighbour, transport_.now() - 5s)));
}

// A firewall on this host that rejects the job's packets would reject those to this rank's own port too.
bool Membership::may_be_own_firewall(Time since) {
  const Address& own = options_.members[options_.rank];
  if (!self_probe_) {
    self_probe_ = transport_.open_sender(own, fmt::format("{}/probe/{}", options_.name, options_.rank),
                                         {{.timeout = kForever}, true});
    self_probe_began_ = transport_.now();
  }
  return transport_.now() < self_probe_began_ + kRefusalCheck || was_refused_(own, since);
}

// A refusal can be forged, come from a firewall, or date from before the neighbour opened its port. So it counts only
// if it came after that, in a silence that has lasted, and if the neighbour sends nothing either.
void Membership::check_refusal(int neighbour, Time silent_since) {
  if (has_died(neighbour) || failure_ || !options_.trust_closed_ports) return;
  const Time since = std::max(silent_since, listening_since_.at(neighbour) + kRefusalDelay);
  if (transport_.now() >= silent_since + kSilenceBeforeStall && was_refused(neighbour, since) &&
      !channels_.is_deaf(neighbour) && !may_be_own_firewall(since)) {
    self_probe_.reset();
    return on_notice({Notice::death, 0, neighbour}, {});
  }
  timer_.fire_by(transport_.now() + kRefusalCheck);
}

void Membership::check_silence() {
  if (pending_failure_ && transport_.now() >= pending_failure_->first) return fail(pending_failure_->second);
  if (pending_failure_) return timer_.fire_by(pending_failure_->first);
  for (const auto& [neighbour, since] : silent_since_) {
    if (!since || has_left(neighbour)) continue;
    if (transport_.now() < *since + silence_) {
      timer_.fire_by(*since + silence_);
      check_refusal(neighbour, *since);
    } else if (const std::string unreached = describe_unreached(neighbour); !unreached.empty()) {
      on_notice({Notice::timed_out}, unreached);
    } else if (is_cut_off()) {
      on_notice({Notice::timed_out}, fmt::format("{} is cut off: for {} it has heard neither {} nor any other",
                                                 name(options_.rank), to_string(silence_), name(neighbour)));
    } else {
      on_notice({Notice::timed_out},
                fmt::format("{} at {} is dead or cut off: {} has not heard it for {}", name(neighbour),
                            to_string(options_.members[neighbour]), name(options_.rank), to_string(silence_)));
    }
  }
}

}  // namespace taketurns::collective
