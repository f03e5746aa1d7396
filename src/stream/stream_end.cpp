#include "stream/stream_end.h"

#include <fmt/format.h>

#include <cassert>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

// How often a waiting end checks whether its wait has become a stall.
constexpr Duration kWaitCheckInterval = std::chrono::milliseconds(100);

constexpr Duration kLongestWaitAlone = std::chrono::seconds(10);

constexpr std::string_view kLapse =
    "was frozen while its peer was away, so a successor may have taken over. If it has none, reopen the stream";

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
  require(is_possible(options.resume_from.value_or(Cursor{})), "no stream can have reached the cursor to resume from");
  require(!options.durable || context.platform.disk != nullptr, "a durable stream needs a state folder");
  return options.durable ? &context.disk : nullptr;
}

std::string_view cause_of(Impasse::Kind kind) {
  switch (kind) {
    case Impasse::Kind::no_commit:
      return "the sender waits for a commit, and the receiver waits for another message before it commits";
    case Impasse::Kind::all_are_sending:
      return "the applications wait for each other in a send or a flush, so none of them receives";
    case Impasse::Kind::deadlock:
      return "the sender waits for the receiver to receive or commit, but that is blocked on another stream, and in "
             "the end waits for this sender";
    default:
      return "the sender has yet to catch up with the receiver, or to answer a request to seek";
  }
}

Credentials new_incarnation(Crypto& crypto, const SavedState& saved, bool durable) {
  Credentials own{.highest_epoch = saved.highest_epoch, .peer_epoch = saved.peer_epoch};
  crypto.randomize(std::as_writable_bytes(std::span(&own.incarnation, 1)));
  own.incarnation |= 1;
  own.identity = saved.identity != 0 || !durable ? saved.identity : own.incarnation;
  own.peer_identity = saved.peer.identity;
  own.predecessor = saved.issuer;
  return own;
}

}  // namespace

StreamEnd::StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role)
    : context_(context),
      name_(std::move(name)),
      durable_(options.durable),
      seekable_(options.seekable),
      timeout_(timeout_of(options)),
      heartbeat_slack_(std::chrono::milliseconds(options.slow_heartbeat ? 1400 : 0)),
      file_(
          disk_for(context, name_, options), CursorFile::name_for(name_, role),
          [this](const std::optional<Error>& error) { on_written(error); }, timeout_),
      resumed_(name_, options.resume_from, file_),
      fence_(new_incarnation(context.platform.crypto, file_.saved(), durable_), file_.saved().holder, context.clock,
             durable_ ? &context.disk : nullptr, timeout_),
      known_peer_(file_.saved().peer),
      is_in_doubt_(file_.saved().is_in_doubt),
      peer_role_(role == "sender" ? "receiver" : "sender"),
      last_heard_(context.clock.awake()),
      watchdog_(context.clock, [this] { watch(); }),
      has_callback_(options.on_change != nullptr),
      callback_(context.clock, [this, action = std::make_shared<std::function<void()>>(options.on_change)] {
        if (observer_) observer_();
        // The copy keeps the callback alive while it destroys this stream.
        if (has_callback_) context_.call_application(*std::shared_ptr(action));
      }) {
  watchdog_.set_now();
}

