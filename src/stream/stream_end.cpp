#include "stream/stream_end.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

constexpr std::string_view kTakenOver = "a later incarnation of this end has taken over";
constexpr std::string_view kPastAttempt =
    "the peer knows of a later attempt of this end. To replace that one, open the stream with a higher `attempt`";
constexpr std::string_view kUnproven =
    "another process has held this end, and may still run. To replace it, open the stream with a higher `attempt`. Or "
    "set `accepts_new_peer`, if each earlier process is dead";
static_assert(kUnproven.size() <= Reset::kMaxReason);

Fence open_fence(Context& context, const Durability* durability, const StreamOptions& options, bool is_sender) {
  Fence fence(context.platform.crypto.random_number() | 1, options, context.clock);
  if (durability != nullptr) fence.resume(durability->ledger.saved(), context.disk, options, is_sender);
  return fence;
}

}  // namespace

StreamEnd::StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role)
    : context_(context),
      name_(std::move(name)),
      seekable_(options.seekable),
      sleeps_when_idle_(options.sleeps_when_idle && !options.durable),
      timeout_(timeout_of(options)),
      heartbeat_slack_(std::chrono::milliseconds(options.slow_heartbeat ? 1400
                                                 : sleeps_when_idle_    ? 600
                                                                        : 0)),
      durability_(options.durable
                      ? std::make_unique<Durability>(context.disk, context.clock, name_, role, options,
                                                     static_cast<FolderLease::Holder&>(*this),
                                                     std::bind_front(&StreamEnd::on_written, this), timeout_)
                      : nullptr),
      fence_(open_fence(context, durability_.get(), options, role == "sender")),
      peer_role_(role == "sender" ? "receiver" : "sender"),
      watchdog_(context.clock, [this] { watch(); }),
      has_callback_(options.on_change != nullptr),
      callback_(context.clock, [this, action = std::make_shared<std::function<void()>>(options.on_change)] {
        if (observer_) observer_();
        // The copy keeps the callback alive while it destroys this stream.
        if (has_callback_) context_.call_application(*std::shared_ptr(action));
      }) {
  // A state without a name takes the first, so that a running stream can be given one.
  if (const uint64_t saved = durability_ ? ledger().saved().receiver_name : 0;
      saved != 0 && saved != fence_.receiver_name())
    refuse("its saved state is of another `receiver_name`. Give each worker a state folder of its own");
  watchdog_.set_now();
}

StreamEnd::~StreamEnd() {
  if (observer_) observer_();
}

std::optional<Reset> StreamEnd::reset_for(const Binding& binding) const {
  if (!error_ || !reason_for_peer_) return std::nullopt;
  const bool gave_up = error_->code() == ErrorCode::peer_silent || error_->code() == ErrorCode::system;
  const ErrorCode code = gave_up ? ErrorCode::aborted : error_->code();
  return Reset{binding, static_cast<uint8_t>(code), *reason_for_peer_};
}

void StreamEnd::take_attempt() {
  if (folder()) folder()->take_attempt(fence_.credentials().incarnation);
}

void StreamEnd::on_attempt_taken(uint32_t number) {
  fence_.set_attempt(number);
  on_looked();
}

std::optional<Standing> StreamEnd::standing_of(const Credentials& peer) {
  if (!folder()) return Standing::latest;
  const std::optional<Standing> standing = folder()->judge(attempt_of(peer));
  if (standing == Standing::absent) refusal_.emplace(ErrorCode::storage, std::string(kUnlistedPeer));
  if (!standing) watch_wait();
  return standing;
}

Reset StreamEnd::reset_for_replaced(const Binding& binding) {
  return {binding, static_cast<uint8_t>(ErrorCode::fenced), "a later attempt of this end has been opened"};
}

// A launcher replaces a process that is silent for so long. If it has replaced the peer too, nobody else would say so.
void StreamEnd::note_presence() {
  if (fence_.safeguard() != Safeguard::counts) return;
  const Duration absence = durability_->lease.take_absence();
  if (absence <= std::max(timeout_, kSuccessorsWait)) return;
  fail(ErrorCode::fenced, fmt::format("this process was frozen for {}, which is longer than the stream's timeout, so a "
                                      "later attempt may have taken over. Open the stream again if none has",
                                      to_string(absence)));
}

void StreamEnd::notify() {
  if (has_callback_ || observer_) callback_.set_now();
}

StreamStatus StreamEnd::describe() const {
  if (is_over()) return {name_, state_, peer(), error_};
  return {name_, state_, peer(), error_, stall_cause(), waiting(), peer_waiting_};
}

PeerDetails StreamEnd::details() const {
  return {.peer_heard = peer_heard_,
          .is_telling_peer = telling_until_.has_value(),
          .crc_bytes = durability_ ? ledger().crc_bytes : 0};
}

void StreamEnd::mark_finished() {
  if (!is_over()) enter(StreamState::finished);
}

void StreamEnd::start_telling(Duration limit) {
  telling_until_ = context_.clock.awake() + limit;
  watchdog_.set_by(context_.clock.now() + limit);
}

