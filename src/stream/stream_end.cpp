#include "stream/stream_end.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

constexpr std::string_view kTakenOver =
    "a later incarnation of this end has taken over. To replace that one, reopen the stream";
constexpr std::string_view kPastAttempt =
    "the peer knows of a later attempt of this end. To replace that one, open the stream with a higher `attempt`";
constexpr std::string_view kLapse =
    "this end was frozen while its peer was away, so a successor may have taken over. If it has none, reopen the "
    "stream";

// All of an endpoint's streams together confirm their silent holders at most once in this time, on average.
constexpr Duration kConfirmationSpacing = std::chrono::milliseconds(5);

// Checks the options, and returns the disk that they call for.
Disk* disk_for(Context& context, const std::string& name, const StreamOptions& options) {
  const auto require = [&](bool condition, std::string_view cause) {
    if (!condition) throw Error(ErrorCode::invalid_argument, fmt::format("cannot open stream \"{}\": {}", name, cause));
  };
  require(!name.empty() && name.size() <= kMaxStreamNameLength,
          fmt::format("a name has 1 to {} bytes", kMaxStreamNameLength));
  require(options.timeout > Duration{}, "the timeout must be positive");
  require(options.durable || !(options.resume_from || options.seekable), "only a durable stream can resume or seek");
  require(options.durable || (options.attempt == 0 && options.peer_attempt == 0), "only a durable stream has attempts");
  require(is_possible(options.resume_from.value_or(Cursor{})), "no stream can have reached the cursor to resume from");
  require(!options.durable || context.platform.disk != nullptr, "a durable stream needs a state folder");
  return options.durable ? &context.disk : nullptr;
}

Credentials new_incarnation(Context& context, const SavedState& saved, const StreamOptions& options) {
  Credentials own{.highest_epoch = saved.highest_epoch, .peer_epoch = saved.peer_epoch};
  context.platform.crypto.randomize(std::as_writable_bytes(std::span(&own.incarnation, 1)));
  own.incarnation |= 1;
  own.identity = saved.identity != 0 || !options.durable ? saved.identity : own.incarnation;
  own.peer_identity = saved.peer.identity;
  own.predecessor = saved.issuer;
  own.earlier_predecessor = saved.earlier_issuer;
  own.may_have_rival = options.attempt > 0 || (saved.lock != 0 && saved.lock != context.disk.lock());
  own.attempt = options.attempt;
  own.peer_attempt = options.peer_attempt;
  return own;
}

}  // namespace

