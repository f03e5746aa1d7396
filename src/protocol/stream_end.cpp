#include "protocol/stream_end.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"

namespace taketurns {
namespace {

// Checks the options, and returns the disk that they call for.
Disk* disk_for(const Context& context, const std::string& name, const StreamOptions& options) {
  const auto require = [&](bool condition, std::string_view cause) {
    if (!condition) throw Error(ErrorCode::invalid_argument, fmt::format("cannot open stream \"{}\": {}", name, cause));
  };
  require(!name.empty() && name.size() <= kMaxStreamNameLength,
          fmt::format("a name has 1 to {} bytes", kMaxStreamNameLength));
  require(options.timeout > Duration{}, "the timeout must be positive");
  require(options.durable || !(options.resume_from || options.seekable), "only a durable stream can resume or seek");
  require(is_possible(options.resume_from.value_or(Cursor{})), "no stream can have reached the cursor to resume from");
  require(!options.durable || context.platform.disk != nullptr, "a durable stream needs a state folder");
  return options.durable ? context.platform.disk : nullptr;
}

// A cursor from queued() may lack its digest. Taken as it is, it would look like one of other bytes.
Cursor place_to_resume(const std::string& name, const std::optional<Cursor>& given, const Cursor& saved) {
  if (!given || *given == Cursor{saved.messages, saved.bytes, 0, saved.ended}) return saved;
  if (given->digest != 0 || given->bytes == 0) return *given;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("cannot open stream \"{}\": the cursor to resume from has no digest. Save one from "
                          "acknowledged(), from a received message, or from queued() after a flush",
                          name));
}

Credentials new_incarnation(Crypto& crypto, const SavedState& saved) {
  Credentials own{.highest_epoch = saved.highest_epoch, .peer_epoch = saved.peer_epoch};
  crypto.randomize(std::as_writable_bytes(std::span(&own.incarnation, 1)));
  own.incarnation |= 1;
  return own;
}

}  // namespace

StreamEnd::StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role)
    : context_(context),
      name_(std::move(name)),
      durable_(options.durable),
      seekable_(options.seekable),
      file_(
          disk_for(context, name_, options), CursorFile::name_for(name_, role),
          [this](const std::optional<Error>& error) {
            if (error) return fail(ErrorCode::storage, error->what());
            if (state_ != StreamState::failed) on_saved();
            notify();
          },
          timeout_of(options)),
      start_(place_to_resume(name_, options.resume_from, file_.saved().cursor)),
      fence_(new_incarnation(context.platform.crypto, file_.saved())),
      timeout_(timeout_of(options)),
      peer_role_(role == "sender" ? "receiver" : "sender"),
      last_heard_(context.clock.awake()),
      watchdog_(context.clock, [this] { watch_silence(); }),
      has_callback_(options.on_change != nullptr),
      callback_(context.clock, [&context, action = std::make_shared<std::function<void()>>(options.on_change)] {
        // The copy keeps the callback alive while it destroys this stream.
        context.call_application(*std::shared_ptr(action));
      }) {
  watchdog_.set_now();
}

std::optional<Reset> StreamEnd::reset_for(const Binding& binding) const {
  if (!error_ || !reason_for_peer_) return std::nullopt;
  const bool gave_up = error_->code() == ErrorCode::peer_silent || error_->code() == ErrorCode::system;
  const ErrorCode code = gave_up ? ErrorCode::aborted : error_->code();
  return Reset{binding, static_cast<uint8_t>(code), *reason_for_peer_};
}

void StreamEnd::notify() {
  if (has_callback_) callback_.set_now();
}

void StreamEnd::hear_peer() {
  last_heard_ = context_.clock.awake();
  peer_deaf_since_.reset();
  if (state_ != StreamState::opening && state_ != StreamState::stalled) return;
  enter(StreamState::flowing);
  watch_silence();
}

// This end's own silence began late, so it stalls when the peer does.
void StreamEnd::hear_deaf_peer() {
  if (!peer_deaf_since_) peer_deaf_since_ = context_.clock.awake();
  const bool lasting = context_.clock.awake() - *peer_deaf_since_ >= kStallAfter / 2;
  if (lasting && state_ == StreamState::flowing) enter(StreamState::stalled);
}

void StreamEnd::mark_finished() {
  if (!is_over()) enter(StreamState::finished);
}

void StreamEnd::fail(ErrorCode code, std::string_view cause) {
  if (is_over()) return;
  // To the peer of a durable stream these are like a crash: it waits for the next incarnation.
  const bool local = code == ErrorCode::peer_silent || code == ErrorCode::fenced || code == ErrorCode::storage ||
                     code == ErrorCode::system;
  if (durable_ ? !local : code != ErrorCode::peer_restarted) reason_for_peer_ = cause.substr(0, Reset::kMaxReason);
  enter_failure(code, cause);
}

void StreamEnd::fail(const Reset& reset) {
  if (is_over()) return;
  enter_failure(static_cast<ErrorCode>(reset.code), fmt::format("the {} says: {}", peer_role_, reset.reason));
}

void StreamEnd::fail_with_endpoint(const Error& cause) noexcept {
  try {
    fail(cause.code(), cause.what());
  } catch (...) {  // Copying an error needs no memory.
    if (!error_) error_ = cause;
    despite_exceptions([this] { enter(StreamState::failed); });
    despite_exceptions([this] { on_failed(); });
  }
}

void StreamEnd::fail_as_succeeded() { fail(ErrorCode::fenced, "a later incarnation of this end has taken over"); }

void StreamEnd::throw_if_failed() const {
  if (error_) throw Error(*error_);
}

void StreamEnd::refuse(std::string_view cause) const {
  throw Error(ErrorCode::invalid_argument, fmt::format("stream \"{}\": {}", name_, cause));
}

void StreamEnd::save(const Cursor& cursor, bool finished) {
  file_.save({cursor, fence_.credentials().highest_epoch, fence_.credentials().peer_epoch, finished});
}

void StreamEnd::enter(StreamState state) {
  if (std::exchange(state_, state) != state) notify();
}

void StreamEnd::enter_failure(ErrorCode code, std::string_view cause) {
  const std::optional<Address> address = peer();
  const std::string whom = address ? fmt::format(", {} {}", peer_role_, to_string(*address)) : "";
  error_.emplace(code, fmt::format("stream \"{}\"{}: {}", name_, whom, cause));
  enter(StreamState::failed);
  on_failed();
}

void StreamEnd::watch_silence() {
  if (is_over()) return;
  const Duration silent = silence();
  if (silent >= timeout_) {
    if (needs_no_peer()) return mark_finished();
    const std::string time = to_string(timeout_);
    return fail(ErrorCode::peer_silent,
                state_ == StreamState::opening
                    ? fmt::format("no {} with this key and stream answered in {}", peer_role_, time)
                    : fmt::format("the {} {} for {}", peer_role_, silence_in_words(), time));
  }
  if (state_ == StreamState::flowing && silent >= kStallAfter) enter(StreamState::stalled);
  const Duration next = state_ == StreamState::flowing ? std::min(kStallAfter, timeout_) : timeout_;
  // Waking often lets the clock measure a pause of this process closely.
  watchdog_.set(context_.clock.now() + std::min(next - silent, kStallAfter));
}

}  // namespace taketurns