void StreamEnd::stop_telling() {
  if (std::exchange(telling_until_, std::nullopt)) notify();
}

void StreamEnd::fail(ErrorCode code, std::string_view cause) {
  if (is_over()) return;
  // A durable stream does not report these errors to its peer, which treats them as a crash and waits for a restart.
  const bool local = code == ErrorCode::peer_silent || code == ErrorCode::fenced || code == ErrorCode::storage ||
                     code == ErrorCode::system;
  if (durability_ ? !local : code != ErrorCode::peer_restarted) reason_for_peer_ = cause.substr(0, Reset::kMaxReason);
  enter_failure(code, cause);
}

void StreamEnd::fail_alone(ErrorCode code, std::string_view cause) {
  if (!is_over()) enter_failure(code, cause);
}

void StreamEnd::fail(const Reset& reset) {
  fail_alone(static_cast<ErrorCode>(reset.code), fmt::format("the {} says: {}", peer_role_, reset.reason));
}

void StreamEnd::fail_with_endpoint(const Error& cause) noexcept {
  try {
    fail(cause.code(), cause.what());
  } catch (...) {  // Copying an error needs no memory.
    if (!error_) error_ = cause;
    despite_exceptions([this] { enter(StreamState::failed); });
    despite_exceptions([this] { on_failed(); });
  }
  if (observer_) observer_();  // The observer is called directly, since timers may never run again.
}

Fence::Verdict StreamEnd::admit_peer(const Credentials& peer, uint64_t floor) {
  const Fence::Verdict verdict = fence_.admit(peer, floor);
  if (verdict == Fence::Verdict::superseded) fail_as_superseded();
  if (verdict == Fence::Verdict::past_attempt) fail(ErrorCode::fenced, kPastAttempt);
  if (verdict == Fence::Verdict::unproven) fail(ErrorCode::fenced, kUnproven);
  return verdict;
}

std::optional<Reset> StreamEnd::reset_for(const Binding& binding, Fence::Verdict verdict) {
  constexpr auto kCode = static_cast<uint8_t>(ErrorCode::fenced);
  if (verdict == Fence::Verdict::peer_is_past_attempt) return Reset{binding, kCode, kPastAttempt};
  if (verdict == Fence::Verdict::peer_is_unproven) return Reset{binding, kCode, kUnproven};
  return std::nullopt;
}

void StreamEnd::fail_as_superseded() { fail(ErrorCode::fenced, kTakenOver); }

void StreamEnd::throw_if_failed() const {
  if (error_) throw Error(*error_);
}

void StreamEnd::refuse(std::string_view cause) const {
  throw Error(ErrorCode::invalid_argument, fmt::format("stream \"{}\": {}", name_, cause));
}

void StreamEnd::save(const Cursor& place, bool finished) {
  const bool was_writing = ledger().is_writing();
  ledger().save(place, finished, fence_);
  time_write(was_writing);
}

void StreamEnd::save_holder() {
  const bool was_writing = ledger().is_writing();
  ledger().save_holder(fence_);
  time_write(was_writing);
}

void StreamEnd::time_write(bool was_writing) {
  if (was_writing || !ledger().is_writing()) return;
  durability_->write_began = context_.clock.awake();
  watch_wait();
}

void StreamEnd::on_written(const std::optional<Error>& error) {
  if (error) return fail(error->code(), error->what());
  durability_->write_began = context_.clock.awake();  // This times the next write, if one was queued.
  if (state_ != StreamState::failed) on_saved();
  notify();
}

void StreamEnd::enter(StreamState state) {
  const StreamState earlier = std::exchange(state_, state);
  if (earlier == state) return;
  if (is_over()) end_rest();
  record_change(earlier);
  notify();
}

void StreamEnd::record_change(StreamState earlier) const {
  const auto record = [&](LogLevel level, const auto& describe) {
    context_.events.record(level, EventKind::stream, peer(), describe);
  };
  if (state_ == StreamState::failed) {
    // Applications abort streams on purpose, and closing one before its end does so too.
    record(error_->code() == ErrorCode::aborted ? LogLevel::info : LogLevel::warning,
           [&] { return fmt::format("failed with {}: {}", to_string(error_->code()), error_->what()); });
  } else if (state_ == StreamState::stalled) {
    record(LogLevel::info, [&] { return fmt::format("stream \"{}\" has stalled: {}", name_, stall_cause()); });
  } else if (earlier == StreamState::stalled) {
    record(LogLevel::info, [&] { return fmt::format("stream \"{}\" is {} after a stall", name_, to_string(state_)); });
  }
}

void StreamEnd::enter_failure(ErrorCode code, std::string_view cause) {
  const std::string name = describe_peer();
  const std::string whom = name.empty() ? "" : fmt::format(", {} {}", peer_role_, name);
  error_.emplace(code, fmt::format("stream \"{}\"{}: {}", name_, whom, cause));
  enter(StreamState::failed);
  // A peer that has been silent for the timeout gets only a moment more, since a later one must not be failed for it.
  if (reason_for_peer_) start_telling(has_lasting_failure() ? timeout_ : kStallAfter);
  on_failed();
}

}  // namespace taketurns