StreamEnd::StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role)
    : context_(context),
      name_(std::move(name)),
      durable_(options.durable),
      seekable_(options.seekable),
      sleeps_when_idle_(options.sleeps_when_idle && !durable_),
      timeout_(timeout_of(options)),
      heartbeat_slack_(std::chrono::milliseconds(options.slow_heartbeat ? 1400
                                                 : sleeps_when_idle_    ? 600
                                                                        : 0)),
      ledger_(
          disk_for(context, name_, options), name_, role, options.resume_from,
          [this](const std::optional<Error>& error) { on_written(error); }, timeout_),
      fence_(new_incarnation(context, ledger_.saved(), options), ledger_.saved().holder, context.clock,
             durable_ ? &context.disk : nullptr, timeout_, options.accepts_new_peer),
      peer_role_(role == "sender" ? "receiver" : "sender"),
      watchdog_(context.clock, [this] { watch(); }),
      has_callback_(options.on_change != nullptr),
      callback_(context.clock, [this, action = std::make_shared<std::function<void()>>(options.on_change)] {
        if (observer_) observer_();
        // The copy keeps the callback alive while it destroys this stream.
        if (has_callback_) context_.call_application(*std::shared_ptr(action));
      }) {
  if (ledger_.saved().peer_epoch == 0 && options.resume_from.value_or(Cursor{}).messages > 0) fence_.presume_holder();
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

void StreamEnd::notify() {
  if (has_callback_ || observer_) callback_.set_now();
}

StreamStatus StreamEnd::describe() const {
  if (is_over()) return {name_, state_, peer(), error_};
  return {name_, state_, peer(), error_, stall_cause(), waiting(), peer_waiting_};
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
  if (durable_ ? !local : code != ErrorCode::peer_restarted) reason_for_peer_ = cause.substr(0, Reset::kMaxReason);
  enter_failure(code, cause);
}

void StreamEnd::fail_alone(ErrorCode code, std::string_view cause) {
  if (!is_over()) enter_failure(code, cause);
}

void StreamEnd::fail(const Reset& reset) {
  may_have_no_successor_ |= reset.may_have_no_successor && !is_over();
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

Fence::Verdict StreamEnd::admit_peer(const Credentials& peer, std::optional<Time> made_after, uint64_t floor) {
  const Fence::Verdict verdict = fence_.admit(peer, made_after, floor);
  if (verdict == Fence::Verdict::superseded) fail_as_superseded();
  if (verdict == Fence::Verdict::past_attempt) fail(ErrorCode::fenced, kPastAttempt);
  if (!is_over() && (verdict == Fence::Verdict::lapsed || verdict == Fence::Verdict::forgotten)) {
    may_have_no_successor_ = true;
    fail(ErrorCode::fenced, verdict == Fence::Verdict::lapsed ? std::string(kLapse) : describe_new_peer());
  }
  return verdict;
}

std::optional<Reset> StreamEnd::reset_for(const Binding& binding, Fence::Verdict verdict) {
  constexpr auto kCode = static_cast<uint8_t>(ErrorCode::fenced);
  switch (verdict) {
    case Fence::Verdict::peer_is_superseded:
      return Reset{binding, kCode, kTakenOver};
    case Fence::Verdict::peer_is_past_attempt:
      return Reset{binding, kCode, kPastAttempt};
    case Fence::Verdict::peer_may_be_older:
      return Reset{binding, kCode,
                   "another process has held this end, and may be the later one. If it is not, reopen the stream",
                   true};
    case Fence::Verdict::peer_has_lapsed:
      return Reset{binding, kCode, kLapse, true};
    case Fence::Verdict::successor_has_lapsed:
      return Reset{binding, kCode, "this end was forgotten, and an older one was served. To go on, reopen the stream",
                   true};
    default:
      return std::nullopt;
  }
}

std::string StreamEnd::describe_new_peer() const {
  return fmt::format(
      "the {}'s state does not name this {}. It is another worker, or may have forgotten a successor. To go on with "
      "it, reopen the stream",
      peer_role_, peer_role_ == "sender" ? "receiver" : "sender");
}

void StreamEnd::fail_as_superseded() { fail(ErrorCode::fenced, kTakenOver); }

void StreamEnd::throw_if_failed() const {
  if (error_) throw Error(*error_);
}

void StreamEnd::refuse(std::string_view cause) const {
  throw Error(ErrorCode::invalid_argument, fmt::format("stream \"{}\": {}", name_, cause));
}

void StreamEnd::save(const Cursor& place, bool finished) {
  const bool was_writing = ledger_.is_writing();
  ledger_.save(place, finished, fence_);
  time_write(was_writing);
}

// A silent holder may be frozen. These saves let this end vouch for it even after a quick restart.
void StreamEnd::confirm_holder() {
  const auto streams = std::ssize(context_.inboxes) + std::ssize(context_.outboxes);
  const Duration interval = std::max(kStallAfter / 2, kConfirmationSpacing * streams);
  if (!ledger_.wanted().cursor.ended && fence_.confirm_holder(interval)) save_holder();
}

void StreamEnd::save_holder() {
  const bool was_writing = ledger_.is_writing();
  ledger_.save_holder(fence_);
  time_write(was_writing);
}

void StreamEnd::time_write(bool was_writing) {
  if (was_writing || !ledger_.is_writing()) return;
  write_began_ = context_.clock.awake();
  watch_wait();
}

void StreamEnd::on_written(const std::optional<Error>& error) {
  if (error) return fail(ErrorCode::storage, error->what());
  write_began_ = context_.clock.awake();  // This times the next write, if one was queued.
  if (state_ != StreamState::failed) on_saved();
  notify();
}

void StreamEnd::enter(StreamState state) {
  const StreamState earlier = std::exchange(state_, state);
  if (earlier == state) return;
  if (is_over()) end_rest();
  if (state == StreamState::finished) fence_.retire();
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