StreamEnd::~StreamEnd() {
  if (rest_) rest_->session->remove(rest_->place);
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

Waiting StreamEnd::waiting() const {
  if (is_over()) return {};
  if (file_.is_writing() || reported_disk_wait_ > Duration{}) return {Waiting::For::disk, own_disk_wait()};
  const Waiting::For what = obstacle();
  return {what, what == Waiting::For::nothing ? Duration{} : context_.clock.awake() - last_progress_};
}

void StreamEnd::note_disk_wait(Duration time) {
  reported_disk_wait_ = time;
  if (time > Duration{}) watchdog_.set_now();
}

void StreamEnd::watch_wait() { watchdog_.set_by(context_.clock.now() + kWaitCheckInterval); }

void StreamEnd::note_peer_waiting(const Waiting& waiting) {
  peer_waiting_ = waiting;
  peer_waiting_heard_ = context_.clock.awake();
  if (is_obstructed()) watchdog_.set_now();
}

void StreamEnd::on_opening_heartbeat(const Waiting& waiting) {
  last_heard_ = context_.clock.awake();
  peer_heard_ = true;
  refusal_.reset();
  note_peer_waiting(waiting);
}

void StreamEnd::on_heartbeat(const Waiting& waiting, Duration unheard) {
  on_opening_heartbeat(waiting);
  peer_deaf_since_.reset();
  last_served_ = last_heard_ -= unheard;
  const Duration time_left = kStallAfter + heartbeat_slack_ - unheard;
  if (state_ == StreamState::flowing && !rest_) watchdog_.set_by(context_.clock.now() + time_left);
  if (time_left <= Duration{}) return;
  if (state_ != StreamState::opening && (state_ != StreamState::stalled || is_obstructed())) return;
  enter(StreamState::flowing);
  watchdog_.set_now();
}

// This end noticed the silence later than the peer did, so it stalls after half the usual time, together with the peer.
void StreamEnd::on_deaf_heartbeat(const Waiting& waiting) {
  note_peer_waiting(waiting);
  if (rest_) return;  // Its session is judged instead, and nothing would end this stream's own stall.
  if (!peer_deaf_since_) peer_deaf_since_ = context_.clock.awake();
  const bool lasting = context_.clock.awake() - *peer_deaf_since_ >= kStallAfter / 2;
  if (lasting && state_ == StreamState::flowing) enter(StreamState::stalled);
}

void StreamEnd::rest(SessionWatch& session, Duration length) {
  assert(!rest_ || rest_->session == &session);
  rest_ = {&session, rest_ ? rest_->place : session.add(*this), context_.clock.awake(), length};
  watchdog_.set_by(context_.clock.now() + length);
}

void StreamEnd::end_rest() {
  if (!rest_) return;
  last_served_ = last_heard_ = std::max(last_heard_, last_vouched_for());
  rest_->session->remove(rest_->place);
  rest_.reset();
  watchdog_.set_now();
}

Duration StreamEnd::rest_left() const {
  return rest_ ? std::max(rest_->end() - context_.clock.awake(), Duration{}) : Duration{};
}

Time StreamEnd::last_vouched_for() const {
  return rest_ ? std::min(rest_->session->last_heard(), rest_->end()) : last_heard_;
}

// Setting a timer for each of thousands of streams would take so long that the peer found this end silent in turn.
void StreamEnd::on_session_changed() {
  const Duration time_left = kStallAfter + heartbeat_slack_ - silence();
  if (time_left <= Duration{}) return enter(StreamState::stalled);
  if (rest_->session->is_silent()) return watchdog_.set_by(context_.clock.now() + time_left);
  if (!is_obstructed()) enter(StreamState::flowing);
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
  const Fence::Verdict verdict =
      fence_.admit(peer, made_after, floor, rest_ ? silence() : context_.clock.awake() - last_served_);
  if (verdict == Fence::Verdict::superseded) fail_as_superseded();
  if (verdict == Fence::Verdict::lapsed) fail(ErrorCode::fenced, fmt::format("this end {}", kLapse));
  return verdict;
}

std::string StreamEnd::reason_to_fence(Fence::Verdict verdict) const {
  if (verdict == Fence::Verdict::peer_is_superseded) return fmt::format("a later {} has taken over", peer_role_);
  return verdict == Fence::Verdict::peer_has_lapsed ? fmt::format("the {} {}", peer_role_, kLapse) : "";
}

void StreamEnd::fail_as_superseded() { fail(ErrorCode::fenced, "a later incarnation of this end has taken over"); }

void StreamEnd::throw_if_failed() const {
  if (error_) throw Error(*error_);
}

void StreamEnd::refuse(std::string_view cause) const {
  throw Error(ErrorCode::invalid_argument, fmt::format("stream \"{}\": {}", name_, cause));
}

void StreamEnd::save(const Cursor& place, bool finished) {
  const Credentials& own = fence_.credentials();
  write({place, own.highest_epoch, own.peer_epoch, finished, own.identity, known_peer_, is_in_doubt_, fence_.holder(),
         first_addresses_, place.bytes < former_bytes_ ? former_bytes_ : 0, crc_bytes_, issuer_});
}

// A silent holder may be frozen. These saves let this end vouch for it even after a quick restart.
void StreamEnd::confirm_holder() {
  const auto streams = std::ssize(context_.inboxes) + std::ssize(context_.outboxes);
  const Duration interval = std::max(kStallAfter / 2, kConfirmationSpacing * streams);
  if (!file_.wanted().cursor.ended && fence_.confirm_holder(interval)) save_holder();
}

void StreamEnd::save_holder() {
  SavedState state = file_.wanted();
  state.holder = fence_.holder();
  write(state);
}

void StreamEnd::write(const SavedState& state) {
  const bool was_writing = file_.is_writing();
  file_.save(state);
  if (was_writing || !file_.is_writing()) return;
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

Duration StreamEnd::own_disk_wait() const {
  return std::max(reported_disk_wait_, file_.is_writing() ? context_.disk.stuck_for(write_began_) : Duration{});
}

// A peer that times out on its disk stops reporting, so a wait that had become a stall is assumed to continue.
Duration StreamEnd::peer_disk_wait() const {
  if (peer_waiting_.what != Waiting::For::disk || peer_waiting_.time < kStallAfter) return {};
  return peer_waiting_.time + (context_.clock.awake() - peer_waiting_heard_);
}

bool StreamEnd::is_obstructed() const {
  return std::max({own_disk_wait(), peer_disk_wait(), impasse().time}) >= kStallAfter;
}

std::string StreamEnd::stall_cause() const {
  if (own_disk_wait() >= kStallAfter) return "this end's disk does not answer";
  if (peer_disk_wait() >= kStallAfter) return fmt::format("the {}'s disk does not answer", peer_role_);
  if (state_ != StreamState::stalled) return {};
  if (silence() < kStallAfter && fence_.awaits_expiry())
    return fmt::format("a new {} waits for the last one's lease to expire", peer_role_);
  if (silence() < kStallAfter && impasse().time >= kStallAfter) return std::string(cause_of(impasse().kind));
  return is_blocked() ? "the data does not reach the receiver" : fmt::format("the {} is silent", peer_role_);
}

void StreamEnd::watch() {
  fail_at_timeout();
  if (telling_until_ && context_.clock.awake() >= *telling_until_) stop_telling();
  if (telling_until_) watchdog_.set(context_.clock.now() + (*telling_until_ - context_.clock.awake()));
  if (is_over()) return;
  const Duration silent = silence();
  fence_.freezes().note();
  if (durable_ && silent >= kStallAfter + heartbeat_slack_) confirm_holder();
  on_watched(timeout_ - silent);
  const bool obstructed = is_obstructed();
  if (std::exchange(was_obstructed_, obstructed) != obstructed) notify();
  const Duration stall_after = kStallAfter + heartbeat_slack_;
  if (state_ == StreamState::flowing && (silent >= stall_after || obstructed)) enter(StreamState::stalled);
  const Duration next = state_ == StreamState::flowing ? std::min(stall_after, timeout_) : timeout_;
  // Waking often lets the clock measure a pause of this process closely.
  Duration sleep = std::min({next - silent, stall_after, timeout_ / 4});
  if (rest_ && !rest_->session->is_silent()) {
    sleep = std::max(sleep, rest_left());
  } else if (rest_ && state_ == StreamState::stalled) {
    sleep = std::min(timeout_ - silent, rest_->length);
  }
  watchdog_.set(context_.clock.now() + sleep);
  // No heartbeats wake this end now, and its lease depends on how long it is frozen.
  if (durable_ && state_ != StreamState::flowing) context_.clock.notice_short_freezes_until(watchdog_.due());
  if (obstructed || file_.is_writing() || impasse().time > Duration{}) watch_wait();
}

void StreamEnd::fail_at_timeout() {
  if (may_soon_need_no_peer()) return;
  // A saved end is relied on at the timeout, so a stream that has none needs a limit of its own.
  if (!is_over() && silence() >= (timeout_ < kForever ? timeout_ : kLongestWaitAlone)) {
    if (needs_no_peer()) return finish_alone();
    last_heard_ = std::max(last_heard_, go_on_alone().value_or(last_heard_));
  }
  const Impasse stuck = impasse();
  const bool is_behind = stuck.kind == Impasse::Kind::sender_is_behind;
  if (is_over() || std::max({silence(), own_disk_wait(), peer_disk_wait(), hopeless_for(stuck)}) < timeout_) return;
  if (needs_no_peer()) return finish_alone();
  const std::string time = to_string(timeout_);
  if (own_disk_wait() >= timeout_) {
    fail(ErrorCode::storage, fmt::format("this end's disk has not answered for {}", time));
  } else if (peer_disk_wait() >= timeout_) {
    fail(ErrorCode::storage, fmt::format("the {}'s disk has not answered for {}", peer_role_, time));
  } else if (silence() < timeout_ && !is_behind) {
    fail(ErrorCode::aborted, fmt::format("{}, for {} now", cause_of(stuck.kind), time));
  } else if (silence() < timeout_) {
    fail(ErrorCode::aborted, fmt::format("the sender has waited {} for an acknowledgement, but cannot get one until it "
                                         "has queued again enough of its old messages to check them. Queue those first",
                                         time));
  } else if (refusal_) {
    enter_failure(refusal_->code(), refusal_->what());  // No Reset is kept, since a later sender may be compatible.
  } else {
    fail(ErrorCode::peer_silent,
         state_ == StreamState::opening
             ? fmt::format("no {} with this key and stream answered in {}", peer_role_, time)
             : fmt::format("the {} {} for {}", peer_role_,
                           is_blocked() ? "has taken in none of the data" : "has been silent", time));
  }
}

}  // namespace taketurns
